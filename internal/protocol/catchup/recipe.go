package catchup

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

type recipeFetcher struct {
	isMissing bool
	query     *query
}

func (m *Machine) fetchRecipe() {
	r := &m.recipe
	if !r.isMissing || r.query.IsActive() {
		return
	}
	// A removed full node may be the only source for later members, whose keys the nodes removed before it refuse.
	if !m.role.IsMember && FindLastRoundAsFullNode(m.head.Config, m.options.Key, m.options.Store.GetConfig) == 0 {
		return
	}
	r.query = m.queries.Start(&query{
		Peers: m.shuffleArchiveSources(), Required: 1,
		BuildRequest: func() []byte {
			return nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Recipe{Recipe: new(nodepb.Empty)}})
		},
		Accept: func(_ genesis.Participant, reply *Input) bool {
			r.isMissing = reply == nil || !reply.hasRecipe || m.options.Store.GetRecipe() == nil
			return !r.isMissing
		},
	})
}

// shuffleArchiveSources includes the former full nodes. After a change that replaces all, only they have the recipe and the evidence.
func (m *Machine) shuffleArchiveSources() *fetch.Rotation {
	role := m.getHeadRole()
	sources := slices.Concat(role.Config.FullNodes, ListFormerFullNodes(m.head.Config, m.options.Store))
	return role.shuffleOthers(slices.Compact(slices.Sorted(slices.Values(sources))), m.options.Random)
}
