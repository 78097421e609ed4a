package modelstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// maxConcurrentParts lets the next part use the cores that the last tiles and the serial steps of one leave idle.
const maxConcurrentParts = 2

// Execute starts jobs and does not block.
func (s *Store) Execute(jobs *aggregation.Jobs) {
	for _, id := range jobs.Releases {
		s.setBuffer(id, nil)
	}
	if jobs.Finalized != nil {
		s.finalizeModel(*jobs.Finalized)
	}
	if job := jobs.Computation; job != nil {
		s.startComputation(job)
	}
	for _, job := range jobs.Fetches {
		buffer := s.requireBuffer(job.Blob)
		buffer.users.Add(1)
		s.goroutines.Go(func() {
			defer buffer.users.Done()
			s.fetchChunk(job, buffer)
		})
	}
	if job := jobs.Step; job != nil {
		s.startStep(job)
	}
	if jobs.Load != nil {
		s.startLoad(*jobs.Load)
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
		s.goroutines.Go(replaced.discard)
	} else if replaced != nil {
		replaced.Abandon()
	}
	if buffer == nil {
		delete(s.buffers, id)
	} else {
		s.buffers[id] = buffer
	}
}

// requireBuffer returns the buffer of id, which is empty if it had none.
func (s *Store) requireBuffer(id aggregation.Blob) *heldBlob {
	buffer := s.getBuffer(id)
	if buffer == nil {
		buffer = s.startDownload(id)
		s.setBuffer(id, buffer)
	}
	return buffer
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
	if err == nil && buffer.file != nil && (job.Chunk+1)%aggregation.DownloadSyncChunks == 0 {
		_ = buffer.file.sync() // storeDownload handles a failure.
	}
}

// requestChunk falls back on the node's own pin, which may have been stored after the start of the download.
func (s *Store) requestChunk(ctx context.Context, job aggregation.Fetch) ([]byte, error) {
	response, err := s.options.Call(ctx, job.Peer, blob.EncodeRequest(job.Blob, job.Chunk))
	if err != nil && job.Blob.Kind == aggregation.BlobCheckpoint {
		if pinned, pinError := s.serveFromFile(fileID{Pinned, job.Blob.Round, job.Blob.Index}, job.Blob, job.Chunk); pinError == nil {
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
			s.setBuffer(part, &heldBlob{Buffer: buffer, id: part})
		}
		machine.HandlePart(now, job, index, part.Root, err)
	})
}

// computePart fails if a piece cannot be read. The source of the pieces then replaces it, or reports a disk failure.
func (s *Store) computePart(job *aggregation.Computation, part aggregation.Blob) (*blob.Buffer, error) {
	var data []byte
	activity, err := s.options.Chain.GetActivity(job.Round)
	if err != nil {
		return nil, err
	}
	rules := newRules(job.Config, job.Round).WithActivity(job.Config, activity.ApplyTable(job.Config, job.Table))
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
