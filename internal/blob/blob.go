// Package blob transfers large byte strings, such as checkpoints and the parts of aggregates, in chunks that the receiver
// verifies against a Merkle root. One call on the blob channel moves one chunk:
//
//	request:   kind (1) | index (1) | round (8) | root (32) | chunk index (4)
//	response:  proof length p (1) | proof (32*p) | data
package blob

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// ErrAbandoned reports a download that has ended before it was complete.
var ErrAbandoned = errors.New("the download was abandoned")

// EncodeRequest returns the request for one chunk of id.
func EncodeRequest(id aggregation.Blob, chunkIndex int) []byte {
	return signing.Message{byte(id.Kind), id.Index}.Uint64(id.Round).Hash(id.Root).Uint32(uint32(chunkIndex))
}

// DecodeRequest checks only the length of request.
func DecodeRequest(request []byte) (id aggregation.Blob, chunkIndex int, err error) {
	reader := wire.NewReader(request)
	id = aggregation.Blob{Kind: aggregation.BlobKind(reader.Uint8()), Index: reader.Uint8(), Round: reader.Uint64()}
	reader.Fill(id.Root[:])
	chunkIndex = int(reader.Uint32())
	return id, chunkIndex, reader.Finish()
}

// NewResponse returns a response with the proof of a chunk, and the part of it that the caller fills with the chunk.
func NewResponse(layout merkle.Blob, tree *merkle.Tree, chunkIndex int) (response, chunk []byte) {
	start, end := layout.GetChunkRange(chunkIndex)
	proof := tree.Prove(chunkIndex)
	response = transport.NewBuffer(1 + binary.Size(proof) + int(end-start))
	prefix := append(response[:0], byte(len(proof)))
	for _, hash := range proof {
		prefix = append(prefix, hash[:]...)
	}
	return response, response[len(prefix):]
}

// Storage holds the bytes of a Buffer, and after them a receipt for each verified chunk, from which another process can resume:
//
//	blob | chunk count x (leaf hash XOR root)
type Storage interface {
	io.ReaderAt
	io.WriterAt
}

// Buffer is a blob, which never changes once it is complete. It is safe for concurrent use.
type Buffer struct {
	Layout merkle.Blob
	Root   signing.Hash
	// Storage replaces the memory if it is set before the first AddChunk.
	Storage Storage

	// tree is set when the blob is complete. Readers do not take mutex, which a write to Storage may hold for long.
	tree         atomic.Pointer[merkle.Tree]
	mutex        sync.Mutex
	data         []byte
	leaves       []signing.Hash
	missingCount int
	// prefixCount is the number of chunks before the first missing one. changed is nil, or is closed when a waiter should check again.
	prefixCount int
	changed     chan struct{}
	isAbandoned bool
}

// NewBuffer returns an empty Buffer for the blob with the given root.
func NewBuffer(layout merkle.Blob, root signing.Hash) *Buffer {
	return &Buffer{Layout: layout, Root: root, leaves: make([]signing.Hash, layout.GetChunkCount()), missingCount: layout.GetChunkCount()}
}

// Wrap returns the complete Buffer of data, which it keeps.
func Wrap(layout merkle.Blob, data []byte) *Buffer {
	tree := layout.BuildTree(data)
	buffer := &Buffer{Layout: layout, Root: tree.GetRoot(), data: data}
	buffer.tree.Store(tree)
	return buffer
}

// AddChunk verifies the response to a request for a chunk, and copies the chunk.
func (b *Buffer) AddChunk(chunkIndex int, response []byte) error {
	reader := wire.NewReader(response)
	proof := make([]signing.Hash, reader.Uint8())
	for level := range proof {
		reader.Fill(proof[level][:])
	}
	start, end := b.Layout.GetChunkRange(chunkIndex)
	chunk := reader.Bytes(int(end - start))
	if err := reader.Finish(); err != nil {
		return err
	}
	leaf := b.Layout.HashChunk(chunkIndex, chunk)
	if err := merkle.VerifyProof(b.Root, leaf, chunkIndex, b.Layout.GetChunkCount(), proof); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.tree.Load() != nil || !b.leaves[chunkIndex].IsZero() {
		return nil
	}
	if b.Storage == nil {
		copy(b.allocateData()[start:], chunk)
	} else if _, err := b.Storage.WriteAt(chunk, start); err != nil {
		return err
	} else if _, err := b.Storage.WriteAt(b.makeReceipt(leaf), b.Layout.Size+int64(chunkIndex*len(leaf))); err != nil {
		return err
	}
	b.addLeaf(chunkIndex, leaf)
	return nil
}

func (b *Buffer) makeReceipt(leaf signing.Hash) []byte {
	subtle.XORBytes(leaf[:], leaf[:], b.Root[:])
	return leaf[:]
}

// Resume takes the chunks in Storage that match their receipts. It precedes any other use of b.
func (b *Buffer) Resume(ctx context.Context) {
	receipts := make([]byte, len(b.leaves)*len(b.Root))
	_, _ = b.Storage.ReadAt(receipts, b.Layout.Size) // The last ones may be absent.
	leaves, err := b.Layout.ReadLeaves(ctx, b.Storage, nil)
	for index, leaf := range leaves {
		if err == nil && bytes.HasPrefix(receipts[index*len(leaf):], b.makeReceipt(leaf)) {
			b.addLeaf(index, leaf)
		}
	}
}

// ListChunks returns the indexes of the chunks that AddChunk or Resume has taken.
func (b *Buffer) ListChunks() (chunkIndexes []int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, leaf := range b.leaves {
		if !leaf.IsZero() {
			chunkIndexes = append(chunkIndexes, index)
		}
	}
	return chunkIndexes
}

// addLeaf requires b.mutex.
func (b *Buffer) addLeaf(chunkIndex int, leaf signing.Hash) {
	b.leaves[chunkIndex] = leaf
	b.missingCount--
	if b.missingCount == 0 {
		b.tree.Store(merkle.NewTree(b.leaves))
	}
	for b.prefixCount < len(b.leaves) && !b.leaves[b.prefixCount].IsZero() {
		b.prefixCount++
	}
	b.wakeWaiters()
}

func (b *Buffer) allocateData() []byte {
	if b.data == nil {
		b.data = make([]byte, b.Layout.Size)
	}
	return b.data
}

func (b *Buffer) wakeWaiters() {
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

// GetMemory returns the bytes of a blob without Storage. The caller may read only those that WaitForPrefix has confirmed.
func (b *Buffer) GetMemory() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.allocateData()
}

// WaitForPrefix returns once the first byteCount bytes are verified. It fails if ctx ends or Abandon is called before that.
func (b *Buffer) WaitForPrefix(ctx context.Context, byteCount int) error {
	for b.tree.Load() == nil {
		b.mutex.Lock()
		if b.changed == nil {
			b.changed = make(chan struct{})
		}
		hasPrefix, isAbandoned, changed := b.prefixCount*b.Layout.ChunkSize >= byteCount, b.isAbandoned, b.changed
		b.mutex.Unlock()
		if hasPrefix {
			break
		} else if isAbandoned {
			return ErrAbandoned
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Abandon says that the missing chunks of a blob without Storage will not be requested.
func (b *Buffer) Abandon() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isAbandoned = true
	b.wakeWaiters()
}

// GetContents returns the blob, which the caller must not modify, and its tree. Both are nil while a chunk is missing.
// The blob is also nil if it is in Storage.
func (b *Buffer) GetContents() ([]byte, *merkle.Tree) {
	if tree := b.tree.Load(); tree != nil {
		return b.data, tree
	}
	return nil, nil
}
