package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

// roundClock holds the deadline of round Head.CertifiedRound+1, and lowers it to that of the other full nodes.
//
// A sample is a full node's reply to any call, with the time R that is left to its deadline. That deadline is between
// sent+R and received+R. The own deadline only decreases, to the (f+1)-th smallest received+R. One of those samples is
// honest and a delay only increases it, so no deadline precedes the earliest honest one. See journal/round-clock.md.
type roundClock struct {
	role     Role
	deadline machine.Deadline
	// hasNewSample says that an upper bound has decreased since updateClock.
	hasNewSample bool
	// upperBounds holds each full node's smallest received+R, by creator index, and earliestBound the smallest of all.
	upperBounds   []machine.Deadline
	earliestBound machine.Deadline
	// promptPeers have given a sample within SlowCallAge, or while the CPU was saturated.
	promptPeers map[genesis.Participant]bool
	// hasPassed says that the node reports no time left, although deadline may be ahead.
	hasPassed bool
	// hasPrecededClosing says that the node has been current since a time at which it and all its samples had time left.
	hasPrecededClosing bool

	// storedDeadline is the argument of ResumeDeadline until it is applied, at resumeAt, or discarded.
	storedDeadline machine.Deadline
	resumeAt       time.Duration

	// needsSamples says that deadline does not derive from the previous round's closing, so that it needs a quorum's samples.
	needsSamples bool
	// query asks all full nodes for samples. It starts at most once per round.
	query *query
	// nextSample is when the next neighbour is asked.
	nextSample time.Duration
}

func (m *Machine) resetClock() {
	m.clock.query.Cancel()
	// Otherwise a node that reaches no quorum would pass the interruption on to every later round.
	m.freshness.wasInterrupted = m.freshness.wasInterrupted && !m.clock.hasPrecededClosing
	m.clock = roundClock{
		role: FindRole(m.head.Config, m.options.Key), nextSample: m.now,
		upperBounds: make([]machine.Deadline, len(m.head.Config.FullNodes)), promptPeers: map[genesis.Participant]bool{},
	}
}

// SetDeadline lowers the deadline of the open round to at. needsSamples says that at may be late.
func (m *Machine) SetDeadline(now, at time.Duration, needsSamples bool) {
	if m.advance(now); m.round.number > m.head.CertifiedRound {
		c := &m.clock
		// The announcement makes light nodes without a deadline ask for a sample.
		m.neighborhood.isProgressChanged = m.neighborhood.isProgressChanged || !c.deadline.IsSet()
		c.deadline.Arm(at)
		// A node that has not been current with time left in the previous round may have learned of its closing late.
		m.freshness.wasInterrupted = m.freshness.wasInterrupted || needsSamples
		c.needsSamples = c.needsSamples || m.freshness.wasInterrupted && m.round.number > 1
	}
}

// ResumeDeadline lowers the deadline to at, which an earlier process has stored, unless a quorum of other full nodes
// reports deadlines, on which labs may already rely. Beside f+1 or more reports, at counts as one more sample. The node waits for reports
// until IdleTimeout after it has reached a quorum, and reports none meanwhile.
func (m *Machine) ResumeDeadline(now, at time.Duration) {
	if m.advance(now); m.round.number > m.head.CertifiedRound && !m.clock.deadline.IsDue(at) {
		m.clock.storedDeadline, m.clock.resumeAt = machine.At(at), m.now+m.timing.IdleTimeout
	}
}

// IsResumingDeadline reports whether the argument of ResumeDeadline is neither applied nor discarded yet.
func (m *Machine) IsResumingDeadline() bool { return m.clock.storedDeadline.IsSet() }

func (m *Machine) resolveStoredDeadline() {
	c := &m.clock
	at, isSet := c.storedDeadline.Get()
	if !isSet {
		return
	}
	if m.freshness.state == StateConfirming {
		c.resumeAt = m.now + m.timing.IdleTimeout
	}
	deadlines := []time.Duration{at}
	for _, bound := range c.upperBounds {
		if reported, isReported := bound.Get(); isReported {
			deadlines = append(deadlines, reported)
		}
	}
	// lowerDeadline has applied the reports.
	if len(deadlines) > c.role.Config.Quorum() || c.deadline.IsDue(at) {
		c.storedDeadline.Clear()
	} else if m.now >= c.resumeAt || c.hasPassed || len(c.upperBounds) == 1 {
		if slices.Sort(deadlines); len(deadlines) > c.role.Config.FaultBound()+1 {
			at = deadlines[c.role.Config.FaultBound()]
		}
		c.storedDeadline.Clear()
		m.SetDeadline(m.now, at, c.role.Config.AcceptsUpdates())
	}
}

// MarkDeadlinePassed makes the node report that the open round has no time left.
func (m *Machine) MarkDeadlinePassed() {
	m.clock.hasPassed = m.clock.hasPassed || m.round.number > m.head.CertifiedRound
}

// GetDeadline returns the deadline of the open round. It is unset until the timer starts, and once the round is certified.
func (m *Machine) GetDeadline() machine.Deadline {
	if m.round.number <= m.head.CertifiedRound {
		return machine.Deadline{}
	}
	return m.clock.deadline
}

// buildTimedProgress returns the progress for a reply. Only there can the receiver bound the age of the time left.
func (m *Machine) buildTimedProgress() *nodepb.Progress {
	progress := m.buildProgress()
	if deadline, isSet := m.GetDeadline().Get(); m.clock.hasPassed {
		progress.DeadlineMilliseconds = new(uint32(0))
	} else if isSet && !m.IsResumingDeadline() {
		progress.DeadlineMilliseconds = new(uint32((max(deadline-m.now, 0) + time.Millisecond - 1).Milliseconds()))
	}
	return progress
}

// recordSample takes the reply to a call that was sent at sentAt.
func (m *Machine) recordSample(reply *Input, sentAt time.Duration) {
	c, progress := &m.clock, reply.progress
	creator, isFull := m.head.Config.CreatorIndex(reply.Peer)
	if !isFull || reply.isForeign || progress.GetOpenRound() != m.head.CertifiedRound+1 || progress.DeadlineMilliseconds == nil {
		return
	}
	remaining := min(time.Duration(*progress.DeadlineMilliseconds)*time.Millisecond, m.head.Config.Settings.Period())
	c.hasNewSample = c.hasNewSample || !c.upperBounds[creator].IsDue(m.now+remaining)
	c.upperBounds[creator].Arm(m.now + remaining)
	c.earliestBound.Arm(m.now + remaining)
	if reply.isPromptSample = m.now-sentAt < m.timing.SlowCallAge || m.queries.IsCPUSaturated && m.now-sentAt < m.timing.CallTimeout; reply.isPromptSample {
		c.promptPeers[reply.Peer] = true
	}
}

// lowerDeadline applies the (f+1)-th smallest upper bound.
func (c *roundClock) lowerDeadline(faultBound int) {
	var earlier []time.Duration
	for _, bound := range c.upperBounds {
		if at, isSet := bound.Get(); isSet && !c.deadline.IsDue(at) {
			earlier = append(earlier, at)
		}
	}
	if len(earlier) > faultBound {
		slices.Sort(earlier)
		c.deadline.Arm(earlier[faultBound])
	}
}

func (m *Machine) updateClock() {
	c, role := &m.clock, m.clock.role
	if machine.Take(&c.hasNewSample) {
		c.lowerDeadline(role.Config.FaultBound())
	}
	m.resolveStoredDeadline()
	isOver := c.hasPassed || c.deadline.IsDue(m.now) || m.head.Decision != nil
	// After the deadline the replies show that the node is connected while it waits for the closing and the certificates.
	if role.IsMember && role.Config.Settings.State != genesis.Ended && m.now >= c.nextSample {
		c.nextSample = m.now + m.timing.PollInterval
		m.sampleNeighbors(1)
	}
	// The confirmation of a starting node supplies samples.
	isStarting := m.freshness.state == StateConfirming && !m.freshness.hasBeenCurrent
	if isOver {
		c.query.Cancel()
	} else if c.query == nil && m.round.number > m.head.CertifiedRound && !isStarting && m.needsClockQuery() {
		c.query = m.startClockQuery()
	}
	if state := m.GetState(); state != StateCurrent && state != StateFollowing {
		m.freshness.wasInterrupted, c.hasPrecededClosing = true, false
	} else if m.round.number > m.head.CertifiedRound && !isOver {
		m.freshness.wasInterrupted = m.freshness.wasInterrupted && c.query.IsActive()
		c.hasPrecededClosing = c.hasPrecededClosing || c.earliestBound.IsSet() && !c.earliestBound.IsDue(m.now)
	}
}

func (m *Machine) startClockQuery() *query {
	return m.queries.Start(&query{
		Peers: m.clock.role.OrderPeers(), Required: m.clock.role.GetQuorumSize(), BuildRequest: encodeProgressRequest,
		Accept: func(_ genesis.Participant, reply *Input) bool { return reply != nil && reply.isPromptSample },
	})
}

// needsClockQuery reports whether the deadline may be late. A full node starts the timer of round 1 by itself.
func (m *Machine) needsClockQuery() bool {
	c := &m.clock
	earliest, hasSample := c.earliestBound.Get()
	if !c.deadline.IsSet() {
		return hasSample && !c.role.IsFull
	}
	// On saturated CPUs the deadlines of all nodes differ, and their queries would take a TLS handshake for each pair of nodes.
	isContradicted := !m.queries.IsCPUSaturated && hasSample && !c.deadline.IsDue(earliest+m.getSchedule().ClockTolerance())
	return isContradicted || c.needsSamples && len(c.promptPeers) < c.role.GetQuorumSize()
}

// sampleNeighbors calls the count neighbours that were called least recently, of those without a call in flight.
func (m *Machine) sampleNeighbors(count int) {
	idle := slices.DeleteFunc(slices.Clone(m.neighborhood.sources), func(s *source) bool { return s.sample.IsActive() })
	slices.SortStableFunc(idle, func(a, b *source) int { return cmp.Compare(a.sampleTime, b.sampleTime) })
	for _, s := range idle[:min(count, len(idle))] {
		s.sample, s.sampleTime = m.callOnce(s.id, encodeProgressRequest(), func(reply *Input) {
			if reply != nil {
				m.neighborhood.replyTime = m.now
				m.countNeighborReply(reply)
			}
		}), m.now
	}
}

func encodeProgressRequest() []byte { return encodeCertificateRequest(nil, 0) }
