package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
)

// sampler makes the calls that supply the clock of round Head.CertifiedRound+1 with samples.
type sampler struct {
	role  Role
	query *query
	// peers outlasts a query, so that the next one calls further nodes.
	peers *fetch.Rotation
	// nextSample is when the next neighbour is asked.
	nextSample          time.Duration
	isDeadlineAnnounced bool
}

func (m *Machine) resetClock() {
	m.sampler.query.Cancel()
	role := FindRole(m.head.Config, m.options.Key)
	m.sampler = sampler{role: role, peers: role.OrderPeers(), nextSample: m.now}
	m.clock.Reset(roundclock.Round{
		Number: m.head.CertifiedRound + 1, Config: role.Config, Schedule: m.getSchedule(), IsFull: role.IsFull,
		QuorumSize: role.GetQuorumSize(), ConfirmationLead: maxSampleSize,
	})
}

func (m *Machine) isClockRoundOpen() bool { return m.round.number > m.head.CertifiedRound }

// SetDeadline is roundclock.Clock.Start for the open round.
func (m *Machine) SetDeadline(now, at time.Duration, basis roundclock.Basis) {
	if m.advance(now); m.isClockRoundOpen() {
		m.clock.Start(at, basis)
	}
}

// GetClock returns the clock of the open round, or nil once that is certified.
func (m *Machine) GetClock() *roundclock.Clock {
	if !m.isClockRoundOpen() {
		return nil
	}
	return &m.clock
}

// GetDeadline returns the deadline of the open round. It is unset until the timer starts, and once the round is certified.
func (m *Machine) GetDeadline() machine.Deadline {
	if !m.isClockRoundOpen() {
		return machine.Deadline{}
	}
	return m.clock.GetBounds().Latest
}

// buildTimedProgress returns the progress for a reply. Only there can the receiver bound the age of the time left.
func (m *Machine) buildTimedProgress() *nodepb.Progress {
	progress := m.buildProgress()
	if timeLeft, isKnown := m.clock.GetTimeLeft(m.now); isKnown && m.isClockRoundOpen() {
		progress.DeadlineMilliseconds = new(uint32((timeLeft + time.Millisecond - 1).Milliseconds()))
	}
	return progress
}

// recordSample takes the reply to a call that was sent at sentAt.
func (m *Machine) recordSample(reply *Input, sentAt time.Duration) {
	progress := reply.progress
	if m.head.Config.IsFull(reply.Peer) && !reply.isForeign && progress.GetOpenRound() == m.head.CertifiedRound+1 && progress.DeadlineMilliseconds != nil {
		reply.isPromptSample = m.now-sentAt < m.timing.SlowCallAge || m.queries.IsCPUSaturated && m.now-sentAt < m.timing.CallTimeout
		m.clock.AddSample(m.now, reply.Peer, time.Duration(*progress.DeadlineMilliseconds)*time.Millisecond, reply.isPromptSample)
	}
}

func (m *Machine) updateClock() {
	s := &m.sampler
	// After the deadline the replies show that the node is connected while it waits for the closing and the certificates.
	if s.role.IsMember && s.role.Config.Settings.State != genesis.Ended && m.now >= s.nextSample {
		s.nextSample = m.now + m.timing.PollInterval
		m.sampleNeighbors(1)
	}
	missingCount := m.clock.Update(m.now, roundclock.Conditions{
		History: m.classifyHistory(), IsOpen: m.isClockRoundOpen(), IsDecided: m.head.Decision != nil, IsCPUSaturated: m.queries.IsCPUSaturated,
	})
	switch {
	case missingCount == 0:
		s.query.Cancel()
	case s.query.IsActive():
		s.query.Required = s.query.GetAcceptedCount() + missingCount
	default:
		s.query = m.queries.Start(&query{
			Peers: s.peers, Required: missingCount, BuildRequest: encodeProgressRequest,
			Accept: func(_ genesis.Participant, reply *Input) bool { return reply != nil && reply.isPromptSample },
		})
	}
	// The announcement makes light nodes without a deadline ask for a sample.
	if !s.isDeadlineAnnounced && m.GetDeadline().IsSet() {
		s.isDeadlineAnnounced, m.neighborhood.isProgressChanged = true, true
	}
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
