package merkle

import (
	"encoding/hex"
	"testing"
)

// The expected values are from the test vectors of the BLAKE3 specification.
func TestDigestChunkIsBLAKE3(t *testing.T) {
	for length, expected := range map[int]string{
		0:      "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262",
		1025:   "d00278ae47eb27b34faecf67b4fe263f82d5412916c1ffd97c8cb7fb814b8444",
		100000: "d93c23eedaf165a7e0be908ba86f1a7a520d568d2d13cde787c8580c5c72cc54",
	} {
		chunk := make([]byte, length)
		for index := range chunk {
			chunk[index] = byte(index % 251)
		}
		if actual := hex.EncodeToString(DigestChunk(chunk)); actual != expected {
			t.Errorf("the digest of %d bytes is %s, expected %s", length, actual, expected)
		}
	}
}

func BenchmarkHashChunk(b *testing.B) {
	chunk := make([]byte, 256<<10)
	for name, blob := range map[string]Blob{"SHA-256": {}, "BLAKE3": {HasDigestLeaves: true}} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(chunk)))
			for b.Loop() {
				blob.HashChunk(0, chunk)
			}
		})
	}
}
