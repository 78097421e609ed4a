package codec

import "encoding/binary"

// TrailerBytes is the encoded size of a Trailer.
const TrailerBytes = 4

// Trailer ends a piece. It lets the aggregate choose its bounds before it reads the blocks.
//
//	| typical norm u16 | piece norm u16 |
type Trailer struct {
	// TypicalNorm is the typical block norm of the whole update. Nobody verifies it.
	TypicalNorm NormKey
	// PieceNorm is at least the key of a valid piece's norm.
	PieceNorm NormKey
}

// ReadTrailer decodes the last TrailerBytes of piece.
func ReadTrailer(piece []byte) Trailer {
	encoded := piece[len(piece)-TrailerBytes:]
	trailer := Trailer{PieceNorm: NormKey(binary.LittleEndian.Uint16(encoded[2:]))}
	if key := NormKey(binary.LittleEndian.Uint16(encoded)); key >= minNormKey {
		trailer.TypicalNorm = min(key, maxNormKey)
	}
	return trailer
}

// WriteTrailer sets the trailer of a piece whose blocks are final.
func WriteTrailer(piece []byte, typicalNorm NormKey) {
	encoded := piece[len(piece)-TrailerBytes:]
	binary.LittleEndian.PutUint16(encoded, uint16(typicalNorm))
	binary.LittleEndian.PutUint16(encoded[2:], uint16(computeNormKey(SumSquares(piece).Norm()<<8)))
}
