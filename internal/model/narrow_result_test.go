package model

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/jinhollow/jinhollow/internal/codec"
)

func TestNarrowBlocksKeepTheSizeOfTheStepAndHaveNoDrift(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const exponent, divisor = 4, 3
	var projection, squareSum, squaredError, zeroLevelSum, zeroCount float64
	for range 4000 {
		var sums [codec.BlockSize]int32
		deviation := 1e6 * math.Exp2(random.Float64())
		for position := range sums {
			sums[position] = int32(deviation*random.NormFloat64()) * int32(min(position%9, 1))
		}
		var block [narrowBlockSize]byte
		var levels [levelBytes]byte
		encodeNarrowBlock(&block, &sums, exponent, divisor)
		widenCodes(&levels, (*[codeBytes]byte)(block[1:]))
		for position, sum := range sums {
			level, mean := float64(getResultLevel(&levels, position)), float64(sum)*(1<<exponent)/divisor
			decoded := level * float64(codec.DecodeScale(block[0]))
			projection, squareSum, squaredError = projection+decoded*mean, squareSum+mean*mean, squaredError+(decoded-mean)*(decoded-mean)
			if sum == 0 {
				zeroLevelSum, zeroCount = zeroLevelSum+level, zeroCount+1
			}
		}
	}
	if math.Abs(projection/squareSum-1) > 0.005 || squaredError > 0.18*squareSum || math.Abs(zeroLevelSum) > 0.02*zeroCount {
		t.Errorf("the projection is %.4f, the squared error %.3f and the mean level of a zero %.3f", projection/squareSum, squaredError/squareSum, zeroLevelSum/zeroCount)
	}
}

func BenchmarkEncodeNarrowBlock(b *testing.B) {
	var sums [codec.BlockSize]int32
	for position := range sums {
		sums[position] = rand.Int32N(1<<24) - 1<<23
	}
	for b.Loop() {
		encodeNarrowBlock(new([narrowBlockSize]byte), &sums, 0, 1)
	}
}
