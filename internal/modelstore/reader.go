package modelstore

import (
	"context"
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// Reader is the certified checkpoint of one round as a stream. It holds one chunk in memory. It copies from the current
// model while that is the round's, and otherwise replays the files and verifies each chunk.
type Reader struct {
	store *Store
	round uint64
	// section has the certified tree.
	section
	// stored may be nil until a chunk is not in memory.
	stored         *storedModel
	nextChunk      int
	buffer, unread []byte
}

// OpenModel returns the certified model after round. It first fetches the files that are damaged or missing.
func (s *Store) OpenModel(ctx context.Context, round uint64) (*Reader, error) {
	reader := &Reader{store: s, round: round, buffer: make([]byte, model.CheckpointChunkSize)}
	if state, release := s.current.Acquire(round); state != nil {
		reader.section = section{layout: state.GetBlob(), tree: state.GetTree()}
		release()
		// Retention may delete the files before a slow reader needs them. If one is missing, fillChunk tries again.
		if reader.stored = (&storedModel{store: s, isReadVerified: true}); reader.stored.open(ctx, round) != nil {
			reader.Close()
		}
		return reader, nil
	}
	checkpoint, err := s.getCertifiedBlob(fileID{Checkpoint, round})
	if err != nil {
		return nil, err
	}
	reader.layout = s.history.getLayout(checkpoint)
	// A result with the certified hash makes a check of its checkpoint unnecessary.
	for _, mustRepair := range []bool{false, true} {
		reader.stored = &storedModel{store: s, mustRepair: mustRepair}
		if err = reader.stored.open(ctx, round); err == nil {
			reader.tree, err = reader.buildTree(ctx, reader.stored)
		}
		if err == nil && reader.tree.GetRoot() != checkpoint.Root {
			err = fmt.Errorf("the rebuilt model of round %d has hash %s, but %s is certified", round, reader.tree.GetRoot(), checkpoint.Root)
		}
		if err == nil {
			return reader, nil
		}
		reader.Close()
	}
	return nil, err
}

// GetHash returns the model hash.
func (r *Reader) GetHash() signing.Hash { return r.tree.GetRoot() }

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.nextChunk == r.layout.GetChunkCount() {
			return 0, io.EOF
		}
		start, end := r.layout.GetChunkRange(r.nextChunk)
		if err := r.fillChunk(r.buffer[:end-start], start); err != nil {
			return 0, err
		}
		r.unread = r.buffer[:end-start]
		r.nextChunk++
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *Reader) fillChunk(chunk []byte, offset int64) (err error) {
	if state, release := r.store.current.Acquire(r.round); state != nil {
		defer release()
		copy(chunk, state.GetCheckpoint()[offset:])
		return nil
	}
	if r.stored == nil {
		r.stored = &storedModel{store: r.store}
		err = r.stored.open(r.store.ctx, r.round)
	}
	var leaf signing.Hash
	if err == nil {
		leaf, err = r.readChunk(r.stored, r.nextChunk, chunk)
	}
	if err == nil && leaf == r.tree.Leaves()[r.nextChunk] {
		return nil
	}
	for id := range r.stored.files {
		r.store.suspectFile(id)
	}
	r.Close()
	return fmt.Errorf("chunk %d of the model of round %d is %w: a file is damaged or missing", r.nextChunk, r.round, ErrUnavailable)
}

// Close closes the files.
func (r *Reader) Close() {
	if r.stored != nil {
		r.stored.close()
		r.stored = nil
	}
}

// buildTree hashes the section of contents on all cores.
func (s section) buildTree(ctx context.Context, contents io.ReaderAt) (*merkle.Tree, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	leaves := make([]signing.Hash, s.layout.GetChunkCount())
	parallel.ForEach(len(leaves), func(index int) {
		buffer := transport.NewBuffer(s.layout.ChunkSize)
		defer transport.ReleaseBuffer(buffer)
		if ctx.Err() == nil {
			var err error
			if leaves[index], err = s.readChunk(contents, index, buffer); err != nil {
				cancel(err)
			}
		}
	})
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return merkle.NewTree(leaves), nil
}
