package catchup

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

// maxReadBackPeers bounds the full nodes from which a node reads its header back. Faulty ones can answer falsely, but
// all 12 that the query calls are faulty with a probability below 3^-12.
const maxReadBackPeers = 8

// delivery takes the header of a node that signs no events to the DAG.
type delivery struct {
	header       *certificate.Header
	readBackTime machine.Deadline
	readBack     *query
}

// DeliverHeader sends the durable own header of the open round to the neighbours. In case all of them are faulty, it
// then submits the header to random full nodes until several already hold it.
func (m *Machine) DeliverHeader(now time.Duration, header certificate.Header, timeToDeadline time.Duration) {
	m.advance(now)
	m.round.header = &header
	for _, s := range m.neighborhood.sources {
		m.sendOwnHeader(s.id)
	}
	m.round.readBackTime = machine.At(now + min(m.getSchedule().HeaderReadBack(), timeToDeadline/4))
}

func (m *Machine) isRoundDecided() bool { return m.head.GetDecidedRound() >= m.round.number }

func (m *Machine) sendOwnHeader(peer genesis.Participant) {
	if header := m.round.header; header != nil && !m.isRoundDecided() {
		m.ready.Send(peer, machine.ChannelNode, nodepb.Encode(&nodepb.Message{Header: header.Append(nil)}))
	}
}

func (m *Machine) readBackHeader() {
	if !m.round.readBackTime.Expire(m.now) || m.isRoundDecided() {
		return
	}
	request := encodeHeaderSubmission(*m.round.header)
	m.round.readBack.Cancel()
	m.round.readBack = m.queries.Start(&query{
		Peers: m.role.ShufflePeers(m.options.Random), Required: min(m.role.Config.FaultBound()+1, maxReadBackPeers),
		BuildRequest: func() []byte { return request },
		Accept: func(_ genesis.Participant, reply *Input) bool {
			return m.isRoundDecided() || reply != nil && reply.hadHeaders
		},
	})
}
