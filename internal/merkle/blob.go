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

// NewMessage returns the input of a chunk's leaf hash.
func (b Blob) NewMessage(index int, chunk []byte) Message {
	prefix := binary.BigEndian.AppendUint64(append(make([]byte, 0, len(b.Context)+16), b.Context...), uint64(b.Size))
	return Message{binary.BigEndian.AppendUint64(prefix, uint64(index)), chunk}
}

// HashChunk returns the leaf hash of a chunk.
func (b Blob) HashChunk(index int, chunk []byte) signing.Hash {
	return HashLeaf(b.NewMessage(index, nil).Prefix, chunk)
}

// HashChunks sets leaves to the hashes of the chunks from firstIndex on of data, the whole blob, on all cores.
func (b Blob) HashChunks(leaves []signing.Hash, firstIndex int, data []byte) {
	parallel.ForEach((len(leaves)+BatchSize-1)/BatchSize, func(batch int) {
		start, end := b.getBatchRange(firstIndex+batch*BatchSize, len(leaves)-batch*BatchSize)
		b.hashBatch(leaves[batch*BatchSize:], firstIndex+batch*BatchSize, data[start:end])
	})
}

// getBatchRange returns the bytes of chunkCount chunks from firstIndex on, or of BatchSize if that is fewer.
func (b Blob) getBatchRange(firstIndex, chunkCount int) (start, end int64) {
	start, _ = b.GetChunkRange(firstIndex)
	_, end = b.GetChunkRange(firstIndex + min(chunkCount, BatchSize) - 1)
	return start, end
}

func (b Blob) hashBatch(leaves []signing.Hash, firstIndex int, data []byte) {
	messages := make([]Message, 0, BatchSize)
	for chunk := range slices.Chunk(data, b.ChunkSize) {
		messages = append(messages, b.NewMessage(firstIndex+len(messages), chunk))
	}
	HashLeaves(leaves, messages)
}

var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// ReadLeaves reads the blob from contents, one chunk per call and on all cores, and returns its leaves. data is nil, or
// receives the blob.
func (b Blob) ReadLeaves(ctx context.Context, contents io.ReaderAt, data []byte) ([]signing.Hash, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	leaves := make([]signing.Hash, b.GetChunkCount())
	parallel.ForEach((len(leaves)+BatchSize-1)/BatchSize, func(batch int) {
		first := batch * BatchSize
		start, end := b.getBatchRange(first, len(leaves)-first)
		var buffer []byte
		if data != nil {
			buffer = data[start:end]
		} else {
			pooled := batchPool.Get().(*[]byte)
			defer batchPool.Put(pooled)
			*pooled = slices.Grow((*pooled)[:0], int(end-start))
			buffer = (*pooled)[:end-start]
		}
		for chunk := range slices.Chunk(buffer, b.ChunkSize) {
			if ctx.Err() != nil {
				return
			}
			if count, err := contents.ReadAt(chunk, start); count < len(chunk) {
				cancel(fmt.Errorf("read %d bytes at offset %d: %w", len(chunk), start, err))
			}
			start += int64(len(chunk))
		}
		b.hashBatch(leaves[first:], first, buffer)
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
