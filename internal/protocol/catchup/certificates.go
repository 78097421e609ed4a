package catchup

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// maxPushedRounds bounds the certificates that a light client is sent unasked.
const maxPushedRounds = 2

// maxRemovalConfirmations bounds the polls that IsRemovalConfirmed needs in a large network.
const maxRemovalConfirmations = 13

// certificateFetcher asks neighbours for the certificates that they announce, and other full nodes if that fails.
type certificateFetcher struct {
	// growthTime is when the history last grew.
	growthTime time.Duration
	// requests has at most one pending request. An overdue one ends with its peer's next message.
	requests *fetch.Tracker[struct{}]

	poll     *query
	nextPoll time.Duration
	// hasGrownSincePoll says that the history has grown since the last request of poll.
	hasGrownSincePoll bool
	// isBehindQuery says that the reply to a confirmation has claimed certificates that the node lacks.
	isBehindQuery bool
	// confirmingPeers holds the full nodes that have answered a poll of a non-member since growthTime, and claimed no further certificate.
	confirmingPeers []genesis.Participant

	repair *query
	// comparison fetches the decision of a peer that names another one than the node has.
	comparison     *query
	nextComparison time.Duration
	conflict       *Conflict
}

func (f *certificateFetcher) recordGrowth(now time.Duration) {
	f.growthTime, f.hasGrownSincePoll, f.isBehindQuery, f.confirmingPeers = now, true, false, nil
	for _, request := range f.requests.ListPending(now + 1) {
		f.requests.RemovePeer(request.Peer)
	}
}

func encodeCertificateRequest(progress *nodepb.Progress, maxRounds uint32) []byte {
	request := &nodepb.CertificateRequest{Progress: progress, MaxRounds: maxRounds}
	return nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Certificates{Certificates: request}})
}

func encodeRangeRequest(firstRound uint64, maxRounds uint32) []byte {
	return encodeCertificateRequest(&nodepb.Progress{DecidedRound: firstRound - 1, CertifiedRound: firstRound - 1}, maxRounds)
}

// requestCertificates asks one random neighbour that claims to be ahead.
func (m *Machine) requestCertificates() {
	requests := m.fetcher.requests
	requests.Expire(m.now)
	isUnsuitable := func(s *source) bool { return !m.head.IsBehind(s.progress) || requests.IsOverdue(s.id) }
	candidates := slices.DeleteFunc(slices.Clone(m.neighborhood.sources), isUnsuitable)
	if len(candidates) == 0 || !requests.IsIdle() {
		return
	}
	selected := candidates[m.options.Random.IntN(len(candidates))]
	requests.Add(m.now, selected.id, struct{}{}, 0)
	m.ready.Send(selected.id, machine.ChannelNode, nodepb.Encode(&nodepb.Message{Progress: m.buildProgress(), RequestCertificates: true}))
}

// ExpectChange says that the DAG of the open round has decided an amendment. The only node with the
// certificate may be one that the amendment demotes, and that is therefore no neighbour.
func (m *Machine) ExpectChange(now time.Duration) {
	m.advance(now)
	m.round.isChangeExpected = true
	m.fetcher.nextPoll = max(m.fetcher.nextPoll, now+m.timing.PollInterval)
}

// needsPoll reports whether the neighbours may be unable to supply the next certificate. After a roster change, nodes
// refuse a link for a role that the node no longer has, and its remaining neighbours may be as far behind as it is (journal/round-clock.md).
func (m *Machine) needsPoll() bool {
	idleTime := m.now - m.fetcher.growthTime
	isChangePending := m.round.isChangeExpected || m.head.Decision != nil && m.head.Decision.Amendment != ""
	switch {
	case m.head.Config.Settings.State == genesis.Ended:
		return false
	case !m.role.IsMember || m.head.Decision == nil && m.round.signatureTimeout.IsDue(m.now):
		return true
	case !m.role.IsFull && m.now-m.neighborhood.replyTime > m.timing.IdleTimeout:
		// The uplinks are frozen. maintainUplinks replaces them once they are behind the certificates that the poll supplies.
		return true
	case len(m.neighborhood.sources) == 0 || isChangePending || m.fetcher.isBehindQuery:
		return idleTime >= m.timing.PollInterval
	}
	// Neighbours that answer may still be cut off from the quorum, or withhold.
	isOverdue := m.clock.GetBounds().Latest.IsDue(m.now-m.getSchedule().Grace()) || idleTime >= m.getSchedule().CertificateTimeout()
	return isOverdue || m.clock.IsOver(m.now) && m.now-max(m.fetcher.growthTime, m.fetcher.nextPoll) >= timing.GracePollInterval
}

// pollCertificates calls random full nodes, which needs no link.
func (m *Machine) pollCertificates() {
	f := &m.fetcher
	if f.poll.IsActive() || m.now < f.nextPoll || !m.needsPoll() {
		return
	}
	f.poll = m.queries.Start(&query{
		Peers: m.getHeadRole().ShufflePeers(m.options.Random), Required: 1, BuildRequest: m.buildPollRequest, AllowsUnknownKey: true,
		Accept: func(peer genesis.Participant, reply *Input) bool {
			if reply == nil {
				return false
			}
			if len(m.neighborhood.sources) == 0 {
				m.callOnce(peer, nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Addresses{Addresses: new(nodepb.Empty)}}), nil)
			}
			isConfirmation := reply.progress != nil && !reply.isForeign && !m.head.IsBehind(reply.progress)
			if !m.role.IsMember && isConfirmation && !slices.Contains(f.confirmingPeers, peer) {
				f.confirmingPeers = append(f.confirmingPeers, peer)
			}
			m.pullCertificates(reply, m.now+m.timing.FallbackTimeout)
			return true
		},
	})
}

// IsRemovalConfirmed reports whether the key is not in the roster, and over f full nodes or maxRemovalConfirmations claim no later certificate.
func (m *Machine) IsRemovalConfirmed() bool {
	return len(m.fetcher.confirmingPeers) >= min(m.head.Config.FaultBound()+1, maxRemovalConfirmations)
}

func (m *Machine) buildPollRequest() []byte {
	m.fetcher.nextPoll, m.fetcher.hasGrownSincePoll = m.now+m.timing.PollInterval, false
	return encodeCertificateRequest(m.buildProgress(), maxBatchRounds)
}

// pullCertificates asks the sender of reply again while it is ahead and delivers, and another full node after endTime.
func (m *Machine) pullCertificates(reply *Input, endTime time.Duration) {
	f := &m.fetcher
	if reply != nil && f.hasGrownSincePoll && m.head.IsBehind(reply.progress) && m.now < endTime {
		f.poll = m.callOnce(reply.Peer, m.buildPollRequest(), func(next *Input) { m.pullCertificates(next, endTime) })
	}
}

// callOnce calls peer without a retry. handleReply may be nil, and so may its argument.
func (m *Machine) callOnce(peer genesis.Participant, request []byte, handleReply func(*Input)) *query {
	return m.queries.Start(&query{
		Peers: fetch.NewRotation([]genesis.Participant{peer}, nil), Required: 1, BuildRequest: func() []byte { return request },
		Accept: func(_ genesis.Participant, reply *Input) bool {
			if handleReply != nil {
				handleReply(reply)
			}
			return true
		},
	})
}

// pushCertificates sends light clients the certificates that follow previous.
func (m *Machine) pushCertificates(previous Head) {
	if len(m.neighborhood.clients) == 0 || m.head.GetDecidedRound() > previous.CertifiedRound+maxPushedRounds {
		return
	}
	progress := &nodepb.Progress{DecidedRound: previous.GetDecidedRound(), CertifiedRound: previous.CertifiedRound}
	batch := Server{m.options.Store}.listCertificates(new(Input), progress, maxPushedRounds)
	m.sendToClients(nodepb.Encode(&nodepb.Message{Certificates: batch}))
}

// repairArchive fetches the certificates that the Store has lost.
func (m *Machine) repairArchive() {
	f, damagedRound := &m.fetcher, m.head.FirstDamagedRound
	if damagedRound == 0 || f.repair.IsActive() {
		return
	}
	f.repair = m.queries.Start(&query{
		Peers: m.getHeadRole().ShufflePeers(m.options.Random), Required: 1,
		BuildRequest: func() []byte { return encodeRangeRequest(damagedRound, maxBatchRounds) },
		Accept:       func(genesis.Participant, *Input) bool { return m.head.FirstDamagedRound != damagedRound },
	})
}

// checkHistory records a proof of another history, and asks a peer that claims one for the proof.
func (m *Machine) checkHistory(input *Input) {
	switch f := &m.fetcher; {
	case f.conflict != nil:
	case input.conflict != nil:
		f.conflict, m.ready.Conflict = input.conflict, input.conflict
		m.markStale("a peer has another history")
	case input.isForeign && !f.comparison.IsActive() && m.now >= f.nextComparison:
		f.nextComparison = m.now + m.timing.PollInterval
		f.comparison = m.callOnce(input.Peer, encodeRangeRequest(input.progress.DecidedRound, 1), nil)
	}
}

// GetConflict returns the first proof of another history that the node has received, or nil.
func (m *Machine) GetConflict() *Conflict { return m.fetcher.conflict }
