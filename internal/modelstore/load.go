package modelstore

import (
	"errors"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

// unfinishedLoad is a Load that has lacked fragments. The machine repeats it after each download.
type unfinishedLoad struct {
	job aggregation.Load
	// isStored says which fragments need no further hashing.
	isStored []bool
}

// startLoad keeps the complete downloads of the source of job until that has ended.
func (s *Store) startLoad(job aggregation.Load) {
	var checkpoints []aggregation.Blob
	for index := range s.fragments {
		checkpoints = append(checkpoints, job.Source.GetCheckpoint(index))
	}
	downloads, release := s.useBlobs(checkpoints...)
	heldRound := s.finalized.Round
	s.runInOrder(func() {
		hashes, err := s.loadModel(job, downloads, heldRound)
		release()
		missing, isMissing := errors.AsType[*aggregation.MissingFragmentsError](err)
		if !isMissing {
			s.postModel(hashes, certificate.Optional[certificate.Standings]{}, err)
			return
		}
		resumed := s.resumeDownloads(slices.DeleteFunc(checkpoints, func(id aggregation.Blob) bool { return !slices.Contains(missing.Indexes, int(id.Index)) }))
		s.options.Post(func(now time.Duration, machine aggregation.JobHandler) {
			for _, held := range resumed {
				if s.getBuffer(held.id) != nil { // A retrieval has started another download.
					s.goroutines.Go(held.discard)
					continue
				}
				s.setBuffer(held.id, held)
				missing.Resumed = append(missing.Resumed, aggregation.ResumedDownload{Blob: held.id, Chunks: held.ListChunks()})
			}
			machine.HandleModel(now, "", certificate.Optional[certificate.Standings]{}, missing)
		})
	})
}

// loadModel stores every fragment of the source of job as the checkpoint of its round, and reads that of the next round.
func (s *Store) loadModel(job aggregation.Load, downloads []*heldBlob, heldRound uint64) (genesis.FragmentHashes, error) {
	abandonedRound, isNewJob := s.load.job.Round, s.load.job != job
	if isNewJob {
		s.load = unfinishedLoad{job, make([]bool, len(s.fragments))}
		// Otherwise a link that is too slow to finish any checkpoint would fill the disk.
		if abandonedRound > heldRound && abandonedRound != job.Round {
			defer s.removeFiles(s.listFragments(Checkpoint, abandonedRound)...)
		}
	}
	for _, held := range downloads {
		if s.load.isStored[held.id.Index] {
			continue
		}
		id := fileID{Checkpoint, job.Source.Round, held.id.Index}
		err := s.repeatUntilDurable(func() error { return s.storeDownload(id, held) })
		if _, isDamaged := errors.AsType[sourceError](err); err != nil && !isDamaged {
			return "", err
		}
	}
	missing := &aggregation.MissingFragmentsError{}
	for index, isStored := range s.load.isStored {
		if s.load.isStored[index] = isStored || s.loadFragment(job.Source.GetCheckpoint(index), job.Round); !s.load.isStored[index] {
			missing.Indexes = append(missing.Indexes, index)
		}
	}
	for _, held := range downloads {
		if !s.load.isStored[held.id.Index] && s.ctx.Err() == nil {
			id := fileID{Checkpoint, job.Source.Round, held.id.Index}
			s.options.Logger.Warn("a downloaded fragment is damaged; fetching it again", "file", id)
			missing.Damaged = append(missing.Damaged, held.id)
			_ = s.removeFiles(id) // The next download replaces it.
		}
	}
	if len(missing.Indexes) > 0 {
		if isNewJob { // The download may need the space of the models from before an outage.
			s.pruneOrReport(job.Round)
		}
		s.options.Logger.Info("fetching a checkpoint", "round", job.Source.Round, "stored_fragments", len(s.fragments)-len(missing.Indexes), "fragments", len(s.fragments))
		return "", missing
	}
	s.load = unfinishedLoad{}
	return s.holdLoadedModel(job)
}

// loadFragment stores source as a checkpoint of round, and reports whether memory or the files have given it.
func (s *Store) loadFragment(source aggregation.Blob, round uint64) (isStored bool) {
	id := fileID{Checkpoint, round, source.Index}
	if s.current.findTree(source) != nil && s.linkEqualFragment(source.Root, id) {
		return true
	}
	if isCurrent, err := s.writeCurrentFragment(source, id); isCurrent {
		return err == nil
	}
	// A skip has the fragments of the round before it, and a rollback those of a pin or an older checkpoint.
	rounds := []uint64{source.Round, source.Round - min(source.Round, 1)}
	stored, _ := s.files.listFiles(Checkpoint, Pinned, Latest)
	for _, other := range slices.Backward(stored) {
		if other.fragment == source.Index && !slices.Contains(rounds, other.round) {
			rounds = append(rounds, other.round)
		}
	}
	return slices.ContainsFunc(slices.Compact(rounds), func(sourceRound uint64) bool {
		certified, err := s.getCertifiedBlob(fileID{Checkpoint, sourceRound, source.Index})
		return err == nil && certified.Root == source.Root && s.repeatUntilDurable(func() error { return s.copyFragment(s.ctx, certified, id, verifyAll) }) == nil
	})
}

// holdLoadedModel reads the fragment that follows the round of job, and converts it if that round has a new format.
func (s *Store) holdLoadedModel(job aggregation.Load) (genesis.FragmentHashes, error) {
	next := job.Source.GetCheckpoint(s.genesis.FragmentIndex(job.Round + 1))
	id := fileID{Checkpoint, job.Round, next.Index}
	if s.current.findTree(next) == nil {
		file, err := s.files.open(id)
		if err != nil {
			return "", err
		}
		defer file.Close()
		if err := s.readFragment(file, next); err != nil {
			return "", err
		}
	}
	config := s.history.GetConfig(job.Round)
	if config.CheckpointFormat(job.Round) == s.history.GetConfig(next.Round).CheckpointFormat(next.Round) {
		return job.Source.Fragments, nil
	}
	state := s.current.take() // A model of format version 1 has one fragment.
	if err := migrateState(state, config); err != nil {
		return "", err
	}
	s.putResult(0, state)
	next.Root = state.GetHash()
	_, err := s.writeCurrentFragment(next, id)
	return genesis.NewFragmentHashes(next.Root), err
}
