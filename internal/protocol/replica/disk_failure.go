package replica

import (
	"errors"
	"fmt"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// HandleDiskFailure stops all signing. After a failed write or fsync the contents of the file are unknown, so the next
// Ready drops the rounds as a crash would, and they are replayed once the disk works. The node must not abstain: a
// round needs it back if more than f disks fill at once.
func (r *Replica) HandleDiskFailure(err error) {
	if r.ready.DiskFailure = errors.Join(r.ready.DiskFailure, err); r.diskFailure == nil {
		r.diskFailure = err
		r.logger.Error("disk failure; the node has stopped signing", "error", err)
	}
}

// checkWrite reports whether err is nil, and otherwise records the failure of operation.
func (r *Replica) checkWrite(operation string, round uint64, err error) bool {
	if err != nil {
		r.HandleDiskFailure(fmt.Errorf("%s of round %d: %w", operation, round, err))
	}
	return err == nil
}

// retryDisk runs once per MaintenanceInterval. The neighbours accept the hellos of the reopened round at that rate.
func (r *Replica) retryDisk() {
	// updateRounds must first drop the rounds whose files may be damaged.
	if r.diskFailure == nil || r.round != nil || r.draining != nil {
		return
	}
	if err := r.storage.Reopen(); err != nil {
		r.HandleDiskFailure(err)
		r.diskFailure = err // The first cause may be gone.
		return
	}
	if !r.handleNewDecisions() {
		return
	}
	r.diskFailure, r.diskRecoveredAt = nil, machine.At(r.now)
	r.logger.Info("the disk accepts writes again")
}
