package catchup

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/update"
)

// Delegation is a lab's header with the seal key, which a full node is to reveal at the closing.
type Delegation struct {
	Header certificate.Header
	Reveal update.Reveal
}

// DelegateKey sends delegation to those of delegates that are other full nodes, once in the open round.
func (m *Machine) DelegateKey(now time.Duration, delegation Delegation, delegates []genesis.Participant) {
	if m.round.delegation != nil {
		return
	}
	peers := slices.DeleteFunc(slices.Clone(m.role.Config.FullNodes), func(peer genesis.Participant) bool {
		return peer == m.role.Self || !slices.Contains(delegates, peer)
	})
	if len(peers) == 0 {
		return
	}
	m.advance(now)
	m.round.delegationEnd = now + 2*m.timing.SlowCallAge
	submission := &nodepb.HeaderSubmission{Headers: [][]byte{delegation.Header.Append(nil)}, Reveal: delegation.Reveal[:]}
	request := nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Headers{Headers: submission}})
	m.round.delegation = m.queries.Start(&query{
		Peers: fetch.NewRotation(peers, nil), Required: len(peers), BuildRequest: func() []byte { return request },
		Accept: func(_ genesis.Participant, reply *Input) bool { return reply != nil && reply.holdsKey },
	})
}

// HasDelegatedKey reports whether all delegates have stored the own key of the open round, or one has and the others are overdue.
func (m *Machine) HasDelegatedKey() bool {
	q := m.round.delegation
	return q != nil && q.GetAcceptedCount() > 0 && (!q.IsActive() || m.now >= m.round.delegationEnd)
}

// readSubmission verifies the headers, and the reveal if there is one.
func (s Server) readSubmission(input *Input, submission *nodepb.HeaderSubmission) error {
	reveal := submission.GetReveal()
	if err := s.readHeaders(input, submission.GetHeaders()); err != nil || len(reveal) == 0 || len(input.headers) == 0 {
		return err
	}
	if header := input.headers[0]; header.Participant != input.Peer || !update.VerifyReveal(input.headerConfig.NetworkID, header, reveal) {
		return fmt.Errorf("the reveal does not open a payload of participant %d in round %d", input.Peer, header.Round)
	}
	input.Delegation = &Delegation{input.headers[0], update.Reveal(reveal)}
	return nil
}
