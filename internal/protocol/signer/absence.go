package signer

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

// absence is the last notice that the process has sent, or has found in a reply to its registration.
type absence struct {
	round uint64
	query *fetch.Query[nodepb.SignerReply]
	// isInherited says that a predecessor has sent the notice, and that this process has not withdrawn it.
	isInherited bool
}

// inheritAbsence looks for an absence in the registrations of a reply. A forged one costs one further registration in the round.
func (s *Signer) inheritAbsence(round uint64, encoded [][]byte) {
	for _, data := range encoded {
		if other, err := certificate.Decode(data, certificate.ReadRegistration); err == nil && other.IsAbsence() && s.absence.round != round {
			s.absence.round, s.absence.isInherited = round, true
		}
	}
}

// AnnounceAbsence tells a sample of the full nodes, once per round, not to wait for the lab's update in the network's round.
// It does nothing unless that round names this process, so no other one with the key is about to publish.
func (s *Signer) AnnounceAbsence(now time.Duration) {
	round, config := s.head.CertifiedRound+1, s.head.Config
	if s.absence.round == round || s.state != stateRunning || !s.role.IsMember || config.Weight(s.role.Self) == 0 || !config.AcceptsUpdates() ||
		round != s.currentThrough || !s.handover.isOwn(s.head.Sessions.Get(s.role.Self)) {
		return
	}
	s.Tick(now)
	s.absence.query.Cancel()
	notice := certificate.NewAbsence(s.role.Self, round).Sign(config.NetworkID, s.options.Key)
	request := nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_Registration{Registration: notice.Append(nil)}})
	s.absence = absence{round: round, query: s.queries.Start(&fetch.Query[nodepb.SignerReply]{
		Peers: s.role.ShufflePeers(s.options.Random), Required: s.role.GetSampleSize(), BuildRequest: func() []byte { return request },
		Accept: func(_ genesis.Participant, reply *nodepb.SignerReply) bool {
			return reply.GetRegistration() != nil || round <= s.head.GetDecidedRound()
		},
	})}
}
