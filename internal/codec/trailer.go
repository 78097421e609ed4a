package codec

import (
	"encoding/binary"
	"math/bits"
)

// valueHashBytes is the size of a hash in the proof of a piece's values.
const valueHashBytes = 16

// Trailer ends a piece. It lets the aggregate choose its bounds before it reads the blocks.
//
//	| value proof, if Layout.HasValueProof | step count u32, if Layout.HasStepCount | typical norm u16 | piece norm u16 |
type Trailer struct {
	// StepCount is the number of optimizer steps that the lab reports, or 0. Nobody verifies it.
	StepCount uint32
	// TypicalNorm is the typical block norm of the whole update. Nobody verifies it.
	TypicalNorm NormKey
	// PieceNorm is at least the key of a valid piece's norm.
	PieceNorm NormKey
}

// GetTrailerBytes returns the encoded size of a Trailer.
func (l Layout) GetTrailerBytes() int {
	size := valueHashBytes*l.GetValueProofLength() + 4
	if l.HasStepCount {
		size += 4
	}
	return size
}

// GetValueProofLength returns the number of hashes in the proof of a piece's values.
func (l Layout) GetValueProofLength() int {
	if !l.HasValueProof {
		return 0
	}
	return bits.Len(uint(l.StripeCount - 1))
}

// ReadTrailer decodes the last GetTrailerBytes of piece.
func (l Layout) ReadTrailer(piece []byte) Trailer {
	trailer := Trailer{PieceNorm: NormKey(binary.LittleEndian.Uint16(piece[len(piece)-2:]))}
	if key := NormKey(binary.LittleEndian.Uint16(piece[len(piece)-4:])); key >= minNormKey {
		trailer.TypicalNorm = min(key, maxNormKey)
	}
	if l.HasStepCount {
		trailer.StepCount = binary.LittleEndian.Uint32(piece[len(piece)-8:])
	}
	return trailer
}

// WriteTrailer sets the trailer of a piece whose blocks are final. It computes trailer.PieceNorm.
func (l Layout) WriteTrailer(stripe int, piece []byte, trailer Trailer) {
	if l.HasStepCount {
		binary.LittleEndian.PutUint32(piece[len(piece)-8:], trailer.StepCount)
	}
	binary.LittleEndian.PutUint16(piece[len(piece)-4:], uint16(trailer.TypicalNorm))
	binary.LittleEndian.PutUint16(piece[len(piece)-2:], uint16(computeNormKey(l.computeNorm(stripe, piece)<<8)))
}
