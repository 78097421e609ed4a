package node

import (
	"sync"

	"github.com/jinhollow/jinhollow/internal/model"
)

// maxSteplessRounds bounds the search for the last round with a step before a scored one.
const maxSteplessRounds = 8

// recentUpdates holds the pieces of the lab's last two updates. After a restart it gives no response scores for two rounds.
type recentUpdates struct {
	mutex   sync.Mutex
	updates [2]ownUpdate
}

type ownUpdate struct {
	round  uint64
	pieces [][]byte
}

func (r *recentUpdates) addUpdate(round uint64, pieces [][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updates = [2]ownUpdate{r.updates[1], {round, pieces}}
}

func (r *recentUpdates) findPieces(round uint64) [][]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, update := range r.updates {
		if update.round == round {
			return update.pieces
		}
	}
	return nil
}

// NewScorer returns what the lab needs to score the updates of a finalized round. It may return ErrNotFound or ErrPruned.
func (n *Node) NewScorer(round uint64) (*model.Scorer, error) {
	if err := n.checkFinalized(round); err != nil {
		return nil, err
	}
	current, err := n.readScoredRound(round)
	var previous model.ScoredRound
	for age := uint64(1); err == nil && !current.IsEmpty() && previous.IsEmpty() && age <= min(round, maxSteplessRounds); age++ {
		previous, err = n.readScoredRound(round - age)
	}
	if err != nil {
		return nil, err
	}
	return model.NewScorer(current, previous), nil
}

func (n *Node) readScoredRound(round uint64) (model.ScoredRound, error) {
	sketches, err := n.models.ReadSketches(round)
	return model.ScoredRound{Sketches: sketches, OwnPieces: n.recentUpdates.findPieces(round)}, err
}
