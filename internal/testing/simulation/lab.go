package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
)

// publishRetryInterval is the delay after which a trainer repeats an update that its node could not sign yet.
const publishRetryInterval = 100 * time.Millisecond

// statusPollInterval is how often a waiting trainer reads its node's deadline and advice, as in a localnet.
const statusPollInterval = time.Second

// publish gives the node a new update for the open round, as a trainer does. It retries until the node signs it,
// the round ends, or the process does.
func (n *node) publish(round uint64, quality quality, handleResult func(error)) {
	if n.storage.head.Config.Weight(n.id) == 0 {
		return
	}
	if own := n.replica.GetOwnHeader(); own != nil && own.Round == round && n.storage.head.Decision != nil {
		return
	}
	if n.storage.head.GetDecidedRound() >= round {
		// An earlier process may have published the update.
		if table := mustRead(n.storage.GetDecision(round)).Table; int(n.id) >= len(table) || table[n.id].Kind == certificate.Missing {
			handleResult(replica.ErrLate)
		}
		return
	}
	retry := func() { n.host.After(publishRetryInterval, func() { n.publish(round, quality, handleResult) }) }
	if n.chunks == nil {
		retry()
		return
	}
	own := n.newPayload(round, n.id, quality)
	n.chunks.storeOwn(own.ID, func() {
		// Like node.Node, it looks for its own header before it looks at the deadline.
		if header := n.replica.GetOwnHeader(); header != nil && header.Round == round && errors.Is(n.replica.CheckPublication(n.Now(), round), replica.ErrLate) {
			handleResult(replica.ErrAlreadyPublished)
		} else if _, err := n.replica.Publish(n.Now(), round, own.Key, certificate.Claims{}); errors.Is(err, replica.ErrNotSigning) {
			retry()
		} else {
			n.replica.DepositKey(n.Now(), round)
			handleResult(err)
		}
	})
}

func (n *node) getStatus() replica.Status { return n.replica.TakeSnapshot().GetStatus(n.Now()) }

// runBeforeDeadline runs action once the node's deadline, which can move, is at most the result of getMargin away.
func (n *node) runBeforeDeadline(getMargin func() time.Duration, action func()) {
	if remaining := n.getStatus().TimeToDeadline - getMargin(); remaining > 0 {
		n.host.After(min(remaining, statusPollInterval), func() { n.runBeforeDeadline(getMargin, action) })
	} else {
		action()
	}
}

// signWithoutNode returns the header of a new payload that a faulty lab signs itself.
func (n *node) signWithoutNode(round uint64, isPushed bool) certificate.Header {
	own := n.newPayload(round, n.id, qualityGood)
	own.isPushed = isPushed
	return certificate.Header{Participant: n.id, Round: round, PayloadHash: own.PayloadHash}.Sign(n.genesis.NetworkID, n.key)
}

// injectHeader gives the node a header, as if its lab were a neighbour.
func (n *node) injectHeader(header certificate.Header) {
	packet := simnet.Packet{Channel: machine.ChannelNode, Data: nodepb.Encode(&nodepb.Message{Header: header.Append(nil)})}
	n.host.After(0, func() { n.HandlePacket(header.Participant, packet) })
}

// injectChange gives the node a proposal, as its operator does.
func (n *node) injectChange(change certificate.Change) {
	n.host.After(0, func() {
		// Another change can take effect before this one is due. It may remove an approver, conflict with this one, or be equal to it.
		config := n.storage.head.Config
		change.Approvals.Signatures = slices.DeleteFunc(slices.Clone(change.Approvals.Signatures), func(approval certificate.Signature) bool {
			return !config.IsFull(approval.Signer)
		})
		err := n.storage.proposals.Add(change)
		_, isConflict := errors.AsType[*genesis.ConflictError](err)
		isExpired := config.Digest != change.ConfigDigest && (isConflict || errors.Is(err, genesis.ErrApplied))
		if err != nil && !isExpired {
			n.fail("node %d refuses a valid proposal: %v", n.id, err)
		}
		_ = n.replica.SaveRecords(n.Now()) // It has recorded the disk failure.
	})
}
