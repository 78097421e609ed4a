package node

import (
	"context"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/model"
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
	n.aggregation.SetHead(n.now(), head.CertifiedRound, head.Decision)
	n.catchUp.SetHead(n.now(), convertHead(head))
	n.signer.Follow(n.now(), convertHead(head), n.catchUp.GetState())
	if previous.FirstDamagedRound == 0 && head.FirstDamagedRound != 0 {
		n.logger.Warn("the archive is damaged; fetching its certificates again", "first_round", head.FirstDamagedRound)
	}
	if head.Config != previous.Config {
		n.configChangeTime = n.now()
		n.proposals.SetConfig(head.Config)
		n.addresses.SetConfig(head.Config)
		n.logger.Info("configuration changed", "first_round", head.Config.FirstRound, "config", head.Config.Digest.Short(),
			"full_nodes", len(head.Config.FullNodes), "state", head.Config.Settings.State)
	}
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
		if r.config.AcceptsUpdates() && !model.MovesModel(r.config, decision.Table) {
			n.logger.Warn("too few updates are accepted to move the model", "round", number,
				"accepted", len(decision.Table.Accepted()), "required", model.GetMinUpdateCount(r.config))
		}
	}
	n.signer.HandleDecision(n.head.GetConfig(number), decision)
	n.catchUp.HandleDecision(n.now(), decision)
	n.emit(event)
}

// waitForChain returns the first head of which isDone is true.
func (n *Node) waitForChain(ctx context.Context, isDone func(*chain.Head) bool) (*chain.Head, error) {
	for {
		head := n.chain.Head()
		if isDone(head) {
			return head, nil
		}
		select {
		case <-head.Superseded():
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-n.ctx.Done():
			return nil, ErrClosed
		}
	}
}
