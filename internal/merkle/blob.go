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

// HashChunk returns the leaf hash of a chunk.
func (b Blob) HashChunk(index int, chunk []byte) signing.Hash {
	position := binary.BigEndian.AppendUint64(make([]byte, 0, 16), uint64(b.Size))
	return HashLeaf(b.Context, binary.BigEndian.AppendUint64(position, uint64(index)), chunk)
}

var chunkPool = sync.Pool{New: func() any { return new([]byte) }}

// ReadLeaves reads the blob from contents, one chunk per call and on all cores, and returns its leaves. data is nil, or
// receives the blob.
func (b Blob) ReadLeaves(ctx context.Context, contents io.ReaderAt, data []byte) ([]signing.Hash, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	leaves := make([]signing.Hash, b.GetChunkCount())
	parallel.ForEach(len(leaves), func(index int) {
		if ctx.Err() != nil {
			return
		}
		start, end := b.GetChunkRange(index)
		var chunk []byte
		if data != nil {
			chunk = data[start:end]
		} else {
			pooled := chunkPool.Get().(*[]byte)
			defer chunkPool.Put(pooled)
			*pooled = slices.Grow((*pooled)[:0], int(end-start))
			chunk = (*pooled)[:end-start]
		}
		if count, err := contents.ReadAt(chunk, start); count < len(chunk) {
			cancel(fmt.Errorf("read %d bytes at offset %d: %w", len(chunk), start, err))
		}
		leaves[index] = b.HashChunk(index, chunk)
	})
	return leaves, context.Cause(ctx)
}

// BuildTree hashes data, which must have Size bytes, on all cores.
func (b Blob) BuildTree(data []byte) *Tree {
	if int64(len(data)) != b.Size {
		panic(fmt.Sprintf("merkle: data has %d bytes, Blob.Size is %d", len(data), b.Size))
	}
	leaves := make([]signing.Hash, b.GetChunkCount())
	parallel.ForEach(len(leaves), func(index int) {
		start, end := b.GetChunkRange(index)
		leaves[index] = b.HashChunk(index, data[start:end])
	})
	return NewTree(leaves)
}
