package model

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/signing"
)

// ChunkWriter stores the bytes at offset in the checkpoint of a fragment. It is called concurrently, in any order, and must not keep chunk.
type ChunkWriter func(fragment int, chunk []byte, offset int64) error

// splitter hashes and writes the checkpoints of the fragments, given each value of the whole model once. It buffers only the
// chunks that are partly filled: two per fragment if the values come in order.
type splitter struct {
	fragmentMap
	write   ChunkWriter
	partial map[chunkID]*partialChunk
	workers *errgroup.Group
	ctx     context.Context

	leavesMutex sync.Mutex
	// leaves grows with the input, not with the size that its description claims.
	leaves [][]signing.Hash
}

type chunkID struct{ fragment, index int }

type partialChunk struct {
	data        [CheckpointChunkSize]byte
	filledBytes int
}

var partialChunkPool = sync.Pool{New: func() any { return new(partialChunk) }}

// newSplitter starts goroutines, for which the caller must wait with workers.Wait or finish. write may be nil.
func newSplitter(fragments []genesis.Fragment, write ChunkWriter) *splitter {
	s := &splitter{
		fragmentMap: newFragmentMap(fragments), write: write, partial: map[chunkID]*partialChunk{}, leaves: make([][]signing.Hash, len(fragments)),
	}
	s.workers, s.ctx = errgroup.WithContext(context.Background())
	s.workers.SetLimit(2 * runtime.GOMAXPROCS(0))
	for index, count := range s.parameterCounts {
		s.fillChunks(index, makeCheckpointHeader(2, count), 0) // It completes no chunk, and so cannot fail.
	}
	return s
}

// addValues takes the bytes at offset after the header of the whole checkpoint.
func (s *splitter) addValues(values []byte, offset int64) error {
	return s.forEachRange(values, offset, s.fillChunks)
}

func (s *splitter) fillChunks(fragment int, data []byte, offset int64) error {
	layout := newCheckpointBlob(2, s.parameterCounts[fragment])
	for len(data) > 0 {
		id := chunkID{fragment, int(offset / CheckpointChunkSize)}
		chunk := s.partial[id]
		if chunk == nil {
			chunk = partialChunkPool.Get().(*partialChunk)
			chunk.filledBytes, s.partial[id] = 0, chunk
		}
		start, end := layout.GetChunkRange(id.index)
		count := copy(chunk.data[offset-start:], data)
		data, offset = data[count:], offset+int64(count)
		if chunk.filledBytes += count; chunk.filledBytes == int(end-start) {
			delete(s.partial, id)
			s.workers.Go(func() error { return s.finishChunk(layout, id, chunk) })
		}
	}
	return context.Cause(s.ctx)
}

func (s *splitter) finishChunk(layout merkle.Blob, id chunkID, chunk *partialChunk) error {
	defer partialChunkPool.Put(chunk)
	data := chunk.data[:chunk.filledBytes]
	leaf := layout.HashChunk(id.index, data)
	s.leavesMutex.Lock()
	leaves := &s.leaves[id.fragment]
	*leaves = append(*leaves, make([]signing.Hash, max(id.index+1-len(*leaves), 0))...)
	(*leaves)[id.index] = leaf
	s.leavesMutex.Unlock()
	if s.write == nil {
		return nil
	}
	return s.write(id.fragment, data, int64(id.index)*CheckpointChunkSize)
}

// finish returns the hashes, after addValues has had every byte.
func (s *splitter) finish() (genesis.FragmentHashes, error) {
	if err := s.workers.Wait(); err != nil {
		return "", err
	}
	var roots []signing.Hash
	for _, leaves := range s.leaves {
		roots = append(roots, merkle.NewTree(leaves).GetRoot())
	}
	return genesis.NewFragmentHashes(roots...), nil
}
