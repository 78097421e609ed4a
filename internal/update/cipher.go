package update

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/jinhollow/jinhollow/signing"
)

const cipherKeyBytes = 32

// Cipher is AES-256 in counter mode, with one key stream per stripe. It is safe for concurrent use.
type Cipher interface {
	// XORKeyStream encrypts or decrypts source, the bytes of a piece from offset on, into destination.
	// The two overlap entirely or not at all.
	XORKeyStream(destination, source []byte, stripe, offset int)
}

// NewCipher returns the cipher of origin's payload.
func NewCipher(origin Origin, key SealKey) Cipher {
	return newFastestCipher(origin.newMessage("seal-cipher").Hash(signing.Hash(key)).Digest())
}

type portableCipher struct{ block cipher.Block }

func newPortableCipher(key [cipherKeyBytes]byte) Cipher {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // The key length is constant.
	}
	return portableCipher{block}
}

func (c portableCipher) XORKeyStream(destination, source []byte, stripe, offset int) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(stripe))
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(c.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	stream.XORKeyStream(destination, source)
}
