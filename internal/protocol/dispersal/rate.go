package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

const (
	// The link rate is the nominal one, unless the highest measured download rate is below minNominalShare of that.
	minNominalShare = 0.5
	// groupDuration is the time that the sure pieces of one group of updates take at the link rate.
	groupDuration = 18 * time.Second
)

// rateMeter measures a full node's download rate over each ProgressTimeout in which most labs' updates are incomplete.
// At other times the labs limit the rate, and not the link.
type rateMeter struct {
	intervalStart machine.Deadline
	chunkCount    int
}

func (r *Round) measureLinkRate(now time.Duration) {
	start, isRunning := r.meter.intervalStart.Get()
	switch {
	case r.isMinority(len(r.queue)):
		r.meter = rateMeter{}
	case !isRunning:
		r.meter = rateMeter{intervalStart: machine.At(now)}
	case now >= start+r.timing.ProgressTimeout():
		// One more chunk keeps the rate positive.
		mbit := float64((r.meter.chunkCount+1)*r.Geometry.ChunkBytes) * 8 / float64((now - start).Microseconds())
		r.machine.measuredMbit = max(r.machine.measuredMbit, mbit)
		r.meter = rateMeter{intervalStart: machine.At(now)}
		r.applyLinkRate()
	}
}

// applyLinkRate adopts the measured rate, or else the nominal one, and cuts the order of the updates into groups.
func (r *Round) applyLinkRate() {
	r.linkMbit = r.Config.Settings.LinkMbit
	if measured := r.machine.measuredMbit; measured > 0 && measured < minNominalShare*r.linkMbit {
		r.linkMbit = measured
	}
	groupCount := min(int(r.estimateTransferTime(r.Layout.SureDepth(), r.linkMbit)/groupDuration)+1, r.labCount)
	for position, participant := range r.order {
		r.groupPriorities[participant] = priorityFirstGroup + priority(position*groupCount/r.labCount*prioritiesPerGroup)
	}
}

// estimateTransferTime returns the time in which the first depth holders of each stripe receive all labs' updates at mbit.
func (r *Round) estimateTransferTime(depth int, mbit float64) time.Duration {
	stripeCount := (depth*r.Layout.Count()-1)/r.Layout.NodeCount() + 1
	return getTransferTime(r.labCount*stripeCount*r.Geometry.ChunksPerPiece*r.Geometry.ChunkBytes, mbit)
}

func getTransferTime(byteCount int, mbit float64) time.Duration {
	return time.Duration(float64(byteCount) * 8 / mbit * float64(time.Microsecond))
}
