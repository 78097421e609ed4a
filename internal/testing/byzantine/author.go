package byzantine

import (
	"slices"

	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
)

// author edits the node's events before it signs them.
type author struct {
	consensus.Author
	round *round
}

// Revoke does nothing: the adversary signs although peers hold other events by its key.
func (a author) Revoke() {}

// AddEvent undoes an edit that makes the event invalid.
func (a author) AddEvent(graph *dag.Graph, draft dag.Draft) {
	extendChain := func(draft dag.Draft) bool {
		event, err := graph.AddTrusted(graph.Sign(draft, a.round.options.Key))
		return err == nil && event.FirstBranch
	}
	edited := draft
	if a.round.editDraft != nil {
		edited.Parents = slices.Clone(draft.Parents)
		a.round.editDraft(&edited)
	}
	if !extendChain(edited) && !extendChain(draft) {
		// The adversary has continued another of its branches, which the wrapped Round does not follow.
		a.Author.Revoke()
	}
}
