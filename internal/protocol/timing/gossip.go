package timing

import "time"

const (
	// MaxRepairScale bounds the factor by which duplicates lengthen RepairTimeout.
	MaxRepairScale = 8
	// RoundTripUnit is the unit in which a node reports its round-trip times.
	RoundTripUnit = 20 * time.Millisecond
	// ScanIntervalPerEvent is the least interval for each pending event, so that scans take a bounded share of the time.
	ScanIntervalPerEvent = 5 * time.Microsecond
)

// The following intervals grow with the number of full nodes, as does the work per layer.
// journal/dissemination.md has the measurements behind them.

// GossipTick is the least time between batches: 20 ms. Input is verified, and output sent, once per tick.
func (s Schedule) GossipTick() time.Duration {
	return s.addPerNode(2*time.Millisecond, 30*time.Microsecond)
}

// AnnounceInterval is the time between announcements that no other message carries: 348 ms.
func (s Schedule) AnnounceInterval() time.Duration {
	return s.addPerNode(108*time.Millisecond, 400*time.Microsecond)
}

// RepairTimeout is the time for which an announced item may be missing before it is requested: 448 ms.
func (s Schedule) RepairTimeout() time.Duration { return s.AnnounceInterval() + s.MinRetryDelay }

// HedgeDelay is the time for which an announced item may be missing before its first request. It covers the ticks of a path: 40 ms.
func (s Schedule) HedgeDelay() time.Duration { return s.GossipTick() + RoundTripUnit }

// VoteTick replaces GossipTick from the own cut on, because the certificates are about ten hops in sequence away: 5 ms.
func (s Schedule) VoteTick() time.Duration { return max(s.GossipTick()/4, 2*time.Millisecond) }

// preemptionInterval is the time for which Go's scheduler can delay the event loop on a host that is merely busy.
const preemptionInterval = 10 * time.Millisecond

// getExcessLag returns the part of a resource.Load's lag that shows a shortage of CPU.
func (s Schedule) getExcessLag(lag time.Duration) time.Duration {
	return max(lag-min(s.GossipTick(), preemptionInterval), 0)
}

// IsOverloaded reports whether the lag of a resource.Load exceeds that of a host that is merely busy.
func IsOverloaded(lag time.Duration) bool { return lag > preemptionInterval }

// OverloadTick is what a lag adds to the tick. A node that is short of CPU works in larger, cheaper batches.
func (s Schedule) OverloadTick(lag time.Duration) time.Duration {
	return min(3*s.getExcessLag(lag), s.AnnounceInterval())
}

// OverloadDelay is what a lag adds to the repair timeout.
func (s Schedule) OverloadDelay(lag time.Duration) time.Duration {
	return min(12*s.getExcessLag(lag), s.MaxOverloadDelay())
}

// OverloadBatchDelay is what a lag adds to the time for which a node collects verdicts. Every node verifies each batch.
func (s Schedule) OverloadBatchDelay(lag time.Duration) time.Duration {
	return min(12*s.OverloadDelay(lag), s.MaxOverloadDelay()) + s.SaturationDelay(lag)/2
}

// SaturationDelay is what a lag beyond StallLag adds to the time until the other nodes have a verdict: up to 9 s.
func (s Schedule) SaturationDelay(lag time.Duration) time.Duration {
	return min(150*max(lag-s.StallLag, 0), s.Grace()/5)
}

// MaxOverloadDelay bounds OverloadDelay, and OverloadBatchDelay without its SaturationDelay: 2.6 s.
func (s Schedule) MaxOverloadDelay() time.Duration { return 3 * s.Dissemination() }

// RerouteDelay is the time for which a node collects changed link reports before it recomputes its trees: 1.7 s.
func (s Schedule) RerouteDelay() time.Duration { return 2 * s.Dissemination() }

// GossipRotation is the time between new gossip neighbours of a node that is not stalled: 30 s.
func (s Schedule) GossipRotation() time.Duration { return max(s.Scale(30*time.Second), s.IdleTimeout) }

// MinFetchRetry is the time after which a request for parents is first repeated: 2.2 s.
// A neighbour's queues grow with the number of full nodes, and a premature retry adds to them.
func (s Schedule) MinFetchRetry() time.Duration {
	return s.addPerNode(400*time.Millisecond, 3*time.Millisecond)
}
