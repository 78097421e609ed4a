package modelstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/store"
)

// storedModel is the checkpoint of one round as its files give it. Retention does not affect open files.
type storedModel struct {
	model.Replay
	store *Store
	// mustRepair makes open compare checkpoints with their certificates, and fetch the files that are damaged or missing.
	mustRepair bool
	// isReadVerified says that the reader compares each chunk with the certified tree, so open hashes no aggregate.
	isReadVerified bool
	files          map[fileID]store.File
}

// open selects the checkpoint of round, or the previous model and an aggregate, or a download.
func (m *storedModel) open(ctx context.Context, round uint64) error {
	s := m.store
	file, damaged := m.openFirst(round, checkpointKinds...)
	isServed := round == 0 || round >= aggregation.GetOldestServedCheckpoint(s.history.GetConfig(0), s.options.Chain.GetHead().CertifiedRound)
	if file == nil && (s.files.Exists(Aggregate, round) || (isServed && round%aggregation.CheckpointCycles != 0)) {
		if err := m.replayRound(ctx, round); !errors.Is(err, ErrPruned) {
			return err
		}
	}
	if file == nil && len(damaged) == 0 && !isServed {
		return fmt.Errorf("the model of round %d is %w; `jinhollow model list` shows the kept ones", round, ErrPruned)
	}
	var err error
	if file == nil {
		file, err = m.retrieveFile(ctx, append(damaged, fileID{Checkpoint, round})[0])
	}
	m.Replay = model.Replay{Base: file}
	return err
}

// replayRound adds the aggregate of round to the previous model. It returns ErrPruned if the round has no aggregate.
func (m *storedModel) replayRound(ctx context.Context, round uint64) error {
	s := m.store
	aggregate, err := s.getCertifiedBlob(fileID{Aggregate, round})
	if err != nil {
		return err
	}
	if aggregate.Root.IsZero() {
		return ErrPruned
	}
	if err := m.open(ctx, round-1); err != nil {
		return err
	}
	file, _ := m.openFirst(round, Aggregate)
	if file == nil {
		if file, err = m.retrieveFile(ctx, fileID{Aggregate, round}); err != nil {
			return err
		}
	}
	if config := s.history.GetConfig(round); s.history.GetConfig(round-1).CheckpointFormat(round-1) > 1 {
		return m.AddRound(file, newRules(config, round), model.NewStep(config, nil))
	}
	return m.replayVersion1Round(round)
}

// replayVersion1Round works in memory, because a step from format version 1 does not treat each block alone.
func (m *storedModel) replayVersion1Round(round uint64) error {
	s := m.store
	state, err := s.readState(&m.Replay, round-1)
	if err != nil {
		return err
	}
	certified, err := s.getCertifiedBlob(fileID{Aggregate, round})
	if err != nil {
		return err
	}
	data := s.readAggregate(certified)
	if data == nil {
		return fmt.Errorf("the aggregate of round %d is %w", round, ErrUnavailable)
	}
	err = s.applyRound(state, round, nil, data)
	m.Base = bytes.NewReader(state.GetCheckpoint())
	return err
}

// openFirst returns the first usable file of round among kinds, or nil, and the damaged ones before it.
func (m *storedModel) openFirst(round uint64, kinds ...Kind) (_ io.ReaderAt, damaged []fileID) {
	for _, kind := range kinds {
		id := fileID{kind, round}
		if !m.store.files.Exists(kind, round) {
			continue
		}
		// An aggregate is small, and has bytes that do not affect the model.
		mustCheck := m.mustRepair || kind == Aggregate && !m.isReadVerified
		if file, err := m.openFile(id); err == nil && (!mustCheck || m.store.isCertified(id, file)) {
			return file, damaged
		}
		damaged = append(damaged, id)
		m.store.suspectFile(id)
	}
	return nil, damaged
}

func (m *storedModel) retrieveFile(ctx context.Context, id fileID) (io.ReaderAt, error) {
	// An open error makes a missing file count as damaged, and retention would never delete a new pin.
	if !m.mustRepair || id.kind == Pinned && !m.store.files.isListed(id) {
		return nil, fmt.Errorf("%s is %w", id, ErrUnavailable)
	}
	if err := m.store.retrieveFile(ctx, id); err != nil {
		return nil, err
	}
	return m.openFile(id)
}

func (m *storedModel) openFile(id fileID) (io.ReaderAt, error) {
	file, err := m.store.files.Open(id.kind, id.round)
	if err != nil {
		return nil, err
	}
	if m.files == nil {
		m.files = map[fileID]store.File{}
	} else if replaced := m.files[id]; replaced != nil {
		replaced.Close()
	}
	m.files[id] = file
	return file, nil
}

func (m *storedModel) close() {
	for _, file := range m.files {
		file.Close()
	}
}
