package node

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// ResetBudgets forgives every peer's debt.
func (n *Node) ResetBudgets() {
	n.budgets.Lock()
	defer n.budgets.Unlock()
	n.budgets.Budgets = resource.Budgets{}
}

// ReleasePeers ends all suspensions until the replica changes them.
func (n *Node) ReleasePeers() { n.host.SetSuspended(nil) }

// CheckSyncReply returns the error with which the node refuses response from peer, or nil.
func (n *Node) CheckSyncReply(peer genesis.Participant, response []byte) error {
	_, err := n.getReader().ReadReply(machine.Call{Peer: peer, Channel: machine.ChannelSync}, response)
	return err
}
