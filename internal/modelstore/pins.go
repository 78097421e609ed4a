package modelstore

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
)

// ErrInvalidCheckpoint reports a file that is not the certified checkpoint of its round.
var ErrInvalidCheckpoint = errors.New("invalid checkpoint")

// Pin durably stores the checkpoint of round and exempts it from retention. It asks the peers for a checkpoint that
// this node has pruned or never had. A new pin that the disk fails to store is removed. After any other error it may have some
// fragments, and backfillFiles or another call adds the rest.
func (s *Store) Pin(ctx context.Context, round uint64) error {
	s.files.allowPin(round)
	isNew := len(s.listAbsentFragments(Pinned, round)) == len(s.fragments)
	err := s.storePin(ctx, round)
	isInterrupted := ctx.Err() != nil || s.ctx.Err() != nil || errors.Is(err, ErrPruned) || errors.Is(err, ErrUnavailable)
	if isComplete := len(s.listAbsentFragments(Pinned, round)) == 0; err == nil && !isComplete {
		return newRemovedPinError(round)
	} else if err != nil && isNew && !isComplete && !isInterrupted {
		// A concurrent call may complete the pin before this one has the write slot.
		return errors.Join(err, s.removePinIf(round, func() bool { return len(s.listAbsentFragments(Pinned, round)) > 0 }))
	}
	return err
}

func (s *Store) storePin(ctx context.Context, round uint64) error {
	for _, id := range s.listFragments(Pinned, round) {
		err := s.storeFragment(ctx, id, verifyAndFetch)
		if errors.Is(err, ErrPruned) {
			if err = s.retrieveFile(ctx, id); errors.Is(err, ErrUnavailable) {
				return fmt.Errorf("the model of round %d is %w here, and no peer supplied it; `jinhollow model pin %[1]d` on a full node that lists it "+
					"makes it available, and `--file` restores an exported checkpoint", round, ErrPruned)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RestorePin is Pin for a checkpoint file. It stores nothing unless that has the certified hash.
func (s *Store) RestorePin(round uint64, file io.Reader) error {
	certified, err := s.getCertifiedModel(round)
	if err != nil {
		return err
	}
	s.files.allowPin(round)
	for _, id := range s.listFragments(Pinned, round) {
		defer s.closeServedFile(id)
	}
	err = s.files.importModel(Pinned, s.history.GetConfig(round), round, file, model.ImportCheckpointFile, func(hashes genesis.FragmentHashes) error {
		if hashes != certified.Fragments {
			return fmt.Errorf("it has model hash %s, but %s is certified", hashes.ModelHash(), certified.Hash)
		}
		return nil
	})
	if cause, isSourceError := errors.AsType[sourceError](err); isSourceError {
		return fmt.Errorf("%w: %w", ErrInvalidCheckpoint, cause)
	}
	return err
}

// Unpin deletes the pinned checkpoint of round, if there is one. A download that is in progress does not restore it.
func (s *Store) Unpin(round uint64) error { return s.removePinIf(round, func() bool { return true }) }

// removePinIf durably deletes the files of a pin, and refuses to store any until allowPin. It calls isRemoved with the write slot.
func (s *Store) removePinIf(round uint64, isRemoved func() bool) error {
	defer s.files.acquireWriteSlot(Pinned)()
	if !isRemoved() {
		return nil
	}
	if err := s.removeFiles(s.listFragments(Pinned, round)...); err != nil {
		return err
	}
	s.files.removedPins[round] = true
	return s.options.FS.SyncDirectory(directory)
}

func newRemovedPinError(round uint64) error {
	return fmt.Errorf("the pin of round %d is %w: it was removed meanwhile", round, ErrUnavailable)
}
