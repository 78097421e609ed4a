package catchup

// A node that reaches no sample is in StateFollowing once its neighbours have confirmed followingRoundCount consecutive
// rounds as the last certified one, and current after one more. Fewer would not do, because a neighbour in a minority can
// supply an old certificate.
const followingRoundCount = 2

// following tracks a node that was interrupted, and has neither missed a round nor waited for an overdue certificate. It
// becomes current only with a history with which an uninterrupted node would have stayed current.
type following struct {
	isActive bool
	// round is the last certified round at the interruption or at the last counted reply.
	round uint64
	// roundCount is the number of rounds with a counted reply since the interruption.
	roundCount int
}

// markInterrupted is markStale for a cause that does not show that the history is behind.
func (m *Machine) markInterrupted(cause string) {
	next := following{isActive: m.freshness.following.isActive, round: m.freshness.following.round}
	if m.freshness.state == StateCurrent {
		next = following{isActive: true, round: m.head.CertifiedRound}
	}
	if m.markStale(cause); !m.isCertificateOverdue() {
		m.freshness.following = next
	}
}

func (m *Machine) updateFollowing() {
	f := &m.freshness.following
	if m.head.CertifiedRound > f.round+1 || m.isCertificateOverdue() {
		*f = following{}
	} else if m.now-m.freshness.isolatedSince > m.timing.FallbackTimeout {
		f.roundCount = 0
	}
}

// hasSameHistory reports whether the sender of reply has the same last certified round, and no further certificate.
func (m *Machine) hasSameHistory(reply *Input) bool {
	return reply.progress != nil && !reply.isForeign && !m.head.IsBehind(reply.progress) && reply.progress.CertifiedRound == m.head.CertifiedRound
}

func (m *Machine) countNeighborReply(reply *Input) {
	m.updateFollowing()
	f := &m.freshness.following
	if !f.isActive || !m.hasSameHistory(reply) {
		return
	}
	if f.roundCount == 0 || f.round < m.head.CertifiedRound {
		f.round = m.head.CertifiedRound
		f.roundCount++
	}
	if f.roundCount > followingRoundCount {
		m.becomeCurrent()
	}
}
