package node

import "github.com/jinhollow/jinhollow/internal/model"

// ListContributions returns each lab's share in the step of a finalized round. It may return ErrNotFound or ErrPruned.
func (n *Node) ListContributions(round uint64) ([]model.Contribution, error) {
	if err := n.checkFinalized(round); err != nil {
		return nil, err
	}
	return n.models.ListContributions(round)
}
