package modelstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/signing"
)

var (
	// ErrPruned reports that retention has deleted a model.
	ErrPruned = errors.New("pruned")
	// ErrUnavailable reports a certified model that the node should have, but lacks for now.
	ErrUnavailable = errors.New("unavailable")
)

// storeFragment stores the certified contents of id, which it takes from memory or from other files.
func (s *Store) storeFragment(ctx context.Context, id fileID, fallback verification) error {
	checkpoint, err := s.getCertifiedBlob(id)
	if err != nil {
		return err
	}
	return s.copyFragment(ctx, checkpoint, id, fallback)
}

// copyFragment stores checkpoint, which is certified, as id.
func (s *Store) copyFragment(ctx context.Context, checkpoint aggregation.Blob, id fileID, fallback verification) error {
	reader := s.newFragmentReader(ctx, checkpoint, fallback)
	defer reader.close()
	open := reader.verifyFiles
	isCurrent := s.current.findTree(checkpoint) != nil
	if isCurrent {
		open = reader.open
	}
	if err := open(); err != nil {
		return sourceError{err}
	}
	if !isCurrent && reader.stored.linkAs(id) {
		return nil
	}
	return s.writeFile(id, bufio.NewReaderSize(reader.newSection(), model.CheckpointChunkSize))
}

// linkEqualFragment makes id a name of an intact file whose certified hash is root, so that a pause or a skip needs no disk space.
func (s *Store) linkEqualFragment(root signing.Hash, id fileID) (isLinked bool) {
	stored, _ := s.files.listFiles(Checkpoint, Latest)
	for _, other := range slices.Backward(stored) {
		if other.fragment != id.fragment || other == id {
			continue
		}
		if certified, _ := s.getCertifiedBlob(other); certified.Root == root {
			file := &storedFragment{store: s, verification: verifyAll}
			file.base, _ = file.openFirst(other)
			isLinked = file.linkAs(id)
			if file.close(); isLinked {
				break
			}
		}
	}
	return isLinked
}

// ListPins returns the rounds that have a pin of every fragment, in ascending order.
func (s *Store) ListPins() ([]uint64, error) { return s.files.listRounds(len(s.fragments), Pinned) }

// ListIncompletePins returns the rounds whose pin lacks a fragment, after a crash or the loss of a file. backfillFiles completes them if it can.
func (s *Store) ListIncompletePins() ([]uint64, error) {
	rounds, err := s.files.List(Pinned)
	return slices.DeleteFunc(rounds, func(round uint64) bool { return len(s.listAbsentFragments(Pinned, round)) == 0 }), err
}

// ListModels returns the rounds whose model the files give, in ascending order. It omits the aggregates that only a
// lease keeps.
func (s *Store) ListModels() ([]uint64, error) {
	rounds, roundsError := s.files.listRounds(len(s.fragments), checkpointKinds...)
	checkpoints, checkpointsError := s.listCheckpoints()
	aggregates, aggregatesError := s.files.List(Aggregate)
	prunedRound := aggregation.RoundDownToCheckpoint(s.genesis, slices.Max(append(checkpoints, 0)))
	pauses, pausesError := s.history.listPauses(prunedRound)
	windows := s.listModelWindows(checkpoints, aggregates, prunedRound, pauses)
	for _, round := range aggregates {
		if index, isListed := slices.BinarySearch(rounds, round); windows.hasAggregate(round) && !isListed && index > 0 && rounds[index-1] == round-1 {
			rounds = slices.Insert(rounds, index, round)
		}
	}
	return rounds, errors.Join(roundsError, checkpointsError, aggregatesError, pausesError)
}

// listCheckpoints returns the rounds that have a Checkpoint of every fragment, in ascending order.
func (s *Store) listCheckpoints() ([]uint64, error) {
	return s.files.listRounds(len(s.fragments), Checkpoint)
}

// listAbsentFragments returns the files that a Checkpoint or a pin lacks.
func (s *Store) listAbsentFragments(kind Kind, round uint64) []fileID {
	return slices.DeleteFunc(s.listFragments(kind, round), s.files.exists)
}

// listFragments returns the files of a Checkpoint or a pin.
func (s *Store) listFragments(kind Kind, round uint64) (ids []fileID) {
	for index := range s.fragments {
		ids = append(ids, fileID{kind, round, uint8(index)})
	}
	return ids
}

func (s *Store) getCertifiedModel(round uint64) (aggregation.Model, error) {
	statement, err := s.getCertifiedStatement(round)
	return aggregation.NewModel(round, statement.GetFragmentHashes()), err
}

func (s *Store) getCertifiedStatement(round uint64) (certificate.ModelStatement, error) {
	if round > s.options.Chain.GetHead().CertifiedRound {
		return certificate.ModelStatement{}, fmt.Errorf("the model of round %d is not certified", round)
	}
	return s.history.GetModel(round)
}

// getCertifiedBlob returns the checkpoint that id should hold, or the manifest of its aggregate.
func (s *Store) getCertifiedBlob(id fileID) (aggregation.Blob, error) {
	statement, err := s.getCertifiedStatement(id.round)
	switch {
	case err != nil:
		return aggregation.Blob{}, err
	case id.kind == Aggregate:
		return aggregation.Blob{Kind: aggregation.BlobManifest, Round: id.round, Root: statement.AggregateRoot}, nil
	case int(id.fragment) >= len(s.fragments):
		return aggregation.Blob{}, fmt.Errorf("%s is not one of the %d fragments", id, len(s.fragments))
	}
	return aggregation.NewModel(id.round, statement.GetFragmentHashes()).GetCheckpoint(int(id.fragment)), nil
}

// isCertified reports whether contents is what id should hold.
func (s *Store) isCertified(id fileID, contents io.ReaderAt) bool {
	certified, err := s.getCertifiedBlob(id)
	return err == nil && !certified.Root.IsZero() && s.indexFile(id, contents).root == certified.Root
}

// sourceError is a failure to read what is to be stored. Unlike a failure of the write, it is not retried.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }
