package gossip

import (
	"math"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// Requested bytes are never charged. A node repeats a request while the answer is delayed, and a correct neighbour answers each one.

// MaxLinkStall is the time without progress after which the transport closes a link. All that was sent in it may arrive at once.
const MaxLinkStall = 30 * time.Second

// requestCredit holds what one link has been asked for.
type requestCredit struct {
	// requestedRuns is indexed by stream.
	requestedRuns map[int]requestedRuns
	// requestedReplyCount is the number of fetch requests without a reply.
	requestedReplyCount int
}

// requestedRuns is the credit of one stream. A request rewinds the neighbour's cursor, so it yields one run of ascending sequences.
type requestedRuns struct {
	unstartedCount, lastSequence uint32
}

func (c *requestCredit) addRequestedRun(stream int) {
	runs, found := c.requestedRuns[stream]
	if !found {
		runs.lastSequence = math.MaxUint32
	}
	runs.unstartedCount++
	c.requestedRuns[stream] = runs
}

// getRequestedLimit covers all that a correct neighbour's budget lets it send. It bounds the gain of one that provokes requests.
func (r *Round) getRequestedLimit() resource.Limit {
	limit := r.getResendLimit()
	limit.Burst += limit.Rate * MaxLinkStall.Seconds()
	return limit
}

// refundRequestedItem takes each event and note from p, with its length.
func (r *Round) refundRequestedItem(p *peer, stream int, sequence uint32, byteCount int) {
	runs, found := p.requestedRuns[stream]
	if !found || sequence <= runs.lastSequence && runs.unstartedCount == 0 {
		return
	}
	if sequence <= runs.lastSequence {
		runs.unstartedCount--
	}
	runs.lastSequence = sequence
	p.requestedRuns[stream] = runs
	r.refundRequested(p, byteCount)
}

// refundRequestedReply takes each fetch reply from p, with the bytes that its receipt leaves charged.
func (r *Round) refundRequestedReply(p *peer, byteCount int) {
	if p.requestedReplyCount > 0 {
		p.requestedReplyCount--
		r.refundRequested(p, byteCount)
	}
}

func (r *Round) refundRequested(p *peer, byteCount int) {
	if byteCount += itemOverheadBytes; p.account.requested.Take(r.now, r.getRequestedLimit(), float64(byteCount)) {
		r.refundInput(p.creator, byteCount)
	}
}
