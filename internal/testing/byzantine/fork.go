package byzantine

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/signing"
)

// forker mirrors the node's own chain on further branches, and sends each neighbour one branch.
type forker struct {
	*round
	// branches[0] is the chain of the wrapped Round. The others share its events before the fork.
	branches [][]*dag.Event
	// isForkPoint selects the first own event that has siblings, and editSibling makes them differ.
	isForkPoint func(event *dag.Event) bool
	editSibling func(draft *dag.Draft)
	// maxWitnessDelay bounds the random time for which a witness is withheld from each neighbour.
	maxWitnessDelay time.Duration
	// The events from index holdFrom on are withheld from all neighbours until holdUntil.
	holdFrom  int
	holdUntil time.Duration
	hasForked bool
}

func (r *round) newForker(branchCount int) *forker {
	f := &forker{round: r, branches: make([][]*dag.Event, branchCount)}
	r.act = f.sendBranches
	r.filter = func(batch *gossip.Batch) {
		batch.ForkProofs = nil
		batch.Events = slices.DeleteFunc(batch.Events, func(envelope []byte) bool {
			creator, _, _ := dag.PeekPosition(envelope)
			return creator == r.self
		})
	}
	return f
}

func (r *round) startFork(branchCount int) {
	f := r.newForker(min(branchCount, len(r.options.Config.FullNodes)))
	// Honest nodes stop following a forker as soon as they know, so each node forks at another stage.
	stage := r.random.IntN(4)
	f.isForkPoint = func(event *dag.Event) bool {
		forksAtVerdicts := stage == 1 && event.GetEndorsingEventCount() > 0
		return stage == 0 || forksAtVerdicts || event.GetLayerCount() >= max(stage-1, 1) || event.HasSignedDecision()
	}
	f.editSibling = func(draft *dag.Draft) { draft.Endorsements = nil }
}

func (r *round) startSplitVotes() {
	f := r.newForker(2)
	f.maxWitnessDelay = 300*time.Millisecond + time.Duration(len(r.options.Config.FullNodes))*time.Millisecond
	f.isForkPoint = func(event *dag.Event) bool {
		layer := event.GetLayerCount() - 1
		return event.IsWitness() && layer >= 2 && layer%2 == 0 && r.GetConsensus().GetRank(layer) <= 2
	}
	f.editSibling = r.dropParents
	r.editDraft = func(draft *dag.Draft) {
		// The node's approvals precede the honest cuts by about one dissemination.
		hasApprovals := draft.Approvals != nil
		if isTicketShown := r.spec.Seed%3 != 0 && (draft.Witness || hasApprovals); !isTicketShown {
			draft.Ticket = nil
		}
		if !draft.Witness && !hasApprovals {
			return
		}
		r.reportAction()
		r.dropParents(draft)
		self := r.options.Self
		addsEvidence := r.graph.IsEligible(self) && r.graph.GetEvidence(self) == nil
		if addsEvidence {
			draft.Headers = slices.DeleteFunc(slices.Clone(draft.Headers), func(header certificate.Header) bool {
				return header.Participant == self
			})
			draft.Evidence = append(slices.Clip(draft.Evidence), certificate.NewHeaderEvidence(r.newHeader(), r.newHeader()))
		}
		if addsEvidence || draft.Ticket != nil {
			f.holdFrom = int(draft.SelfParent.GetHeight())
			f.holdUntil = r.now + time.Duration(r.random.Float64()*r.random.Float64()*float64(f.maxWitnessDelay))
		}
	}
}

func (r *round) newHeader() certificate.Header {
	header := certificate.Header{Participant: r.options.Self, Round: r.options.Round, PayloadHash: signing.Sum(r.newNonce()[:])}
	return header.Sign(r.options.Config.NetworkID, r.options.Key)
}

// dropParents removes random other-parents of a witness for as long as it sees a quorum of the previous layer.
func (r *round) dropParents(draft *dag.Draft) {
	layer := draft.SelfParent.GetLayerCount()
	if !draft.Witness || layer == 0 {
		return
	}
	base := r.graph.GetFrontier(draft.SelfParent)
	isNewVoter := func(parent *dag.Event) bool {
		return parent.GetLayerCount() >= layer && base[parent.Creator].GetLayerCount() < layer
	}
	needed := r.options.Config.Quorum() - base.CountWitnesses(layer-1)
	var parents []*dag.Event
	for _, index := range r.random.Perm(len(draft.Parents)) {
		if parent := draft.Parents[index]; isNewVoter(parent) && len(parents) < needed {
			// The oldest sufficient event hides the witnesses of this layer too.
			parents = append(parents, parent.GetWitness(layer-1))
		}
	}
	slices.SortFunc(parents, func(first, second *dag.Event) int { return cmp.Compare(first.Creator, second.Creator) })
	draft.Parents = parents
}

func (f *forker) extendBranches(event *dag.Event) {
	isForkPoint := !f.hasForked && f.isForkPoint(event)
	if isForkPoint {
		f.hasForked = true
		f.reportAction()
	}
	for index, branch := range f.branches {
		if index == 0 || !f.hasForked {
			f.branches[index] = append(branch, event)
			continue
		}
		draft := dag.Draft{Creator: f.self, Witness: event.IsWitness(), Deadline: event.GetDeadlineEvent() == event, Body: f.graph.GetBody(event)}
		if len(branch) > 0 {
			draft.SelfParent = branch[len(branch)-1]
		}
		target := f.graph.GetFrontier(event)
		for creator := range genesis.Creator(len(target)) {
			if draft.Witness && !f.graph.IsForker(creator) {
				target[creator] = f.graph.GetTip(creator)
			}
		}
		draft.Parents, draft.DecisionSignature = f.graph.SelectParents(f.self, draft.SelfParent, target), nil
		if isForkPoint {
			draft.DecisionSignature = f.newNonce()
		}
		f.editSibling(&draft)
		if sibling, err := f.graph.AddTrusted(f.graph.Sign(draft, f.options.Key)); err == nil {
			f.branches[index] = append(branch, sibling)
		}
	}
}

func (f *forker) sendBranches(ready *gossip.Ready) (nextAt time.Duration) {
	for sequence := uint32(len(f.branches[0])) + 1; f.graph.GetEvent(f.self, sequence) != nil; sequence++ {
		f.extendBranches(f.graph.GetEvent(f.self, sequence))
	}
	for index, p := range f.peers {
		branch, batch := f.branches[index%len(f.branches)], &gossip.Batch{}
		for ; p.sentCount < len(branch); p.sentCount, p.sendAt = p.sentCount+1, 0 {
			if event := branch[p.sentCount]; p.sendAt == 0 && event.IsWitness() && event.GetLayerCount() > 1 && f.maxWitnessDelay > 0 {
				p.sendAt = f.now + time.Duration(f.random.Int64N(int64(f.maxWitnessDelay)))*time.Duration(event.GetLayerCount()-1)
			}
			if p.sentCount >= f.holdFrom {
				p.sendAt = max(p.sendAt, f.holdUntil)
			}
			if p.sendAt > f.now {
				nextAt = min(cmp.Or(nextAt, p.sendAt), p.sendAt)
				break
			}
			batch.Events = append(batch.Events, f.graph.GetEnvelope(branch[p.sentCount]))
		}
		for envelopes := range slices.Chunk(batch.Events, 2) {
			f.send(ready, p.id, &gossip.Batch{Events: envelopes})
		}
	}
	return nextAt
}
