package node

import (
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// ResetBudgets forgives every peer's debt.
func (n *Node) ResetBudgets() {
	n.budgets.Lock()
	defer n.budgets.Unlock()
	n.budgets.Budgets = resource.Budgets{}
}
