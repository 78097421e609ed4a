package adversary

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// newEarlyCutter returns a round of early_cut. Its deadline event is a cut that refuses the victims, and endorses and approves all others.
func (f *Factory) newEarlyCutter(consensusOptions consensus.Options, options gossip.Options) (protocol gossip.Protocol) {
	editDraft := func(draft *dag.Draft) {
		if !draft.Deadline {
			return
		}
		attack, graph := f.StartAttack(consensusOptions.Round, scenario.AdversaryEarlyCut), protocol.GetConsensus().GetGraph()
		others := graph.Space.NewBits()
		for _, parent := range append([]*dag.Event{draft.SelfParent}, draft.Parents...) {
			if parent != nil {
				others.AddAll(parent.View.AtLeast(lattice.Accept).Intersect(graph.GetEligible()))
			}
		}
		for slot := range others.Clone().All() {
			if f.Scenario.IsVictim(attack, int(slot)) {
				others.Remove(slot)
				reason := audit.Refusal{Reason: audit.ReasonMalformed}.Encode()
				draft.Refusals = append(draft.Refusals, dag.Refusal{Participant: genesis.Participant(slot), Reason: reason})
			}
		}
		if draft.Deadline, draft.Witness = false, true; !others.IsEmpty() {
			draft.Approvals, draft.Endorsements = others, []dag.Endorsement{{Stripes: consensusOptions.Layout.GetStripes(), Participants: others}}
		}
	}
	return byzantine.NewEditor(editDraft, consensusOptions, options)
}
