package dispersal

import (
	"cmp"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// speed is the download rate that a full node has in this round. fullSpeed is its capacity, and 0 says that it has noted none.
type speed uint8

// Below minSpeed the CPU or the labs are more likely the limit than the link, so all such nodes count as equal.
const fullSpeed, minSpeed speed = 128, 8

// speedTolerances holds, by plan, the share by which a speed must differ from the assumed one to be noted. At the start, distance
// from the sources alone costs up to a quarter.
var speedTolerances = [planCount]float64{0.25, 0.125}

// speedMeter measures the own speed for each plan.
type speedMeter struct {
	start      machine.Deadline
	startCount int
	// planIndex is the plan for which it measures.
	planIndex int
}

// measureSpeed starts once the node has lacked primary pieces of most updates for the time in which the request windows grow.
// It reports whether there is a new speed to note.
func (h *holders) measureSpeed(now time.Duration) bool {
	meter, incompleteCount := &h.speedMeter, 0
	if meter.planIndex == planCount {
		return false
	}
	duration, chunks := h.timing.HolderTimeout(), h.primaryChunks
	if meter.planIndex > 0 {
		// The second plan must leave its substitutes time.
		duration, chunks = max(2*duration, h.planDuration*9/20), h.activeChunks
	}
	for index := range h.entries {
		if e := &h.entries[index]; e.header != nil && e.state != stateExcluded && chunks&^e.stored != 0 {
			incompleteCount++
		}
	}
	start, isRunning := meter.start.Get()
	switch isBusy := !h.isMinority(incompleteCount); {
	case !isBusy && meter.planIndex == 0:
		meter.start.Clear()
	case !isRunning:
		meter.start = machine.At(now + h.timing.Dissemination())
	case now <= start:
		meter.startCount = h.storedSegmentCount
	case now >= start+duration || !isBusy:
		fullTime := getTransferTime((h.storedSegmentCount-meter.startCount)*h.Geometry.SegmentBytes, h.Config.CapacityMbit(h.Self))
		measured := int(min(float64(fullTime)/float64(now-start+h.timing.TransferPoll()/2), 1) * float64(fullSpeed))
		assumed := float64(h.getSpeed(h.creator, 0))
		// A node that has most of its pieces needs no relief.
		change, tolerance := float64(max(measured, int(minSpeed)))/assumed-1, speedTolerances[meter.planIndex]
		if meter.planIndex++; change > tolerance || change < -tolerance && isBusy {
			h.setSpeed(h.creator, meter.planIndex-1, max(speed(measured), minSpeed))
			return true
		}
	}
	return false
}

// setSpeed keeps only the first value, which bounds the changes of plan that a faulty creator can cause.
func (h *holders) setSpeed(creator genesis.Creator, planIndex int, value speed) {
	if noted := &h.speeds[creator][planIndex]; *noted == 0 && value >= minSpeed && value <= fullSpeed {
		*noted, h.hasNewSpeeds = value, true
	}
}

func (h *holders) getSpeed(creator genesis.Creator, planIndex int) speed {
	return cmp.Or(h.speeds[creator][planIndex], h.speeds[creator][0], fullSpeed)
}
