package model

import (
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/signing"
)

// ChunkWriter stores the bytes at offset in the checkpoint of a fragment. It is called concurrently, in any order, and must not keep chunk.
type ChunkWriter func(fragment int, chunk []byte, offset int64) error

// splitter hashes and writes the checkpoints of the fragments, given each value of the whole model once. Besides a batch per caller it
// buffers only the chunks that are partly filled: a few per fragment if the values come nearly in order. It is safe for concurrent use.
type splitter struct {
	fragmentMap
	layouts []merkle.Blob
	write   ChunkWriter

	mutex   sync.Mutex
	partial map[chunkID]*pendingChunk
	// batch holds complete chunks.
	batch []*pendingChunk
	// leaves grows with the input, not with the size that its description claims.
	leaves [][]signing.Hash
}

type chunkID struct{ fragment, index int }

type pendingChunk struct {
	chunkID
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
		fragmentMap: newFragmentMap(fragments), write: write, partial: map[chunkID]*pendingChunk{}, leaves: make([][]signing.Hash, len(fragments)),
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
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for fragment, layout := range s.layouts {
		offset := checkpointHeaderSize + 4*int64(s.parameterCounts[fragment])
		first := int(offset / CheckpointChunkSize)
		_, end := layout.GetChunkRange(first)
		group.Go(func() error { return s.fillChunks(fragment, zeroChunk[:end-offset], offset) })
		for first++; first < layout.GetChunkCount(); first += merkle.BatchSize {
			var batch []*pendingChunk
			for index := first; index < min(first+merkle.BatchSize, layout.GetChunkCount()); index++ {
				start, end := layout.GetChunkRange(index)
				batch = append(batch, &pendingChunk{chunkID{fragment, index}, &zeroChunk, int(end - start)})
			}
			group.Go(func() error { return s.finishBatch(batch) })
		}
	}
	return group.Wait()
}

func (s *splitter) fillChunks(fragment int, data []byte, offset int64) error {
	for len(data) > 0 {
		id := chunkID{fragment, int(offset / CheckpointChunkSize)}
		start, end := s.layouts[fragment].GetChunkRange(id.index)
		s.mutex.Lock()
		chunk := s.partial[id]
		if chunk == nil {
			chunk = &pendingChunk{chunkID: id, data: chunkPool.Get().(*[CheckpointChunkSize]byte)}
			s.partial[id] = chunk
		}
		s.mutex.Unlock()
		count := copy(chunk.data[offset-start:], data)
		data, offset = data[count:], offset+int64(count)
		if err := s.finishBatch(s.countFilledBytes(chunk, count, int(end-start))); err != nil {
			return err
		}
	}
	return nil
}

// countFilledBytes returns the batch that count further bytes of chunk complete, or nil.
func (s *splitter) countFilledBytes(chunk *pendingChunk, count, chunkBytes int) (batch []*pendingChunk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if chunk.filledBytes += count; chunk.filledBytes == chunkBytes {
		delete(s.partial, chunk.chunkID)
		if s.batch = append(s.batch, chunk); len(s.batch) == merkle.BatchSize {
			batch, s.batch = s.batch, nil
		}
	}
	return batch
}

func (s *splitter) finishBatch(batch []*pendingChunk) error {
	messages, batchLeaves := make([]merkle.Message, len(batch)), make([]signing.Hash, len(batch))
	for index, chunk := range batch {
		messages[index] = s.layouts[chunk.fragment].NewMessage(chunk.index, chunk.data[:chunk.filledBytes])
	}
	merkle.HashLeaves(batchLeaves, messages)
	for index, chunk := range batch {
		s.mutex.Lock()
		leaves := &s.leaves[chunk.fragment]
		*leaves = append(*leaves, make([]signing.Hash, max(chunk.index+1-len(*leaves), 0))...)
		(*leaves)[chunk.index] = batchLeaves[index]
		s.mutex.Unlock()
		if s.write != nil {
			if err := s.write(chunk.fragment, messages[index].Body, int64(chunk.index)*CheckpointChunkSize); err != nil {
				return err
			}
		}
		if chunk.data != &zeroChunk {
			chunkPool.Put(chunk.data)
		}
	}
	return nil
}

// finish returns the hashes, after the splitter has had every byte.
func (s *splitter) finish() (genesis.FragmentHashes, error) {
	if err := s.finishBatch(s.batch); err != nil {
		return "", err
	}
	var roots []signing.Hash
	for _, leaves := range s.leaves {
		roots = append(roots, merkle.NewTree(leaves).GetRoot())
	}
	return genesis.NewFragmentHashes(roots...), nil
}
