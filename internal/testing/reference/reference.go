// Package reference is a naive transcription of "Updates and the model" in
// docs/protocol.md. It shares no code with the packages that it checks, and
// serves their tests and the history checker. It expects valid input.
package reference

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

// block is a range of the parameter vector.
type block struct {
	start, length int
	isAveraged    bool
}

// Model is the state after a round.
type Model struct {
	blocks            []block
	weights, momentum []float32
}

// Round is the input of one round. Updates holds the accepted updates, each as one piece per stripe.
type Round struct {
	Updates                  [][][]byte
	StripeCount, MemberCount int
	Rate, Momentum           float64
}

// New returns the model of round 0.
func New(tensors []genesis.Tensor, weights []float32) *Model {
	m := &Model{weights: slices.Clone(weights), momentum: make([]float32, len(weights))}
	offset := 0
	for _, tensor := range tensors {
		size := map[genesis.TensorKind]int{genesis.Trained: 64, genesis.Averaged: 6}[tensor.Kind]
		for start := 0; size > 0 && start < tensor.ElementCount(); start += size {
			m.blocks = append(m.blocks, block{offset + start, min(size, tensor.ElementCount()-start), tensor.Kind == genesis.Averaged})
		}
		offset += tensor.ElementCount()
	}
	return m
}

func (r Round) movesModel() bool { return len(r.Updates) >= 3 && 2*len(r.Updates) >= r.MemberCount }

func (r Round) getFaultyCount() int { return (r.MemberCount - 1) / 3 }

// findReference returns the (F+1)-th largest value.
func findReference[T int64 | float64](round Round, values []T) T {
	return slices.Sorted(slices.Values(values))[len(values)-1-round.getFaultyCount()]
}

// The float64 product of two float32 values is exact. Their float64 sum may be rounded, but has more than twice
// their precision, so rounding it again gives the correctly rounded float32 sum.
func multiply(a, b float32) float32 { return float32(float64(a) * float64(b)) }
func add(a, b float32) float32      { return float32(float64(a) + float64(b)) }

// Apply advances the model by one round and returns each stripe's result.
func (m *Model) Apply(round Round) (results [][]byte) {
	results = make([][]byte, round.StripeCount)
	parallel.ForEach(round.StripeCount, func(stripe int) { results[stripe] = m.aggregateStripe(round, stripe) })
	if !round.movesModel() {
		return results
	}
	rate, decay := float32(round.Rate), float32(round.Momentum)
	for number, block := range m.blocks {
		result := results[number%round.StripeCount]
		encoded := result[16+33*(number/round.StripeCount):]
		unit := float32(math.Ldexp(float64(decodeScale(encoded[0]))*float64(binary.LittleEndian.Uint32(result[8:])), -47))
		for position := range block.length {
			weight, momentum := &m.weights[block.start+position], &m.momentum[block.start+position]
			if block.isAveraged {
				if next := add(*weight, -readFloat(encoded[1+4*position:])); !math.IsInf(float64(next), 0) {
					*weight = next
				}
				continue
			}
			nibble := int(encoded[1+position%32]) >> (4 * (position / 32)) & 15
			gradient := multiply(float32((nibble+8)%16-8), unit)
			if *momentum = add(multiply(decay, *momentum), gradient); math.Abs(float64(*momentum)) < math.Ldexp(1, -60) {
				*momentum = 0
			}
			*weight = add(*weight, -multiply(rate, add(multiply(decay, *momentum), gradient)))
		}
	}
	return results
}

func readFloat(data []byte) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(data)) }

func (m *Model) aggregateStripe(round Round, stripe int) []byte {
	var pieces [][]byte
	for _, update := range round.Updates {
		pieces = append(pieces, update[stripe])
	}
	var sizeSum, maxSizeSum int64
	if round.movesModel() {
		pieces, sizeSum, maxSizeSum = clipPieces(round, pieces)
	}
	result, masses := make([]byte, 16), make([]int64, len(pieces))
	for number := stripe; number < len(m.blocks); number += round.StripeCount {
		encoded := make([]byte, 33)
		if round.movesModel() && m.blocks[number].isAveraged {
			averageBlock(round, pieces, number/round.StripeCount, encoded)
		} else if round.movesModel() {
			clipBlock(round, pieces, number/round.StripeCount, encoded, masses)
		}
		result = append(result, encoded...)
	}
	binary.LittleEndian.PutUint32(result, 2)
	binary.LittleEndian.PutUint32(result[4:], uint32(len(pieces)))
	if round.movesModel() {
		binary.LittleEndian.PutUint32(result[8:], uint32(computeGain(round, masses)*min(sizeSum, maxSizeSum)/sizeSum))
	}
	return result
}

func clipPieces(round Round, pieces [][]byte) (clipped [][]byte, sizeSum, maxSizeSum int64) {
	var keys []int64
	for _, piece := range pieces {
		keys = append(keys, int64(binary.LittleEndian.Uint16(piece[len(piece)-2:])))
	}
	reference := findReference(round, keys)
	computeSize := func(key int64) int64 { return int64(math.Ldexp(float64(128+key%128), int(8+key/128-reference/128))) }
	for update, key := range keys {
		excess := max(key-reference-32, 0)
		piece, reduction := slices.Clone(pieces[update]), (excess+min(excess, 48))/16
		sizeSum += computeSize(max(key-16*reduction, 0))
		maxSizeSum += computeSize(min(key, reference))
		for offset := range len(piece) - 4 {
			if offset%200 < 8 {
				piece[offset] = byte(max(int64(piece[offset])-reduction, 0))
			}
		}
		clipped = append(clipped, piece)
	}
	median := slices.Sorted(slices.Values(keys))[len(keys)/2]
	return clipped, sizeSum, max(maxSizeSum, int64(len(keys))*computeSize(min(median, reference)))
}

func computeGain(round Round, masses []int64) int64 {
	count, reference := int64(len(masses)), findReference(round, masses)
	if reference == 0 {
		return 1 << 16
	}
	var effectiveCount int64
	for _, mass := range masses {
		effectiveCount += min(1<<16, mass<<17/reference)
	}
	return count << 32 / max(effectiveCount, (count-int64(round.getFaultyCount()))<<16, 3<<16, int64(round.MemberCount+1)/2<<16)
}

func decodeScale(code byte) int64 {
	if code == 0 {
		return 0
	}
	return int64(8+code%8) << (code / 8)
}

// getPlanes returns the 24 bytes of a block's planes.
func getPlanes(piece []byte, index int) []byte {
	start := 200*(index/8) + 8*(index%8)
	return slices.Concat(piece[start+8:][:8], piece[start+72:][:8], piece[start+136:][:8])
}

func decodeBlock(piece []byte, index int) (scale int64, levels [64]int64, root int64) {
	planes := getPlanes(piece, index)
	var squareSum int64
	for position := range levels {
		levels[position] = -7
		for plane := range 3 {
			levels[position] += int64(planes[8*plane+position/8]>>(position%8)&1) * (2 << plane)
		}
		squareSum += levels[position] * levels[position]
	}
	// The square root of an integer below 2^28 never rounds up to an integer in float64.
	return decodeScale(piece[200*(index/8)+index%8]), levels, int64(math.Sqrt(float64(squareSum << 16)))
}

func computeKey(norm int64) int64 {
	if norm == 0 {
		return 0
	}
	length := int64(bits.Len64(uint64(norm)))
	return 128*length + norm>>(length-8) - 128
}

func findBoundKey(round Round, pieces [][]byte, index int) int64 {
	var keys, typicalKeys []int64
	for _, piece := range pieces {
		scale, _, root := decodeBlock(piece, index)
		typicalKey := min(int64(binary.LittleEndian.Uint16(piece[len(piece)-4:])), 6399)
		if typicalKey < 1920 {
			typicalKey = 0
		} else {
			typicalKey += 256
		}
		keys, typicalKeys = append(keys, computeKey(scale*root)), append(typicalKeys, typicalKey)
	}
	return min(max(findReference(round, keys), findReference(round, typicalKeys)), slices.Max(keys))
}

func clipBlock(round Round, pieces [][]byte, index int, encoded []byte, masses []int64) {
	key := findBoundKey(round, pieces, index)
	if key == 0 {
		return
	}
	length, bound := key/128, key%128+129
	var sums [64]int64
	for update, piece := range pieces {
		scale, levels, root := decodeBlock(piece, index)
		weight := min(scale<<25>>length, bound*(1<<25/root)>>8)
		masses[update] += weight
		for position, level := range levels {
			sums[position] += weight * level
		}
	}
	largest := max(slices.Max(sums[:]), -slices.Min(sums[:]))
	if largest == 0 {
		return
	}
	// A mean is sum * 2^numeratorShift / denominator.
	numeratorShift, denominator := max(length-25, 0), int64(len(pieces))<<max(25-length, 0)
	for encoded[0] = 1; 7*decodeScale(encoded[0])*denominator < largest<<numeratorShift; {
		encoded[0]++
	}
	denominator *= decodeScale(encoded[0])
	for position, sum := range sums {
		level := (2*max(sum, -sum)<<numeratorShift + denominator) / (2 * denominator)
		if sum < 0 {
			level = (16 - level) % 16
		}
		encoded[1+position%32] += byte(level) << (4 * (position / 32))
	}
}

func averageBlock(round Round, pieces [][]byte, index int, encoded []byte) {
	for position := range 6 {
		var values, negated []float64
		for _, piece := range pieces {
			value := float64(readFloat(getPlanes(piece, index)[4*position:]))
			if math.IsInf(value, 0) || math.IsNaN(value) {
				value = 0
			}
			values, negated = append(values, value), append(negated, -value)
		}
		low, high := -max(findReference(round, negated), 0), max(findReference(round, values), 0)
		sum := 0.0
		for _, value := range slices.Sorted(slices.Values(values)) {
			sum += max(min(value, high), low)
		}
		binary.LittleEndian.PutUint32(encoded[1+4*position:], math.Float32bits(float32(sum/float64(len(values)))))
	}
}

// Hash returns the model hash.
func (m *Model) Hash() [32]byte {
	data := binary.LittleEndian.AppendUint32([]byte("JHMS"), 2)
	data = binary.LittleEndian.AppendUint64(data, uint64(len(m.weights)))
	data = append(data, make([]byte, 48)...)
	for _, value := range slices.Concat(m.weights, m.momentum) {
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(value))
	}
	var leaves [][32]byte
	for chunk := range slices.Chunk(data, 262144) {
		prefix := binary.BigEndian.AppendUint64([]byte("\x00jinhollow/checkpoint/v2"), uint64(len(data)))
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
