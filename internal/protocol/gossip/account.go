package gossip

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// Limits on the work for one neighbour in one round. A new link does not renew them.
const (
	// MaxSendBytesPerSecond bounds the items and fetch replies that are sent to it. The burst is one second's worth.
	MaxSendBytesPerSecond = 4 << 20
	// MaxResendBytesPerSecond bounds what it is sent beyond each item twice, whatever it requests.
	MaxResendBytesPerSecond = 256 << 10
	// RedundantBytesPerSecond and RedundantBurstBytes are free for its unrequested input that yields no new item, beyond each
	// item twice. They cover announcements and reconnections. Each full node has them, so a flooder gets n times as much.
	RedundantBytesPerSecond = 4 << 10
	RedundantBurstBytes     = 256 << 10
	// excessCostFactor converts further redundant bytes into the cost of a machine.Charge, which allows 128 KiB/s.
	excessCostFactor = 64
	// MaxBacklogBytes bounds the debt that is not reported while the node holds as many bytes of unadmitted events.
	MaxBacklogBytes = 32 << 20
)

// The cost of input is its length, plus these amounts for work that does not depend on the length.
const (
	messageCost = 128
	helloCost   = 16 << 10
	// subscriptionCost is that of each added creator. Faulty relays can make a correct node move one subscription per item.
	subscriptionCost = 2
	// helloStreamBytes bounds the part of one stream in the cost of a correct node's hello.
	helloStreamBytes = 8
	// droppedEventFactor multiplies the length of an event that was verified and never admitted.
	droppedEventFactor = 8
)

// helloInterval is below the MaintenanceInterval after which a node with a failing disk opens its Round again on the same links.
const helloInterval = 400 * time.Millisecond

// HelloLimit bounds the further hellos on a link that are free. A stalled link delivers them at once.
var HelloLimit = resource.Every(helloInterval, float64(MaxLinkStall/helloInterval))

// account holds the budgets of one other full node.
type account struct {
	sent, resent, requested, redundant, hellos resource.Bucket
	// refundedItemBytes is the part of Round.itemBytes that resent, requested and redundant have been refunded.
	refundedItemBytes int
	// conflictBytes is what refundConflict has refunded.
	conflictBytes int
	isFaulty      bool
	// hasLongChain says that reportLongChain has reported the node.
	hasLongChain bool
}

var sendLimit = resource.Limit{Rate: MaxSendBytesPerSecond, Burst: MaxSendBytesPerSecond}

func (r *Round) getResendLimit() resource.Limit {
	return resource.Limit{Rate: MaxResendBytesPerSecond, Burst: float64(MaxSendBytesPerSecond + r.itemBytes)}
}

func (r *Round) getRedundantLimit() resource.Limit {
	return resource.Limit{Rate: RedundantBytesPerSecond, Burst: float64(RedundantBurstBytes + r.itemBytes)}
}

// updateAccount refunds one copy of each new item to creator's account, and returns it.
func (r *Round) updateAccount(creator genesis.Creator) *account {
	a := r.accounts[creator]
	a.resent.Refund(float64(r.itemBytes - a.refundedItemBytes))
	a.requested.Refund(float64(r.itemBytes - a.refundedItemBytes))
	a.redundant.Refund(float64(r.itemBytes - a.refundedItemBytes))
	a.refundedItemBytes = r.itemBytes
	return a
}

// getSendBudget returns the number of bytes that p may be sent now.
func (r *Round) getSendBudget(p *peer) int {
	a := r.updateAccount(p.creator)
	return int(min(a.sent.GetBalance(r.now, sendLimit), a.resent.GetBalance(r.now, r.getResendLimit())))
}

func (r *Round) chargeOutput(p *peer, byteCount int) {
	p.account.sent.Charge(r.now, sendLimit, float64(byteCount))
	p.account.resent.Charge(r.now, r.getResendLimit(), float64(byteCount))
}

// chargeInput counts cost as creator's redundant input, until refundInput.
func (r *Round) chargeInput(creator genesis.Creator, cost int) {
	r.updateAccount(creator).redundant.Charge(r.now, r.getRedundantLimit(), float64(cost))
}

func (r *Round) refundInput(creator genesis.Creator, byteCount int) {
	r.accounts[creator].redundant.Refund(float64(byteCount))
}

// refundConflict takes a note that is not admitted, and refunds the bytes by which it exceeds the one that the node holds in its position.
// Faulty creators could otherwise make a correct relay a flooder. The limit covers the notes of all kinds of f creators.
func (r *Round) refundConflict(received receivedNote) {
	a, notes := r.accounts[received.source], r.streams[received.signed.Stream].notes
	if index := received.signed.Sequence - 1; index < uint32(len(notes)) {
		byteCount := min(max(len(received.signed.Body)-len(notes[index].Body), 0), r.config.FaultBound()*(maxCreatorNoteBytes+r.getStreamLimit(NotePads))-a.conflictBytes)
		a.conflictBytes += byteCount
		r.refundInput(received.source, byteCount)
	}
}

// reportExcess passes creator's debt of redundant input on to the driver, which then reads from it more slowly. A
// disconnection would also end the transfer of its payloads.
func (r *Round) reportExcess(creator genesis.Creator) {
	a := r.updateAccount(creator)
	debt := -int(a.redundant.GetBalance(r.now, r.getRedundantLimit()))
	if debt <= 0 {
		return
	}
	// A node that catches up requests further copies of events that it has yet to admit. Their admission will repay that debt.
	if excess := debt - min(r.backlog.CountUnadmittedBytes(), MaxBacklogBytes); excess > 0 {
		a.redundant.Refund(float64(excess))
		r.output.Charges = append(r.output.Charges, machine.Charge{Peer: r.config.FullNodes[creator], Cost: excessCostFactor * excess})
	}
}

// maxIdleLead is the lead over the other chains from which one with too many empty events is a flood.
const maxIdleLead = dag.MaxEndorsingEvents + 64

// reportLongChain reports p if its own chain is far longer than the others, and has more empty events than that of a correct node.
// The length alone proves nothing: labs can make a correct node carry their items in as many events as are valid. The chains of the
// neighbours also count, because this node may be catching up. Unlike an invalid item, that does not end the gossip once p is released.
func (r *Round) reportLongChain(p *peer) {
	height, reference := p.claimed[p.creator], r.graph.GetCommonHeight()
	if height <= reference+maxIdleLead || !r.graph.HasTooManyEmptyEvents(p.creator) || p.account.hasLongChain || !p.joined || r.backlog.IsBehind() {
		return
	}
	var heights []uint32
	for _, other := range r.peers {
		if other.joined {
			heights = append(heights, other.claimed[other.creator])
		}
	}
	slices.Sort(heights)
	reference = max(reference, heights[len(heights)/4])
	if p.account.hasLongChain = height > reference+maxIdleLead; p.account.hasLongChain {
		r.output.Disconnect(p.id, fmt.Errorf("its chain has %d events in round %d, and those of other nodes have %d", height, r.number, reference))
	}
}

// isIgnored reports whether the unverified events from source are discarded.
func (r *Round) isIgnored(source genesis.Creator) bool {
	return r.isFaulty(source) || r.accounts[source] != nil && r.accounts[source].hasLongChain && r.peersByCreator[source] == nil
}

// refusePeer ends the gossip with creator for the rest of the round.
func (r *Round) refusePeer(creator genesis.Creator) {
	r.accounts[creator].isFaulty = true
	r.RemovePeer(r.now, r.config.FullNodes[creator])
}

// reportFaulty refuses the sender of an invalid item.
func (r *Round) reportFaulty(creator genesis.Creator) {
	r.refusePeer(creator)
	id := r.config.FullNodes[creator]
	if !slices.ContainsFunc(r.output.Disconnects, func(disconnect machine.Disconnect) bool { return disconnect.Peer == id }) {
		r.output.Disconnect(id, fmt.Errorf("invalid event or note in round %d", r.number))
	}
}

func (r *Round) isFaulty(creator genesis.Creator) bool {
	return r.accounts[creator] != nil && r.accounts[creator].isFaulty
}
