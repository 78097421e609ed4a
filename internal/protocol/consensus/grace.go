package consensus

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// markerCount is the number of steps of the grace period that end with a marker. The last one ends with the cut.
const markerCount = timing.GraceStepCount - 1

// gracePeriod ends the wait for verdicts, but not while the network lacks a quorum. Silence cannot show that, because
// a node that has given all its verdicts is silent too. So the period has steps, and each starts only once a quorum has
// ended the previous one. Step 0 ends with the deadline event, and the next ones with a marker: an event without any
// item. A cut ends all steps. See journal/grace-steps.md.
type gracePeriod struct {
	// graceStart is valid once the own deadline is marked.
	graceStart time.Duration
	// graceStep is the first step that no quorum is known to have ended, and stepStart is when the previous one ended.
	graceStep int
	stepStart time.Duration
	// endedSteps holds the last step that each creator has ended, and endedCounts[j] the number of creators at or beyond step j.
	endedSteps  []int
	endedCounts [markerCount + 1]int
}

// GetGraceEnd returns the time of the own cut if a quorum takes part from now on, once the round is closed.
func (r *Round) GetGraceEnd() (at time.Duration, isClosed bool) {
	if r.graceStep == 0 {
		return 0, false
	}
	at = r.getStepEnd(r.graceStep)
	if laterCount := timing.GraceStepCount - r.graceStep; laterCount > 0 {
		at = max(r.graceStart+r.timing.Grace(), max(at, r.now)+time.Duration(laterCount)*r.timing.MinGraceStep())
	}
	return at, true
}

func (r *Round) getStepEnd(step int) time.Duration {
	return max(r.graceStart+r.timing.Grace()*time.Duration(step)/timing.GraceStepCount, r.stepStart+r.timing.MinGraceStep())
}

// countGraceSteps takes a first-branch event.
func (r *Round) countGraceSteps(event *dag.Event, body *dag.Body) {
	ended := &r.endedSteps[event.Creator]
	target := *ended
	if event.IsWitness() {
		target = markerCount
	} else if event.SelfParent.GetDeadlineEvent() != nil && body.IsEmpty() {
		target = min(target+1, markerCount)
	}
	for *ended < target {
		*ended++
		r.endedCounts[*ended]++
		r.activeAt[event.Creator] = r.now
	}
}

// advanceGraceStep requires that the round is closed.
func (r *Round) advanceGraceStep() {
	for r.graceStep == 0 || r.graceStep <= markerCount && r.endedCounts[r.graceStep] >= r.config.Quorum() {
		r.graceStep, r.stepStart = r.graceStep+1, r.now
	}
	// GetGraceEnd moves with the time while a step is overdue.
	if !r.hasCut && r.graceStep <= markerCount && r.checkOrArmTimer(r.getStepEnd(r.graceStep)) {
		r.wakeup.Arm(r.now + r.timing.Feedback())
	}
}

// isMarkerDue reports whether the next own marker is due: by the timer, or because an honest node has emitted it.
func (r *Round) isMarkerDue() bool {
	step := r.endedSteps[r.self] + 1
	if r.graceStep == 0 || step > markerCount {
		return false
	}
	return r.endedCounts[step] > r.config.FaultBound() || step == r.graceStep && r.checkOrArmTimer(r.getStepEnd(step))
}

func (r *Round) isGraceOver() bool {
	return r.graceStep == timing.GraceStepCount && r.checkOrArmTimer(r.getStepEnd(r.graceStep))
}
