// Package reference is a naive transcription of "Updates and the model" in
// docs/protocol.md. It shares no code with the packages that it checks, and
// serves their tests and the history checker. It expects valid input.
package reference

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
	"slices"
)

// Model is the state after a round.
type Model struct {
	parameterCount    int
	shifts            []byte
	weights, momentum []int64
	referenceNorms    []uint64
	widening          int
}

// Round is the input of one round. Updates holds the accepted updates, each as one piece per stripe.
type Round struct {
	Updates                    [][][]byte
	StripeCount                int
	Rate, Momentum             float64
	MemberCount, RejectedCount int
}

// New returns the model of round 0.
func New(weights []float32) *Model {
	blockCount := (len(weights) + 63) / 64
	m := &Model{
		parameterCount: len(weights),
		shifts:         make([]byte, blockCount),
		weights:        make([]int64, 64*blockCount),
		momentum:       make([]int64, 64*blockCount),
	}
	for index, weight := range weights {
		for math.Abs(float64(weight)) >= math.Ldexp(16, int(m.shifts[index/64])) {
			m.shifts[index/64]++
		}
	}
	for index, weight := range weights {
		m.weights[index] = int64(math.RoundToEven(math.Ldexp(float64(weight), 24-int(m.shifts[index/64]))))
	}
	return m
}

// Apply advances the model by one round and returns each stripe's result.
func (m *Model) Apply(round Round) (results [][]byte) {
	for stripe := range round.StripeCount {
		var pieces [][]byte
		for _, update := range round.Updates {
			pieces = append(pieces, update[stripe])
		}
		results = append(results, Aggregate((len(m.shifts)-stripe+round.StripeCount-1)/round.StripeCount, pieces))
	}
	m.updateReference(round, results)
	if len(round.Updates) < 3 {
		return results
	}
	rate, decay := int64(math.Round(round.Rate*65536)), int64(math.Round(round.Momentum*65536))
	saturate := func(value int64) int64 { return min(max(value, -1<<31), 1<<31-1) }
	for index := range m.weights {
		block := results[index/64%round.StripeCount][16+65*(index/64/round.StripeCount):]
		shift := m.shifts[index/64]
		gradient := (int64(int8(block[1+index%64]))*decodeScale(block[0]) + 8<<shift) >> (4 + shift)
		m.momentum[index] = saturate(decay*m.momentum[index]/65536 + gradient)
		direction := saturate(decay*m.momentum[index]/65536 + gradient)
		m.weights[index] = saturate(m.weights[index] - (rate*direction+1<<18)>>19)
	}
	return results
}

func (m *Model) updateReference(round Round, results [][]byte) {
	accepted := len(round.Updates)
	if accepted < 3 && round.RejectedCount <= accepted {
		return
	}
	if len(m.referenceNorms) != round.StripeCount {
		m.referenceNorms, m.widening = make([]uint64, round.StripeCount), 0
	}
	limited := false
	for stripe, previous := range m.referenceNorms {
		median := binary.LittleEndian.Uint64(results[stripe][8:])
		mayLimit := previous != 0 && 3*accepted <= round.MemberCount
		switch {
		case accepted < 3:
		case mayLimit && median > 2*previous:
			m.referenceNorms[stripe], limited = 2*previous, true
		case mayLimit && 2*median < previous:
			m.referenceNorms[stripe], limited = (previous+1)/2, true
		default:
			m.referenceNorms[stripe] = median
		}
	}
	if round.RejectedCount > accepted {
		m.widening = min(m.widening+1, 32)
	} else if !limited {
		m.widening = 0
	}
}

func decodeScale(code byte) int64 {
	if code == 0 {
		return 0
	}
	return int64(8+code%8) << (code / 8)
}

func decodeBlock(piece []byte, block int) (scale int64, levels [64]int64, squareSum int64) {
	group := piece[200*(block/8):]
	for index := range levels {
		levels[index] = -7
		for plane := range 3 {
			levels[index] += int64(group[8+64*plane+8*(block%8)+index/8]>>(index%8)&1) * (2 << plane)
		}
		squareSum += levels[index] * levels[index]
	}
	return decodeScale(group[block%8]), levels, squareSum
}

func findLowerMedian(values []int64) int64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

// Aggregate returns the result of a stripe of blockCount blocks.
func Aggregate(blockCount int, pieces [][]byte) []byte {
	var pieceNorms []int64
	for _, piece := range pieces {
		total := new(big.Int)
		for block := range blockCount {
			scale, _, squareSum := decodeBlock(piece, block)
			total.Add(total, new(big.Int).Mul(big.NewInt(scale), big.NewInt(scale*squareSum)))
		}
		pieceNorms = append(pieceNorms, total.Sqrt(total).Int64())
	}
	result := binary.LittleEndian.AppendUint32(nil, 1)
	result = binary.LittleEndian.AppendUint32(result, uint32(len(pieces)))
	result = binary.LittleEndian.AppendUint64(result, uint64(findLowerMedian(pieceNorms)))
	for block := range blockCount {
		result = append(result, aggregateBlock(pieces, block)...)
	}
	return result
}

func aggregateBlock(pieces [][]byte, block int) []byte {
	// The square root of an integer below 2^28 never rounds up to an integer in float64.
	computeRoot := func(squareSum int64) int64 { return int64(math.Sqrt(float64(squareSum << 16))) }
	encoded := make([]byte, 65)
	var norms []int64
	for _, piece := range pieces {
		scale, _, squareSum := decodeBlock(piece, block)
		norms = append(norms, scale*computeRoot(squareSum))
	}
	median := findLowerMedian(norms)
	if median == 0 {
		return encoded
	}
	length := bits.Len64(uint64(median))
	bound := median>>(length-8) + 1
	var sums [64]int64
	for _, piece := range pieces {
		scale, levels, squareSum := decodeBlock(piece, block)
		weight := min(scale<<25>>length, bound*(1<<25/computeRoot(squareSum))>>8)
		for index, level := range levels {
			sums[index] += weight * level
		}
	}
	largest := max(slices.Max(sums[:]), -slices.Min(sums[:]))
	if largest == 0 {
		return encoded
	}
	// A mean is sum * 2^numeratorShift / denominator.
	numeratorShift, denominator := max(length-25, 0), int64(len(pieces))<<max(25-length, 0)
	for encoded[0] = 1; 127*decodeScale(encoded[0])*denominator < largest<<numeratorShift; {
		encoded[0]++
	}
	denominator *= decodeScale(encoded[0])
	for index, sum := range sums {
		level := (2*max(sum, -sum)<<numeratorShift + denominator) / (2 * denominator)
		if sum < 0 {
			level = -level
		}
		encoded[1+index] = byte(level)
	}
	return encoded
}

// Hash returns the model hash.
func (m *Model) Hash() [32]byte {
	data := binary.LittleEndian.AppendUint32([]byte("JHMS"), 1)
	data = binary.LittleEndian.AppendUint64(data, uint64(m.parameterCount))
	data = binary.LittleEndian.AppendUint32(data, uint32(len(m.referenceNorms)))
	data = binary.LittleEndian.AppendUint32(data, uint32(m.widening))
	data = append(data, make([]byte, 40)...)
	for _, norm := range m.referenceNorms {
		data = binary.LittleEndian.AppendUint64(data, norm)
	}
	data = append(data, make([]byte, 576-len(data))...)
	data = append(data, m.shifts...)
	data = append(data, make([]byte, (64-len(data)%64)%64)...)
	for _, value := range slices.Concat(m.weights, m.momentum) {
		data = binary.LittleEndian.AppendUint32(data, uint32(value))
	}
	var leaves [][32]byte
	for chunk := range slices.Chunk(data, 262144) {
		prefix := binary.BigEndian.AppendUint64([]byte("\x00jinhollow/checkpoint/v1"), uint64(len(data)))
		leaves = append(leaves, sha256.Sum256(append(binary.BigEndian.AppendUint64(prefix, uint64(len(leaves))), chunk...)))
	}
	return hashTree(leaves)
}

func hashTree(leaves [][32]byte) [32]byte {
	if len(leaves) == 1 {
		return leaves[0]
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := hashTree(leaves[:split]), hashTree(leaves[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}
