package catchup

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

const maxDeadlineQueryPeers = 4

// DeadlineAnswer is what full nodes say about the deadline of the open round. The zero value is no answer.
type DeadlineAnswer uint8

// The results of QueryDeadline.
const (
	// DeadlineAhead: a full node still takes headers.
	DeadlineAhead DeadlineAnswer = iota + 1
	// DeadlinePassed: none of those that answered does.
	DeadlinePassed
	// DeadlineUnknown: none answered.
	DeadlineUnknown
)

type deadlineQuery struct {
	query     *query
	timeout   machine.Deadline
	hasAnswer bool
}

// QueryDeadline asks random full nodes whether the open round still takes headers.
func (m *Machine) QueryDeadline(now time.Duration) {
	m.advance(now)
	d := &m.round.deadlineQuery
	if d.timeout.IsSet() {
		return
	}
	d.timeout, d.hasAnswer = machine.At(now+timing.DeadlineQueryTimeout), false
	d.query = m.queries.Start(&query{
		Peers: m.role.ShufflePeers(m.options.Random), Required: min(m.role.Config.FaultBound()+1, maxDeadlineQueryPeers),
		BuildRequest: func() []byte { return encodeCertificateRequest(m.buildProgress(), 1) },
		Accept: func(_ genesis.Participant, reply *Input) bool {
			if reply == nil || reply.progress == nil {
				return false
			}
			d.hasAnswer = true
			remaining := reply.progress.DeadlineMilliseconds
			if reply.progress.OpenRound == m.round.number && (remaining == nil || *remaining > 0) {
				m.answerDeadlineQuery(DeadlineAhead)
			}
			return true
		},
		Finish: func() { m.answerDeadlineQuery(DeadlinePassed) },
	})
}

func (m *Machine) answerDeadlineQuery(answer DeadlineAnswer) {
	if d := &m.round.deadlineQuery; d.timeout.IsSet() {
		d.query.Cancel()
		d.timeout.Clear()
		m.ready.DeadlineAnswer = answer
	}
}

func (m *Machine) expireDeadlineQuery() {
	switch d := &m.round.deadlineQuery; {
	case !d.timeout.IsDue(m.now):
	case d.hasAnswer:
		m.answerDeadlineQuery(DeadlinePassed)
	default:
		m.answerDeadlineQuery(DeadlineUnknown)
	}
}
