package merkle

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/signing"
)

// Blob describes a byte string that is split into chunks, one per leaf:
//
//	leaf = SHA-256(0x00 | Context | Size u64 | chunk index u64 | chunk)
//
// Integers are big-endian. Only the last chunk may be shorter than ChunkSize.
type Blob struct {
	// Context separates uses: a domain tag and version, and whatever else the
	// root must be bound to.
	Context   []byte
	Size      int64
	ChunkSize int
}

// GetChunkCount returns the number of chunks.
func (b Blob) GetChunkCount() int {
	return int((b.Size + int64(b.ChunkSize) - 1) / int64(b.ChunkSize))
}

// GetChunkRange returns the byte range [start, end) of a chunk.
func (b Blob) GetChunkRange(index int) (start, end int64) {
	start = int64(index) * int64(b.ChunkSize)
	return start, min(start+int64(b.ChunkSize), b.Size)
}

func (b Blob) getLeafPrefix(index int) []byte {
	prefix := binary.BigEndian.AppendUint64(append(make([]byte, 0, len(b.Context)+16), b.Context...), uint64(b.Size))
	return binary.BigEndian.AppendUint64(prefix, uint64(index))
}

// HashChunk returns the leaf hash of a chunk.
func (b Blob) HashChunk(index int, chunk []byte) signing.Hash {
	return HashLeaf(b.getLeafPrefix(index), chunk)
}

// HashChunks sets leaves to the hashes of the chunks from firstIndex on of data, which is the whole blob, on all cores.
func (b Blob) HashChunks(leaves []signing.Hash, firstIndex int, data []byte) {
	parallel.ForEach((len(leaves)+laneCount-1)/laneCount, func(batch int) {
		first := batch * laneCount
		start, _ := b.GetChunkRange(firstIndex + first)
		b.hashBatch(leaves[first:min(first+laneCount, len(leaves))], firstIndex+first, data[start:])
	})
}

// hashBatch sets leaves to the hashes of the chunks from firstIndex on, with which data starts.
func (b Blob) hashBatch(leaves []signing.Hash, firstIndex int, data []byte) {
	inputs := make([]leafInput, len(leaves))
	for offset := range inputs {
		size := min(b.ChunkSize, len(data))
		inputs[offset], data = leafInput{b.getLeafPrefix(firstIndex + offset), data[:size]}, data[size:]
	}
	hashLeaves(leaves, inputs)
}

var chunkPool = sync.Pool{New: func() any { return new([]byte) }}

// ReadLeaves reads the blob from contents, one chunk per call and on all cores, and returns its leaves. data is nil, or
// receives the blob.
func (b Blob) ReadLeaves(ctx context.Context, contents io.ReaderAt, data []byte) ([]signing.Hash, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	leaves, batchSize := make([]signing.Hash, b.GetChunkCount()), laneCount
	if data == nil {
		batchSize = 1 // The memory is one chunk per core.
	}
	parallel.ForEach((len(leaves)+batchSize-1)/batchSize, func(batch int) {
		firstIndex, endIndex := batch*batchSize, min((batch+1)*batchSize, len(leaves))
		start, _ := b.GetChunkRange(firstIndex)
		_, end := b.GetChunkRange(endIndex - 1)
		var chunks []byte
		if data != nil {
			chunks = data[start:end]
		} else {
			pooled := chunkPool.Get().(*[]byte)
			defer chunkPool.Put(pooled)
			*pooled = slices.Grow((*pooled)[:0], int(end-start))
			chunks = (*pooled)[:end-start]
		}
		for chunk := range slices.Chunk(chunks, b.ChunkSize) {
			if ctx.Err() != nil {
				return
			}
			if count, err := contents.ReadAt(chunk, start); count < len(chunk) {
				cancel(fmt.Errorf("read %d bytes at offset %d: %w", len(chunk), start, err))
			}
			start += int64(len(chunk))
		}
		b.hashBatch(leaves[firstIndex:endIndex], firstIndex, chunks)
	})
	return leaves, context.Cause(ctx)
}

// BuildTree hashes data, which must have Size bytes, on all cores.
func (b Blob) BuildTree(data []byte) *Tree {
	if int64(len(data)) != b.Size {
		panic(fmt.Sprintf("merkle: data has %d bytes, Blob.Size is %d", len(data), b.Size))
	}
	leaves := make([]signing.Hash, b.GetChunkCount())
	b.HashChunks(leaves, 0, data)
	return NewTree(leaves)
}
