// Package fingerprint identifies the values of an update, whoever publishes them in whichever round.
//
// A payload hash ends with its update's fingerprint, so the certified decision tables list every
// update that was ever paid, and a node needs no other history to refuse an exact replay.
//
// A fingerprint is a sum over blocks, so each holder verifies one term, and neither the stripe count
// nor the width changes it. It need not resist collisions: a lab that chooses its fingerprint can only match an
// earlier update and be refused, because it cannot predict the values of another lab's later update.
package fingerprint

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/signing"
)

// Size is the length of a Fingerprint in bytes. After four weeks of 600 labs, an honest update matches
// an earlier one with probability 4e-8. The other 26 bytes of a payload hash take 2^104 work to collide.
const Size = 6

// Fingerprint is a little-endian integer modulo 2^48. That of an update whose values are all zero is zero.
type Fingerprint [Size]byte

// Uint64 returns the integer value of f.
func (f Fingerprint) Uint64() uint64 {
	return uint64(binary.LittleEndian.Uint32(f[:])) | uint64(binary.LittleEndian.Uint16(f[4:]))<<32
}

func truncateSum(sum uint64) Fingerprint {
	return Fingerprint(binary.LittleEndian.AppendUint64(nil, sum))
}

// foldProduct returns the exclusive or of the two halves of a 128-bit product, as wyhash does.
func foldProduct(first, second uint64) uint64 {
	high, low := bits.Mul64(first, second)
	return high ^ low
}

// Sums add up one 128-bit product per block of a piece: the exclusive or of its halves, and each half.
// Only the low 48 bits of Folded are public. A lab that cannot predict every block cannot predict the others.
type Sums struct{ Folded, High, Low uint64 }

func (s Sums) addProduct(first, second uint64) Sums {
	high, low := bits.Mul64(first, second)
	return Sums{s.Folded + (high ^ low), s.High + high, s.Low + low}
}

// GetTerm returns the piece's term of the fingerprint.
func (s Sums) GetTerm() Fingerprint { return truncateSum(s.Folded) }

// ComputeSums takes a plaintext piece, whose length is layout.GetPieceSize(stripe).
func ComputeSums(layout codec.Layout, stripe int, piece []byte) (sums Sums) {
	var group codec.Group
	position, stride := uint64(layout.GetGlobalBlock(stripe, 0))<<8, uint64(layout.GetGlobalBlock(0, 1))<<8
	for index := range layout.GetBlockCount(stripe) {
		if uint(index)%codec.GroupBlocks == 0 {
			layout.LoadGroup(&group, piece, index/codec.GroupBlocks)
		}
		// The planes of a block with scale 0 do not affect its values.
		if block := group.GetBlock(index); block.ScaleCode != 0 {
			sums = sums.addProduct(
				foldProduct(block.Plane0^0xa0761d6478bd642f, block.Plane1^0xe7037ed1a0b428db),
				foldProduct(block.Plane2^0x8ebc6af09c88c6e3, (position|uint64(block.ScaleCode))^0x589965cc75374cc3))
		}
		position += stride
	}
	if sums.Folded == 0 {
		return sumAveragedBlocks(layout, stripe, piece)
	}
	return sums
}

// sumAveragedBlocks identifies a piece without trained values. In any other it would let a lab vary a replay at no cost.
func sumAveragedBlocks(layout codec.Layout, stripe int, piece []byte) (sums Sums) {
	cursor := layout.NewBlockCursor()
	for index := range layout.GetBlockCount(stripe) {
		if span := cursor.GetSpan(layout.GetGlobalBlock(stripe, index)); span.Kind == genesis.Averaged {
			for position, value := range layout.DecodeRaw(piece, index, piece[layout.LocateExtension(stripe, index):]) {
				if value != 0 {
					sums = sums.addProduct(uint64(math.Float32bits(value))^0xa0761d6478bd642f, uint64(codec.RawBlockSize*layout.GetGlobalBlock(stripe, index)+position)^0x589965cc75374cc3)
				}
			}
		}
	}
	return sums
}

// Sum returns the fingerprint of an update from the terms of all its pieces.
func Sum(terms []Fingerprint) Fingerprint {
	var sum uint64
	for _, term := range terms {
		sum += term.Uint64()
	}
	return truncateSum(sum)
}

// FromPayloadHash returns the fingerprint that a payload hash of protocol version 2 claims.
func FromPayloadHash(hash signing.Hash) Fingerprint { return Fingerprint(hash[len(hash)-Size:]) }

// Embed returns hash with its last Size bytes replaced by f.
func (f Fingerprint) Embed(hash signing.Hash) signing.Hash {
	copy(hash[len(hash)-Size:], f[:])
	return hash
}
