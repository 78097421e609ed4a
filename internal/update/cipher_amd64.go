//go:build !purego

package update

import (
	"crypto/aes"
	"encoding/binary"
	"math/bits"

	"golang.org/x/sys/cpu"
)

const (
	// vectorBatchBytes is the unit of xorKeyStreamVAES: eight registers of two blocks.
	vectorBatchBytes = 16 * aes.BlockSize
	// maxVectorCallBytes bounds the time without preemption.
	maxVectorCallBytes = 256 << 10
)

// Package cpu reports VAES only together with AVX-512, which Zen 3 and Intel's desktop processors lack.
var hasVAES = cpu.X86.HasAES && cpu.X86.HasAVX2 && queryVAES()

// vectorCipher encrypts two blocks per instruction, which crypto/aes does not (journal/kernels.md).
type vectorCipher struct {
	roundKeys [15 * aes.BlockSize / 4]uint32
}

func newFastestCipher(key [cipherKeyBytes]byte) Cipher {
	if !hasVAES {
		return newPortableCipher(key)
	}
	// This is KeyExpansion of FIPS 197, on little-endian words.
	const keyWords = cipherKeyBytes / 4
	c := new(vectorCipher)
	for index := range keyWords {
		c.roundKeys[index] = binary.LittleEndian.Uint32(key[4*index:])
	}
	for index := keyWords; index < len(c.roundKeys); index++ {
		word := c.roundKeys[index-1]
		switch index % keyWords {
		case 0:
			word = substituteWord(bits.RotateLeft32(word, -8)) ^ 1<<(index/keyWords-1)
		case 4:
			word = substituteWord(word)
		}
		c.roundKeys[index] = c.roundKeys[index-keyWords] ^ word
	}
	return c
}

func (c *vectorCipher) XORKeyStream(destination, source []byte, stripe, offset int) {
	for len(source) > 0 {
		counter, skippedCount := [2]uint64{uint64(stripe), uint64(offset / aes.BlockSize)}, offset%aes.BlockSize
		count := min(len(source), maxVectorCallBytes) / vectorBatchBytes * vectorBatchBytes
		if skippedCount == 0 && count > 0 {
			xorKeyStreamVAES(c, &counter, &destination[:count:len(destination)][0], &source[0], count)
		} else {
			var batch [vectorBatchBytes]byte
			count = copy(batch[skippedCount:], source)
			xorKeyStreamVAES(c, &counter, &batch[0], &batch[0], len(batch))
			copy(destination[:count], batch[skippedCount:])
		}
		destination, source, offset = destination[count:], source[count:], offset+count
	}
}

// queryVAES reports whether the processor has the VAES instructions. It requires CPUID leaf 7, which AVX2 implies.
func queryVAES() bool

// substituteWord applies the S-box to each byte, in constant time.
func substituteWord(word uint32) uint32

// xorKeyStreamVAES starts at the block that holds counter as two big-endian integers, and increments the second.
// byteCount is a positive multiple of vectorBatchBytes.
//
//go:noescape
func xorKeyStreamVAES(c *vectorCipher, counter *[2]uint64, destination, source *byte, byteCount int)
