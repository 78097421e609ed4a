package modelstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/store"
)

// aggregateSyncBytes is the part of an arriving aggregate from which it is synced, so that the last sync is short.
const aggregateSyncBytes = 16 << 20

func (s *Store) startStep(job *aggregation.Step) {
	base, parts := s.finalized, make([]*blob.Buffer, len(job.Parts))
	for index, id := range job.Parts {
		parts[index] = s.requireBuffer(id).Buffer
	}
	s.runInOrder(func() {
		var standings certificate.Optional[certificate.Standings]
		hashes, err := s.stepModel(base, job, parts)
		if err == nil {
			standings, err = newRules(s.history.GetConfig(job.Round), job.Round).ReadStandings(segmentReader(listMemories(parts)))
		}
		s.postModel(hashes, standings, err)
	})
}

func listMemories(parts []*blob.Buffer) (memories [][]byte) {
	for _, part := range parts {
		memories = append(memories, part.GetMemory())
	}
	return memories
}

// stepModel applies parts, which may still be arriving. It returns once the aggregate is durable: a model signature promises
// that it survives the deletion of the payloads.
func (s *Store) stepModel(base aggregation.Model, job *aggregation.Step, parts []*blob.Buffer) (genesis.FragmentHashes, error) {
	storeAggregate := func() error {
		return s.repeatUntilDurable(func() error {
			// A rollback or skip of the round that was not certified may have left its checkpoint.
			return errors.Join(s.removeFiles(s.listFragments(Checkpoint, job.Round)...), s.writeAggregate(job.Round, parts))
		})
	}
	if job.Deferred != "" {
		return job.Deferred, storeAggregate()
	}
	round, fragment, config := job.Round, s.getNextFragment(base), s.history.GetConfig(job.Round)
	step, err := s.newStep(round, job.Table)
	if err == nil {
		err = s.holdFragment(s.ctx, fragment, verifyAndFetch)
	}
	if err != nil {
		return "", fmt.Errorf("read the base of round %d: %w", round, err)
	}
	var writer sync.WaitGroup
	var writeError error
	writer.Go(func() { writeError = storeAggregate() })
	state, results := s.current.take(), splitResults(config, round, listMemories(parts)...)
	err = state.ApplyArriving(results, step, func(stripe, byteCount int) (isComplete bool, _ error) {
		if len(parts) < len(results) { // The only part has all stripes.
			stripe, byteCount = 0, int(parts[0].Layout.Size)
		}
		err := parts[stripe].WaitForPrefix(s.ctx, byteCount)
		_, tree := parts[stripe].GetContents()
		return tree != nil, err
	})
	if err == nil {
		s.putResult(fragment.Index, state)
	}
	if writer.Wait(); err != nil {
		return "", fmt.Errorf("apply the aggregate of round %d: %w", round, err)
	}
	return base.Fragments.With(int(fragment.Index), state.GetHash()), writeError
}

// newStep returns the Step of round. table may be nil if the round is certified.
func (s *Store) newStep(round uint64, table certificate.Table) (model.Step, error) {
	config := s.history.GetConfig(round)
	if table == nil && !config.Settings.Has(genesis.RuleClippedMean) { // No later version's step depends on the table.
		decision, err := s.options.Chain.GetArchive().GetDecision(round)
		return model.NewStep(config, decision.Table), err
	}
	return model.NewStep(config, table), nil
}

// writeAggregate durably stores the concatenation of parts. It writes them side by side, as their chunks arrive.
func (s *Store) writeAggregate(round uint64, parts []*blob.Buffer) error {
	id := newAggregateID(round)
	defer s.closeServedFile(id)
	return s.files.runWrite(Aggregate, round, func() error {
		return store.WriteFilesAtomic(s.options.FS, []string{id.String()}, func(files []store.File) error { return writeParts(s.ctx, files[0], parts) })
	})
}

// writeParts leaves a hole for the zeros that end a chunk, so that the aggregate of a paused round needs almost no space.
func writeParts(ctx context.Context, file store.File, parts []*blob.Buffer) error {
	memories, unsyncedBytes, size := listMemories(parts), 0, int64(0)
	for _, part := range parts {
		size += part.Layout.Size
	}
	if err := file.Truncate(size); err != nil {
		return err
	}
	for start, isFinished := 0, false; !isFinished; start += aggregation.ChunkBytes {
		isFinished = true
		offset := start
		for index, memory := range memories {
			if end := min(start+aggregation.ChunkBytes, len(memory)); start < end {
				if _, tree := parts[index].GetContents(); tree == nil && unsyncedBytes >= aggregateSyncBytes {
					if err := file.Sync(); err != nil {
						return err
					}
					unsyncedBytes = 0
				}
				if err := parts[index].WaitForPrefix(ctx, end); err != nil {
					return sourceError{err}
				}
				if _, err := file.WriteAt(bytes.TrimRight(memory[start:end], "\x00"), int64(offset)); err != nil {
					return err
				}
				unsyncedBytes, isFinished = unsyncedBytes+end-start, false
			}
			offset += len(memory)
		}
	}
	return nil
}
