package modelstore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

const (
	// lightCheckpointCycles is the checkpoint interval of a light node, which needs checkpoints only to restart.
	lightCheckpointCycles = 8
	// estimatedCycleCount is the length of the run for which EstimateDiskBytes counts older checkpoints.
	estimatedCycleCount = 1 << 20
	// maxRelativeAge is the age at which a checkpoint is deleted, in units of the largest power of two that divides its
	// number of cycles. So a rollback that must go back d rounds finds a checkpoint less than 2d rounds back.
	maxRelativeAge = 4
	// defaultCheckpointGigabytes holds the checkpoints of 50,000 rounds at 40M parameters.
	defaultCheckpointGigabytes = 8
	// minDefaultCheckpoints is the least number of older checkpoints that the default keeps of a larger model.
	minDefaultCheckpoints = 6
)

// Retention bounds the models that a node keeps. Tables, certificates and evidence are never deleted.
type Retention struct {
	// ModelRounds is the least number of recent rounds whose model the node can rebuild. Zero selects 8 per fragment.
	ModelRounds uint64 `toml:"model_rounds"`
	// CheckpointGigabytes bounds the older checkpoints that a full node keeps for rollbacks. Nil selects 8, or the size of
	// six checkpoints if that is more.
	CheckpointGigabytes *uint32 `toml:"checkpoint_gigabytes,omitempty"`
}

// getMaxOldCount returns the number of older checkpoints that a full node may keep.
func (r Retention) getMaxOldCount(checkpointBytes int) int {
	if r.CheckpointGigabytes == nil {
		return max(defaultCheckpointGigabytes*1e9/checkpointBytes, minDefaultCheckpoints)
	}
	return int(*r.CheckpointGigabytes) * 1e9 / checkpointBytes
}

func (s *Store) getCheckpointInterval(round uint64) uint64 {
	if s.isLightNode(round) {
		return lightCheckpointCycles * uint64(len(s.fragments))
	}
	return aggregation.GetCheckpointInterval(s.genesis)
}

// getRecentCount returns the number of rounds before round whose models are kept.
func (s *Store) getRecentCount(round uint64) uint64 {
	count := cmp.Or(s.options.Retention.ModelRounds, aggregation.GetServedRounds(s.genesis))
	if s.isLightNode(round) {
		return count
	}
	return max(count, aggregation.GetServedRounds(s.genesis))
}

// findRecentBase returns the one of the ascending checkpoints from which the recent models up to round follow, or 0.
func (s *Store) findRecentBase(checkpoints []uint64, round uint64) (base uint64) {
	firstRound := round - min(round, s.getRecentCount(round))
	for _, checkpoint := range checkpoints {
		if checkpoint <= firstRound {
			base = checkpoint
		}
	}
	return base
}

// modelWindow is a range of rounds whose models are all kept: the checkpoint of base, and the files of the later rounds.
type modelWindow struct{ base, lastRound uint64 }

type modelWindows []modelWindow

// listModelWindows returns the window of the recent rounds. During a pause it also returns the one from before the
// pause, whose models are the candidates of a rollback.
func (s *Store) listModelWindows(checkpoints, aggregates []uint64, round uint64, pauses pauses) modelWindows {
	windows := modelWindows{{s.findWindowBase(checkpoints, aggregates, round), math.MaxUint64}}
	if lastRound, isPaused := pauses.findLastTrainedRound(); isPaused {
		lastPrunedRound := lastRound - lastRound%s.getCheckpointInterval(lastRound)
		windows = append(windows, modelWindow{s.findWindowBase(checkpoints, aggregates, lastPrunedRound), lastRound})
	}
	return windows
}

// findWindowBase is findRecentBase, unless an outage separates that checkpoint from the recent models and the node has loaded a later one.
func (s *Store) findWindowBase(checkpoints, aggregates []uint64, round uint64) uint64 {
	base, firstRound := s.findRecentBase(checkpoints, round), round-min(round, s.getRecentCount(round))
	nextIndex, _ := slices.BinarySearch(checkpoints, base+1)
	if nextIndex == len(checkpoints) || slices.ContainsFunc(aggregates, func(r uint64) bool { return firstRound <= r && r <= checkpoints[nextIndex] }) {
		return base
	}
	return max(base, aggregation.RoundDownToCheckpoint(s.genesis, firstRound))
}

func (w modelWindows) hasCheckpoint(round uint64) bool {
	return slices.ContainsFunc(w, func(window modelWindow) bool { return window.base <= round && round <= window.lastRound })
}

func (w modelWindows) hasAggregate(round uint64) bool {
	return slices.ContainsFunc(w, func(window modelWindow) bool { return window.base < round && round <= window.lastRound })
}

func (s *Store) getMaxOldCount(round uint64) int {
	return s.options.Retention.getMaxOldCount(int(model.GetCheckpointSize(s.history.GetConfig(round), round)))
}

// findLastFullRound returns the last round up to round in which the node has the retention of a full node, or 0.
func (s *Store) findLastFullRound(round uint64) uint64 {
	if !s.isLightNode(round) {
		return round
	}
	// The lab keeps its participant number when its key is replaced, and gets another when it is added again.
	var self genesis.Participant
	for round > 0 {
		config := s.history.GetConfig(round)
		if participant, isMember := config.FindParticipant(s.options.Key); isMember {
			self = participant
		}
		if config.IsFull(self) {
			break
		}
		round = config.FirstRound - 1
	}
	return round
}

// pruneFiles keeps the files of the recent rounds up to round, the initial model, pins, what a peer is fetching, and older
// checkpoints of a full node. Those outlive a demotion, because the new full nodes may have no other source. Calls may overlap.
func (s *Store) pruneFiles(round uint64) error {
	checkpoints, checkpointsError := s.files.List(Checkpoint)
	complete, completeError := s.listCheckpoints()
	aggregates, aggregatesError := s.files.List(Aggregate)
	err := errors.Join(checkpointsError, completeError, aggregatesError)
	if err != nil {
		return err
	}
	pauses, err := s.history.listPauses(round)
	if err != nil { // The disk works, and the archive's repair precedes a later call.
		s.options.Logger.Warn("keep all models until the archive is repaired", "error", err)
		return nil
	}
	windows, lastFullRound := s.listModelWindows(complete, aggregates, round, pauses), s.findLastFullRound(round)
	isRecent := func(checkpoint uint64) bool { return checkpoint == 0 || windows.hasCheckpoint(checkpoint) }
	selectKept := func(old []uint64) []uint64 {
		retainableCount, _ := slices.BinarySearch(old, lastFullRound+1)
		return pruneCheckpoints(old[:retainableCount], round, uint64(len(s.fragments)), pauses, s.getMaxOldCount(round))
	}
	// A checkpoint that backfillFiles has not completed displaces no other.
	old := slices.DeleteFunc(checkpoints, isRecent)
	kept := append(selectKept(old), selectKept(slices.DeleteFunc(complete, isRecent))...)
	leasedRounds := s.leases.listLeasedRounds(s.genesis, round)
	leasedRound := slices.Min(append(leasedRounds, round))
	for _, checkpoint := range old {
		// A rollback or a skip has a checkpoint in place of an aggregate.
		isLeased := slices.Contains(leasedRounds, checkpoint) || checkpoint > leasedRound && !slices.Contains(aggregates, checkpoint)
		if !slices.Contains(kept, checkpoint) && !isLeased {
			err = errors.Join(err, s.removeFiles(s.listFragments(Checkpoint, checkpoint)...))
		}
	}
	for _, aggregate := range aggregates {
		if !windows.hasAggregate(aggregate) && aggregate < leasedRound {
			err = errors.Join(err, s.removeFiles(newAggregateID(aggregate)))
		}
	}
	return err
}

// pruneOrReport calls pruneFiles for the last round up to round in which full nodes prune, and reports a failure.
func (s *Store) pruneOrReport(round uint64) {
	if err := s.pruneFiles(aggregation.RoundDownToCheckpoint(s.genesis, round)); err != nil {
		s.options.ReportDiskFailure(fmt.Errorf("prune models: %w", err))
	}
}

// FreeSpace ends the leases, for which EstimateDiskBytes leaves no space, and deletes all files that Retention does not keep.
// A node whose disk is full finalizes no round, and so would do neither.
func (s *Store) FreeSpace() error {
	s.leases.clear()
	return s.pruneFiles(aggregation.RoundDownToCheckpoint(s.genesis, s.options.Chain.GetHead().CertifiedRound))
}

// pruneCheckpoints returns at most maxCount of checkpoints, which are ascending, positive and before round, at intervals
// that grow with their age. Those that are farthest from their deletion come first, and the redundant ones of pauses
// come last. The choice depends only on certified history, so all full nodes keep the same ones.
func pruneCheckpoints(checkpoints []uint64, round, fragmentCount uint64, pauses pauses, maxCount int) []uint64 {
	getRelativeAge := func(checkpoint uint64) float64 {
		cycleCount := checkpoint / fragmentCount
		return float64(pauses.getAge(checkpoint, round)) / float64(fragmentCount*(cycleCount&-cycleCount))
	}
	getRank := func(checkpoint uint64) float64 {
		if pauses.isRedundant(checkpoint, fragmentCount) {
			return maxRelativeAge + getRelativeAge(checkpoint)
		}
		return getRelativeAge(checkpoint)
	}
	var kept []uint64
	for _, checkpoint := range slices.Backward(checkpoints) {
		if checkpoint%(aggregation.CheckpointCycles*fragmentCount) == 0 && getRelativeAge(checkpoint) < maxRelativeAge {
			kept = append(kept, checkpoint)
		}
	}
	slices.SortStableFunc(kept, func(a, b uint64) int { return cmp.Compare(getRank(a), getRank(b)) })
	return kept[:min(len(kept), maxCount)]
}

// EstimateDiskBytes bounds the size of the model directory with the default Retention and no pins, on a file system with hard links,
// while the windows have at most two rollbacks or skips. A checkpoint that is loaded after an outage replaces a window's base.
func EstimateDiskBytes(config *genesis.Config, isFull bool) int64 {
	if !isFull {
		return countMaxDiskBytes(config, lightCheckpointCycles, 0)
	}
	// pruneCheckpoints keeps two checkpoints for each doubling of the age.
	doublingCount := bits.Len64(estimatedCycleCount / aggregation.CheckpointCycles)
	oldCount := min(Retention{}.getMaxOldCount(int(model.GetCheckpointSize(config, config.FirstRound))), 2*doublingCount)
	return countMaxDiskBytes(config, aggregation.CheckpointCycles, oldCount)
}

// countMaxDiskBytes is EstimateDiskBytes for a node that writes a checkpoint every interval cycles, and keeps oldCount older ones.
func countMaxDiskBytes(config *genesis.Config, interval int64, oldCount int) int64 {
	checkpointBytes := model.GetCheckpointSize(config, config.FirstRound)
	// Besides the recent and the older checkpoints there are round 0, the model of a pause, and a rollback before and one in it.
	recentCycles := aggregation.ServedCycles + interval
	size := (recentCycles/interval + int64(oldCount) + 4) * checkpointBytes
	// The Latest files become the next checkpoint, and each is durable before its predecessor is deleted.
	fragmentCount := config.Settings.GetFragmentCount()
	if fragmentCount > 1 {
		size += checkpointBytes + getMaxFragmentBytes(config, config.FirstRound)
	}
	// The aggregates from before a pause stay until the first checkpoint after it.
	for index := range uint64(fragmentCount) {
		size += (recentCycles + interval) * GetAggregateSize(config, config.FirstRound+index)
	}
	return size
}
