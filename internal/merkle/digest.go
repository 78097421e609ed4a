package merkle

import (
	"slices"
	"sync"

	"lukechampine.com/blake3"

	"github.com/jinhollow/jinhollow/signing"
)

// maxSerialWriteBytes is the largest write that blake3.Hasher does not spread over goroutines. Callers already hash one chunk per core.
const maxSerialWriteBytes = 48 << 10

var hasherPool = sync.Pool{New: func() any { return blake3.New(len(signing.Hash{}), nil) }}

// DigestChunk returns the BLAKE3 hash of chunk. It stands for the chunk in the leaves of payloads and checkpoints, because
// it takes a third of the time of SHA-256 (journal/kernels.md).
func DigestChunk(chunk []byte) []byte {
	hasher := hasherPool.Get().(*blake3.Hasher)
	defer hasherPool.Put(hasher)
	hasher.Reset()
	for part := range slices.Chunk(chunk, maxSerialWriteBytes) {
		hasher.Write(part)
	}
	return hasher.Sum(nil)
}
