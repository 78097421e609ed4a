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

// verification says which files a storedFragment compares with their certificates, and skips if they differ.
type verification uint8

const (
	// verifyNothing suits a reader that compares each chunk with the certified tree.
	verifyNothing verification = iota
	// verifyAggregates finds damage in the bytes of an aggregate that do not affect the model.
	verifyAggregates
	verifyAll
	// verifyAndFetch also downloads the files that are damaged or missing.
	verifyAndFetch
)

// storedFragment is one fragment after one round, as the files give it. Retention does not affect open files.
type storedFragment struct {
	model.Replay
	store        *Store
	index        uint8
	verification verification
	// base is the file of Replay.Base. It has no kind if that is in memory.
	base  fileID
	files map[fileID]store.File
}

// openVerified returns the files of checkpoint, whose contents verify has accepted. A result with the certified hash makes a
// check of each file unnecessary, so only a second attempt has the verification fallback.
func (s *Store) openVerified(ctx context.Context, checkpoint aggregation.Blob, fallback verification, verify func(io.ReaderAt) error) (_ *storedFragment, err error) {
	for _, level := range []verification{verifyAggregates, fallback} {
		stored := &storedFragment{store: s, index: checkpoint.Index, verification: level}
		if err = stored.open(ctx, checkpoint.Round); err == nil {
			err = verify(stored)
		}
		if err == nil {
			return stored, nil
		}
		stored.close()
	}
	return nil, err
}

// open selects a file of round, or the fragment of the previous round and perhaps an aggregate, or a download.
func (m *storedFragment) open(ctx context.Context, round uint64) error {
	s := m.store
	id, damaged := m.openFirst(s.listFragmentFiles(round, m.index)...)
	isServed := round == 0 || round >= aggregation.GetOldestServedCheckpoint(s.genesis, s.options.Chain.GetHead().CertifiedRound)
	if id.kind == "" && (s.files.exists(newAggregateID(round)) || (isServed && round%aggregation.GetCheckpointInterval(s.genesis) != 0)) {
		if err := m.replayRound(ctx, round); !errors.Is(err, ErrPruned) {
			return err
		}
	}
	if id.kind == "" && len(damaged) == 0 && !isServed {
		return fmt.Errorf("the model of round %d is %w; `jinhollow model list` shows the kept ones", round, ErrPruned)
	}
	if id.kind == "" {
		id = append(damaged, fileID{Checkpoint, round, m.index})[0]
		if err := m.retrieveFile(ctx, id); err != nil {
			return err
		}
	}
	m.Replay, m.base = model.Replay{Base: m.files[id]}, id
	return nil
}

// replayRound adds the aggregate of round, if that carries the fragment, to the previous round's. It returns ErrPruned if the
// round has no aggregate.
func (m *storedFragment) replayRound(ctx context.Context, round uint64) error {
	s, id := m.store, newAggregateID(round)
	aggregate, err := s.getCertifiedBlob(id)
	if err != nil {
		return err
	}
	if aggregate.Root.IsZero() {
		return ErrPruned
	}
	if err := m.open(ctx, round-1); err != nil || s.getFragmentIndex(round) != m.index {
		return err
	}
	if found, _ := m.openFirst(id); found != id {
		if err := m.retrieveFile(ctx, id); err != nil {
			return err
		}
	}
	if config := s.history.GetConfig(round); s.history.GetConfig(round-1).CheckpointFormat(round-1) > 1 {
		return m.AddRound(m.files[id], newRules(config, round), model.NewStep(config, nil))
	}
	return m.replayVersion1Round(round)
}

// replayVersion1Round works in memory, because a step from format version 1 does not treat each block alone.
func (m *storedFragment) replayVersion1Round(round uint64) error {
	s := m.store
	layout := s.history.getLayout(aggregation.Blob{Kind: aggregation.BlobCheckpoint, Round: round - 1})
	state, err := model.ReadState(&m.Replay, layout, s.genesis.Model.Tensors, make([]byte, layout.Size))
	if err != nil {
		return err
	}
	id := newAggregateID(round)
	data := make([]byte, GetAggregateSize(s.history.GetConfig(round), round))
	if count, _ := m.files[id].ReadAt(data, 0); count < len(data) || !s.isCertified(id, bytes.NewReader(data)) {
		s.suspectFile(id)
		return fmt.Errorf("the aggregate of round %d is %w", round, ErrUnavailable)
	}
	step, err := s.newStep(round, nil)
	if err == nil {
		err = state.Apply(splitResults(s.history.GetConfig(round), round, data), step)
	}
	m.Base, m.base = state.NewReader(), fileID{}
	return err
}

// openFirst opens the first usable one of ids. It returns that, or the zero fileID, and the damaged ones before it.
func (m *storedFragment) openFirst(ids ...fileID) (_ fileID, damaged []fileID) {
	for _, id := range ids {
		if !m.store.files.exists(id) {
			continue
		}
		mustCheck := m.verification >= verifyAll || id.kind == Aggregate && m.verification == verifyAggregates
		if m.openFile(id) == nil && (!mustCheck || m.store.isCertified(id, m.files[id])) {
			return id, damaged
		}
		damaged = append(damaged, id)
		m.store.suspectFile(id)
	}
	return fileID{}, damaged
}

// retrieveFile downloads and opens id.
func (m *storedFragment) retrieveFile(ctx context.Context, id fileID) error {
	// An open error makes a missing file count as damaged, and retention would never delete a new pin.
	if m.verification != verifyAndFetch || id.kind == Pinned && !m.store.files.isListed(id) {
		return fmt.Errorf("%s is %w", id, ErrUnavailable)
	}
	if err := m.store.retrieveFile(ctx, id); err != nil {
		return err
	}
	return m.openFile(id)
}

func (m *storedFragment) openFile(id fileID) error {
	file, err := m.store.files.open(id)
	if err != nil {
		return err
	}
	if m.files == nil {
		m.files = map[fileID]store.File{}
	} else if replaced := m.files[id]; replaced != nil {
		replaced.Close()
	}
	m.files[id] = file
	return nil
}

// linkAs makes id a name of the file that holds the fragment as it is. It fails if there is none, or the file system has no hard links.
func (m *storedFragment) linkAs(id fileID) (isLinked bool) {
	if m.base.kind == "" || m.HasRounds() {
		return false
	}
	defer m.store.closeServedFile(id)
	return m.store.files.link(m.base.String(), id) == nil
}

func (m *storedFragment) close() {
	for _, file := range m.files {
		file.Close()
	}
}

// listFragmentFiles returns the files that may hold a fragment as it is after round.
func (s *Store) listFragmentFiles(round uint64, index uint8) []fileID {
	ids := []fileID{{Checkpoint, round, index}, {Pinned, round, index}}
	if len(s.fragments) > 1 && s.getFragmentIndex(round) == index {
		ids = append(ids, fileID{Latest, round, index})
	}
	return ids
}
