package node

import (
	"sync"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
)

// maxSteplessCycles bounds the search for the last step of a fragment before a scored one.
const maxSteplessCycles = 8

// recentUpdates holds the pieces of the lab's last two updates of each fragment. After a restart it gives no response scores for two cycles.
type recentUpdates struct {
	mutex   sync.Mutex
	updates [genesis.MaxFragmentCount][2]ownUpdate
}

type ownUpdate struct {
	round  uint64
	pieces [][]byte
}

func (r *recentUpdates) addUpdate(fragment int, round uint64, pieces [][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updates[fragment] = [2]ownUpdate{r.updates[fragment][1], {round, pieces}}
}

func (r *recentUpdates) findPieces(fragment int, round uint64) [][]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, update := range r.updates[fragment] {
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
	cycle := uint64(n.options.Genesis.Settings.GetFragmentCount())
	for age := cycle; err == nil && !current.IsEmpty() && previous.IsEmpty() && age <= min(round, maxSteplessCycles*cycle); age += cycle {
		previous, err = n.readScoredRound(round - age)
	}
	if err != nil {
		return nil, err
	}
	return model.NewScorer(current, previous), nil
}

func (n *Node) readScoredRound(round uint64) (model.ScoredRound, error) {
	sketches, err := n.models.ReadSketches(round)
	return model.ScoredRound{Sketches: sketches, OwnPieces: n.recentUpdates.findPieces(n.options.Genesis.FragmentIndex(round), round)}, err
}
