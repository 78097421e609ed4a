package byzantine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// startForkBomb makes every other colluder a carrier. A carrier signs a private
// branch for each of the remaining colluders, in which every event has all the
// previous events as parents, and references the tips from its own first branch.
//
// The remaining colluders fork as widely as they have neighbours. With IsTimedToCuts they sign nothing
// instead, and each carrier pushes its branches just before or with its cut. Its neighbours then admit
// them as first branches, and may reference them before any fork is known.
func (r *round) startForkBomb() {
	var forkers []genesis.Participant
	for index, colluder := range slices.Sorted(maps.Keys(r.spec.Colluders)) {
		if index%2 == 0 && r.options.Config.IsFull(colluder) {
			forkers = append(forkers, colluder)
		}
	}
	r.filter = func(batch *gossip.Batch) { batch.ForkProofs = nil }
	switch isCarrier := len(forkers) > 0 && !slices.Contains(forkers, r.options.Self); {
	case isCarrier:
		r.startCarrier(forkers)
	case r.spec.IsTimedToCuts:
		r.keyAuthor.Revoke()
	default:
		r.startFork(64)
	}
}

func (r *round) startCarrier(forkers []genesis.Participant) {
	depth := min(max(cmp.Or(r.spec.Branches, 1024)/len(forkers), 2), dag.GetMaxOrdinaryEvents(r.options.Config))
	// A receiver admits this many events of a creator at once, so a deeper bomb may arrive only after the vote.
	const admittedDepth = 32
	if r.spec.IsTimedToCuts && r.spec.Seed%4 < 2 {
		depth = min(depth, admittedDepth)
	}
	// Approvals precede the honest cuts by about one dissemination.
	startsWithApprovals := (r.spec.Seed+r.options.Round)%2 == 0
	var unsent []*dag.Event
	r.editDraft = func(draft *dag.Draft) {
		isDue := !r.spec.IsTimedToCuts || draft.Witness || startsWithApprovals && draft.Approvals != nil
		if r.hasActed || !isDue {
			return
		}
		r.reportAction()
		eventCount := len(r.graph.GetEvents())
		target := r.buildBomb(forkers, depth)
		if r.spec.IsTimedToCuts {
			unsent = r.graph.GetEvents()[eventCount:]
		}
		for _, parent := range draft.Parents {
			target[parent.Creator] = cmp.Or(target[parent.Creator], parent)
		}
		draft.Parents = r.graph.SelectParents(r.self, draft.SelfParent, target)
	}
	r.act = func(ready *gossip.Ready) time.Duration {
		for events := range slices.Chunk(machine.Take(&unsent), 64) {
			batch := new(gossip.Batch)
			for _, event := range events {
				if event.FirstBranch {
					batch.Events = append(batch.Events, r.graph.GetEnvelope(event))
				}
			}
			r.broadcast(ready, batch)
		}
		return 0
	}
}

func (r *round) buildBomb(forkers []genesis.Participant, depth int) dag.Frontier {
	tips := make(dag.Frontier, len(r.options.Config.FullNodes))
	for range depth {
		previous := slices.Clone(tips)
		for _, participant := range forkers {
			creator, _ := r.options.Config.CreatorIndex(participant)
			draft := dag.Draft{Creator: creator, SelfParent: previous[creator]}
			draft.Parents = r.graph.SelectParents(creator, draft.SelfParent, previous)
			if draft.SelfParent == nil {
				draft.DecisionSignature = r.newNonce()
			}
			if event, err := r.graph.AddTrusted(r.graph.Sign(draft, r.spec.Colluders[participant])); err == nil {
				tips[creator] = event
			}
		}
	}
	return tips
}
