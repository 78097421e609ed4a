package replica

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// partitionDetector notices that a node is cut off together with some of its neighbours. See journal/bugs/bug-late-deadline-after-short-cut.md.
type partitionDetector struct {
	// inputTimes holds the time of each peer's last input, or of a later connection.
	inputTimes map[genesis.Participant]time.Duration
	nextCheck  time.Duration
	// detectedAt is when isPartitioned last held.
	detectedAt machine.Deadline
}

func (d *partitionDetector) recordActivity(now time.Duration, peer genesis.Participant) {
	if d.inputTimes == nil {
		d.inputTimes = map[genesis.Participant]time.Duration{}
	}
	d.inputTimes[peer] = now
}

// detectPartition runs before each input of peer.
func (r *Replica) detectPartition(peer genesis.Participant) {
	d := &r.partition
	if r.round != nil && r.now >= d.nextCheck {
		if d.nextCheck = r.now + r.timing.MinRetryDelay; r.isPartitioned() {
			d.detectedAt = machine.At(r.now)
		}
	}
	d.recordActivity(r.now, peer)
}

// isPartitioned reports whether a full neighbour of this round is silent or disconnected, and at most one is active.
// Once the closing is overdue, that limit is f. Before, an idle node hears from only a few neighbours per second.
func (r *Replica) isPartitioned() bool {
	round, neighborCount, activeCount := r.round, 0, 0
	// The node samples three neighbours in this time.
	activeSince := r.now - r.timing.IdleTimeout - r.timing.PollInterval - r.timing.MaintenanceInterval
	for _, n := range r.links.neighbors {
		if round.Config.IsFull(n.id) {
			if neighborCount++; r.partition.inputTimes[n.id] > activeSince {
				activeCount++
			}
		}
	}
	limit := 1
	if !r.isClosed() && round.deadline.IsDue(r.now-r.timing.IdleTimeout) {
		limit = round.Config.FaultBound()
	}
	return activeCount <= limit && (activeCount < neighborCount || round.hasLostFullNeighbor)
}

// checkLateness runs when the node learns of the closing, or of the model certificate.
func (r *Replica) checkLateness() {
	c, detectedAt := &r.closing, r.partition.detectedAt
	if r.hasJustResumed() {
		c.mayBeLate, c.isQueryOptional = true, false
	} else if !c.mayBeLate && detectedAt.IsSet() && !detectedAt.IsDue(r.now-r.timing.CallTimeout) {
		c.mayBeLate, c.isQueryOptional = true, true
	}
}
