package modelstore

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/signing"
)

// Reader is a certified checkpoint. It holds one chunk per fragment in memory.
type Reader struct {
	*io.SectionReader
	// Tensors make up the checkpoint's parameter vector, and Hashes are those of its fragments.
	Tensors   []genesis.Tensor
	Hashes    genesis.FragmentHashes
	fragments []*fragmentReader
}

// OpenModel returns the whole model after round, as model.JoinFragments does. It first fetches the files that are damaged or
// missing. ctx also covers the repair of damage that a read finds.
func (s *Store) OpenModel(ctx context.Context, round uint64) (*Reader, error) {
	certified, err := s.getCertifiedModel(round)
	if err != nil {
		return nil, err
	}
	reader := &Reader{Tensors: s.genesis.Model.Tensors, Hashes: certified.Fragments}
	var checkpoints []*io.SectionReader
	for index := range s.fragments {
		fragment := s.newFragmentReader(ctx, certified.GetCheckpoint(index), verifyAndFetch)
		if err := fragment.open(); err != nil {
			reader.Close()
			return nil, err
		}
		reader.fragments, checkpoints = append(reader.fragments, fragment), append(checkpoints, fragment.newSection())
	}
	reader.SectionReader = model.JoinFragments(s.fragments, checkpoints)
	return reader, nil
}

// OpenFragment is OpenModel for one fragment, whose index is within its range.
func (s *Store) OpenFragment(ctx context.Context, round uint64, index int) (*Reader, error) {
	certified, err := s.getCertifiedModel(round)
	if err != nil {
		return nil, err
	}
	fragment := s.newFragmentReader(ctx, certified.GetCheckpoint(index), verifyAndFetch)
	if err := fragment.open(); err != nil {
		return nil, err
	}
	return &Reader{fragment.newSection(), s.fragments[index].Tensors, genesis.NewFragmentHashes(fragment.checkpoint.Root), []*fragmentReader{fragment}}, nil
}

// Close closes the files.
func (r *Reader) Close() {
	for _, fragment := range r.fragments {
		fragment.mutex.Lock()
		fragment.close()
		fragment.mutex.Unlock()
	}
}

// fragmentReader reads a certified fragment. It copies from the current one while that has the hash, and otherwise replays
// the files and verifies each chunk.
type fragmentReader struct {
	store      *Store
	ctx        context.Context
	checkpoint aggregation.Blob
	fallback   verification
	// section has the certified tree once the reader is open.
	section

	mutex sync.Mutex
	// stored may be nil until a chunk is not in memory.
	stored *storedFragment
	// chunk is the verified one at chunkIndex, or empty.
	chunk      []byte
	chunkIndex int
}

func (s *Store) newFragmentReader(ctx context.Context, checkpoint aggregation.Blob, fallback verification) *fragmentReader {
	return &fragmentReader{store: s, ctx: ctx, checkpoint: checkpoint, fallback: fallback, section: section{layout: s.history.getLayout(checkpoint)}}
}

// open hashes the files only if the tree is unknown.
func (r *fragmentReader) open() error {
	if r.tree = r.store.findTree(r.checkpoint); r.tree == nil {
		return r.verifyFiles()
	}
	// Retention may delete the files before a slow reader needs them.
	r.stored = &storedFragment{store: r.store, index: r.checkpoint.Index}
	if r.stored.open(r.ctx, r.checkpoint.Round) == nil {
		return nil
	}
	if r.close(); r.store.current.findTree(r.checkpoint) != nil {
		return nil
	}
	return r.verifyFiles()
}

// verifyFiles opens files that give the certified hash.
func (r *fragmentReader) verifyFiles() (err error) {
	r.close()
	r.stored, err = r.store.openVerified(r.ctx, r.checkpoint, r.fallback, func(contents io.ReaderAt) error {
		tree, err := r.buildTree(r.ctx, contents)
		if err == nil {
			err = checkRoot(tree, r.checkpoint)
		}
		if err == nil {
			r.tree = tree
			r.store.trees[r.checkpoint.Index].CompareAndSwap(nil, tree)
		}
		return err
	})
	return err
}

func (r *fragmentReader) newSection() *io.SectionReader {
	return io.NewSectionReader(r, 0, r.layout.Size)
}

// ReadAt implements io.ReaderAt for a range within the fragment.
func (r *fragmentReader) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	if state, release := r.store.current.acquire(r.checkpoint); state != nil {
		defer release()
		return copy(buffer, state.GetCheckpoint()[offset:]), nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for count < len(buffer) {
		position := offset + int64(count)
		if whole := buffer[count : len(buffer)-(len(buffer)-count)%model.CheckpointChunkSize]; r.readWholeChunks(whole, position) {
			count += len(whole)
			continue
		}
		if index := int(position / model.CheckpointChunkSize); len(r.chunk) == 0 || index != r.chunkIndex {
			if !r.fillChunk(index) && (r.verifyFiles() != nil || !r.fillChunk(index)) {
				return count, sourceError{fmt.Errorf("chunk %d of fragment %d of round %d is %w: a file is damaged or missing", index, r.checkpoint.Index, r.checkpoint.Round, ErrUnavailable)}
			}
		}
		count += copy(buffer[count:], r.chunk[position%model.CheckpointChunkSize:])
	}
	return count, nil
}

// readWholeChunks fills buffer on all cores, if it consists of chunks. It returns whether all of them are verified.
func (r *fragmentReader) readWholeChunks(buffer []byte, offset int64) bool {
	if r.stored == nil || len(buffer) == 0 || offset%model.CheckpointChunkSize != 0 {
		return false
	}
	first, leaves := int(offset/model.CheckpointChunkSize), make([]signing.Hash, len(buffer)/model.CheckpointChunkSize)
	parallel.ForEach(len(leaves), func(index int) {
		leaves[index], _ = r.readChunk(r.stored, first+index, buffer[index*model.CheckpointChunkSize:]) // An error gives the zero hash.
	})
	return slices.Equal(leaves, r.tree.Leaves()[first:][:len(leaves)])
}

func (r *fragmentReader) fillChunk(index int) (isVerified bool) {
	if r.stored == nil {
		return false
	}
	start, end := r.layout.GetChunkRange(index)
	r.chunk, r.chunkIndex = slices.Grow(r.chunk[:0], int(end-start)), index
	if leaf, err := r.readChunk(r.stored, index, r.chunk[:end-start]); err != nil || leaf != r.tree.Leaves()[index] {
		return false
	}
	r.chunk = r.chunk[:end-start]
	return true
}

func (r *fragmentReader) close() {
	if r.stored != nil {
		r.stored.close()
		r.stored = nil
	}
}

// buildTree hashes the section of contents on all cores.
func (s section) buildTree(ctx context.Context, contents io.ReaderAt) (*merkle.Tree, error) {
	leaves, err := s.layout.ReadLeaves(ctx, io.NewSectionReader(contents, s.offset, s.layout.Size), nil)
	if err != nil {
		return nil, err
	}
	return merkle.NewTree(leaves), nil
}
