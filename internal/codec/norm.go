package codec

import (
	"fmt"
	"math/big"
	"math/bits"
)

// squareSum is an exact 128-bit sum of squared values, in multiples of Unit².
type squareSum struct{ high, low uint64 }

// Add adds other to s.
func (s *squareSum) Add(other squareSum) {
	var carry uint64
	s.low, carry = bits.Add64(s.low, other.low, 0)
	s.high += other.high + carry
}

// addShifted adds value<<shift to s, for shift below 64.
func (s *squareSum) addShifted(value uint64, shift uint) {
	s.Add(squareSum{high: value >> (64 - shift), low: value << shift})
}

// GetNorm returns the square root of s, rounded down, in multiples of Unit.
func (s squareSum) GetNorm() uint64 {
	sum := new(big.Int).SetUint64(s.high)
	sum.Lsh(sum, 64).Add(sum, new(big.Int).SetUint64(s.low))
	return sum.Sqrt(sum).Uint64()
}

func (l Layout) computeNorm(stripe int, piece []byte) uint64 {
	return l.sumSquares(piece[:l.countGroupBytes(stripe)]).GetNorm()
}

// sumSquaresPortable returns the sum of the squared values of whole groups.
func (w Width) sumSquaresPortable(groups []byte) (sum squareSum) {
	for index := range len(groups) / w.GroupBytes() * GroupBlocks {
		if block := w.GetBlock(groups, index); block.ScaleCode != 0 {
			mantissa := uint64(8 + block.ScaleCode&7)
			sum.addShifted(mantissa*mantissa*uint64(block.GetLevelSquareSum()), 2*uint(block.ScaleCode>>3))
		}
	}
	return sum
}

// MeasurePiece validates a piece and returns its Euclidean norm in multiples of Unit.
func (l Layout) MeasurePiece(stripe int, piece []byte) (norm uint64, err error) {
	if err := l.validateBlocks(stripe, piece); err != nil {
		return 0, err
	}
	norm = l.computeNorm(stripe, piece)
	if declared, actual := l.ReadTrailer(piece).PieceNorm, computeNormKey(norm<<8); declared < actual {
		return 0, fmt.Errorf("piece of stripe %d declares norm key %d, expected at least %d", stripe, declared, actual)
	}
	return norm, nil
}
