package catchup

import (
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// State says whether the node's history is known to be the network's.
//
//	From            Event                                                             To
//	Confirming      A quorum claims no further certificate                            Current
//	Confirming      A sample claims none, and no round is decided                     AwaitingQuorum
//	Confirming      A sample claims none, and the next certificate is overdue         Overdue
//	Confirming      A sample claims none otherwise                                    Current
//	Confirming      Neighbours confirm two rounds in turn, and none was missed        Following
//	Following       Neighbours confirm a third, or as from Confirming                 Current
//	AwaitingQuorum  A sample reports that the timer of round 1 runs                   Current
//	AwaitingQuorum  A certificate arrives                                             Confirming
//	Overdue         A certificate arrives                                             Confirming
//	Current         The process was suspended, has no neighbour, has skipped a round,
//	                waits for an overdue certificate or learns of another history     Confirming
//
// A process asks a quorum until it has been current once, and a sample after that or before the first decision.
type State uint8

// The states of a Machine.
const (
	StateConfirming State = iota
	StateAwaitingQuorum
	StateOverdue
	StateCurrent
	// StateFollowing is StateConfirming on a node that follows the rounds through its neighbours after a short interruption.
	StateFollowing
)

type freshness struct {
	state          State
	hasBeenCurrent bool
	// cause says why the node last ceased to be current.
	cause string
	check *query
	// confirmedRound is the last certified round at the latest confirmation.
	confirmedRound uint64
	// signedModelRound is the last round of which the node has signed a model.
	signedModelRound uint64
	// progressTime is when the history last grew or a quorum confirmed it.
	progressTime  time.Duration
	isolatedSince time.Duration
	following     following
	// replyTime is the start of the latest call to which a full node has replied with the same last certificates.
	replyTime time.Duration

	// requested is the time of the latest call of Confirm that is not satisfied, and requestedCheck serves it.
	requested      machine.Deadline
	requestedCheck *query
	// quorumTime is the start of the latest requested confirmation that has succeeded.
	quorumTime machine.Deadline
}

// startConfirmation counts the full nodes that claim no certificate that this node lacks. An invented claim
// therefore costs one reply and no more. Nodes that have lost their history count only once all have replied, or
// a quorum of them would confirm round 0 to each other.
func (m *Machine) startConfirmation(required int, needsTimer bool, finish func()) (c *query) {
	role, agreeing := m.getHeadRole(), map[genesis.Participant]bool{}
	if role.IsFull {
		agreeing[role.Self] = true
	}
	return m.queries.Start(&query{
		Peers: role.OrderPeers(), Required: required, Finish: finish,
		BuildRequest: encodeProgressRequest,
		Accept: func(peer genesis.Participant, reply *Input) bool {
			if reply == nil || reply.progress == nil || reply.isForeign {
				return false
			}
			if m.head.IsBehind(reply.progress) {
				m.fetcher.isBehindQuery = true
				return false
			}
			if agreeing[peer] = true; reply.progress.MayLackHistory && len(agreeing) < len(role.Config.FullNodes) {
				return false
			}
			mayBeCertified := max(reply.progress.SignedModelRound, m.freshness.signedModelRound) > m.head.CertifiedRound
			isUncertain := mayBeCertified && c == m.freshness.requestedCheck
			return !isUncertain && (!needsTimer || reply.progress.DeadlineMilliseconds != nil)
		},
	})
}

func (m *Machine) markStale(cause string) {
	c := &m.freshness
	if c.state != StateConfirming {
		c.state, c.cause = StateConfirming, cause
	}
	c.following = following{}
	c.check.Cancel()
}

// followHistory runs after the history has grown from previous.
func (m *Machine) followHistory(previous Head) {
	c := &m.freshness
	c.progressTime = m.now
	isNewConfig := m.head.Config != previous.Config
	switch {
	case m.head.GetDecidedRound() > previous.CertifiedRound+1:
		m.markStale("the node has missed a round")
	case c.state == StateAwaitingQuorum || c.state == StateOverdue:
		m.markStale(c.cause)
	case isNewConfig || previous.GetDecidedRound() == 0:
		c.check.Cancel()
	}
	if isNewConfig {
		c.requestedCheck.Cancel()
	}
	c.check.RetrySoon(m.now)
	c.requestedCheck.RetrySoon(m.now)
}

func (m *Machine) isCertificateOverdue() bool {
	return m.now-m.freshness.progressTime > m.getSchedule().CertificateTimeout()
}

func (m *Machine) updateFreshness() {
	c := &m.freshness
	if len(m.neighborhood.sources) > 0 {
		c.isolatedSince = m.now
	}
	if m.head.Config.Settings.State == genesis.Ended {
		// No certificate follows.
		m.becomeCurrent()
		c.quorumTime = machine.At(m.now)
		return
	}
	m.updateFollowing()
	switch {
	case c.state != StateCurrent:
	case m.now-c.isolatedSince > m.timing.FallbackTimeout:
		m.markInterrupted(fmt.Sprintf("the node has had no link to a full node for over %v", m.timing.FallbackTimeout))
	case m.isCertificateOverdue():
		m.markStale("the next certificate is overdue")
	}
	// Peers refuse a key outside their roster, and the roster before a bootstrap configuration is obsolete.
	if role := m.getHeadRole(); role.IsMember && role.Config == m.head.Config {
		m.startDueConfirmation(role)
		m.startRequestedConfirmation(role)
	} else {
		m.markStale("the key is not in the roster")
	}
}

func (m *Machine) startDueConfirmation(role Role) {
	c := &m.freshness
	switch {
	case c.check.IsActive():
	case c.state == StateConfirming:
		m.confirmHistory(role, true)
	case c.state == StateAwaitingQuorum && m.clock.GetBounds() != roundclock.Bounds{}:
		c.check = m.startConfirmation(role.GetSampleSize(), true, func() {
			c.progressTime = m.now
			m.becomeCurrent()
		})
	}
}

// confirmHistory repeats a slow confirmation if mayRepeat is set, because its first replies may be out of date.
func (m *Machine) confirmHistory(role Role, mayRepeat bool) {
	c, startTime := &m.freshness, m.now
	required := role.GetQuorumSize()
	if c.hasBeenCurrent || m.head.GetDecidedRound() == 0 {
		required = role.GetSampleSize()
	}
	c.check = m.startConfirmation(required, false, func() {
		switch {
		case mayRepeat && m.now-startTime > m.getSchedule().SuspensionThreshold():
			m.confirmHistory(role, false)
		case required == role.GetQuorumSize():
			c.progressTime = m.now
			m.becomeCurrent()
		case !c.hasBeenCurrent:
			c.state = StateAwaitingQuorum
		case m.isCertificateOverdue():
			c.state = StateOverdue
		default:
			m.becomeCurrent()
		}
	})
}

func (m *Machine) becomeCurrent() {
	c := &m.freshness
	c.state, c.hasBeenCurrent, c.following = StateCurrent, true, following{}
	c.confirmedRound, c.isolatedSince = m.head.CertifiedRound, m.now
	c.check.Cancel()
	m.fetcher.isBehindQuery = false
}

// Confirm asks a quorum whether the history is complete, for at most timing.ConfirmationTimeout. It has succeeded once
// GetConfirmationTime returns now or a later time.
func (m *Machine) Confirm(now time.Duration) {
	m.advance(now)
	m.freshness.requested = machine.At(m.now)
}

func (m *Machine) startRequestedConfirmation(role Role) {
	c, startTime := &m.freshness, m.now
	if c.requested.Expire(m.now - timing.ConfirmationTimeout) {
		c.requestedCheck.Cancel()
	}
	if c.requested.IsSet() && !c.requestedCheck.IsActive() {
		c.requestedCheck = m.startConfirmation(role.GetQuorumSize(), false, func() {
			c.quorumTime, c.progressTime = machine.At(startTime), m.now
			c.requested.Expire(startTime)
			m.becomeCurrent()
		})
	}
}

// MarkModelSigned says that the node has signed a model of the open round, which others may therefore hold as certified.
func (m *Machine) MarkModelSigned() { m.freshness.signedModelRound = m.round.number }

// GetConfirmationTime returns a time such that the history has every round whose model was certified before it.
func (m *Machine) GetConfirmationTime() machine.Deadline { return m.freshness.quorumTime }

// GetLastAgreementTime returns the latest time at which another full node is known to have had no further certificate, or the start.
func (m *Machine) GetLastAgreementTime() time.Duration { return m.freshness.replyTime }

// GetState returns the state. It is valid after Ready.
func (m *Machine) GetState() State {
	if m.freshness.state == StateConfirming && m.freshness.following.roundCount >= followingRoundCount {
		return StateFollowing
	}
	return m.freshness.state
}

// IsCurrent reports whether a node that holds the model of finalizedRound may present it as the latest. The model of
// the newest round may still be on its way. The answer is valid until GetExpiryTime.
func (m *Machine) IsCurrent(finalizedRound uint64) bool {
	return m.freshness.state == StateCurrent && finalizedRound >= m.freshness.confirmedRound && finalizedRound+1 >= m.head.GetDecidedRound()
}

func (m *Machine) classifyHistory() roundclock.History {
	switch state := m.GetState(); {
	case state == StateCurrent || state == StateFollowing:
		return roundclock.HistoryCurrent
	case state != StateConfirming:
		return roundclock.HistoryStalled
	case m.freshness.hasBeenCurrent:
		return roundclock.HistoryConfirming
	}
	return roundclock.HistoryStarting
}

// GetExpiryTime returns the time after which a Machine that has had no input is no longer current.
func (m *Machine) GetExpiryTime() time.Duration {
	return m.nextMaintenance + m.getSchedule().SuspensionThreshold()
}

// ExplainState says why IsCurrent is false.
func (m *Machine) ExplainState() string {
	c := &m.freshness
	switch {
	case c.state == StateCurrent:
		return fmt.Sprintf("fetching the model of round %d", m.head.CertifiedRound)
	case c.state == StateAwaitingQuorum:
		return fmt.Sprintf("fewer than %d of %d full nodes are online", m.head.Config.Quorum(), len(m.head.Config.FullNodes))
	case c.check.IsActive() && m.head.GetDecidedRound() == 0 && !c.hasBeenCurrent:
		config := m.head.Config
		onlineCount := c.check.GetAcceptedCount() + config.Quorum() - m.role.GetQuorumSize()
		return fmt.Sprintf("%d of %d full nodes are online, and the quorum is %d", onlineCount, len(config.FullNodes), config.Quorum())
	case c.check.IsActive():
		return fmt.Sprintf("%s, and %d of the %d other full nodes that it needs have confirmed that round %d is the last certified one",
			c.cause, c.check.GetAcceptedCount(), c.check.Required, m.head.CertifiedRound)
	}
	return fmt.Sprintf("%s, so rounds after %d may be certified", c.cause, m.head.CertifiedRound)
}
