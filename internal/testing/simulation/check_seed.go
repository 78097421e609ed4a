package simulation

import (
	"bytes"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// countBetterTickets returns the number of honest nodes whose ticket is smaller than the one from which decision
// derives the next seed. It reports false if no ticket gives that seed.
func countBetterTickets(
	context certificate.RoundContext, decision *certificate.Decision, keys []*signing.PrivateKey, isHonest func(genesis.Participant) bool,
) (count int, isFound bool) {
	type ticket struct {
		owner  genesis.Participant
		output signing.Hash
	}
	var tickets []ticket
	for _, id := range context.Config.FullNodes {
		if context.Config.HasTicket(id, context.Round) {
			tickets = append(tickets, ticket{id, context.NewTicket(id, keys[id]).Output()})
		}
	}
	slices.SortFunc(tickets, func(first, second ticket) int { return bytes.Compare(first.output[:], second.output[:]) })
	for _, ticket := range tickets {
		expected := context.NewDecision(decision.Table, decision.Amendment, ticket.output).Statement
		// The sessions depend on the decided registrations, which a decision does not list.
		if expected.SessionsDigest = decision.Statement.SessionsDigest; expected == decision.Statement {
			return count, true
		}
		if isHonest(ticket.owner) {
			count++
		}
	}
	return count, len(tickets) == 0
}

// checkSeed requires that only a network fault lets a ticket win against a better honest one, and that even
// then it beats those of a quorum.
func (s *simulation) checkSeed(record *roundRecord) {
	count, isFound := countBetterTickets(record.context, record.decision, s.network.Keys, func(id genesis.Participant) bool {
		return s.nodes[id].isCorrect()
	})
	limit := len(record.config.FullNodes) - record.config.Quorum()
	if s.isSynchronous() {
		limit = 0
	}
	if !isFound || count > limit {
		s.fail("validity: %d honest tickets beat that of the seed after round %d, the limit is %d", count, record.number, limit)
	}
}
