package replica

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// encodeTimer returns u64(timeLeft in nanoseconds), and a hash that ties it to the open round and detects damage.
func (r *Replica) encodeTimer(timeLeft time.Duration) []byte {
	checksum := signing.NewMessage("stored-timer", r.round.Config.NetworkID).Uint64(r.round.Round).Uint64(uint64(timeLeft)).Digest()
	return append(binary.BigEndian.AppendUint64(nil, uint64(timeLeft)), checksum[:]...)
}

// saveTimer stores the time that is left to a full node's deadline. Without it, a round would start a new period if at most f
// full nodes ran through its deadline.
func (r *Replica) saveTimer() {
	if clock := r.catchUp.GetClock(); clock == nil || clock.IsResuming() || r.round.consensus == nil || r.round.state >= stateCut || r.diskFailure != nil {
		return
	}
	// A round that has closed early waits for uploads until this deadline.
	deadline, isSet := r.round.deadline.Get()
	if !isSet {
		return
	}
	r.nextTimerSave = r.now + timing.TimerSaveInterval
	r.storage.SaveTimer(r.encodeTimer(max(deadline-r.now, 0)))
}

// resumeTimer offers the record of saveTimer as the deadline of the round that has just opened. The time since the record
// is not subtracted.
func (r *Replica) resumeTimer() {
	r.nextTimerSave = r.now + timing.TimerSaveInterval
	data, err := r.storage.LoadTimer()
	if err != nil {
		r.logger.Warn("the stored time to the deadline is ignored", "error", err)
	}
	if err != nil || len(data) < 8 {
		return
	}
	if timeLeft := time.Duration(binary.BigEndian.Uint64(data)); bytes.Equal(data, r.encodeTimer(timeLeft)) {
		timeLeft = min(max(timeLeft, timing.MinResumedTime), r.round.Period())
		r.catchUp.GetClock().Resume(r.now, r.now+timeLeft)
	}
}
