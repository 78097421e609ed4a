package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

const (
	// The link rate is the nominal one, unless the highest measured download rate is below minNominalShare of that.
	minNominalShare = 0.5
	// The next round starts with a rate that rests on minSampleCount samples. Fewer may be those of an outage.
	minSampleCount = 4
	// The link is saturated while the last recentPollCount polls have used saturatedShare of its rate.
	recentPollCount, saturatedShare = 3, 0.85
)

// rateMeter measures a full node's download rate over each ProgressTimeout in which most labs' updates are incomplete.
// At other times the labs limit the rate, and not the link. A ChunkTimeout without any segment or message is an outage, and restarts
// the interval. An overloaded link can take that long for a segment, but still delivers messages.
type rateMeter struct {
	intervalStart machine.Deadline
	lastInputAt   time.Duration
	// sampleCount counts the completed intervals.
	segmentCount, sampleCount int
	peakMbit                  float64
	// isUnderused says that the last interval had a backlog of offers, and yet under minNominalShare of the capacity.
	isUnderused bool
	// recentSegments is the number of received segments, each of which decays with the time constant recentPollCount.
	recentSegments float64
}

func (m *rateMeter) recordSegment(now time.Duration) {
	m.segmentCount, m.recentSegments, m.lastInputAt = m.segmentCount+1, m.recentSegments+1, now
}

func (d *downloads) measureLinkRate(now time.Duration) {
	meter := &d.meter
	start, isRunning := meter.intervalStart.Get()
	switch {
	case d.isMinority(len(d.queue)) || d.isCPUSaturated():
		meter.intervalStart.Clear()
	case !isRunning || now >= meter.lastInputAt+d.timing.ChunkTimeout():
		meter.intervalStart, meter.segmentCount = machine.At(now), 0
	case now >= start+d.timing.ProgressTimeout():
		// One more segment keeps the rate positive.
		mbit := float64((meter.segmentCount+1)*d.Geometry.SegmentBytes) * 8 / float64((now - start).Microseconds())
		meter.peakMbit, meter.isUnderused = max(meter.peakMbit, mbit), d.backlog != priorityNone && mbit < minNominalShare*d.Config.CapacityMbit(d.Self)
		if meter.sampleCount++; meter.sampleCount >= minSampleCount {
			d.machine.measuredMbit = meter.peakMbit
		}
		meter.intervalStart, meter.segmentCount = machine.At(now), 0
		d.applyLinkRate(meter.peakMbit)
	}
}

// updateLossDelay makes the request windows attribute up to MaxLossDelay to packet loss and not to queueing, unless the own
// link is saturated, or the windows have grown so large that they leave no bytes for a further source
// (journal/source-selection.md).
func (d *downloads) updateLossDelay() {
	d.meter.recentSegments *= 1 - 1.0/recentPollCount
	busyTime := getTransferTime(int(d.meter.recentSegments*float64(d.Geometry.SegmentBytes)), saturatedShare*d.linkMbit)
	delay := d.timing.MaxLossDelay()
	if busyTime >= (recentPollCount-1)*d.timing.TransferPoll() || d.holderRequests.freeBytes <= 0 {
		delay = 0
	}
	d.holderRequests.SetMaxLossDelay(delay)
	d.labRequests.SetMaxLossDelay(delay)
}

// applyLinkRate adopts the measured rate, or else the nominal one, and cuts the order of the updates into groups (journal/fetch-rule.md).
func (r *roundState) applyLinkRate(measuredMbit float64) {
	if r.linkMbit = r.Config.Settings.LinkMbit; r.isFull() {
		r.linkMbit = r.Config.CapacityMbit(r.Self)
	}
	if measuredMbit > 0 && measuredMbit < minNominalShare*r.linkMbit {
		r.linkMbit = measuredMbit
	}
	groupCount := min(int(r.estimateTransferTime(r.Layout.GetPrimaryLoad()*r.Config.CapacityMbit(r.Self)/r.linkMbit)/r.timing.GroupDuration)+1, r.labCount)
	for position, participant := range r.order {
		r.groupPriorities[participant] = priorityFirstGroup + priority(position*groupCount/r.labCount*prioritiesPerGroup)
	}
}

// estimateTransferTime returns the time in which a holder with load stripes per Mbit/s receives all labs' updates.
func (r *roundState) estimateTransferTime(load float64) time.Duration {
	return getTransferTime(r.labCount*r.Geometry.ChunksPerPiece*r.Geometry.ChunkBytes, 1/load)
}

func getTransferTime(byteCount int, mbit float64) time.Duration {
	return time.Duration(float64(byteCount) * 8 / mbit * float64(time.Microsecond))
}
