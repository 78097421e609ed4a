package merkle

import (
	"encoding/binary"
	"fmt"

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
