package consensus

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// Phase is how far a Round has come. A Round may skip phases.
//
//	To         When
//	deadline   the timer expires; f+1 deadline events; or a header of every eligible lab
//	grace      a quorum of deadline events: the round is closed, and labs reveal their keys
//	voting     the cut is due: see isCutDue
//	decided    every slot is decided
//	certified  a quorum has signed the decision statement, or a peer's certificate is adopted
type Phase string

// The phases, in order.
const (
	PhaseOpen      Phase = "open"
	PhaseDeadline  Phase = "deadline"
	PhaseGrace     Phase = "grace"
	PhaseVoting    Phase = "voting"
	PhaseDecided   Phase = "decided"
	PhaseCertified Phase = "certified"
)

// schedule tracks a round from its opening to the own cut.
type schedule struct {
	// timer is the argument of SetDeadline.
	timer machine.Deadline
	// hasMarkedDeadline says that the own deadline event exists or is due.
	hasMarkedDeadline bool
	// isDeadlineEarly says that the node had every header by then.
	isDeadlineEarly bool
	// closedAt is when a quorum of deadline events was seen.
	closedAt machine.Deadline
	gracePeriod
	// hasCut says that the node endorses nothing more, and that its cut exists or is due.
	hasCut bool
	// progressAt is when the node marked its deadline, plus a credit for the progress since, or else when it cut.
	progressAt time.Duration

	// trainers holds the eligible participants that have weight. No other one can have a header.
	trainers lattice.Bits
	// timely holds the headers that f+1 deadline events see, and fetchable also those that the node knew before its own.
	timely, fetchable lattice.Bits
	unapprovableUpdates
	// seenByCounts counts, for each header that is not timely, the deadline events that see it.
	seenByCounts []int
	// deadlineCount is the number of creators with a deadline event on their first branch.
	deadlineCount int
}

func newSchedule(graph *dag.Graph) schedule {
	space, trainers := graph.Space, graph.Space.NewBits()
	for slot := range graph.GetEligible().All() {
		if graph.Config.Weight(genesis.Participant(slot)) > 0 {
			trainers.Add(slot)
		}
	}
	return schedule{
		trainers: trainers, timely: space.NewBits(), fetchable: space.NewBits(),
		unapprovableUpdates: unapprovableUpdates{
			unapprovable: space.NewBits(), abandoned: space.NewBits(), endorsedAt: map[int]time.Duration{}, activeAt: make([]time.Duration, len(graph.Config.FullNodes)),
		},
		gracePeriod:  gracePeriod{endedSteps: make([]int, len(graph.Config.FullNodes))},
		seenByCounts: make([]int, len(graph.Config.Members)),
	}
}

// GetPhase returns the current Phase.
func (r *Round) GetPhase() Phase {
	switch {
	case r.decision != nil:
		return PhaseCertified
	case r.decided != nil:
		return PhaseDecided
	case r.hasCut:
		return PhaseVoting
	case r.closedAt.IsSet():
		return PhaseGrace
	case r.hasMarkedDeadline:
		return PhaseDeadline
	}
	return PhaseOpen
}

// SetDeadline sets the time of the own deadline event.
func (r *Round) SetDeadline(at time.Duration) {
	if r.isDeadlineEarly && !r.timer.IsSet() {
		r.graceStart = at - r.timing.HeaderSpread()
	}
	r.timer = machine.At(at)
	r.hasInput = true
}

// getStallDuration returns the time without progress. A stall raises the work that the node takes on, which would
// prolong one that overload has caused. So it counts less with each StallLag of lag (journal/resource-layer.md).
func (r *Round) getStallDuration() time.Duration {
	if !r.hasMarkedDeadline {
		return 0
	}
	return time.Duration(float64(max(0, r.now-r.progressAt)) * float64(r.timing.StallLag) / float64(r.timing.StallLag+r.Load.GetLag(r.now)))
}

// markFetchable ignores a slot that has evidence and no header.
func (r *Round) markFetchable(slot int) {
	if headers := r.graph.GetHeaders(genesis.Participant(slot)); len(headers) > 0 && !r.fetchable.Has(slot) {
		r.fetchable.Add(slot)
		r.ready.FetchableHeaders = append(r.ready.FetchableHeaders, headers[0])
	}
}

func (r *Round) markTimely(slot int) {
	if r.markFetchable(slot); r.fetchable.Has(slot) {
		r.timely.Add(slot)
		r.ready.TimelyHeaders = append(r.ready.TimelyHeaders, r.graph.GetHeaders(genesis.Participant(slot))[0])
	}
}

func (r *Round) markDeadline() {
	if r.hasMarkedDeadline {
		return
	}
	r.hasMarkedDeadline, r.ready.Deadline = true, true
	r.progressAt = r.now
	// Labs that all publish early keep the time that they have gained.
	r.isDeadlineEarly = r.HasAllHeaders() && !r.isRestoring
	deadline := r.now
	if at, isSet := r.timer.Get(); isSet && (at < deadline || r.isDeadlineEarly) {
		deadline = at
	}
	r.graceStart, r.ready.MustSync = deadline-r.timing.HeaderSpread(), true
	r.appendRecord([]byte{recordDeadline})
}

func (r *Round) markCut() {
	if r.hasCut {
		return
	}
	r.markDeadline()
	r.hasCut, r.ready.Cut = true, true
	r.progressAt = r.now
	r.appendRecord([]byte{recordCut})
}

// recordProgress takes a first-branch event. Until the own cut, a round in which deadline events, verdicts and cuts keep
// arriving is slow and not stalled. f creators together can claim only a third of the credit of each step (journal/resource-layer.md).
func (r *Round) recordProgress(event *dag.Event) {
	isDeadline := event.GetDeadlineEvent() == event
	// Faulty nodes can emit verdicts throughout the grace period, so they count only in its first half.
	hasVerdicts := event.GetVerdictEventCount() > event.SelfParent.GetVerdictEventCount()
	if isDeadline || hasVerdicts {
		r.activeAt[event.Creator] = r.now
	}
	if !r.hasCut && (isDeadline || event.IsWitness() || hasVerdicts && !r.closedAt.IsDue(r.now-r.timing.Grace()/2)) {
		r.progressAt += min(r.getStallDuration(), r.timing.ProgressCredit())
	}
	if isDeadline {
		r.countDeadlineEvent(event)
	}
}

// countDeadlineEvent runs at admission, so that a header admitted after f+1 deadline events is not fetched.
func (r *Round) countDeadlineEvent(event *dag.Event) {
	r.deadlineCount++
	for slot := range event.View.AtLeast(lattice.Accept).Without(r.timely).All() {
		if slot >= len(r.seenByCounts) {
			break
		}
		if r.seenByCounts[slot]++; r.seenByCounts[slot] > r.config.FaultBound() {
			r.markTimely(slot)
		}
	}
	if r.deadlineCount > r.config.FaultBound() || event.Creator == r.self {
		r.markDeadline()
	}
}

// checkTimers enters the phases that the time alone decides.
func (r *Round) checkTimers() {
	if !r.hasMarkedDeadline && r.checkOrArmTimerAfter(r.timer, 0) {
		r.markDeadline()
	}
	if !r.hasCut && r.isGraceOver() {
		r.markCut()
	}
}

func (r *Round) updateSchedule() {
	if !r.hasMarkedDeadline && r.HasAllHeaders() {
		r.markDeadline()
	}
	if r.deadlineCount >= r.config.Quorum() && r.hasTime && !r.closedAt.IsSet() {
		r.closedAt, r.ready.DeadlineQuorum = machine.At(r.now), true
	}
	if r.closedAt.IsSet() {
		r.advanceGraceStep()
	}
	r.checkTimers()
	r.updateUnapprovable()
	if !r.hasCut && r.isCutDue() && (!r.refreshFollowed() || r.isCutDue()) {
		r.markCut()
	}
}

// isCutDue has the reasons to cut before the grace period ends.
func (r *Round) isCutDue() bool {
	if r.countWitnesses(0) > r.config.FaultBound() || r.getOwnTip().GetLayerCount() > 0 {
		return true
	}
	if !r.closedAt.IsSet() {
		return false
	}
	if r.isAwaitingUpdate() {
		return false
	}
	// After a partition, the deadline events that make the other side's headers timely
	// arrive just after the one that completes the quorum.
	return !r.hasPendingHeader() || r.checkOrArmTimerAfter(r.closedAt, r.timing.PendingHeaderWait())
}

// HasAllHeaders reports whether there are eligible participants with weight, and each has a known header or evidence against it.
func (r *Round) HasAllHeaders() bool {
	return !r.trainers.IsEmpty() && r.trainers.IsSubset(r.graph.GetKnown().AtLeast(lattice.Accept))
}

// hasPendingHeader reports whether an unresolved header that some deadline event sees can still become timely.
func (r *Round) hasPendingHeader() bool {
	absentCount := len(r.followed) - r.deadlineCount
	for slot := range r.graph.GetEligible().Without(r.timely, r.refreshResolved()).All() {
		if count := r.seenByCounts[slot]; count > 0 && count+absentCount > r.config.FaultBound() {
			return true
		}
	}
	return false
}
