package modelstore

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

const (
	// backfillBudgetShare is the part of its budget at one peer that a node spends on missing files. The rest is
	// left for the aggregates of new rounds.
	backfillBudgetShare = 0.5
	// maxBackfillRetryDelay bounds the time between attempts for a file that no peer has supplied.
	maxBackfillRetryDelay = 6 * time.Hour
)

var backfillLimit = resource.Limit{Rate: backfillBudgetShare * budgetLimit.Rate, Burst: backfillBudgetShare * budgetLimit.Burst}

// backfill is the state of backfillFiles.
type backfill struct {
	startTime time.Time
	// round is the last finalized round.
	round   uint64
	budget  resource.Bucket
	retries map[fileID]fetch.Backoff
}

// requestBackfill says that the files of round are stored. Calls must not overlap.
func (s *Store) requestBackfill(round uint64) {
	select {
	case <-s.finalizedRounds:
	default:
	}
	s.finalizedRounds <- round
}

// backfillFiles fetches the files that a full node lacks after a lost disk, an outage or a promotion. Otherwise they
// would disappear from a network that replaces its disks one at a time.
func (s *Store) backfillFiles() {
	b := &backfill{startTime: time.Now(), retries: map[fileID]fetch.Backoff{}}
	var retryTimer <-chan time.Time
	for s.ctx.Err() == nil {
		select {
		case round := <-s.finalizedRounds:
			b.budget.Refund(backfillBudgetShare * getBudgetPerRound(len(s.fragments)) * float64(round-min(round, b.round)))
			b.round = round
		case <-retryTimer:
		case <-s.ctx.Done():
			return
		}
		retryTimer = time.After(s.backfillNextFile(b))
	}
}

// backfillNextFile fetches at most one file, and returns the delay until the next call.
func (s *Store) backfillNextFile(b *backfill) time.Duration {
	now, delay := time.Since(b.startTime), maxBackfillRetryDelay
	// Catch-up has priority, and peers have pruned the files of a node that is behind.
	head := s.options.Chain.GetHead()
	if b.round+1 < head.CertifiedRound {
		return delay
	}
	var missing []fileID
	var requiredPins []uint64
	self, isMember := head.Config.FindParticipant(s.options.Key)
	if isMember && head.Config.IsFull(self) {
		if s.options.ListRequiredPins != nil {
			requiredPins = s.options.ListRequiredPins()
		}
		missing = s.listMissingFiles(b.round)
	} else {
		missing = s.listMissingHandoverFiles(head.Config, b.round)
	}
	missing = append(s.listMissingPins(requiredPins), missing...)
	limit := backfillLimit
	if !isMember { // A removed node finalizes no rounds, so each round_period counts as one.
		limit.Rate += backfillBudgetShare * getBudgetPerRound(len(s.fragments)) / head.Config.Settings.Period().Seconds()
	}
	maps.DeleteFunc(b.retries, func(id fileID, _ fetch.Backoff) bool { return !slices.Contains(missing, id) })
	for _, id := range missing {
		retry, hasFailed := b.retries[id]
		if !hasFailed {
			retry = fetch.Backoff{Min: timing.Defaults.CallTimeout, Max: maxBackfillRetryDelay}
		}
		if !retry.IsReady(now) {
			delay = min(delay, retry.RetryAt()-now)
			continue
		}
		cost := s.getBudgetCost(id)
		// The open round may need a pin, so it does not wait for the budget.
		if budgetDelay := b.budget.GetDelay(now, limit, cost); budgetDelay > 0 && id.kind != Pinned {
			return budgetDelay
		}
		if id.kind == Pinned && slices.Contains(requiredPins, id.round) {
			s.files.allowPin(id.round)
		}
		err := s.replaceFile(s.ctx, id)
		if !errors.Is(err, ErrUnavailable) { // A peer also charges a download that the node then fails to store.
			b.budget.Charge(now, limit, cost)
		}
		if err == nil && id.kind == Checkpoint && id.round < aggregation.GetOldestServedCheckpoint(s.genesis, b.round) {
			// The checkpoint may displace another.
			err = s.pruneFiles(aggregation.RoundDownToCheckpoint(s.genesis, s.options.Chain.GetHead().CertifiedRound))
		}
		if err != nil {
			s.options.Logger.Debug("fetch a missing model file", "file", id, "error", err)
			retry.Fail(time.Since(b.startTime))
			b.retries[id] = retry
		}
		return 0
	}
	return delay
}

// getBudgetCost returns what a peer charges for the contents of id.
func (s *Store) getBudgetCost(id fileID) float64 {
	config := s.history.GetConfig(id.round)
	size := model.GetCheckpointBlob(config, config.FirstRound, s.fragments[id.fragment]).Size
	if id.kind == Aggregate {
		size = GetAggregateSize(config, id.round)
	}
	return convertToBudgetUnits(size, getBudgetUnit(config, config.FirstRound))
}

// listMissingPins returns the files that the required pins and the incomplete ones lack. Peers keep an approval when its signer loses its disk.
func (s *Store) listMissingPins(requiredRounds []uint64) (missing []fileID) {
	incompleteRounds, _ := s.ListIncompletePins()
	for _, round := range slices.Concat(requiredRounds, incompleteRounds) {
		missing = append(missing, s.listAbsentFragments(Pinned, round)...)
	}
	return missing
}

// listMissingHandoverFiles returns the checkpoints of listMissingFiles(round) up to the node's removal or demotion, or nil
// if it was no full node before config. It may be their only source for later full nodes, because the nodes that were
// removed before it may have shut down.
func (s *Store) listMissingHandoverFiles(config *genesis.Config, round uint64) []fileID {
	lastRound := catchup.FindLastRoundAsFullNode(config, s.options.Key, s.history.GetConfig)
	if lastRound == 0 {
		return nil
	}
	return slices.DeleteFunc(s.listMissingFiles(round), func(id fileID) bool { return id.kind != Checkpoint || id.round > lastRound })
}

// listMissingFiles returns the files that pruneFiles would have kept through round and that are not stored, most durable first.
func (s *Store) listMissingFiles(round uint64) []fileID {
	checkpointRound := aggregation.RoundDownToCheckpoint(s.genesis, round)
	stored, checkpointsError := s.listCheckpoints()
	pauses, pausesError := s.history.listPauses(checkpointRound)
	if checkpointsError != nil || pausesError != nil {
		return nil
	}
	windows := modelWindows{s.getExpectedWindow(stored, round)}
	if lastTrainedRound, isPaused := pauses.findLastTrainedRound(); isPaused {
		windows = slices.Insert(windows, 0, s.getExpectedWindow(stored, lastTrainedRound))
	}
	candidates := listRetainableCheckpoints(aggregation.GetOldestServedCheckpoint(s.genesis, round), aggregation.GetCheckpointInterval(s.genesis), pauses)

	// Peers may have pruned any candidate, so only the stored ones that retention prefers to it count against the budget.
	missing, freeCount := s.listFragments(Checkpoint, 0), s.getMaxOldCount(round)
	for _, checkpoint := range pruneCheckpoints(candidates, checkpointRound, uint64(len(s.fragments)), pauses, len(candidates)) {
		if isOld := !windows.hasCheckpoint(checkpoint); isOld && slices.Contains(stored, checkpoint) {
			freeCount--
		} else if !isOld || freeCount > 0 {
			missing = append(missing, s.listFragments(Checkpoint, checkpoint)...)
		}
	}
	for _, window := range windows {
		missing = append(missing, s.listServedFiles(window.lastRound)...)
	}
	missing = slices.DeleteFunc(missing, s.files.exists)
	for _, window := range windows {
		missing = append(missing, s.listMissingOfLastInterval(window.base, aggregation.GetOldestServedCheckpoint(s.genesis, window.lastRound))...)
	}
	return missing
}

// getExpectedWindow returns the window that ends with lastRound at a full node which lacks no file.
func (s *Store) getExpectedWindow(storedCheckpoints []uint64, lastRound uint64) modelWindow {
	prunedRound := aggregation.RoundDownToCheckpoint(s.genesis, lastRound)
	base := aggregation.RoundDownToCheckpoint(s.genesis, prunedRound-min(prunedRound, s.getRecentCount(lastRound)))
	// The checkpoint of a rollback or a skip can be a later base, and pruneFiles treats all before it as old.
	return modelWindow{max(base, s.findRecentBase(storedCheckpoints, prunedRound)), lastRound}
}

// listServedFiles returns the files that every full node serves after lastRound.
func (s *Store) listServedFiles(lastRound uint64) (ids []fileID) {
	base := aggregation.GetOldestServedCheckpoint(s.genesis, lastRound)
	for round := max(base, 1); round <= lastRound; round++ {
		aggregate, err := s.getCertifiedBlob(newAggregateID(round))
		if err != nil {
			continue
		}
		if round > base && !aggregate.Root.IsZero() {
			ids = append(ids, newAggregateID(round))
		}
		// A rollback or a skip has a checkpoint in place of an aggregate.
		if round%aggregation.GetCheckpointInterval(s.genesis) == 0 || aggregate.Root.IsZero() {
			ids = append(ids, s.listFragments(Checkpoint, round)...)
		}
	}
	return ids
}

// listMissingOfLastInterval covers the models from firstRound to lastRound, which only Retention.ModelRounds keeps. It returns the
// missing files of the last checkpoint interval that lacks any, because peers that have pruned those have no earlier ones.
func (s *Store) listMissingOfLastInterval(firstRound, lastRound uint64) (missing []fileID) {
	nextHasAggregate := false
	for round := lastRound; round >= max(firstRound, 1); round-- {
		hasAggregate, isIntervalStart := s.files.exists(newAggregateID(round)), round%aggregation.GetCheckpointInterval(s.genesis) == 0
		isAggregateStored := hasAggregate
		if !isAggregateStored {
			aggregate, err := s.getCertifiedBlob(newAggregateID(round))
			hasAggregate = err == nil && !aggregate.Root.IsZero()
		}
		if nextHasAggregate && (isIntervalStart || !hasAggregate) {
			missing = append(missing, s.listAbsentFragments(Checkpoint, round)...)
		}
		if isIntervalStart && len(missing) > 0 {
			break
		}
		if nextHasAggregate = hasAggregate; hasAggregate && !isAggregateStored && round > firstRound {
			missing = append(missing, newAggregateID(round))
		}
	}
	return missing
}

// listRetainableCheckpoints returns, in ascending order, a superset of the checkpoints before base that
// pruneCheckpoints keeps in any round from base on.
func listRetainableCheckpoints(base, minInterval uint64, pauses pauses) (checkpoints []uint64) {
	endRounds := []uint64{base}
	for _, pause := range pauses {
		endRounds = append(endRounds, min(pause.firstRound, base))
	}
	for _, endRound := range endRounds {
		for interval := minInterval; interval < endRound; interval *= 2 {
			newest := (endRound - 1) / interval * interval
			for index := range min(maxRelativeAge, newest/interval) {
				checkpoints = append(checkpoints, newest-index*interval)
			}
		}
	}
	slices.Sort(checkpoints)
	return slices.Compact(checkpoints)
}
