package update

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestCipherMatchesTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 500 {
		var key [cipherKeyBytes]byte
		source.Read(key[:])
		stripe, offset, length := random.IntN(MaxChunkCount), random.IntN(1<<random.IntN(31)), random.IntN(1<<random.IntN(21))
		// The bytes after length must not change.
		plaintext := make([]byte, length+300)
		source.Read(plaintext)
		expected, inPlace := bytes.Clone(plaintext), bytes.Clone(plaintext)
		separate := append(make([]byte, length), plaintext[length:]...)
		newPortableCipher(key).XORKeyStream(expected, plaintext[:length], stripe, offset)
		newFastestCipher(key).XORKeyStream(separate, plaintext[:length], stripe, offset)
		newFastestCipher(key).XORKeyStream(inPlace, inPlace[:length], stripe, offset)
		if !bytes.Equal(separate, expected) || !bytes.Equal(inPlace, expected) {
			t.Fatalf("the ciphertext of %d bytes at offset %d of stripe %d differs", length, offset, stripe)
		}
	}
}

// BenchmarkCipher decrypts what the aggregation reads from one piece at a time.
func BenchmarkCipher(b *testing.B) {
	var key [cipherKeyBytes]byte
	data := make([]byte, 14_000)
	for name, cipher := range map[string]Cipher{"portable": newPortableCipher(key), "fastest": newFastestCipher(key)} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				cipher.XORKeyStream(data, data, 1, 200)
			}
		})
	}
}
