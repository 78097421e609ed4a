package modelstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

var (
	// ErrPruned reports that retention has deleted a model.
	ErrPruned = errors.New("pruned")
	// ErrUnavailable reports a certified model that the node should have, but lacks for now.
	ErrUnavailable = errors.New("unavailable")
)

// UseModel calls use, which must not modify it, with the certified model after round. It rebuilds an earlier model than the
// current one from the files, and fetches those that are damaged or missing.
func (s *Store) UseModel(ctx context.Context, round uint64, use func(*model.State) error) error {
	if state, release := s.current.Acquire(round); state != nil {
		defer release()
		return use(state)
	}
	select {
	case s.rebuildSlots <- struct{}{}:
		defer func() { <-s.rebuildSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	state, err := s.rebuildModel(ctx, round)
	if err == nil {
		err = s.checkModelHash(state, round)
	}
	if err != nil {
		return err
	}
	return use(state)
}

// Pin durably stores the checkpoint of round and exempts it from retention.
func (s *Store) Pin(ctx context.Context, round uint64) error {
	return s.storeModel(ctx, fileID{Pinned, round})
}

func (s *Store) storeModel(ctx context.Context, id fileID) error {
	return s.UseModel(ctx, id.round, func(state *model.State) error { return s.writeFile(id, state.Checkpoint()) })
}

// FetchAndPin is Pin that also asks the peers for a checkpoint that this node has pruned or never had.
func (s *Store) FetchAndPin(ctx context.Context, round uint64) error {
	err := s.Pin(ctx, round)
	if errors.Is(err, ErrPruned) {
		_, err = s.retrieveFile(ctx, fileID{Pinned, round})
	}
	return err
}

// Unpin deletes the pinned checkpoint of round, if there is one.
func (s *Store) Unpin(round uint64) error { return s.removeFile(fileID{Pinned, round}) }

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

// rebuildModel returns the model after round from its checkpoint, from the previous model and an aggregate, or from peers.
func (s *Store) rebuildModel(ctx context.Context, round uint64) (*model.State, error) {
	checkpoint, err := s.getCertifiedBlob(fileID{Checkpoint, round})
	if err != nil {
		return nil, err
	}
	state, damaged := s.readCheckpoint(checkpoint)
	isServed := round == 0 || round >= aggregation.GetOldestServedCheckpoint(s.options.Chain.Head().CertifiedRound)
	switch {
	case state != nil:
		return state, nil
	case s.files.Exists(Aggregate, round) || (isServed && round%aggregation.CheckpointInterval != 0):
		if state, err = s.replayRound(ctx, round); !errors.Is(err, ErrPruned) {
			return state, err
		}
	}
	id := fileID{Checkpoint, round}
	if len(damaged) > 0 {
		id = damaged[0]
	} else if !isServed {
		return nil, fmt.Errorf("the model of round %d is %w; `jinhollow model list` shows the kept ones", round, ErrPruned)
	}
	data, err := s.retrieveFile(ctx, id)
	if err != nil {
		return nil, err
	}
	return s.decodeCheckpoint(data)
}

// replayRound applies the aggregate of round to the previous model. It returns ErrPruned if the round has no aggregate.
func (s *Store) replayRound(ctx context.Context, round uint64) (*model.State, error) {
	aggregate, err := s.getCertifiedBlob(fileID{Aggregate, round})
	if err != nil {
		return nil, err
	}
	if aggregate.Root.IsZero() {
		return nil, ErrPruned
	}
	state, err := s.rebuildModel(ctx, round-1)
	if err != nil {
		return nil, err
	}
	data := s.readAggregate(aggregate)
	if data == nil {
		if data, err = s.retrieveFile(ctx, fileID{Aggregate, round}); err != nil {
			return nil, err
		}
	}
	return state, s.applyRound(state, round, nil, data)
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
		if state, _ := s.readCheckpoint(checkpoint); state != nil {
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
		if round%s.getCheckpointInterval() == 0 {
			if err := s.writeFile(fileID{Checkpoint, round}, state.Checkpoint()); err != nil {
				s.options.Logger.Warn("restore a checkpoint", "error", err)
			}
		}
	}
	s.current.Put(round, state)
	return &aggregation.Model{Round: round, Hash: state.Hash()}, s.checkModelHash(state, round)
}

func (s *Store) checkModelHash(state *model.State, round uint64) error {
	certified, err := s.history.GetModel(round)
	if err == nil && state.Hash() != certified.ModelHash {
		err = fmt.Errorf("the rebuilt model of round %d has hash %s, but %s is certified", round, state.Hash(), certified.ModelHash)
	}
	return err
}

// getCertifiedBlob returns the checkpoint that id should hold, or the manifest of its aggregate.
func (s *Store) getCertifiedBlob(id fileID) (aggregation.Blob, error) {
	if id.round > s.options.Chain.Head().CertifiedRound {
		return aggregation.Blob{}, fmt.Errorf("the model of round %d is not certified", id.round)
	}
	statement, err := s.history.GetModel(id.round)
	if id.kind == Aggregate {
		return aggregation.Blob{Kind: aggregation.BlobManifest, Round: id.round, Root: statement.AggregateRoot}, err
	}
	return aggregation.Blob{Kind: aggregation.BlobCheckpoint, Round: id.round, Root: statement.ModelHash}, err
}

// readCheckpoint returns the first stored copy of checkpoint that has its root, or nil, and the damaged copies before it.
func (s *Store) readCheckpoint(checkpoint aggregation.Blob) (state *model.State, damaged []fileID) {
	for _, kind := range checkpointKinds {
		data, err := s.files.Read(kind, checkpoint.Round)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if state, err := s.decodeCheckpoint(data); err == nil && state.Hash() == checkpoint.Root {
			return state, damaged
		}
		damaged = append(damaged, fileID{kind, checkpoint.Round})
		s.suspectFile(fileID{kind, checkpoint.Round})
	}
	return nil, damaged
}

func (s *Store) decodeCheckpoint(data []byte) (*model.State, error) {
	return model.LoadCheckpoint(data, s.history.GetConfig(0).Model.Tensors)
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
