package node

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/chain"
)

// followChain processes the certificates that were added since the last call.
func (n *Node) followChain() {
	previous, head := n.head, n.chain.Head()
	if head == previous {
		return
	}
	n.head = head
	for number := previous.DecidedRound() + 1; number <= head.DecidedRound(); number++ {
		decision, err := n.getDecision(head, number)
		if err != nil {
			n.handleDiskFailure(err)
			break
		}
		n.handleDecision(decision)
	}
	n.pushCertificates(previous)
	if head.Config != previous.Config {
		n.configChangeTime = n.now()
		n.proposals.SetConfig(head.Config)
		n.addresses.SetConfig(head.Config)
		n.logger.Info("configuration changed", "first_round", head.Config.FirstRound, "config", head.Config.Digest.Short(),
			"full_nodes", len(head.Config.FullNodes), "state", head.Config.Settings.State)
	}
	n.catchUp.recordProgress(n.now())
	n.isProgressChanged = true
}

func (n *Node) getDecision(head *chain.Head, number uint64) (certificate.Decision, error) {
	if head.Decision != nil && number == head.DecidedRound() {
		return *head.Decision, nil
	}
	return n.chain.Archive().GetDecision(number)
}

// handleDecision reports a durable decision, exactly once and in round order.
func (n *Node) handleDecision(decision certificate.Decision) {
	number := decision.Statement.Round
	event := Event{Kind: EventDecision, Round: number, Decision: &decision}
	if r := n.round; r != nil && r.number == number {
		n.adoptDecision(r, decision)
		if r.protocol != nil {
			event.EventCount = len(r.protocol.Consensus().Events())
		}
		n.recordDecidedRound(r)
		n.logger.Info("round decided", "round", number, "accepted", len(decision.Table.Accepted()))
	}
	n.checkDecisionForOwnSignatures(decision)
	n.addMissingEvidence(decision)
	n.emit(event)
}
