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

// splitter hashes and writes the checkpoints of the fragments, given each value of the whole model once. It
// buffers only the chunks that are partly filled: a few per fragment if the values come nearly in order. It is safe for concurrent use.
type splitter struct {
	fragmentMap
	layouts []merkle.Blob
	write   ChunkWriter

	mutex   sync.Mutex
	partial map[chunkID]*partialChunk
	// leaves grows with the input, not with the size that its description claims.
	leaves [][]signing.Hash
}

type chunkID struct{ fragment, index int }

type partialChunk struct {
	data        *[CheckpointChunkSize]byte
	filledBytes int
}

var (
	chunkPool = sync.Pool{New: func() any { return new([CheckpointChunkSize]byte) }}
	zeroChunk [CheckpointChunkSize]byte
)

// newSplitter takes a write that may be nil.
func newSplitter(fragments []genesis.Fragment, write ChunkWriter) *splitter {
	s := &splitter{
		fragmentMap: newFragmentMap(fragments), write: write, partial: map[chunkID]*partialChunk{}, leaves: make([][]signing.Hash, len(fragments)),
	}
	for index, count := range s.parameterCounts {
		s.layouts = append(s.layouts, newCheckpointBlob(2, count))
		s.fillChunks(index, makeCheckpointHeader(2, count), 0) // It completes no chunk, and so cannot fail.
	}
	return s
}

// addValues takes the bytes at offset after the header of the whole checkpoint.
func (s *splitter) addValues(values []byte, offset int64) error {
	return s.forEachRange(values, offset, s.fillChunks)
}

// addWeights takes at most CheckpointChunkSize/4 weights, from parameter start on.
func (s *splitter) addWeights(start int, weights []float32) error {
	encoded := chunkPool.Get().(*[CheckpointChunkSize]byte)
	defer chunkPool.Put(encoded)
	for index, weight := range weights {
		putFloat32(encoded[:], index, weight)
	}
	return s.addValues(encoded[:4*len(weights)], 4*int64(start))
}

// addZeroMomentum takes all momenta.
func (s *splitter) addZeroMomentum() error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for fragment, layout := range s.layouts {
		offset := checkpointHeaderSize + 4*int64(s.parameterCounts[fragment])
		first := int(offset / CheckpointChunkSize)
		_, end := layout.GetChunkRange(first)
		group.Go(func() error { return s.fillChunks(fragment, zeroChunk[:end-offset], offset) })
		for index := first + 1; index < layout.GetChunkCount() && ctx.Err() == nil; index++ {
			start, end := layout.GetChunkRange(index)
			group.Go(func() error { return s.finishChunk(chunkID{fragment, index}, zeroChunk[:end-start]) })
		}
	}
	return group.Wait()
}

func (s *splitter) fillChunks(fragment int, data []byte, offset int64) (err error) {
	for len(data) > 0 && err == nil {
		id := chunkID{fragment, int(offset / CheckpointChunkSize)}
		start, end := s.layouts[fragment].GetChunkRange(id.index)
		s.mutex.Lock()
		chunk := s.partial[id]
		if chunk == nil {
			chunk = &partialChunk{data: chunkPool.Get().(*[CheckpointChunkSize]byte)}
			s.partial[id] = chunk
		}
		s.mutex.Unlock()
		count := copy(chunk.data[offset-start:], data)
		data, offset = data[count:], offset+int64(count)
		s.mutex.Lock()
		chunk.filledBytes += count
		isComplete := chunk.filledBytes == int(end-start)
		s.mutex.Unlock()
		if isComplete {
			err = s.finishChunk(id, chunk.data[:end-start])
			chunkPool.Put(chunk.data)
		}
	}
	return err
}

func (s *splitter) finishChunk(id chunkID, data []byte) error {
	leaf := s.layouts[id.fragment].HashChunk(id.index, data)
	s.mutex.Lock()
	delete(s.partial, id)
	leaves := &s.leaves[id.fragment]
	*leaves = append(*leaves, make([]signing.Hash, max(id.index+1-len(*leaves), 0))...)
	(*leaves)[id.index] = leaf
	s.mutex.Unlock()
	if s.write == nil {
		return nil
	}
	return s.write(id.fragment, data, int64(id.index)*CheckpointChunkSize)
}

// getHashes requires that the splitter has had every byte.
func (s *splitter) getHashes() genesis.FragmentHashes {
	var roots []signing.Hash
	for _, leaves := range s.leaves {
		roots = append(roots, merkle.NewTree(leaves).GetRoot())
	}
	return genesis.NewFragmentHashes(roots...)
}
