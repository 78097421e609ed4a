package consensus

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// getLateHeaders returns the headers that arrived after the node marked its deadline, and are not timely.
func (s *schedule) getLateHeaders() lattice.Bits {
	known := s.graph.GetKnown()
	return known.AtLeast(lattice.Accept).Intersect(s.graph.GetEligible()).Without(s.fetchable, known.AtLeast(lattice.Equivocation))
}

// buildDelayedDeadline returns the deadline event of a node that could not sign when its deadline passed.
// It sees the headers that the node knew then, and no late one.
func (r *Round) buildDelayedDeadline() dag.Draft {
	draft := dag.Draft{Creator: r.self, SelfParent: r.getOwnTip(), Deadline: true}
	late, unseen := r.schedule.getLateHeaders(), r.schedule.fetchable.Without(r.graph.GetKnown().AtLeast(lattice.Equivocation))
	target := make(dag.Frontier, len(r.followed))
	for creator, event := range r.followed {
		for event != nil && !late.Intersect(event.View.AtLeast(lattice.Accept)).IsEmpty() {
			event = event.SelfParent
		}
		if target[creator] = event; event != nil {
			unseen.RemoveAll(event.View.AtLeast(lattice.Accept))
		}
	}
	if draft.SelfParent != nil {
		unseen.RemoveAll(draft.SelfParent.View.AtLeast(lattice.Accept))
	}
	draft.Parents = r.graph.ReduceParents(draft.SelfParent, r.graph.SelectParents(r.self, draft.SelfParent, target))
	for slot := range unseen.All() {
		if len(draft.Headers) < dag.MaxCarriedItems {
			draft.Headers = append(draft.Headers, r.graph.GetHeaders(genesis.Participant(slot))[0])
		}
	}
	return draft
}
