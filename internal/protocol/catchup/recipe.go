package catchup

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

type recipeFetcher struct {
	isMissing bool
	query     *query
}

func (m *Machine) fetchRecipe() {
	r := &m.recipe
	if !r.isMissing || !m.role.IsMember || r.query.IsActive() {
		return
	}
	// After a change that replaces all full nodes, only the former ones have the recipe.
	role := m.getHeadRole()
	sources := slices.Concat(role.Config.FullNodes, ListFormerFullNodes(m.head.Config, m.options.Store))
	r.query = m.queries.Start(&query{
		Peers: role.shuffleOthers(slices.Compact(slices.Sorted(slices.Values(sources))), m.options.Random), Required: 1,
		BuildRequest: func() []byte {
			return nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Recipe{Recipe: new(nodepb.Empty)}})
		},
		Accept: func(_ genesis.Participant, reply *Input) bool {
			r.isMissing = reply == nil || !reply.hasRecipe || m.options.Store.GetRecipe() == nil
			return !r.isMissing
		},
	})
}
