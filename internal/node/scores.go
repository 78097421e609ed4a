package node

import (
	"sync"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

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
	for _, earlier := range n.listEarlierRounds(round) {
		if err == nil && !current.IsEmpty() && previous.IsEmpty() {
			previous, err = n.readScoredRound(earlier)
		}
	}
	if err != nil {
		return nil, err
	}
	return model.NewScorer(current, previous, n.getAnomalies(round)), nil
}

// anomalyCache holds the anomalies of the last scored round of each fragment.
type anomalyCache struct {
	mutex   sync.Mutex
	entries [genesis.MaxFragmentCount]struct {
		round     uint64
		anomalies model.Anomalies
	}
}

// getAnomalies returns those of a finalized round. They are empty while its aggregate is unreadable.
func (n *Node) getAnomalies(round uint64) model.Anomalies {
	n.anomalyCache.mutex.Lock()
	defer n.anomalyCache.mutex.Unlock()
	entry := &n.anomalyCache.entries[n.options.Genesis.FragmentIndex(round)]
	if entry.round != round {
		sketches, err := n.models.ReadSketches(round)
		if err != nil {
			return model.Anomalies{}
		}
		entry.round, entry.anomalies = round, model.ComputeAnomalies(sketches, n.readSignatures(round))
	}
	return entry.anomalies
}

// prepareAnomalies computes those of each round in which the lab has published, so that its next update does not wait for them.
func (n *Node) prepareAnomalies() {
	for round := uint64(0); n.WaitForModel(n.ctx, round+1) == nil; {
		round = max(n.GetStatus().FinalizedRound, round+1)
		if n.recentUpdates.findPieces(n.options.Genesis.FragmentIndex(round), round) != nil {
			n.getAnomalies(round)
		}
	}
}

// listEarlierRounds returns the rounds of a fragment with which round is compared, newest first. It omits those that a rollback before
// round has undone: training on the restored model repeats their updates, and does not respond to their steps.
func (n *Node) listEarlierRounds(round uint64) (rounds []uint64) {
	cycle := uint64(n.options.Genesis.Settings.GetFragmentCount())
	firstRound := round - min(round-1, model.HistoryCycles*cycle)
	rollbacks, err := n.GetLedgerHistory().ListRollbacks(firstRound, n.chain.GetHead().GetConfig(round))
	for age := cycle; err == nil && age <= round-firstRound; age += cycle {
		if rollbacks.FindUndoing(round-age) == nil {
			rounds = append(rounds, round-age)
		}
	}
	return rounds
}

// readSignatures returns those of round and of listEarlierRounds. An unreadable round has empty ones.
func (n *Node) readSignatures(round uint64) (rounds []model.Signatures) {
	for _, number := range append([]uint64{round}, n.listEarlierRounds(round)...) {
		signatures, _ := n.models.ReadSignatures(number)
		rounds = append(rounds, signatures)
	}
	return rounds
}

// addMissingScores gives pieces without scores the anomalies of their fragment's previous round, and reports whether it did.
// So the credit does not depend on the labs' trainers.
func (n *Node) addMissingScores(round uint64, pieces [][]byte) bool {
	config := n.chain.GetHead().GetConfig(round)
	layout, cycle := availability.GetCodecLayout(config, round), uint64(config.Settings.GetFragmentCount())
	if round <= 2*cycle || layout.ScoredCount == 0 || layout.ReadTrailer(pieces[0]).HasScores() {
		return false
	}
	scores := n.getAnomalies(round - cycle).GetScores()
	for _, piece := range pieces {
		copy(layout.ReadTrailer(piece).Scores, scores)
	}
	return true
}

func (n *Node) readScoredRound(round uint64) (model.ScoredRound, error) {
	sketches, err := n.models.ReadSketches(round)
	return model.ScoredRound{Sketches: sketches, OwnPieces: n.recentUpdates.findPieces(n.options.Genesis.FragmentIndex(round), round)}, err
}
