package modelstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
)

// A failed repair has queued its file again if it tried to read a model from it. These bound the delay of that file.
const (
	minRepairDelay = time.Second
	maxRepairDelay = time.Minute
)

// retrieval is a download for which any number of goroutines wait. errors has an entry for each file that one of them
// needs, and is final when done is closed.
type retrieval struct {
	done   chan struct{}
	errors map[fileID]error
}

// retrieveFile downloads the certified contents of id and stores them.
func (s *Store) retrieveFile(ctx context.Context, id fileID) error {
	target, err := s.getCertifiedBlob(id)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	pending, isStarted := s.retrievals[target]
	if !isStarted {
		pending = &retrieval{done: make(chan struct{}), errors: map[fileID]error{}}
		s.retrievals[target] = pending
	}
	pending.errors[id] = fmt.Errorf("%s is %w: it is damaged or missing here, and no peer supplied it", id, ErrUnavailable)
	s.mutex.Unlock()
	if !isStarted {
		s.options.Post(func(now time.Duration, machine aggregation.JobHandler) { machine.Retrieve(now, target) })
	}
	select {
	case <-pending.done:
		return pending.errors[id]
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

// finishRetrieval stores the concatenation of ids, which is empty if the download has failed.
func (s *Store) finishRetrieval(target aggregation.Blob, ids []aggregation.Blob) {
	s.mutex.Lock()
	pending := s.retrievals[target]
	delete(s.retrievals, target)
	s.mutex.Unlock()
	blobs, release := s.useBlobs(ids...)
	s.goroutines.Go(func() {
		defer close(pending.done)
		defer release()
		if len(ids) == 0 || len(blobs) < len(ids) {
			return
		}
		for id := range pending.errors {
			pending.errors[id] = s.storeRetrieval(id, blobs)
		}
	})
}

// storeRetrieval stores a fragment's download, or the parts of an aggregate.
func (s *Store) storeRetrieval(id fileID, blobs []*heldBlob) error {
	if id.kind == Aggregate {
		var parts []*blob.Buffer
		for _, held := range blobs {
			parts = append(parts, held.Buffer)
		}
		return s.writeAggregate(id.round, parts)
	}
	// The disk may have damaged a chunk since its arrival.
	if _, err := io.Copy(io.Discard, blobs[0].newReader()); err != nil {
		return err
	}
	return s.storeDownload(id, blobs[0])
}

// suspectFile queues id for repairFiles, unless it is queued. If the queue is full, the next use or scrub of id does.
func (s *Store) suspectFile(id fileID) {
	if _, isQueued := s.queuedFiles.LoadOrStore(id, nil); isQueued {
		return
	}
	select {
	case s.suspectFiles <- id:
	default:
		s.queuedFiles.Delete(id)
	}
}

func (s *Store) repairFiles() {
	startTime, retries := time.Now(), map[fileID]fetch.Backoff{}
	for {
		select {
		case id := <-s.suspectFiles:
			retry := retries[id]
			if delay := retry.RetryAt() - time.Since(startTime); delay > 0 {
				s.goroutines.Go(func() { s.requeueFile(id, delay) })
				continue
			}
			s.queuedFiles.Delete(id)
			err := s.repairFile(id)
			if err == nil || s.ctx.Err() != nil {
				delete(retries, id)
				continue
			}
			s.options.Logger.Error("repair a model file", "file", id, "error", err)
			retry.Min, retry.Max = minRepairDelay, maxRepairDelay
			if !errors.Is(err, ErrUnavailable) { // A peer has charged the download that this node could not store.
				retry.Min, retry.Max = budgetRefillTime, budgetRefillTime
			}
			retry.Fail(time.Since(startTime))
			retries[id] = retry
		case <-s.ctx.Done():
			return
		}
	}
}

// requeueFile takes an element of queuedFiles, so at most one call per file is waiting.
func (s *Store) requeueFile(id fileID, delay time.Duration) {
	if parallel.Sleep(s.ctx, delay) {
		s.queuedFiles.Delete(id)
		s.suspectFile(id)
	}
}

// repairFile replaces id if it differs from its certificate. Missing files are left to backfillFiles.
func (s *Store) repairFile(id fileID) error {
	certified, err := s.getCertifiedBlob(id)
	if err != nil || certified.Root.IsZero() {
		return nil
	}
	file, err := s.files.open(id)
	if errors.Is(err, fs.ErrNotExist) || err != nil && !s.files.isListed(id) {
		return nil
	}
	if err == nil {
		defer file.Close()
		if s.indexFile(id, file).root == certified.Root || s.ctx.Err() != nil {
			return nil
		}
		s.options.Logger.Warn("a model file is damaged; replacing it", "file", id)
	}
	return s.replaceFile(s.ctx, id)
}

// replaceFile rebuilds id from the other files, or else fetches it.
func (s *Store) replaceFile(ctx context.Context, id fileID) error {
	if id.kind != Aggregate {
		if certified, err := s.getCertifiedBlob(id); err == nil && s.linkEqualFragment(certified.Root, id) {
			return nil
		}
		if err := s.storeFragment(ctx, id, verifyAndFetch); !errors.Is(err, ErrPruned) {
			return err
		}
	}
	return s.retrieveFile(ctx, id)
}

// scrubNextModel checks one checkpoint or pin per call, in turn, so that damage is found while peers still have a copy.
// It goes from new to old, because the other direction would follow the new checkpoints forever.
func (s *Store) scrubNextModel() {
	rounds, _ := s.files.listRounds(1, checkpointKinds...)
	if len(rounds) == 0 {
		return
	}
	index, _ := slices.BinarySearch(rounds, s.scrubbedRound)
	s.scrubbedRound = rounds[(index+len(rounds)-1)%len(rounds)]
	for _, kind := range checkpointKinds {
		for _, id := range s.listFragments(kind, s.scrubbedRound) {
			s.suspectFile(id)
		}
	}
}
