// Package roundclock bounds the deadline of a round from what a node has observed. It sends nothing and reads no clock.
//
// A sample is a full node's reply to any call, with the time R that is left to its deadline, which is therefore at most
// received+R. The own deadline only falls, to the (f+1)-th smallest sample. One of those samples is honest and a delay only
// increases it, so no deadline precedes the earliest honest one. See journal/round-clock.md.
package roundclock

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// Bounds holds the earliest deadline that any full node has reported, which may be false, and the own one, which is an upper bound.
type Bounds struct{ Earliest, Latest machine.Deadline }

// History is what the node knows about the end of its certified history.
type History uint8

// The values of History.
const (
	HistoryStarting   History = iota // the process asks whether it is current, for the first time; the replies are samples
	HistoryConfirming                // it asks again
	HistoryStalled                   // it has the replies, and waits for a quorum or a certificate
	HistoryCurrent
)

// continuity says whether the node can have missed the time of a closing. It outlasts a round.
type continuity uint8

const (
	continuous  continuity = iota
	interrupted            // the node was not current, or its deadline was an estimate
	rejoined               // it is current again while all samples have time left, so it is continuous in the next round
)

// Round describes the round of a Clock.
type Round struct {
	Number   uint64
	Config   *genesis.Config
	Schedule timing.Schedule
	IsFull   bool
	// QuorumSize is the number of other full nodes that form a quorum with this node.
	QuorumSize int
	// ConfirmationLead is the number by which the replies that confirm a deadline must exceed the samples that contradict it.
	ConfirmationLead int
}

// Conditions is the node's state at an Update.
type Conditions struct {
	History                           History
	IsOpen, IsDecided, IsCPUSaturated bool
}

// Clock holds the deadline of one round. Reset must precede its use.
type Clock struct {
	round      Round
	continuity continuity
	basis      Basis
	deadline   machine.Deadline
	// hasPassed says that the node reports no time left, although deadline may be ahead.
	hasPassed bool
	// samples holds each full node's smallest sample, and sorted the same values. promptPeers have replied without a long delay.
	samples     map[genesis.Participant]time.Duration
	sorted      []time.Duration
	promptPeers map[genesis.Participant]bool
	// queriedPeers have replied promptly to the query, which calls the full nodes in a random order.
	queriedPeers map[genesis.Participant]bool
	// firstSampleAt is when the first sample arrived.
	firstSampleAt time.Duration
	// stored is the argument of Resume until it is applied, at resumeAt, or discarded.
	stored   machine.Deadline
	resumeAt time.Duration
}

// Reset moves the clock to round, which has no deadline yet.
func (c *Clock) Reset(round Round) {
	if c.continuity == rejoined {
		c.continuity = continuous
	}
	*c = Clock{
		round: round, continuity: c.continuity, samples: map[genesis.Participant]time.Duration{},
		promptPeers: map[genesis.Participant]bool{}, queriedPeers: map[genesis.Participant]bool{},
	}
}

// Start lowers the deadline to at.
func (c *Clock) Start(at time.Duration, basis Basis) {
	if c.deadline.Arm(at); basis == Estimated && c.round.Config.AcceptsUpdates() {
		c.continuity = interrupted
	}
	// A node that has not been current with time left in the previous round may have learned of its closing late.
	if c.continuity != continuous && c.round.Number > 1 {
		c.basis = Estimated
	}
}

// Resume lowers the deadline to at, which an earlier process has stored, unless a quorum of other full nodes reports
// deadlines, on which labs may already rely. Beside f+1 or more reports, at counts as one more sample. The node waits
// for reports until IdleTimeout after it has reached a quorum, and reports none meanwhile.
func (c *Clock) Resume(now, at time.Duration) {
	if !c.deadline.IsDue(at) {
		c.stored, c.resumeAt = machine.At(at), now+c.round.Schedule.IdleTimeout
	}
}

// IsResuming reports whether the argument of Resume is neither applied nor discarded yet.
func (c *Clock) IsResuming() bool { return c.stored.IsSet() }

// MarkPassed makes the node report that the round has no time left.
func (c *Clock) MarkPassed() { c.hasPassed = true }

// IsOver reports whether the round has no time left.
func (c *Clock) IsOver(now time.Duration) bool { return c.hasPassed || c.deadline.IsDue(now) }

// AddSample takes a full node's reply that arrives at now. Only prompt ones count towards a quorum's samples.
func (c *Clock) AddSample(now time.Duration, peer genesis.Participant, timeLeft time.Duration, isPrompt bool) {
	if isPrompt {
		c.promptPeers[peer] = true
	}
	if len(c.samples) == 0 {
		c.firstSampleAt = now
	}
	at := now + min(timeLeft, c.round.Schedule.Period)
	if previous, isKnown := c.samples[peer]; isKnown {
		index, _ := slices.BinarySearch(c.sorted, previous)
		c.sorted, at = slices.Delete(c.sorted, index, index+1), min(at, previous)
	}
	index, _ := slices.BinarySearch(c.sorted, at)
	c.samples[peer], c.sorted = at, slices.Insert(c.sorted, index, at)
	if faultBound := c.round.Config.FaultBound(); len(c.sorted) > faultBound {
		c.deadline.Arm(c.sorted[faultBound])
	}
}

// GetBounds returns the bounds of the deadline.
func (c *Clock) GetBounds() Bounds {
	if len(c.sorted) == 0 {
		return Bounds{Latest: c.deadline}
	}
	return Bounds{machine.At(c.sorted[0]), c.deadline}
}

// GetTimeLeft returns the sample that the node gives others, if it has one.
func (c *Clock) GetTimeLeft(now time.Duration) (timeLeft time.Duration, isKnown bool) {
	if c.hasPassed {
		return 0, true
	}
	at, isSet := c.deadline.Get()
	return max(at-now, 0), isSet && !c.IsResuming()
}

// GetUncertainty returns by how much the deadline is probably late. It is 0 unless the node's own observations make the deadline
// doubtful. The first samples may all be false, so isKnown is false until enough have arrived, or have had the time to.
func (c *Clock) GetUncertainty(now time.Duration) (uncertainty time.Duration, isKnown bool) {
	deadline, isSet := c.deadline.Get()
	if stored, isResuming := c.stored.Get(); isResuming && isSet {
		uncertainty = max(deadline-stored, 0)
	}
	sampleCount := len(c.sorted)
	switch {
	case !isSet || !c.isEstimate() && c.continuity == continuous:
		return uncertainty, true
	case sampleCount == 0:
		return uncertainty, false
	case sampleCount < min(c.round.ConfirmationLead, c.round.QuorumSize) && now < c.firstSampleAt+c.round.Schedule.SlowCallAge:
		return uncertainty, false
	}
	return max(uncertainty, deadline-c.sorted[sampleCount/2]), true
}

func (c *Clock) isEstimate() bool {
	return c.basis == Estimated && len(c.promptPeers) < c.round.QuorumSize
}

// AddQueryReply says that peer has answered the query with a prompt sample.
func (c *Clock) AddQueryReply(peer genesis.Participant) { c.queriedPeers[peer] = true }

// Update advances the states, and returns the least number of further replies that the query needs. The caller runs it.
func (c *Clock) Update(now time.Duration, node Conditions) (missingCount int) {
	c.resolveStoredDeadline(now, node.History)
	isRunning := node.IsOpen && !node.IsDecided && !c.IsOver(now)
	if isRunning && node.History != HistoryStarting {
		missingCount = c.countMissingReplies(node.IsCPUSaturated)
	}
	switch earliest := c.GetBounds().Earliest; {
	case node.History != HistoryCurrent:
		c.continuity = interrupted
	case isRunning && missingCount == 0:
		c.continuity = continuous
	case isRunning && c.continuity == interrupted && earliest.IsSet() && !earliest.IsDue(now):
		c.continuity = rejoined
	}
	return missingCount
}

// countMissingReplies implements a sequential test. Two thirds of the random replies are honest, so a correct deadline gains
// its lead after a number of calls that does not depend on the number of full nodes. A late one loses ground, and the query
// widens until f+1 samples lower it. See journal/deadline-query.md.
func (c *Clock) countMissingReplies(isCPUSaturated bool) int {
	quorumCount := max(c.round.QuorumSize-len(c.queriedPeers), 0)
	deadline, isSet := c.deadline.Get()
	if !isSet {
		// A full node starts the timer of round 1 by itself.
		if len(c.sorted) == 0 || c.round.IsFull {
			return 0
		}
		return quorumCount
	}
	// On saturated CPUs the deadlines of all nodes differ, and their queries would take a TLS handshake for each pair of nodes.
	contradictionCount := 0
	if !isCPUSaturated {
		contradictionCount, _ = slices.BinarySearch(c.sorted, deadline-c.round.Schedule.ClockTolerance())
	}
	if contradictionCount == 0 && !c.isEstimate() || quorumCount == 0 {
		return 0
	}
	lead := len(c.queriedPeers) - contradictionCount
	for peer := range c.queriedPeers {
		if contradictionCount > 0 && c.samples[peer] <= c.sorted[contradictionCount-1] {
			lead--
		}
	}
	return min(max(c.round.ConfirmationLead-lead, 0), quorumCount)
}

func (c *Clock) resolveStoredDeadline(now time.Duration, history History) {
	if history <= HistoryConfirming {
		c.resumeAt = now + c.round.Schedule.IdleTimeout
	}
	switch at, isSet := c.stored.Get(); {
	case !isSet || len(c.sorted) >= c.round.Config.Quorum() || c.deadline.IsDue(at):
		c.stored.Clear()
	case now >= c.resumeAt || c.hasPassed || len(c.round.Config.FullNodes) == 1:
		if faultBound := c.round.Config.FaultBound(); len(c.sorted) > faultBound {
			at = slices.Sorted(slices.Values(append([]time.Duration{at}, c.sorted...)))[faultBound]
		}
		c.stored.Clear()
		c.Start(at, Estimated)
	}
}
