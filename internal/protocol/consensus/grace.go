package consensus

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// markerCount is the number of steps of the grace period that end with a marker. The last one ends with the cut.
const markerCount = timing.GraceStepCount - 1

// gracePeriod ends the wait for verdicts, but not while the network lacks a quorum. Silence cannot show that, because
// a node that has given all its verdicts is silent too. So the period has steps, and each starts only once a quorum has
// ended the previous one. Step 0 ends with the deadline event, and the next ones with a marker: an event without any
// item. A cut ends all steps. See journal/grace-steps.md.
type gracePeriod struct {
	*roundState
	schedule *schedule

	// graceStep is the first step that no quorum is known to have ended, and stepStart is when the previous one ended.
	graceStep int
	stepStart time.Duration
	// endedSteps holds the last step that each creator has ended, and endedCounts[j] the number of creators at or beyond step j.
	endedSteps  []int
	endedCounts [markerCount + 1]int
	// minEnd is the result of extendGraceOnOverload, which last raised it at extendedAt.
	minEnd, extendedAt time.Duration
	// overrun is the time after the regular grace period in which verdicts have kept raising minEnd.
	overrun time.Duration
	// auditInputs and auditLatency are the arguments of SetAuditLoad.
	auditInputs  lattice.Bits
	auditLatency time.Duration
}

func newGracePeriod(state *roundState, schedule *schedule) *gracePeriod {
	return &gracePeriod{roundState: state, schedule: schedule, endedSteps: make([]int, len(state.config.FullNodes)), auditInputs: state.graph.Space.NewBits()}
}

// GetGraceEnd returns the time of the own cut if a quorum takes part from now on, once the round is closed.
// The cut is later while isAwaitingAudits is true.
func (r *Round) GetGraceEnd() (at time.Duration, isClosed bool) {
	if r.grace.graceStep == 0 {
		return 0, false
	}
	at = r.grace.getStepEnd(r.grace.graceStep)
	if laterCount := timing.GraceStepCount - r.grace.graceStep; laterCount > 0 {
		at = max(r.schedule.graceStart+r.timing.Grace(), max(at, r.now)+time.Duration(laterCount)*r.timing.MinGraceStep())
	}
	return max(at, r.grace.minEnd), true
}

func (g *gracePeriod) getStepEnd(step int) time.Duration {
	return max(g.schedule.graceStart+g.timing.Grace()*time.Duration(step)/timing.GraceStepCount, g.stepStart+g.timing.MinGraceStep())
}

// countGraceSteps takes a first-branch event.
func (g *gracePeriod) countGraceSteps(event *dag.Event, body *dag.Body) {
	ended := &g.endedSteps[event.Creator]
	target := *ended
	if event.IsWitness() {
		target = markerCount
	} else if event.SelfParent.GetDeadlineEvent() != nil && body.IsEmpty() {
		target = min(target+1, markerCount)
	}
	for *ended < target {
		*ended++
		g.endedCounts[*ended]++
	}
}

// advanceGraceStep requires that the round is closed.
func (g *gracePeriod) advanceGraceStep() {
	for g.graceStep == 0 || g.graceStep <= markerCount && g.endedCounts[g.graceStep] >= g.config.Quorum() {
		g.graceStep, g.stepStart = g.graceStep+1, g.now
	}
	// GetGraceEnd moves with the time while a step is overdue.
	if !g.schedule.hasCut && g.graceStep <= markerCount && g.checkOrArmTimer(g.getStepEnd(g.graceStep)) {
		g.wakeup.Arm(g.now + g.timing.Feedback())
	}
}

// isMarkerDue reports whether the next own marker is due: by the timer, or because an honest node has emitted it.
func (g *gracePeriod) isMarkerDue() bool {
	step := g.endedSteps[g.self] + 1
	if g.graceStep == 0 || step > markerCount {
		return false
	}
	return g.endedCounts[step] > g.config.FaultBound() || step == g.graceStep && g.checkOrArmTimer(g.getStepEnd(step))
}

// isAwaitingMarkers reports whether the node has ended a step that no quorum has ended, and has not cut. A node that
// does not sign emits no marker, so its timer alone ends the step.
func (g *gracePeriod) isAwaitingMarkers() bool {
	return !g.schedule.hasCut && g.graceStep > 0 && g.graceStep <= markerCount &&
		(g.endedSteps[g.self] >= g.graceStep || g.now >= g.getStepEnd(g.graceStep))
}

func (g *gracePeriod) isGraceOver() bool {
	return g.graceStep == timing.GraceStepCount && g.checkOrArmTimer(g.getStepEnd(g.graceStep)) && g.checkOrArmTimer(g.minEnd)
}

// maxOverloadGraceFactor times Grace bounds the grace period of a node that waits for the audits of others, and is not slow itself.
// maxExtendedGraceFactor times Grace bounds the grace period with all extensions.
const maxOverloadGraceFactor, maxExtendedGraceFactor = 4, 16

func (g *gracePeriod) getMaxEnd() time.Duration {
	return g.schedule.graceStart + maxExtendedGraceFactor*g.timing.Grace()
}

// extendGraceOnOverload leaves an overloaded node two more steps whenever most creators have given new verdicts while most
// updates are unresolved. A cut would then empty the round. Faulty nodes are too few to meet the first condition.
// It leaves at least twice the time for which that has gone on beyond the regular grace period, so that the last updates are not lost.
// Their own verdicts extend nothing, because faulty labs could complete their updates in turn.
func (r *Round) extendGraceOnOverload() {
	g := r.grace
	if r.schedule.hasCut || !timing.IsOverloaded(r.GetLag()) {
		return
	}
	activeCount := 0
	for _, at := range r.schedule.verdictsAt {
		if at > g.extendedAt {
			activeCount++
		}
	}
	if 2*activeCount <= len(r.followed) || !r.areMostUpdatesUnresolved(r.schedule.timely) {
		return
	}
	if r.now <= g.minEnd {
		g.overrun += max(r.now-max(g.extendedAt, g.schedule.graceStart+r.timing.Grace()), 0)
	}
	g.minEnd, g.extendedAt = min(r.now+max(2*r.timing.MinGraceStep(), 2*g.overrun), g.getMaxEnd()), r.now
}

// SetAuditLoad takes the updates whose audit stripes the node has submitted to its audit, and the longest time that the
// audit has needed for a piece in this round.
func (r *Round) SetAuditLoad(inputs lattice.Bits, latency time.Duration) {
	clear(r.grace.auditInputs)
	r.grace.auditInputs.AddAll(inputs)
	r.grace.auditLatency = latency
}

// auditLatencyFactor times the own audit's latency covers the audits of substitutes, which start only after those of the holders.
const auditLatencyFactor = 3

// isAwaitingAudits reports whether most timely updates are unresolved inputs of the own audit, while that is slow or no quorum has
// finished its audit or cut. An audit gives its verdicts together, so a cut would empty the round. It runs outside the event loop, so the
// lag does not show that it is slow. Every correct node starts it before GetGraceEnd, so faulty nodes and labs cannot prolong the wait.
func (r *Round) isAwaitingAudits() bool {
	g := r.grace
	auditDelay := auditLatencyFactor * g.auditLatency
	limit := min(r.schedule.graceStart+maxOverloadGraceFactor*r.timing.Grace()+auditDelay, g.getMaxEnd())
	if timing.IsOverloaded(r.GetLag()) {
		limit = g.getMaxEnd()
	}
	if !r.areMostUpdatesUnresolved(g.auditInputs) || r.checkOrArmTimer(limit) {
		return false
	}
	finishedCount := 0
	for _, event := range r.followed {
		hasAudited := !event.GetApproved().IsEmpty() && len(event.GetEndorsements()) > 0
		if hasAudited || 2*event.GetRefused().Count() > r.schedule.timely.Count() || event.GetLayerCount() > 0 {
			finishedCount++
		}
	}
	return finishedCount < r.config.Quorum() || !r.checkOrArmTimer(g.getStepEnd(g.graceStep)+auditDelay)
}

// areMostUpdatesUnresolved reports whether more than half of the timely updates are unresolved and in candidates.
func (r *Round) areMostUpdatesUnresolved(candidates lattice.Bits) bool {
	return 2*r.schedule.timely.Intersect(candidates).Without(r.tally.refreshResolved()).Count() > r.schedule.timely.Count()
}
