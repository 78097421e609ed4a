package modelstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

// retrieval is a download for which any number of goroutines wait. contents is set, or empty, when done is closed.
type retrieval struct {
	done     chan struct{}
	contents [][]byte
}

// retrieveFile downloads the certified contents of id, stores them and returns them.
func (s *Store) retrieveFile(ctx context.Context, id fileID) ([]byte, error) {
	target, err := s.getCertifiedBlob(id)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	pending, isStarted := s.retrievals[target]
	if !isStarted {
		pending = &retrieval{done: make(chan struct{})}
		s.retrievals[target] = pending
	}
	s.mutex.Unlock()
	if !isStarted {
		s.options.Post(func(now time.Duration, machine aggregation.JobHandler) { machine.Retrieve(now, target) })
	}
	select {
	case <-pending.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
	if len(pending.contents) == 0 {
		return nil, fmt.Errorf("%s is %w: it is damaged or missing here, and no peer supplied it", id, ErrUnavailable)
	}
	data := slices.Concat(pending.contents...)
	return data, s.writeFile(id, data)
}

func (s *Store) finishRetrieval(target aggregation.Blob, contents [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending := s.retrievals[target]
	delete(s.retrievals, target)
	pending.contents = contents
	close(pending.done)
}

// suspectFile queues id for repairFiles. If the queue is full, the next use or scrub of id does.
func (s *Store) suspectFile(id fileID) {
	select {
	case s.suspectFiles <- id:
	default:
	}
}

func (s *Store) repairFiles() {
	for {
		select {
		case id := <-s.suspectFiles:
			if err := s.repairFile(id); err != nil && s.ctx.Err() == nil {
				s.options.Logger.Error("repair a model file", "file", id, "error", err)
			}
		case <-s.ctx.Done():
			return
		}
	}
}

// repairFile replaces id if it differs from its certificate. Of missing files it replaces only the initial model, which
// must outlive the disks of the founders.
func (s *Store) repairFile(id fileID) error {
	certified, err := s.getCertifiedBlob(id)
	if err != nil || certified.Root.IsZero() {
		return nil
	}
	file, err := s.files.Open(id.kind, id.round)
	if errors.Is(err, fs.ErrNotExist) && id != (fileID{Checkpoint, 0}) {
		return nil
	}
	if err == nil {
		defer file.Close()
		if s.indexFile(id, file).root == certified.Root {
			return nil
		}
		s.options.Logger.Warn("a model file is damaged; replacing it", "file", id)
	}
	if id.kind != Aggregate {
		return s.storeModel(s.ctx, id)
	}
	_, err = s.retrieveFile(s.ctx, id)
	return err
}

// scrubNextFile checks one checkpoint or pin per call, in turn, so that damage is found while peers still have a copy.
// It goes from new to old, because the other direction would follow the new checkpoints forever.
func (s *Store) scrubNextFile() {
	if s.isFullNode() && !s.files.Exists(Checkpoint, 0) {
		s.suspectFile(fileID{Checkpoint, 0})
	}
	rounds, _ := s.ListRounds(checkpointKinds...)
	if len(rounds) == 0 {
		return
	}
	index, _ := slices.BinarySearch(rounds, s.scrubbedRound)
	s.scrubbedRound = rounds[(index+len(rounds)-1)%len(rounds)]
	for _, kind := range checkpointKinds {
		s.suspectFile(fileID{kind, s.scrubbedRound})
	}
}
