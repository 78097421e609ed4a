package modelstore

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// runInOrder starts task after the earlier ones, so that only one at a time changes the current fragment.
func (s *Store) runInOrder(task func()) {
	previous, done := s.lastTask, make(chan struct{})
	s.lastTask = done
	s.goroutines.Go(func() {
		defer close(done)
		<-previous
		task()
	})
}

// postModel reports the result of a Step or Load.
func (s *Store) postModel(hashes genesis.FragmentHashes, standings certificate.Optional[certificate.Standings], err error) {
	if err != nil && s.ctx.Err() == nil {
		s.options.Logger.Error("advance the model", "error", err)
	}
	s.options.Post(func(now time.Duration, machine aggregation.JobHandler) {
		machine.HandleModel(now, hashes, standings, err)
	})
}

// getNextFragment returns the fragment of base that the following round steps.
func (s *Store) getNextFragment(base aggregation.Model) aggregation.Blob {
	return base.GetCheckpoint(s.genesis.FragmentIndex(base.Round + 1))
}

// putResult makes state the current fragment. A change of its format has moved it to another buffer.
func (s *Store) putResult(index uint8, state *model.State) {
	s.fragmentBuffer = state.GetCheckpoint()
	s.current.put(index, state)
}

// finalizeModel stores what the round of finalized has changed, and then reads the next round's fragment. The aggregate is
// durable, so a crash before that loses nothing.
func (s *Store) finalizeModel(finalized aggregation.Model) {
	previous := s.finalized
	s.finalized = finalized
	s.runInOrder(func() {
		round := finalized.Round
		s.resumeDownloads(nil)
		stepped, next := finalized.GetCheckpoint(s.genesis.FragmentIndex(round)), s.getNextFragment(finalized)
		s.rememberTree(stepped)
		if round%s.getCheckpointInterval(round) == 0 {
			s.keepCheckpointTrees(finalized)
			s.storeCheckpoint(stepped, finalized.Hash == previous.Hash)
		} else if next.Index != stepped.Index && finalized.Hash != previous.Hash {
			s.storeCurrentFragment(stepped, Latest)
		}
		s.requestBackfill(round)
		if aggregation.IsStepDeferred(s.genesis, round+1, s.options.Chain.GetHead().CertifiedRound) {
			return
		}
		if err := s.holdFragment(s.ctx, next, verifyAndFetch); err != nil && s.ctx.Err() == nil {
			s.options.Logger.Warn("read the fragment of the next round", "round", round+1, "error", err)
		}
		if len(s.fragmentBuffer) >= largeModelBytes {
			runtime.GC()
		}
	})
}

// storeCurrentFragment makes checkpoint durable if it is the current fragment, and deletes the Latest file that it supersedes.
func (s *Store) storeCurrentFragment(checkpoint aggregation.Blob, kind Kind) {
	if isCurrent, err := s.writeCurrentFragment(checkpoint, fileID{kind, checkpoint.Round, checkpoint.Index}); !isCurrent || err != nil {
		return
	}
	latest, err := s.files.listFiles(Latest)
	for _, id := range latest {
		if id.fragment == checkpoint.Index && id.round < checkpoint.Round {
			err = errors.Join(err, s.removeFiles(id))
		}
	}
	if err != nil {
		s.options.ReportDiskFailure(fmt.Errorf("prune fragments: %w", err))
	}
}

// writeCurrentFragment stores checkpoint as id if it is the current fragment. Only a task of runInOrder may call it.
func (s *Store) writeCurrentFragment(checkpoint aggregation.Blob, id fileID) (isCurrent bool, _ error) {
	state, release := s.current.acquire(checkpoint)
	if state == nil {
		return false, nil
	}
	release()
	return true, s.repeatUntilDurable(func() error { return s.writeFile(id, bytes.NewReader(state.GetCheckpoint())) })
}

// storeCheckpoint makes the model durable in whose round stepped is. It prunes first, because no kept model depends on the new
// checkpoint, and the disk may have no space for it otherwise.
func (s *Store) storeCheckpoint(stepped aggregation.Blob, isUnchanged bool) {
	round, id := stepped.Round, fileID{Checkpoint, stepped.Round, stepped.Index}
	s.pruneOrReport(round)
	// Only the Load that produced the model can have stored it.
	if isStored := s.files.exists(id) || isUnchanged && s.linkEqualFragment(stepped.Root, id); !isStored {
		s.storeCurrentFragment(stepped, Checkpoint)
	}
	if s.completeCheckpoint(round, verifyAndFetch); s.ctx.Err() != nil {
		return
	}
	s.scrubNextModel()
	// An aggregate is kept for too few rounds to get a turn, so each is checked once.
	for age := range min(round, aggregation.GetCheckpointInterval(s.genesis)) {
		s.suspectFile(newAggregateID(round - age))
	}
}

// completeCheckpoint stores the fragments that the checkpoint of round lacks. It links those that have a file without hashing them,
// because the next cycle reads each. After a failure, backfillFiles or the next checkpoint makes up for it.
func (s *Store) completeCheckpoint(round uint64, fallback verification) {
	for _, id := range s.listAbsentFragments(Checkpoint, round) {
		stored := &storedFragment{store: s, index: id.fragment}
		if stored.open(s.ctx, round) != nil || !stored.linkAs(id) {
			if err := s.storeFragment(s.ctx, id, fallback); err != nil && s.ctx.Err() == nil {
				s.options.Logger.Warn("store a checkpoint", "file", id, "error", err)
			}
		}
		stored.close()
	}
}

// repeatUntilDurable retries write through a disk failure. It fails only if the source of the write does, or the Store is closed.
func (s *Store) repeatUntilDurable(write func() error) error {
	for {
		err := write()
		_, isSourceError := errors.AsType[sourceError](err)
		s.mutex.Lock()
		if s.writeError = err; isSourceError {
			s.writeError = nil
		}
		s.mutex.Unlock()
		if err == nil || isSourceError {
			return err
		}
		s.options.ReportDiskFailure(err)
		if !parallel.Sleep(s.ctx, timing.Defaults.PollInterval) {
			return err
		}
	}
}
