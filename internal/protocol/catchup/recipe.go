package catchup

import (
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
	r.query = m.queries.Start(&query{
		Peers: m.getHeadRole().ShufflePeers(m.options.Random), Required: 1,
		BuildRequest: func() []byte {
			return nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Recipe{Recipe: new(nodepb.Empty)}})
		},
		Accept: func(_ genesis.Participant, reply *Input) bool {
			r.isMissing = reply == nil || !reply.hasRecipe || m.options.Store.GetRecipe() == nil
			return !r.isMissing
		},
	})
}
