package merkle

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/signing"
)

func newRandomMessages(source *rand.ChaCha8, count, prefixBytes, bodyBytes int) (messages []leafInput) {
	for range count {
		data := make([]byte, prefixBytes+bodyBytes)
		_, _ = source.Read(data)
		messages = append(messages, leafInput{data[:prefixBytes], data[prefixBytes:]})
	}
	return messages
}

func TestHashLeavesEqualsHashLeaf(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for prefixBytes := range 131 {
		for bodyBytes := 120; bodyBytes < 260; bodyBytes++ {
			messages := newRandomMessages(source, 1+(prefixBytes+bodyBytes)%(2*laneCount+1), prefixBytes, bodyBytes)
			messages = append(messages, newRandomMessages(source, bodyBytes%7, prefixBytes+bodyBytes%2, 1000+prefixBytes)...)
			leaves := make([]signing.Hash, len(messages))
			hashLeaves(leaves, messages)
			for index, message := range messages {
				if expected := HashLeaf(message.prefix, message.body); leaves[index] != expected {
					t.Fatalf("prefix of %d and body of %d bytes: leaf %d is %s, expected %s", prefixBytes, bodyBytes, index, leaves[index], expected)
				}
			}
		}
	}
}

func TestBlobLeavesEqualThoseOfSingleChunks(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, laneCount << 18, (2*laneCount+7)<<18 + 64} {
		blob, data := Blob{Context: []byte("jinhollow/checkpoint/v2"), Size: int64(size), ChunkSize: 1 << 18}, make([]byte, size)
		_, _ = source.Read(data)
		var expected []signing.Hash
		for chunk := range slices.Chunk(data, blob.ChunkSize) {
			expected = append(expected, blob.HashChunk(len(expected), chunk))
		}
		if !slices.Equal(blob.BuildTree(data).Leaves(), expected) {
			t.Errorf("BuildTree gives other leaves than HashChunk for %d bytes", size)
		}
		for _, destination := range [][]byte{nil, make([]byte, size)} {
			if leaves, err := blob.ReadLeaves(t.Context(), bytes.NewReader(data), destination); err != nil || !slices.Equal(leaves, expected) {
				t.Errorf("ReadLeaves gives other leaves than HashChunk for %d bytes; the error is %v", size, err)
			}
		}
	}
}

func BenchmarkHashLeaves(b *testing.B) {
	const chunkBytes = 256 << 10
	messages, leaves := newRandomMessages(rand.NewChaCha8([32]byte{}), laneCount, 39, chunkBytes), make([]signing.Hash, laneCount)
	for name, count := range map[string]int{"one": 1, "batch": laneCount} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(count) * chunkBytes)
			for b.Loop() {
				hashLeaves(leaves, messages[:count])
			}
		})
	}
}
