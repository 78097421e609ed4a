package merkle

import (
	"math/rand/v2"
	"testing"

	"github.com/jinhollow/jinhollow/signing"
)

func newRandomMessages(source *rand.ChaCha8, count, prefixBytes, bodyBytes int) (messages []Message) {
	for range count {
		data := make([]byte, prefixBytes+bodyBytes)
		_, _ = source.Read(data)
		messages = append(messages, Message{data[:prefixBytes], data[prefixBytes:]})
	}
	return messages
}

func TestHashLeavesEqualsHashLeaf(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for prefixBytes := range 131 {
		for bodyBytes := 120; bodyBytes < 260; bodyBytes++ {
			messages := newRandomMessages(source, 1+(prefixBytes+bodyBytes)%(2*BatchSize+1), prefixBytes, bodyBytes)
			messages = append(messages, newRandomMessages(source, bodyBytes%7, prefixBytes+bodyBytes%2, 1000+prefixBytes)...)
			leaves := make([]signing.Hash, len(messages))
			HashLeaves(leaves, messages)
			for index, message := range messages {
				if expected := HashLeaf(message.Prefix, message.Body); leaves[index] != expected {
					t.Fatalf("prefix of %d and body of %d bytes: leaf %d is %s, expected %s", prefixBytes, bodyBytes, index, leaves[index], expected)
				}
			}
		}
	}
}

// The expected value was computed from docs/protocol.md with Python's hashlib.
func TestHashSlicedFollowsTheSpecification(t *testing.T) {
	body := make([]byte, 20_003)
	for index := range body {
		body[index] = byte(index % 251)
	}
	if hash, expected := HashSliced([]byte("p"), body), "6255bfa0ee36efadfb43f638f70a1f731a779ec1ae8250fc2d3e160886c0a8bd"; hash.String() != expected {
		t.Errorf("the hash is %s, expected %s", hash, expected)
	}
}

func BenchmarkHashLeaves(b *testing.B) {
	const chunkBytes = 256 << 10
	messages, leaves := newRandomMessages(rand.NewChaCha8([32]byte{}), BatchSize, 39, chunkBytes), make([]signing.Hash, BatchSize)
	for name, count := range map[string]int{"one": 1, "batch": BatchSize} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(count) * chunkBytes)
			for b.Loop() {
				HashLeaves(leaves, messages[:count])
			}
		})
	}
}
