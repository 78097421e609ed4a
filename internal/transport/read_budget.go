package transport

import (
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// purposeChangeCost is the cost in bytes of a framePurposes. Each can make the node greet the peer as a new neighbour.
const purposeChangeCost = MaxControlBytesPerSecond / 32

var (
	frameLimit       = resource.Limit{Rate: MaxMessagesPerSecond, Burst: MaxMessagesPerSecond}
	controlByteLimit = resource.Limit{Rate: MaxControlBytesPerSecond, Burst: MaxControlBytesPerSecond}
)

// readBudget bounds what is read from one peer. It outlives the connections.
type readBudget struct {
	mutex         sync.Mutex
	frames, bytes resource.Bucket
}

// chargeRead returns the time until the next frame may be read.
func (c *connection) chargeRead(frameCount, byteCount int) time.Duration {
	budget := &c.peer.otherReads
	if c.kind == kindControl {
		budget = &c.peer.controlReads
	}
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	now := c.host.getUptime()
	return max(budget.frames.Charge(now, frameLimit, float64(frameCount)), budget.bytes.Charge(now, controlByteLimit, float64(byteCount)))
}

// getReadCost returns the bytes that f is charged. Only the Handler knows whether a payload was requested, so it limits those.
func (c *connection) getReadCost(f frame) int {
	switch {
	case f.kind == framePurposes:
		return purposeChangeCost
	case c.kind == kindBulk && f.kind == frameMessage && f.channel == ChannelPayload:
		return 0
	case c.kind != kindControl && f.kind == frameResponse:
		return 0 // The others are charged in skipBody.
	}
	return len(f.body)
}
