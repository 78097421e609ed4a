package model

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/signing"
)

// A result holds a sketch of each lab's clipped piece: a sample of its blocks, added with random signs into a few blocks.
// The same sum of a gradient estimates its inner product with the update, so every lab can score every other one.
const (
	// maxSampleGroups is the sample of a whole update: 262,144 values, which a trainer reads of its gradients.
	maxSampleGroups = 512
	// minSketchBlocks gives the cosine of unrelated updates a deviation of 1/64.
	minSketchBlocks = 64
	// Above that minimum, the sketches of all labs have twice the blocks of a sample, or 1/sketchShare of the model's.
	sketchShare = 16
)

// countSampleGroups returns the number of a stripe's groups that its sample has.
func (r Rules) countSampleGroups(stripe int) int {
	return min(r.Layout.GetGroupCount(stripe), (maxSampleGroups+r.Layout.StripeCount-1)/r.Layout.StripeCount)
}

// countSketchBlocks returns the size of one lab's sketch of a stripe.
func (r Rules) countSketchBlocks(stripe int) int {
	blockCount := r.Layout.GetTotalBlockCount()
	budget := max(blockCount/sketchShare, min(blockCount, 2*maxSampleGroups*codec.GroupBlocks))
	updateBlocks := max(budget/len(r.Roster), minSketchBlocks)
	return min((updateBlocks+r.Layout.StripeCount-1)/r.Layout.StripeCount, r.countSampleGroups(stripe)*codec.GroupBlocks)
}

// countSketchBytes returns the size of the section that ends a result: the seed of its sample, a sketch for each member, and a
// signature for each.
func (r Rules) countSketchBytes(stripe int) int {
	if !genesis.RuleStandings.AppliesTo(r.ProtocolVersion) {
		return 0
	}
	return len(signing.Hash{}) + len(r.Roster)*(r.countSketchBlocks(stripe)*resultBlockSize+r.countSignatureBytes(stripe))
}

// sample is the groups of a stripe that its sketches cover, in ascending order.
type sample struct {
	groups []sampledGroup
	// Block b of the sample goes to block b mod sketchBlockCount of a sketch.
	sketchBlockCount int
}

type sampledGroup struct {
	index int
	// The block in lane i is negated if bit i is set.
	signs uint8
}

// drawSample takes one group from each of as many equal ranges of the stripe.
func (r Rules) drawSample(stripe int, seed signing.Hash) sample {
	s := sample{make([]sampledGroup, r.countSampleGroups(stripe)), r.countSketchBlocks(stripe)}
	groupCount, sampleSize := uint64(r.Layout.GetGroupCount(stripe)), uint64(len(s.groups))
	for position := range sampleSize {
		random := sha256.Sum256(binary.LittleEndian.AppendUint32(seed[:], uint32(position)))
		start, end := position*groupCount/sampleSize, (position+1)*groupCount/sampleSize
		s.groups[position] = sampledGroup{int(start + binary.LittleEndian.Uint64(random[:])%(end-start)), random[8]}
	}
	return s
}

// locateBlock returns the sketch block and the sign of a lane of the group at position.
func (s sample) locateBlock(position, lane int) (sketchBlock, sign int) {
	return (position*codec.GroupBlocks + lane) % s.sketchBlockCount, 1 - 2*int(s.groups[position].signs>>lane&1)
}

// getDivisor returns the largest number of blocks in one sum. A sketch is divided by it, and so stays within the range of a result.
func (s sample) getDivisor() int {
	return (len(s.groups)*codec.GroupBlocks + s.sketchBlockCount - 1) / max(s.sketchBlockCount, 1)
}

// findGroup returns the position in the sample of a stripe's group.
func (s sample) findGroup(index int) (position int, isSampled bool) {
	return slices.BinarySearchFunc(s.groups, index, func(group sampledGroup, index int) int { return group.index - index })
}

// prepareSample takes its seed from the trailers, which are sealed until every header is fixed. So no lab can foresee it.
func (j *stripeJob) prepareSample() {
	trailers := make([][]byte, len(j.Roster))
	for index, piece := range j.pieces {
		trailers[piece.Participant] = j.trailers[index].Encoded
	}
	hasher := sha256.New()
	for _, part := range append(trailers, []byte{uint8(j.stripe)}) {
		hasher.Write(part)
	}
	hasher.Sum(j.seed[:0])
	j.sample = j.drawSample(j.stripe, j.seed)
	j.sampledBlocks = make([]sampledBlock, len(j.pieces)*len(j.sample.groups)*codec.GroupBlocks)
}

// sampledBlock is one clipped block of a piece. Its values are the levels times scale, in multiples of codec.Unit.
type sampledBlock struct {
	codec.Block
	scale int64
}

// sumSampledGroup is sumGroup for the group at position of the sample. It also stores the clipped blocks in j.sampledBlocks.
func (j *stripeJob) sumSampledGroup(k *groupKernel, data []byte, stride, position int) {
	// The kernels keep the coefficients without the shares only as the growth of the masses.
	k.earlierMasses = append(k.earlierMasses[:0], k.masses...)
	k.sumGroup(data, stride)
	for index := range j.pieces {
		blocks := j.sampledBlocks[(index*len(j.sample.groups)+position)*codec.GroupBlocks:]
		for lane := range codec.GroupBlocks {
			coefficient := int64(k.masses[index][lane] - k.earlierMasses[index][lane])
			exponent := k.getExponent(lane)
			blocks[lane] = sampledBlock{j.Layout.GetBlock(data[index*stride:], lane), coefficient << max(exponent, 0) >> max(-exponent, 0)}
		}
	}
}

func (j *stripeJob) putSketches(section []byte) {
	sketches := section[copy(section, j.seed[:]):]
	parallel.ForEach(len(j.pieces), func(index int) {
		j.putSketch(sketches[int(j.pieces[index].Participant)*j.sample.sketchBlockCount*resultBlockSize:], index)
	})
}

// putSketch writes the sketch of the piece at index to encoded.
func (j *stripeJob) putSketch(encoded []byte, index int) {
	sums := make([][codec.BlockSize]int64, j.sample.sketchBlockCount)
	blockCount := len(j.sample.groups) * codec.GroupBlocks
	for number, block := range j.sampledBlocks[index*blockCount:][:blockCount] {
		sketchBlock, sign := j.sample.locateBlock(number/codec.GroupBlocks, number%codec.GroupBlocks)
		block.AddLevels(int64(sign)*block.scale, &sums[sketchBlock])
	}
	for sketchBlock := range sums {
		largest := max(slices.Max(sums[sketchBlock][:]), -slices.Min(sums[sketchBlock][:]))
		exponent := max(bits.Len64(uint64(largest))-24, 0)
		var shifted [codec.BlockSize]int32
		for position, sum := range &sums[sketchBlock] {
			shifted[position] = int32(sum >> exponent)
		}
		encodeResultBlock((*[resultBlockSize]byte)(encoded[sketchBlock*resultBlockSize:]), &shifted, exponent, j.sample.getDivisor())
	}
}
