package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// idleMeter finds the long intervals in which a full node stored no segment and saw no new endorsement. Slow links make steady progress,
// so such an interval is due to an outage or a pause, and is no transfer time.
type idleMeter struct {
	// progressAt is when the number of stored segments and endorsed pieces became progressCount. The closing counts as one.
	progressCount int
	progressAt    time.Duration
	intervals     []idleInterval
}

type idleInterval struct{ start, end time.Duration }

func (a *advisor) measureIdleTime(now time.Duration) {
	meter, count := &a.transferMeter.idle, a.storedSegmentCount
	if a.closedAt.IsSet() {
		count++
	}
	for creator := range genesis.Creator(len(a.Config.FullNodes)) {
		count += a.Consensus.CountEndorsedPieces(creator, a.Layout.GetStripes())
	}
	// The segments of both request pools share the link, and may all arrive together.
	if now-meter.progressAt > 2*a.timing.ProgressTimeout()+getTransferTime(2*minTotalWindows*a.Geometry.SegmentBytes, a.linkMbit) {
		if last := len(meter.intervals) - 1; last >= 0 && meter.intervals[last].start == meter.progressAt {
			meter.intervals = meter.intervals[:last]
		}
		meter.intervals = append(meter.intervals, idleInterval{meter.progressAt, now})
	}
	if count != meter.progressCount {
		meter.progressCount, meter.progressAt = count, now
	}
}

// getActiveTime returns the time from start to end without the idle intervals.
func (m *idleMeter) getActiveTime(start, end time.Duration) time.Duration {
	activeTime := end - start
	for _, idle := range m.intervals {
		activeTime -= max(min(end, idle.end)-max(start, idle.start), 0)
	}
	return activeTime
}
