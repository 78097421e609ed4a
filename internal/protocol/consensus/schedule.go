package consensus

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// Phase is how far a Round has come. A Round may skip phases.
//
//	To         When
//	deadline   the timer expires; f+1 deadline events; or a header or absence of every eligible lab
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
	*roundState

	// timer is the argument of SetDeadline.
	timer machine.Deadline
	// postponement is the argument of PostponeDeadline.
	postponement time.Duration
	// expectedTick is the argument next of ExpectTick, and pauseRecoveryEnd the time before which timer is ignored after a pause.
	expectedTick     machine.Deadline
	pauseRecoveryEnd time.Duration
	// hasMarkedDeadline says that the own deadline event exists or is due.
	hasMarkedDeadline bool
	// isDeadlineEarly says that the node had every header by then.
	isDeadlineEarly bool
	// isDeadlineRestored says that an earlier process marked it. The timer is then an upper bound, which samples lower.
	isDeadlineRestored bool
	// closedAt is when a quorum of deadline events was seen.
	closedAt machine.Deadline
	// hasCut says that the node endorses nothing more, and that its cut exists or is due.
	hasCut bool
	// progressAt is when the node marked its deadline, plus a credit for the progress since, or else when it cut.
	progressAt time.Duration

	// trainers holds the eligible participants that have weight. No other one can have a header.
	trainers lattice.Bits
	// absent holds those whose absence notice an event has carried, and returned those that have withdrawn theirs.
	absent, returned lattice.Bits
	// timely holds the headers that f+1 deadline events see, and fetchable also those that the node knew before its own.
	timely, fetchable lattice.Bits
	// seenByCounts counts, for each header that is not timely, the deadline events that see it.
	seenByCounts []int
	// deadlineCount is the number of creators with a deadline event on their first branch.
	deadlineCount int
	// graceStart is valid once the own deadline is marked.
	graceStart time.Duration
	// abandoned holds the arguments of Abandon.
	abandoned lattice.Bits
	// verdictsAt holds the time at which each creator's newest verdicts were admitted.
	verdictsAt []time.Duration
	// verdictCreatorCount is the number of creators with a verdict or a cut, and firstVerdictAt is when it exceeded f.
	verdictCreatorCount int
	firstVerdictAt      machine.Deadline
}

func newSchedule(state *roundState) *schedule {
	space, trainers := state.graph.Space, state.graph.Space.NewBits()
	for slot := range state.graph.GetEligible().All() {
		if state.config.Weight(genesis.Participant(slot)) > 0 {
			trainers.Add(slot)
		}
	}
	return &schedule{
		roundState: state,
		trainers:   trainers, absent: space.NewBits(), returned: space.NewBits(), timely: space.NewBits(), fetchable: space.NewBits(),
		abandoned:    space.NewBits(),
		verdictsAt:   make([]time.Duration, len(state.config.FullNodes)),
		seenByCounts: make([]int, len(state.config.Members)),
	}
}

// GetPhase returns the current Phase.
func (r *Round) GetPhase() Phase {
	switch {
	case r.certification.decision != nil:
		return PhaseCertified
	case r.certification.decided != nil:
		return PhaseDecided
	case r.schedule.hasCut:
		return PhaseVoting
	case r.schedule.closedAt.IsSet():
		return PhaseGrace
	case r.schedule.hasMarkedDeadline:
		return PhaseDeadline
	}
	return PhaseOpen
}

// SetDeadline sets the time of the own deadline event.
func (r *Round) SetDeadline(at time.Duration) {
	if r.schedule.isDeadlineEarly && (r.schedule.isDeadlineRestored || !r.schedule.timer.IsSet()) {
		r.schedule.graceStart = at - r.timing.HeaderSpread()
	}
	r.schedule.timer = machine.At(at)
	r.hasInput = true
}

// PostponeDeadline sets the time by which the own deadline event follows the argument of SetDeadline. It may fall again.
func (r *Round) PostponeDeadline(now, delay time.Duration) {
	s := r.schedule
	r.hasInput = r.hasInput || delay < s.postponement && !s.hasMarkedDeadline && s.timer.IsDue(now+r.timing.MaintenanceInterval)
	s.postponement = delay
}

// ExpectTick declares that the driver calls it again by next, unless the process is paused.
func (r *Round) ExpectTick(now, next time.Duration) {
	r.detectPause(now)
	r.schedule.expectedTick = machine.At(next)
}

// detectPause runs before the time advances to now. After a pause that began before the deadline, the headers that
// labs have sent in time are still in the sockets, so the timer waits for them. f+1 deadline events end that wait.
func (r *Round) detectPause(now time.Duration) {
	s := r.schedule
	if at, isSet := s.expectedTick.Get(); isSet && now-at > r.timing.MaintenanceInterval && !s.timer.IsDue(r.now) {
		s.pauseRecoveryEnd = now + r.timing.GetPauseRecovery(now-at)
		s.expectedTick.Clear()
	}
}

// getStallDuration returns the time without progress. A stall raises the work that the node takes on, which would
// prolong one that overload has caused. So it counts less with each StallLag of lag (journal/resource-layer.md).
func (s *schedule) getStallDuration() time.Duration {
	if !s.hasMarkedDeadline {
		return 0
	}
	return time.Duration(float64(max(0, s.now-s.progressAt)) * float64(s.timing.StallLag) / float64(s.timing.StallLag+s.Load.GetLag(s.now)))
}

// markFetchable ignores a slot that has evidence and no header.
func (s *schedule) markFetchable(slot lattice.Slot) {
	if headers := s.graph.GetHeaders(genesis.Participant(slot)); len(headers) > 0 && !s.fetchable.Has(slot) {
		s.fetchable.Add(slot)
		s.ready.FetchableHeaders = append(s.ready.FetchableHeaders, headers[0])
	}
}

func (s *schedule) markTimely(slot lattice.Slot) {
	if s.markFetchable(slot); s.fetchable.Has(slot) {
		s.timely.Add(slot)
		s.ready.TimelyHeaders = append(s.ready.TimelyHeaders, s.graph.GetHeaders(genesis.Participant(slot))[0])
	}
}

func (s *schedule) markDeadline() {
	if s.hasMarkedDeadline {
		return
	}
	s.hasMarkedDeadline, s.ready.Deadline = true, true
	s.progressAt = s.now
	// Labs that all publish early keep the time that they have gained.
	s.isDeadlineEarly, s.isDeadlineRestored = s.hasAllHeaders(), s.isRestoring
	deadline := s.now
	if at, isSet := s.timer.Get(); isSet && (at < deadline || s.isDeadlineEarly) {
		deadline = at
	}
	s.graceStart, s.ready.MustSync = deadline-s.timing.HeaderSpread(), true
	s.appendRecord([]byte{recordDeadline})
}

func (s *schedule) markCut() {
	if s.hasCut {
		return
	}
	s.markDeadline()
	s.hasCut, s.ready.Cut = true, true
	s.progressAt = s.now
	s.appendRecord([]byte{recordCut})
}

// recordProgress takes a first-branch event, and the end of the grace period that overload has extended, or 0. A round in which deadline
// events, verdicts and cuts keep arriving is slow and not stalled. f creators together can claim only a third of the credit of each step (journal/resource-layer.md).
func (s *schedule) recordProgress(event *dag.Event, extendedGraceEnd time.Duration) {
	previous, lag := event.SelfParent, s.Load.GetLag(s.now)
	isDeadline, hasVerdicts := event.GetDeadlineEvent() == event, event.GetVerdictEventCount() > previous.GetVerdictEventCount()
	if hasVerdicts {
		s.verdictsAt[event.Creator] = s.now
	}
	if (hasVerdicts || event.IsWitness()) && previous.GetVerdictEventCount()+previous.GetLayerCount() == 0 {
		if s.verdictCreatorCount++; s.verdictCreatorCount > s.config.FaultBound() {
			s.firstVerdictAt.Arm(s.now)
		}
	}
	// Faulty nodes can emit verdicts throughout the grace period, so they count only in its first half, or until the last step of an extended one.
	areVerdictsCounted := !s.closedAt.IsDue(s.now-s.timing.Grace()/2) || s.now < extendedGraceEnd-s.timing.MinGraceStep()
	isProgress, credit := !s.hasCut && (isDeadline || event.IsWitness() || hasVerdicts && areVerdictsCounted), s.timing.ProgressCredit()
	if timing.IsOverloaded(lag) {
		// Overload slows every step, also those of an uncontested vote. Later waves do not count, because they may fail for lack of a fetch.
		isProgress = isProgress || event.IsWitness() && event.GetLayerCount() <= 2 || event.HasSignedDecision() && !previous.HasSignedDecision()
		credit = credit * (s.timing.StallLag + lag) / s.timing.StallLag
	}
	if isProgress {
		s.progressAt += min(s.getStallDuration(), credit)
	}
	if isDeadline {
		s.countDeadlineEvent(event)
	}
}

// countDeadlineEvent runs at admission, so that a header admitted after f+1 deadline events is not fetched.
func (s *schedule) countDeadlineEvent(event *dag.Event) {
	s.deadlineCount++
	for slot := range event.View.AtLeast(lattice.Accept).Without(s.timely).All() {
		if int(slot) >= len(s.seenByCounts) {
			break
		}
		if s.seenByCounts[slot]++; s.seenByCounts[slot] > s.config.FaultBound() {
			s.markTimely(slot)
		}
	}
	if s.deadlineCount > s.config.FaultBound() || event.Creator == s.self {
		s.markDeadline()
	}
}

// checkTimers enters the phases that the time alone decides. The deadline must be overdue by deadlineDelay.
func (r *Round) checkTimers(deadlineDelay time.Duration) {
	if !r.schedule.hasMarkedDeadline && r.checkOrArmTimerAfter(r.schedule.timer, r.schedule.postponement+deadlineDelay) && r.checkOrArmTimer(r.schedule.pauseRecoveryEnd) {
		r.schedule.markDeadline()
	}
	if !r.schedule.hasCut && r.grace.isGraceOver() && !r.isAwaitingAudits() {
		r.schedule.markCut()
	}
}

func (r *Round) updateSchedule() {
	if !r.schedule.hasMarkedDeadline && r.schedule.hasAllHeaders() && !r.schedule.awaitsReturnedLab() {
		r.schedule.markDeadline()
	}
	if r.schedule.deadlineCount >= r.config.Quorum() && r.hasTime && !r.schedule.closedAt.IsSet() {
		r.schedule.closedAt, r.ready.DeadlineQuorum = machine.At(r.now), true
	}
	if r.schedule.closedAt.IsSet() {
		r.grace.advanceGraceStep()
		r.extendGraceOnOverload()
	}
	r.checkTimers(0)
	if !r.schedule.hasCut && r.isCutDue() && (!r.follower.refreshFollowed() || r.isCutDue()) {
		r.schedule.markCut()
	}
}

// Abandon says that the cut must no longer wait for participant's update, which it still accepts if that has enough verdicts.
func (r *Round) Abandon(now time.Duration, participant genesis.Participant) {
	r.beginInput(now)
	r.schedule.abandoned.Add(lattice.Slot(participant))
}

// isCutDue has the reasons to cut before the grace period ends.
func (r *Round) isCutDue() bool {
	if r.follower.countWitnesses(0) > r.config.FaultBound() || r.getOwnTip().GetLayerCount() > 0 {
		return true
	}
	if !r.schedule.closedAt.IsSet() {
		return false
	}
	if !r.schedule.timely.Without(r.tally.refreshResolved()).IsSubset(r.schedule.abandoned) {
		return false
	}
	// After a partition, the deadline events that make the other side's headers timely
	// arrive just after the one that completes the quorum.
	return !r.hasPendingHeader() || r.checkOrArmTimerAfter(r.schedule.closedAt, r.timing.PendingHeaderWait())
}

// HasAllHeaders reports whether each eligible participant with weight is absent, or has a known header or evidence against it,
// and at least one has.
func (r *Round) HasAllHeaders() bool { return r.schedule.hasAllHeaders() }

func (s *schedule) hasAllHeaders() bool {
	awaited := s.trainers.Without(s.graph.GetKnown().AtLeast(lattice.Accept))
	return awaited.IsSubset(s.absent) && awaited.Count() < s.trainers.Count()
}

// awaitsReturnedLab is no part of hasAllHeaders, because a withdrawal at the closing would then shorten the grace period of some nodes.
func (s *schedule) awaitsReturnedLab() bool {
	return !s.trainers.Intersect(s.returned).IsSubset(s.graph.GetKnown().AtLeast(lattice.Accept))
}

// hasPendingHeader reports whether an unresolved header that some deadline event sees can still become timely.
func (r *Round) hasPendingHeader() bool {
	absentCount := len(r.followed) - r.schedule.deadlineCount
	for slot := range r.graph.GetEligible().Without(r.schedule.timely, r.tally.refreshResolved()).All() {
		if count := r.schedule.seenByCounts[slot]; count > 0 && count+absentCount > r.config.FaultBound() {
			return true
		}
	}
	return false
}
