package codec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// valueHashBytes is the size of a hash in the proof of a piece's values.
const valueHashBytes = 16

// Trailer ends a piece. It lets the aggregate choose its bounds before it reads the blocks.
//
//	| value proof, if Layout.HasValueProof | scores | step count u32, if Layout.HasStepCount | typical norm u16 | piece norm u16 |
type Trailer struct {
	// Scores holds, for each member in turn, one byte of each ScoreKind: what the lab has measured of that member's update of
	// the previous round, or 0. Package model defines the values. WriteTrailer pads them with zeros.
	Scores []byte
	// StepCount is the number of optimizer steps that the lab reports, or 0. Nobody verifies it.
	StepCount uint32
	// TypicalNorm is the typical block norm of the whole update. Nobody verifies it.
	TypicalNorm NormKey
	// PieceNorm is at least the key of a valid piece's norm.
	PieceNorm NormKey
	// Encoded is the trailer without the value proof. Only ReadTrailer sets it.
	Encoded []byte
}

// ScoreKind identifies one of the scores that a lab gives an update.
type ScoreKind int

const (
	// Effect is the update's part of the decrease of the scoring lab's loss.
	Effect ScoreKind = iota
	// Agreement is its inner product with the scoring lab's update of the same round.
	Agreement
	// Response is the inner product of the two labs' changes from their previous updates.
	Response
	// Anomaly is the evidence in the certified aggregates that the update is no result of training.
	Anomaly
	// ScoreKindCount is the number of bytes of Trailer.Scores per member.
	ScoreKindCount = 4
)

// GetScore returns one score of a trailer from ReadTrailer.
func (t Trailer) GetScore(participant int, kind ScoreKind) uint8 {
	return t.Scores[ScoreKindCount*participant+int(kind)]
}

// HasScores reports whether any score is present.
func (t Trailer) HasScores() bool { return bytes.Count(t.Scores, []byte{0}) < len(t.Scores) }

// GetTrailerBytes returns the encoded size of a Trailer.
func (l Layout) GetTrailerBytes() int {
	size := valueHashBytes*l.GetValueProofLength() + ScoreKindCount*l.ScoredCount + 4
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

// sliceTrailer returns the bytes of piece that follow the value proof.
func (l Layout) sliceTrailer(piece []byte) []byte {
	return piece[len(piece)-l.GetTrailerBytes()+valueHashBytes*l.GetValueProofLength():]
}

// ReadTrailer decodes the last GetTrailerBytes of piece. The result refers to them.
func (l Layout) ReadTrailer(piece []byte) Trailer {
	trailer := Trailer{PieceNorm: NormKey(binary.LittleEndian.Uint16(piece[len(piece)-2:])), Encoded: l.sliceTrailer(piece)}
	trailer.Scores = trailer.Encoded[:ScoreKindCount*l.ScoredCount]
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
	scores := l.sliceTrailer(piece)[:ScoreKindCount*l.ScoredCount]
	clear(scores[copy(scores, trailer.Scores):])
	if l.HasStepCount {
		binary.LittleEndian.PutUint32(piece[len(piece)-8:], trailer.StepCount)
	}
	binary.LittleEndian.PutUint16(piece[len(piece)-4:], uint16(trailer.TypicalNorm))
	binary.LittleEndian.PutUint16(piece[len(piece)-2:], uint16(computeNormKey(l.computeNorm(stripe, piece)<<8)))
}
