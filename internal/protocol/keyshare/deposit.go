package keyshare

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// An update needs f+1 copies of its list and of each piece, but no more than these. The query for maxListCopies calls 12 random
// nodes at once, which are all faulty with a probability below 3^-12.
const maxListCopies, maxPieceCopies = 8, 20

// deposit is the lab's side of a round.
type deposit struct {
	depositQuery *fetch.Query[Reply]
	// receiptQueries has the queries of the last CallTimeout, whose replies may still come.
	receiptQueries []*fetch.Query[Reply]
	// receiptRequest is nil until CollectReceipts.
	receiptRequest   []byte
	nextReceiptQuery machine.Deadline
	receipts         map[genesis.Participant]Reply
}

func (m *Machine) shuffleOtherFullNodes() *fetch.Rotation {
	r := m.round
	return fetch.NewRotation(slices.DeleteFunc(slices.Clone(r.Config.FullNodes), func(peer genesis.Participant) bool { return peer == r.Self }), m.options.Random)
}

// Deposit splits the key of the own update, and gives the list to random full nodes until enough of them have it.
func (m *Machine) Deposit(now time.Duration, reveal update.Reveal) {
	r := m.round
	if r.depositQuery != nil {
		return
	}
	list := r.buildList(r.Self, reveal, func(recipient genesis.Participant) pad { return m.derivePad(r.Self, recipient) })
	request := Request{Round: r.Round, List: list}.Encode()
	r.depositQuery = m.queries.Start(&fetch.Query[Reply]{
		Peers: m.shuffleOtherFullNodes(), Required: min(r.Config.FaultBound()+1, maxListCopies), BuildRequest: func() []byte { return request },
		Accept: func(_ genesis.Participant, reply *Reply) bool { return reply != nil && reply.HasList },
	})
	m.nextCalls.Arm(now)
}

// CollectReceipts asks all full nodes what they store of the own update, again and again until the round closes. Only a node that stops needs that.
func (m *Machine) CollectReceipts(now time.Duration, payloadHash signing.Hash) {
	if r := m.round; r.receiptRequest == nil {
		r.receiptRequest, r.receipts = Request{Round: r.Round, PayloadHash: payloadHash}.Encode(), map[genesis.Participant]Reply{}
		r.nextReceiptQuery.Arm(now)
	}
}

// repeatReceiptQuery starts a query that calls every other full node once. It does not wait for the previous one, in which a node may be down.
func (m *Machine) repeatReceiptQuery(now time.Duration) {
	r := m.round
	if !r.nextReceiptQuery.Expire(now) {
		return
	}
	r.nextReceiptQuery.Arm(now + r.timing.ReceiptInterval())
	if len(r.receiptQueries) > int(r.timing.CallTimeout/r.timing.ReceiptInterval()) {
		r.receiptQueries[0].Cancel()
		r.receiptQueries = r.receiptQueries[1:]
	}
	r.receiptQueries = append(r.receiptQueries, m.queries.Start(&fetch.Query[Reply]{
		Peers: m.shuffleOtherFullNodes(), Required: len(r.Config.FullNodes), BuildRequest: func() []byte { return r.receiptRequest },
		Accept: func(peer genesis.Participant, reply *Reply) bool {
			if reply != nil {
				r.receipts[peer] = *reply
			}
			return true
		},
	}))
}

// IsStored reports whether the receipts show that the own update survives f failures, of which the stop of this node is one.
// ownStripes are those that the node stores itself.
func (m *Machine) IsStored(ownStripes availability.StripeSet) bool {
	r := m.round
	listCount, pieceCounts := 0, make([]int, r.Layout.GetStripeCount())
	countReceipt := func(receipt Reply) {
		if receipt.HasList {
			listCount++
		}
		for stripe := range (receipt.Stripes & r.Layout.GetStripes()).All() {
			pieceCounts[stripe]++
		}
	}
	if r.Config.IsFull(r.Self) {
		countReceipt(Reply{HasList: true, Stripes: ownStripes})
	}
	for _, receipt := range r.receipts {
		countReceipt(receipt)
	}
	copyCount := r.Config.FaultBound() + 1
	return listCount >= min(copyCount, maxListCopies) && slices.Min(pieceCounts) >= min(copyCount, maxPieceCopies)
}
