package node

import "github.com/jinhollow/jinhollow/internal/model"

// ListContributions returns each lab's share in the step of a finalized round. It may return ErrNotFound or ErrPruned.
func (n *Node) ListContributions(round uint64) ([]model.Contribution, error) {
	if err := n.checkFinalized(round); err != nil {
		return nil, err
	}
	return n.models.ListContributions(round)
}

// maxSteplessRounds bounds the search for the last round with a step before a scored one.
const maxSteplessRounds = 8

// NewScorer returns what a lab needs to score the updates of a finalized round. It may return ErrNotFound or ErrPruned.
func (n *Node) NewScorer(round uint64) (*model.Scorer, error) {
	if err := n.checkFinalized(round); err != nil {
		return nil, err
	}
	current, err := n.models.ReadSketches(round)
	previous := &model.Sketches{}
	for age := uint64(1); err == nil && !current.IsEmpty() && previous.IsEmpty() && age <= min(round, maxSteplessRounds); age++ {
		previous, err = n.models.ReadSketches(round - age)
	}
	if err != nil {
		return nil, err
	}
	return model.NewScorer(current, previous), nil
}
