package replica

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

// minAssumedBytesPerSecond keeps a stalled download of a small checkpoint, which may end at any time, from counting as a long one.
const minAssumedBytesPerSecond = 100e6 / 8

// checkpointStart is the first progress that the node has seen of a checkpoint's download.
type checkpointStart struct {
	aggregation.CheckpointProgress
	at time.Duration
}

// announceLongDownload lets the round close without this lab while the rest of its checkpoint takes over CallTimeout. Opening the
// round withdraws that absence.
func (r *Replica) announceLongDownload() {
	progress, start := r.aggregation.GetCheckpointProgress(), &r.checkpointStart
	if progress.TotalBytes != start.TotalBytes || progress.Round != start.Round {
		*start = checkpointStart{progress, r.now}
	}
	if elapsed := r.now - start.at; r.round == nil && elapsed >= r.timing.CallTimeout {
		rate := max(float64(progress.ReceivedBytes-start.ReceivedBytes)/elapsed.Seconds(), minAssumedBytesPerSecond)
		if float64(progress.TotalBytes-progress.ReceivedBytes) > rate*r.timing.CallTimeout.Seconds() {
			r.signer.AnnounceAbsence(r.now)
		}
	}
}
