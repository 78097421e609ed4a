package modelstore

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// maxConcurrentParts lets the next part use the cores that the last tiles and the serial steps of one leave idle.
const maxConcurrentParts = 2

var errCheckpointNotStored = &aggregation.MissingFragmentsError{Indexes: []int{0}}

// Execute starts jobs and does not block. Acquire returns the model of jobs.Finalized afterwards.
func (s *Store) Execute(jobs *aggregation.Jobs) {
	for _, id := range jobs.Releases {
		s.setBuffer(id, nil)
	}
	if jobs.Finalized != nil {
		s.finalizeModel(jobs.Finalized.Round)
	}
	if job := jobs.Computation; job != nil {
		s.startComputation(job)
	}
	for _, job := range jobs.Fetches {
		buffer := s.getBuffer(job.Blob)
		if buffer == nil {
			buffer = s.startDownload(job.Blob)
			s.setBuffer(job.Blob, buffer)
		}
		buffer.users.Add(1)
		s.goroutines.Go(func() {
			defer buffer.users.Done()
			s.fetchChunk(job, buffer)
		})
	}
	if job := jobs.Step; job != nil {
		parts := s.listContents(job.Parts...)
		s.startModelJob(job.Round, parts, func() (*model.State, error) { return s.stepModel(job, parts) })
	}
	if job := jobs.Load; job != nil {
		downloaded, release := s.useBlobs(job.Source.GetCheckpoint(0))
		s.startModelJob(job.Round, nil, func() (*model.State, error) {
			defer release()
			return s.loadModel(job, downloaded)
		})
	}
	for _, outcome := range jobs.Retrievals {
		s.finishRetrieval(outcome.Target, outcome.Blobs)
	}
}

func (s *Store) getBuffer(id aggregation.Blob) *heldBlob {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.buffers[id]
}

// setBuffer deletes the buffer of id if buffer is nil.
func (s *Store) setBuffer(id aggregation.Blob, buffer *heldBlob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if replaced := s.buffers[id]; replaced != nil && replaced.file != nil {
		s.goroutines.Go(replaced.close)
	}
	if buffer == nil {
		delete(s.buffers, id)
	} else {
		s.buffers[id] = buffer
	}
}

// listContents returns the bytes of each blob, or nil for one that is not complete in memory.
func (s *Store) listContents(ids ...aggregation.Blob) [][]byte {
	contents := make([][]byte, len(ids))
	for index, id := range ids {
		if buffer := s.getBuffer(id); buffer != nil {
			contents[index], _ = buffer.GetContents()
		}
	}
	return contents
}

// useBlobs returns those of ids that are complete. They stay readable until release is called.
func (s *Store) useBlobs(ids ...aggregation.Blob) (blobs []*heldBlob, release func()) {
	for _, id := range ids {
		if held := s.getBuffer(id); held != nil {
			if _, tree := held.GetContents(); tree != nil {
				held.users.Add(1)
				blobs = append(blobs, held)
			}
		}
	}
	return blobs, func() {
		for _, held := range blobs {
			held.users.Done()
		}
	}
}

func (s *Store) fetchChunk(job aggregation.Fetch, buffer *heldBlob) {
	ctx, cancel := context.WithTimeout(s.ctx, job.Timeout)
	defer cancel()
	// A peer charges each response to this node's budget, so none is requested that cannot be stored.
	var response []byte
	err := buffer.retryFailedWrite()
	if err == nil {
		response, err = s.requestChunk(ctx, job)
	}
	if err == nil {
		if err = buffer.AddChunk(job.Chunk, response); err != nil && !errors.Is(err, errDownloadNotStored) {
			s.options.Logger.Warn("invalid blob chunk", "peer", job.Peer, "error", err)
		}
		transport.ReleaseBuffer(response)
	}
	var roots []signing.Hash
	if job.Blob.Kind == aggregation.BlobManifest {
		manifest, _ := buffer.GetContents()
		for root := range slices.Chunk(manifest, len(signing.Hash{})) {
			roots = append(roots, signing.Hash(root))
		}
	}
	s.options.Post(func(now time.Duration, machine aggregation.JobHandler) { machine.HandleFetch(now, job, roots, err) })
}

// requestChunk falls back on the node's own pin, which may have been stored after the start of the download.
func (s *Store) requestChunk(ctx context.Context, job aggregation.Fetch) ([]byte, error) {
	response, err := s.options.Call(ctx, job.Peer, blob.EncodeRequest(job.Blob, job.Chunk))
	if err != nil && job.Blob.Kind == aggregation.BlobCheckpoint {
		if pinned, pinError := s.serveFromFile(fileID{Pinned, job.Blob.Round}, job.Blob, job.Chunk); pinError == nil {
			return pinned, nil
		}
	}
	return response, err
}

// startComputation cancels the previous computation, whose table job supersedes.
func (s *Store) startComputation(job *aggregation.Computation) {
	s.cancelComputation()
	var ctx context.Context
	ctx, s.cancelComputation = context.WithCancel(s.ctx)
	s.goroutines.Go(func() {
		var group errgroup.Group
		group.SetLimit(maxConcurrentParts)
		for _, index := range job.Indexes {
			group.Go(func() error {
				if ctx.Err() == nil {
					s.computeAndPostPart(job, index)
				}
				return nil
			})
		}
		group.Wait()
	})
}

func (s *Store) computeAndPostPart(job *aggregation.Computation, index int) {
	part := aggregation.Blob{Kind: aggregation.BlobPart, Index: uint8(index), Round: job.Round}
	buffer, err := s.computePart(job, part)
	if err != nil {
		s.options.Logger.Debug("aggregate a part", "round", job.Round, "error", err)
	}
	s.options.Post(func(now time.Duration, machine aggregation.JobHandler) {
		if err == nil {
			part.Root = buffer.Root
			s.setBuffer(part, &heldBlob{Buffer: buffer})
		}
		machine.HandlePart(now, job, index, part.Root, err)
	})
}

// computePart fails if a piece cannot be read. The source of the pieces then replaces it, or reports a disk failure.
func (s *Store) computePart(job *aggregation.Computation, part aggregation.Blob) (*blob.Buffer, error) {
	var data []byte
	rules := newRules(job.Config, job.Round)
	for stripe := range getPartStripes(job.Config, int(part.Index)).All() {
		var pieces []model.Piece
		for _, participant := range job.Table.Accepted() {
			piece, err := s.options.Pieces.OpenPiece(job.Round, participant, job.Table[participant].PayloadHash, stripe)
			if err != nil {
				return nil, err
			}
			pieces = append(pieces, model.Piece{Participant: participant, ReaderAt: piece})
		}
		result, err := rules.AggregateStripe(stripe, pieces, job.Standings)
		if err != nil {
			return nil, err
		}
		if data == nil {
			data = result
		} else {
			data = append(data, result...)
		}
	}
	return blob.Wrap(GetLayout(job.Config, part), data), nil
}

// runInOrder starts task after the earlier ones, so that only one at a time uses the model.
func (s *Store) runInOrder(task func()) {
	previous, done := s.lastTask, make(chan struct{})
	s.lastTask = done
	s.goroutines.Go(func() {
		defer close(done)
		<-previous
		task()
	})
}

// startModelJob takes the parts of the aggregate that compute applies, or nil.
func (s *Store) startModelJob(round uint64, parts [][]byte, compute func() (*model.State, error)) {
	s.candidate = nil
	s.runInOrder(func() {
		var hash signing.Hash
		var standings certificate.Optional[certificate.Standings]
		state, err := compute()
		if err == nil && parts != nil {
			standings, err = newRules(s.history.GetConfig(round), round).ReadStandings(segmentReader(parts))
		}
		if err == nil {
			hash = state.GetHash()
		} else if !errors.Is(err, errCheckpointNotStored) && s.ctx.Err() == nil {
			s.options.Logger.Error("advance the model", "error", err)
		}
		s.options.Post(func(now time.Duration, machine aggregation.JobHandler) {
			s.candidate = state
			machine.HandleModel(now, genesis.NewFragmentHashes(hash), standings, err)
		})
	})
}

// stepModel returns once the aggregate is durable: a model signature promises that it survives the deletion of the payloads.
func (s *Store) stepModel(job *aggregation.Step, parts [][]byte) (*model.State, error) {
	round := job.Round
	state := s.current.Take()
	if state == nil {
		return nil, fmt.Errorf("a failed load has discarded the model of round %d", round-1)
	}
	var writer sync.WaitGroup
	var writeError error
	writer.Go(func() {
		// A rollback or skip of the round that was not certified may have left its checkpoint.
		removeError := s.removeFile(fileID{Checkpoint, round})
		writeError = errors.Join(removeError, s.writeUntilDurable(fileID{Aggregate, round}, parts...))
	})
	err := s.applyRound(state, round, job.Table, parts...)
	state.GetHash() // It is cached, and so overlaps the write.
	writer.Wait()
	if err != nil {
		return nil, fmt.Errorf("apply the aggregate of round %d: %w", round, err)
	}
	return state, writeError
}

// applyRound applies the aggregate of round to state. table may be nil if the round is certified.
func (s *Store) applyRound(state *model.State, round uint64, table certificate.Table, segments ...[]byte) error {
	config := s.history.GetConfig(round)
	if table == nil && !config.Settings.Has(genesis.RuleClippedMean) { // No later version's step depends on the table.
		decision, err := s.options.Chain.GetArchive().GetDecision(round)
		if err != nil {
			return err
		}
		table = decision.Table
	}
	return applyAggregate(state, config, round, table, segments...)
}

// loadModel takes the checkpoint of job from memory, or else from downloaded if that has it, or else from the disk.
func (s *Store) loadModel(job *aggregation.Load, downloaded []*heldBlob) (state *model.State, err error) {
	source := job.Source.GetCheckpoint(0)
	stored := &storedModel{store: s, mustRepair: true}
	defer stored.close()
	if s.current.HasHash(source.Root) {
		state = s.current.Take()
	} else if len(downloaded) > 0 {
		state, err = s.replaceModel(downloaded[0], source)
	} else if file, _ := stored.openFirst(source.Round, checkpointKinds...); file != nil {
		state, err = s.replaceModel(file, source)
	} else {
		s.options.Logger.Info("fetching a checkpoint", "round", source.Round)
		err = errCheckpointNotStored
	}
	if err != nil {
		return nil, err
	}
	if job.Round != source.Round {
		if err := migrateState(state, s.history.GetConfig(job.Round)); err != nil {
			return nil, err
		}
	}
	return state, s.writeUntilDurable(fileID{Checkpoint, job.Round}, state.GetCheckpoint())
}

func (s *Store) finalizeModel(round uint64) {
	state := s.candidate
	s.candidate = nil
	s.current.Put(round, state)
	s.runInOrder(func() {
		if round%s.getCheckpointInterval(round) == 0 {
			s.storeCheckpoint(round, state)
		}
		s.requestBackfill(round)
		if len(state.GetCheckpoint()) >= largeModelBytes {
			runtime.GC()
		}
	})
}

// writeUntilDurable retries through a disk failure. It fails only if the Store is closed first.
func (s *Store) writeUntilDurable(id fileID, segments ...[]byte) error {
	for {
		err := s.writeFile(id, store.ConcatReader(segments...))
		s.mutex.Lock()
		s.writeError = err
		s.mutex.Unlock()
		if err == nil {
			return nil
		}
		s.options.ReportDiskFailure(err)
		if !parallel.Sleep(s.ctx, timing.Defaults.PollInterval) {
			return err
		}
	}
}
