package timing

import "time"

// KeyTimeout is the time from the closing after which a full node releases its pads of the missing keys: 1.15 s.
// A light lab's key needs one round trip for the closing proof, and then spreads.
func (s Schedule) KeyTimeout() time.Duration { return s.MaxRoundTrip + s.Dissemination() }

// ReceiptInterval is the time between two queries of a stopping node for the receipts of all full nodes: 3.5 s.
func (s Schedule) ReceiptInterval() time.Duration {
	return s.addPerNode(s.SlowCallAge/3, 5*time.Millisecond)
}
