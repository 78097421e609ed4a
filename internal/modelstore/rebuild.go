package modelstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

var (
	// ErrPruned reports that retention has deleted a model.
	ErrPruned = errors.New("pruned")
	// ErrUnavailable reports a certified model that the node should have, but lacks for now.
	ErrUnavailable = errors.New("unavailable")
)

func (s *Store) storeModel(ctx context.Context, id fileID) error {
	reader, err := s.OpenModel(ctx, id.round)
	if err != nil {
		return err
	}
	defer reader.Close()
	return s.writeFile(id, reader)
}

// ListRounds returns the rounds that have a file of any of kinds, in ascending order.
func (s *Store) ListRounds(kinds ...Kind) ([]uint64, error) {
	var all []uint64
	for _, kind := range kinds {
		rounds, err := s.files.List(kind)
		if err != nil {
			return nil, err
		}
		all = append(all, rounds...)
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}

// ListModels returns the rounds whose model the files give, in ascending order. It omits the aggregates that only a
// lease keeps.
func (s *Store) ListModels() ([]uint64, error) {
	rounds, roundsError := s.ListRounds(checkpointKinds...)
	checkpoints, checkpointsError := s.files.List(Checkpoint)
	aggregates, aggregatesError := s.files.List(Aggregate)
	windows := s.listModelWindows(checkpoints, slices.Max(append(checkpoints, 0)))
	for _, round := range aggregates {
		if index, isListed := slices.BinarySearch(rounds, round); windows.hasAggregate(round) && !isListed && index > 0 && rounds[index-1] == round-1 {
			rounds = slices.Insert(rounds, index, round)
		}
	}
	return rounds, errors.Join(roundsError, checkpointsError, aggregatesError)
}

// restoreModel makes the newest certified model that the files give the current one.
func (s *Store) restoreModel() (*aggregation.Model, error) {
	rounds, err := s.ListRounds(checkpointKinds...)
	if err != nil {
		return nil, err
	}
	for _, round := range slices.Backward(rounds) {
		checkpoint, err := s.getCertifiedBlob(fileID{Checkpoint, round})
		if err != nil {
			continue
		}
		if state := s.readCheckpoint(checkpoint); state != nil {
			return s.replayStoredRounds(state, round)
		}
	}
	return nil, nil
}

// replayStoredRounds advances state, the model after round, while stored aggregates last, and makes it the current model.
func (s *Store) replayStoredRounds(state *model.State, round uint64) (*aggregation.Model, error) {
	for {
		aggregate, err := s.getCertifiedBlob(fileID{Aggregate, round + 1})
		if err != nil || aggregate.Root.IsZero() {
			break
		}
		data := s.readAggregate(aggregate)
		if data == nil {
			break
		}
		round++
		if err := s.applyRound(state, round, nil, data); err != nil {
			return nil, fmt.Errorf("apply the aggregate of round %d: %w", round, err)
		}
		// A crash may have preceded the write of the checkpoint that joiners expect.
		if round%s.getCheckpointInterval(round) == 0 {
			if err := s.writeFile(fileID{Checkpoint, round}, bytes.NewReader(state.GetCheckpoint())); err != nil {
				s.options.Logger.Warn("restore a checkpoint", "error", err)
			}
		}
	}
	s.current.Put(round, state)
	return new(aggregation.NewModel(round, genesis.NewFragmentHashes(state.GetHash()))), s.checkModelHash(state, round)
}

func (s *Store) checkModelHash(state *model.State, round uint64) error {
	certified, err := s.history.GetModel(round)
	if err == nil && state.GetHash() != certified.ModelHash {
		err = fmt.Errorf("the rebuilt model of round %d has hash %s, but %s is certified", round, state.GetHash(), certified.ModelHash)
	}
	return err
}

// getCertifiedBlob returns the checkpoint that id should hold, or the manifest of its aggregate.
func (s *Store) getCertifiedBlob(id fileID) (aggregation.Blob, error) {
	if id.round > s.options.Chain.GetHead().CertifiedRound {
		return aggregation.Blob{}, fmt.Errorf("the model of round %d is not certified", id.round)
	}
	statement, err := s.history.GetModel(id.round)
	if id.kind == Aggregate {
		return aggregation.Blob{Kind: aggregation.BlobManifest, Round: id.round, Root: statement.AggregateRoot}, err
	}
	return aggregation.Blob{Kind: aggregation.BlobCheckpoint, Round: id.round, Root: statement.ModelHash}, err
}

// isCertified reports whether contents is what id should hold.
func (s *Store) isCertified(id fileID, contents io.ReaderAt) bool {
	certified, err := s.getCertifiedBlob(id)
	return err == nil && !certified.Root.IsZero() && s.indexFile(id, contents).root == certified.Root
}

// readCheckpoint returns the first stored copy of checkpoint that has its root, or nil. It discards the current model.
func (s *Store) readCheckpoint(checkpoint aggregation.Blob) *model.State {
	stored := &storedModel{store: s}
	defer stored.close()
	for _, kind := range checkpointKinds {
		if file, _ := stored.openFirst(checkpoint.Round, kind); file != nil {
			if state, err := s.replaceModel(file, checkpoint); err == nil {
				return state
			}
			s.suspectFile(fileID{kind, checkpoint.Round})
		}
	}
	return nil
}

// replaceModel discards the current model, and returns the one in contents if that is checkpoint.
func (s *Store) replaceModel(contents io.ReaderAt, checkpoint aggregation.Blob) (*model.State, error) {
	s.discardModel()
	state, err := s.readState(contents, checkpoint.Round)
	if err == nil && state.GetHash() != checkpoint.Root {
		return nil, fmt.Errorf("the checkpoint of round %d reads back with hash %s, expected %s", checkpoint.Round, state.GetHash(), checkpoint.Root)
	}
	return state, err
}

// readState reads the checkpoint of round into memory.
func (s *Store) readState(contents io.ReaderAt, round uint64) (*model.State, error) {
	config := s.history.GetConfig(round)
	data := make([]byte, model.GetCheckpointBlob(config, round).Size)
	if count, err := contents.ReadAt(data, 0); count < len(data) {
		return nil, fmt.Errorf("read the checkpoint of round %d: %w", round, err)
	}
	return model.LoadCheckpoint(data, config.Model.Tensors)
}

// readAggregate returns the stored aggregate with the round and root of manifest, or nil.
func (s *Store) readAggregate(manifest aggregation.Blob) []byte {
	id := fileID{Aggregate, manifest.Round}
	data, err := s.files.Read(id.kind, id.round)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if s.indexFile(id, bytes.NewReader(data)).root != manifest.Root {
		s.suspectFile(id)
		return nil
	}
	return data
}
