// Package reference is a naive transcription of "Updates and the model" in
// docs/internals/protocol.md. It shares no code with the packages that it checks, and
// serves their tests and the history checker. It expects valid input.
package reference

import (
	"cmp"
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
	tensor, start, length int
	isAveraged            bool
}

// Model is the state after a round.
type Model struct {
	blocks            []block
	weights, momentum []float32
	standings         []Standing
}

// Round is the input of one round.
type Round struct {
	// Number matters only with fragments. FragmentedModel.Apply sets it.
	Number uint64
	// Settings has protocol version 6.
	Settings    genesis.Settings
	StripeCount int
	// Weights holds each member's weight, which is 0 for a removed or joining one.
	Weights []int
	// InactiveWeight is the part of their sum that the thresholds omit.
	InactiveWeight int
	Updates        []Update
	// standings are those that the stripe at hand gives.
	standings []Standing
}

// Update is an accepted update.
type Update struct {
	Participant int
	// Pieces holds one piece per stripe.
	Pieces [][]byte
}

// NewRound returns a Round without updates, in which every lab is active.
func NewRound(config *genesis.Config, stripeCount int) Round {
	round := Round{Settings: config.Settings, StripeCount: stripeCount}
	for participant := range config.Members {
		round.Weights = append(round.Weights, config.Weight(genesis.Participant(participant)))
	}
	return round
}

// New returns the model of round 0.
func New(tensors []genesis.Tensor, weights []float32) *Model {
	m := &Model{weights: slices.Clone(weights), momentum: make([]float32, len(weights))}
	offset := 0
	for index, tensor := range tensors {
		size := map[genesis.TensorKind]int{genesis.Trained: 64, genesis.Averaged: 6}[tensor.Kind]
		for start := 0; size > 0 && start < tensor.ElementCount(); start += size {
			m.blocks = append(m.blocks, block{index, offset + start, min(size, tensor.ElementCount()-start), tensor.Kind == genesis.Averaged})
		}
		offset += tensor.ElementCount()
	}
	return m
}

func (r Round) getWeight(update int) int64 { return int64(r.Weights[r.Updates[update].Participant]) }

func (r Round) getMeanWeight(update int) int64 {
	return r.getWeight(update) * r.standings[r.Updates[update].Participant].Reputation
}

func (r Round) sumMeanWeight() (sum int64) {
	for update := range r.Updates {
		sum += r.getMeanWeight(update)
	}
	return sum
}

func (r Round) sumAcceptedWeight() (sum int64) {
	for update := range r.Updates {
		sum += r.getWeight(update)
	}
	return sum
}

func (r Round) sumTotalWeight() (sum int64) {
	for _, weight := range r.Weights {
		sum += int64(weight)
	}
	return sum - int64(r.InactiveWeight)
}

func (r Round) getFaultyWeight() int64 { return (r.sumTotalWeight() - 1) / 3 }

func (r Round) isFullStep(updateCount int, acceptedWeight int64) bool {
	labCount := len(slices.DeleteFunc(slices.Clone(r.Weights), func(weight int) bool { return weight == 0 }))
	return updateCount >= min(3, labCount) && 2*acceptedWeight >= r.sumTotalWeight()
}

func (r Round) isStep(updateCount int, acceptedWeight int64) bool {
	return r.isFullStep(updateCount, acceptedWeight) || (r.Settings.ScaledStep && acceptedWeight > r.getFaultyWeight())
}

func (r Round) movesModel() bool { return r.isStep(len(r.Updates), r.sumAcceptedWeight()) }

func (r Round) getGroupBytes() int { return 8 + 64*r.Settings.UpdateBits }

// sortUpdates returns the indexes of the updates in ascending order of their values, and then of their weights.
func sortUpdates[T int64 | float64](round Round, values []T) (updates []int) {
	for update := range values {
		updates = append(updates, update)
	}
	slices.SortFunc(updates, func(first, second int) int {
		return cmp.Or(cmp.Compare(values[first], values[second]), cmp.Compare(round.getWeight(first), round.getWeight(second)))
	})
	return updates
}

// findReached returns the largest value that updates with a weight of at least minWeight reach.
func findReached[T int64 | float64](round Round, values []T, minWeight int64) (value T) {
	for _, update := range slices.Backward(sortUpdates(round, values)) {
		if minWeight > 0 {
			value, minWeight = values[update], minWeight-round.getWeight(update)
		}
	}
	return value
}

func findReference[T int64 | float64](round Round, values []T) T {
	return findReached(round, values, round.getFaultyWeight()+1)
}

// listShares returns each update's share, and their sum.
func (r Round) listShares() (shares []int64, sum int64) {
	var maxWeight int64
	for update := range r.Updates {
		maxWeight = max(maxWeight, r.getMeanWeight(update))
	}
	for update := range r.Updates {
		shares = append(shares, (r.getMeanWeight(update)<<14+maxWeight/2)/maxWeight)
		sum += shares[update]
	}
	return shares, sum
}

// The float64 product of two float32 values is exact. Their float64 sum may be rounded, but has more than twice
// their precision, so rounding it again gives the correctly rounded float32 sum.
func multiply(a, b float32) float32 { return float32(float64(a) * float64(b)) }
func add(a, b float32) float32      { return float32(float64(a) + float64(b)) }

// Apply advances the model by one round and returns each stripe's result.
func (m *Model) Apply(round Round) (results [][]byte) {
	results = make([][]byte, round.StripeCount)
	standings := make([][]Standing, round.StripeCount)
	parallel.ForEach(round.StripeCount, func(stripe int) { results[stripe], standings[stripe] = m.aggregateStripe(round, stripe) })
	if !round.movesModel() {
		return results
	}
	m.standings = nil
	for participant := range round.Weights {
		m.standings = append(m.standings, standings[participant%round.StripeCount][participant])
	}
	rate, decay := float32(round.Settings.OuterRate), float32(round.Settings.OuterMomentum)
	offsets := slices.Repeat([]int{16}, round.StripeCount)
	for number, block := range m.blocks {
		result := results[number%round.StripeCount]
		encoded := result[offsets[number%round.StripeCount]:]
		offsets[number%round.StripeCount] += round.getResultBlockSize(block)
		unit := float32(math.Ldexp(float64(decodeScale(encoded[0]))*float64(binary.LittleEndian.Uint32(result[8:])), -47))
		for position := range block.length {
			weight, momentum := &m.weights[block.start+position], &m.momentum[block.start+position]
			if block.isAveraged {
				if next := add(*weight, -readFloat(encoded[1+4*position:])); !math.IsInf(float64(next), 0) {
					*weight = next
				}
				continue
			}
			gradient := multiply(float32(round.decodeResultLevel(encoded, position)), unit)
			if *momentum = add(multiply(decay, *momentum), gradient); math.Abs(float64(*momentum)) < math.Ldexp(1, -60) {
				*momentum = 0
			}
			*weight = add(*weight, -multiply(rate, add(multiply(decay, *momentum), gradient)))
		}
	}
	return results
}

func readFloat(data []byte) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(data)) }

func (m *Model) aggregateStripe(round Round, stripe int) ([]byte, []Standing) {
	var blocks []block
	for number := stripe; number < len(m.blocks); number += round.StripeCount {
		blocks = append(blocks, m.blocks[number])
	}
	result := binary.LittleEndian.AppendUint32(nil, uint32(round.Settings.ProtocolVersion))
	result = binary.LittleEndian.AppendUint32(result, uint32(len(round.Updates)))
	result = append(result, make([]byte, 8)...)
	var offsets []int
	for _, block := range blocks {
		offsets, result = append(offsets, len(result)), append(result, make([]byte, round.getResultBlockSize(block))...)
	}
	records := slices.Repeat([][11]byte{{}}, len(round.Weights))
	_, sketchBlockCount := m.getSketchShape(round, len(blocks))
	sketches := make([]byte, 32+len(round.Weights)*sketchBlockCount*33)
	signatures := make([]byte, len(round.Weights)*getSignatureSize(round, len(blocks)))
	if round.movesModel() {
		var standingRecords [][]byte
		round.standings, standingRecords = m.computeStandings(round, stripe)
		for participant, record := range standingRecords {
			copy(records[participant][5:], record)
		}
		scales := make([][]int64, len(blocks))
		groupsEnd := (len(blocks) + 7) / 8 * round.getGroupBytes()
		pieces, reductions, sizeSum, maxSizeSum := clipPieces(round, stripe, groupsEnd)
		masses, extensionOffset := make([]int64, len(pieces)), groupsEnd
		for index, block := range blocks {
			if block.isAveraged {
				averageBlock(round, pieces, index, extensionOffset, result[offsets[index]:])
				extensionOffset += 8 * (3 - round.Settings.UpdateBits)
			} else {
				scales[index] = clipBlock(round, pieces, index, result[offsets[index]:], masses)
			}
		}
		_, shareSum := round.listShares()
		gain := int64(uint64(computeBaseGain(round, masses))*uint64(min(sizeSum, maxSizeSum))/uint64(sizeSum)) * computeDivisor(shareSum) << 14 / shareSum
		if !round.isFullStep(len(round.Updates), round.sumAcceptedWeight()) {
			gain = gain * round.sumAcceptedWeight() / round.sumTotalWeight()
		}
		binary.LittleEndian.PutUint32(result[8:], uint32(gain))
		for update, piece := range pieces {
			steps := piece[max(len(piece)-8, 0):]
			copy(records[round.Updates[update].Participant][:], append(steps[:4:4], byte(min(1+reductions[update], 255))))
		}
		sketches = m.encodeSketches(round, stripe, scales)
		putSignatures(signatures, round, stripe, blocks)
	}
	for participant := stripe; participant < len(round.Weights); participant += round.StripeCount {
		result = append(result, records[participant][:]...)
	}
	return slices.Concat(result, sketches, signatures), round.standings
}

func computeDivisor(shareSum int64) int64 { return (shareSum + 1<<14 - 1) >> 14 }

func clipPieces(round Round, stripe, groupsEnd int) (clipped [][]byte, reductions []int64, sizeSum, maxSizeSum int64) {
	var keys []int64
	for _, update := range round.Updates {
		piece := update.Pieces[stripe]
		keys, clipped = append(keys, int64(binary.LittleEndian.Uint16(piece[len(piece)-2:]))), append(clipped, slices.Clone(piece))
	}
	reference := findReference(round, keys)
	computeSize := func(key int64) int64 { return int64(math.Ldexp(float64(128+key%128), int(8+key/128-reference/128))) }
	for update, key := range keys {
		excess := max(key-reference-32, 0)
		reduction := (excess + min(excess, 48)) / 16
		sizeSum += round.getMeanWeight(update) * computeSize(max(key-16*reduction, 0))
		maxSizeSum += round.getMeanWeight(update) * computeSize(min(key, reference))
		for offset := range groupsEnd {
			if offset%round.getGroupBytes() < 8 {
				clipped[update][offset] = byte(max(int64(clipped[update][offset])-reduction, 0))
			}
		}
		reductions = append(reductions, reduction)
	}
	median := findReached(round, keys, (round.sumAcceptedWeight()+1)/2)
	return clipped, reductions, sizeSum, max(maxSizeSum, round.sumMeanWeight()*computeSize(min(median, reference)))
}

func computeBaseGain(round Round, masses []int64) int64 {
	accepted, reference := round.sumAcceptedWeight(), findReference(round, masses)
	var weights []int64
	for update := range masses {
		weights = append(weights, round.getWeight(update))
	}
	referenceWeight, effectiveWeight := findReference(round, weights), int64(0)
	for update, mass := range masses {
		count := int64(1 << 16)
		if expected := reference * min(weights[update], referenceWeight) / referenceWeight; expected > 0 {
			count = min(count, mass<<17/expected)
		}
		effectiveWeight += round.getMeanWeight(update) * count
	}
	minWeight := min(accepted, max(accepted-round.getFaultyWeight(), 3, (round.sumTotalWeight()+1)/2))
	return int64(min(uint64(round.sumMeanWeight())<<32/uint64(max(effectiveWeight, 1)), uint64(accepted<<16/minWeight)))
}

func decodeScale(code byte) int64 {
	if code == 0 {
		return 0
	}
	return int64(8+code%8) << (code / 8)
}

// getPlanes returns the bytes of a block's planes.
func getPlanes(round Round, piece []byte, index int) (planes []byte) {
	for plane := range round.Settings.UpdateBits {
		planes = append(planes, piece[round.getGroupBytes()*(index/8)+8+64*plane+8*(index%8):][:8]...)
	}
	return planes
}

func decodeBlock(round Round, piece []byte, index int) (scale int64, levels [64]int64, root int64) {
	planes := getPlanes(round, piece, index)
	var squareSum int64
	for position := range levels {
		levels[position] = 1 - 1<<round.Settings.UpdateBits
		for plane := range round.Settings.UpdateBits {
			levels[position] += int64(planes[8*plane+position/8]>>(position%8)&1) * (2 << plane)
		}
		squareSum += levels[position] * levels[position]
	}
	// The square root of an integer below 2^28 never rounds up to an integer in float64.
	return decodeScale(piece[round.getGroupBytes()*(index/8)+index%8]), levels, int64(math.Sqrt(float64(squareSum << 16)))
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
		scale, _, root := decodeBlock(round, piece, index)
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

// clipBlock returns the clipped scale of each update.
func clipBlock(round Round, pieces [][]byte, index int, encoded []byte, masses []int64) (scales []int64) {
	key := findBoundKey(round, pieces, index)
	if key == 0 {
		return nil
	}
	length, bound := key/128, key%128+129
	shares, shareSum := round.listShares()
	var sums [64]int64
	for update, piece := range pieces {
		scale, levels, root := decodeBlock(round, piece, index)
		coefficient := min(scale<<25>>length, bound*(1<<25/root)>>8)
		masses[update] += coefficient
		scales = append(scales, coefficient<<length>>25)
		for position, level := range levels {
			sums[position] += (coefficient*shares[update] + 1<<13) >> 14 * level
		}
	}
	encode := map[int]func([]byte, [64]int64, int64, int64){2: encodeNarrowMeans, 4: encodeMeans}[round.Settings.GetResultBits()]
	encode(encoded, sums, length-25, computeDivisor(shareSum))
	return scales
}

// encodeMeans encodes the means sum * 2^exponent / divisor.
func encodeMeans(encoded []byte, sums [64]int64, exponent, divisor int64) {
	largest := max(slices.Max(sums[:]), -slices.Min(sums[:]))
	if largest == 0 {
		return
	}
	numeratorShift, denominator := max(exponent, 0), divisor<<max(-exponent, 0)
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

func averageBlock(round Round, pieces [][]byte, index, extensionOffset int, encoded []byte) {
	for position := range 6 {
		var values, negated []float64
		for _, piece := range pieces {
			value := float64(readFloat(append(getPlanes(round, piece, index), piece[extensionOffset:][:8*(3-round.Settings.UpdateBits)]...)[4*position:]))
			if math.IsInf(value, 0) || math.IsNaN(value) {
				value = 0
			}
			values, negated = append(values, value), append(negated, -value)
		}
		low, high := -max(findReference(round, negated), 0), max(findReference(round, values), 0)
		sum := 0.0
		for _, update := range sortUpdates(round, values) {
			sum += float64(round.getWeight(update)) * max(min(values[update], high), low)
		}
		binary.LittleEndian.PutUint32(encoded[1+4*position:], math.Float32bits(float32(sum/float64(round.sumAcceptedWeight()))))
	}
}

// GetHash returns the model hash.
func (m *Model) GetHash() [32]byte {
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
