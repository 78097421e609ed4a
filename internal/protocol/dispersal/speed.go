package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// speed is the download rate that a full node has in this round. fullSpeed is its capacity, and 0 says that it has noted none.
type speed uint8

// Below minSpeed the CPU or the labs are more likely the limit than the link, so all such nodes count as equal.
const fullSpeed, minSpeed speed = 128, 8

// Only a speed below maxNotedSpeed is noted. At the start, distance from the sources alone costs up to a quarter.
const maxNotedSpeed = fullSpeed / 4 * 3

// speedMeter measures the own speed.
type speedMeter struct {
	start      machine.Deadline
	startCount int
	isDone     bool
}

// measureSpeed starts once the node has lacked primary pieces of most updates for the time in which the request windows grow.
// It reports whether there is a speed to note.
func (h *holders) measureSpeed(now time.Duration) bool {
	meter, incompleteCount := &h.speedMeter, 0
	if meter.isDone {
		return false
	}
	for index := range h.entries {
		if e := &h.entries[index]; e.header != nil && e.state != stateExcluded && h.primaryChunks&^e.stored != 0 {
			incompleteCount++
		}
	}
	start, isRunning := meter.start.Get()
	switch {
	case h.isMinority(incompleteCount):
		meter.start.Clear()
	case !isRunning:
		meter.start = machine.At(now + h.timing.Dissemination())
	case now <= start:
		meter.startCount = h.storedSegmentCount
	case now >= start+h.timing.HolderTimeout():
		fullTime := getTransferTime((h.storedSegmentCount-meter.startCount)*h.Geometry.SegmentBytes, h.Config.CapacityMbit(h.Self))
		measured := speed(min(float64(fullTime)/float64(now-start+h.timing.TransferPoll()/2), 1) * float64(fullSpeed))
		if meter.isDone = true; measured < maxNotedSpeed {
			h.setSpeed(h.creator, max(measured, minSpeed))
			return true
		}
	}
	return false
}

// setSpeed keeps only the first value, which bounds the changes of plan that a faulty creator can cause.
func (h *holders) setSpeed(creator genesis.Creator, value speed) {
	if h.speeds[creator] == 0 && value >= minSpeed && value <= fullSpeed {
		h.speeds[creator], h.isPlanOutdated = value, true
	}
}
