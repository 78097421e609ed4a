package byzantine

import (
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
)

// NewEditor returns one round of a full node that passes each of its events to editDraft before it signs it.
func NewEditor(editDraft func(*dag.Draft), options consensus.Options, gossipOptions gossip.Options) gossip.Protocol {
	r := &round{options: options, editDraft: editDraft}
	r.Round = gossip.Wrap(consensus.NewWithAuthor(options, author{consensus.NewAuthor(options.Key), r}), gossipOptions)
	return r
}
