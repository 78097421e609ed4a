package model

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/jinhollow/jinhollow/internal/weighted"

	"github.com/jinhollow/jinhollow/internal/codec"
)

// A lab knows the sample of its signature, and the signature averages over the stripes. So poison can lie outside that sample, or
// in a few stripes. The sketches have neither weakness, and this file compares each stripe's with what the signature shows.

const (
	// maxComparedBlocks bounds the blocks of one lab's sketches that are compared. It is the size of the largest signature.
	maxComparedBlocks = maxSignatureBytes / blockSignBytes
	// A sketch favours large values, on which labs agree and disagree about this much more than on those of a signature.
	sketchAgreementRatio = 1.25
	// A lab's lowest stripes may deviate by this multiple of what those of the typical lab do.
	stripeDeviationMargin = 2
	// One cosine of two sketches deviates from that of the signatures by up to this multiple of their noise.
	singlePeerDeviations = 4
)

// blockSigns has a bit for each value of a sketch block. With the magnitudes, one tensor with large values would decide every cosine.
type blockSigns struct{ isPositive, isNonzero uint64 }

// newBlockSigns returns the signs of the results of getResultLevel, which it decodes eight at a time.
func newBlockSigns(levels *[levelBytes]byte) (signs blockSigns) {
	// gatherBits moves bit 0 of byte i to bit i.
	gatherBits := func(word uint64) uint64 { return word & 0x0101010101010101 * 0x0102040810204080 >> 56 }
	for position := 0; position < codec.BlockSize; position += 8 {
		nibbles := binary.LittleEndian.Uint64(levels[position%levelBytes:]) >> (position / levelBytes * 4)
		isNonzero := nibbles | nibbles>>1 | nibbles>>2 | nibbles>>3
		signs.isNonzero |= gatherBits(isNonzero) << position
		signs.isPositive |= gatherBits(isNonzero&^(nibbles>>3)) << position
	}
	return signs
}

// decodeSigns returns the signs of a lab's sketch, by stripe.
func (s *Sketches) decodeSigns(participant int) (stripes [][]blockSigns) {
	encoded := s.encoded[participant]
	for _, blockCount := range s.stripeBlockCounts {
		signs := make([]blockSigns, min(blockCount, max(maxComparedBlocks/len(s.stripeBlockCounts), 1)))
		for index := range signs {
			signs[index] = newBlockSigns((*[levelBytes]byte)(encoded[index*resultBlockSize+1:]))
		}
		stripes, encoded = append(stripes, signs), encoded[blockCount*resultBlockSize:]
	}
	return stripes
}

// computeSignCosine returns the mean product of the signs where neither is 0. The few that sparse updates share count as a quarter of all.
func computeSignCosine(first, second []blockSigns) float64 {
	var count, differenceCount int
	for index, signs := range first {
		mask := signs.isNonzero & second[index].isNonzero
		count += bits.OnesCount64(mask)
		differenceCount += bits.OnesCount64(mask & (signs.isPositive ^ second[index].isPositive))
	}
	return float64(count-2*differenceCount) / float64(max(count, len(first)*codec.BlockSize/4, 1))
}

// lowestAgreements holds the means of a lab's lowest agreements by stripe: of one, of a quarter of them, and of all.
type lowestAgreements [3]float64

func newLowestAgreements(agreements []float64) (means lowestAgreements) {
	slices.Sort(agreements)
	for index, count := range []int{1, (len(agreements) + 3) / 4, len(agreements)} {
		for _, agreement := range agreements[:count] {
			means[index] += agreement / float64(count)
		}
	}
	return means
}

func (a lowestAgreements) getMean() float64 { return a[len(a)-1] }

// computeStripeAgreements returns, by stripe, the median cosine of each lab's sketch to its peers'.
func (c *comparison) computeStripeAgreements(sketches Sketches) map[*change][]float64 {
	signs, agreements := map[*change][][]blockSigns{}, map[*change][]float64{}
	for _, lab := range c.changes {
		signs[lab], agreements[lab] = sketches.decodeSigns(lab.participant), make([]float64, len(sketches.stripeBlockCounts))
	}
	peers := c.drawPeers()
	for _, lab := range c.changes {
		// draws has the signs of each other peer once per draw.
		var draws [][][]blockSigns
		for _, other := range peers {
			for count := 0; count < other.drawCount && other.change != lab; count++ {
				draws = append(draws, signs[other.change])
			}
		}
		own, cosines := signs[lab], make([]float64, len(draws))
		for stripe := 0; stripe < len(own) && len(draws) > 0; stripe++ {
			for index, other := range draws {
				cosines[index] = computeSignCosine(own[stripe], other[stripe])
			}
			slices.Sort(cosines)
			agreements[lab][stripe] = cosines[len(cosines)/2]
		}
	}
	return agreements
}

// compareSketches sets the hiddenOpposition of each change. sketches are those of the round of the current signatures.
func (c *comparison) compareSketches(sketches Sketches) {
	if sketches.IsEmpty() {
		return
	}
	agreements, lowest := c.computeStripeAgreements(sketches), map[*change]lowestAgreements{}
	for stripe := range sketches.stripeBlockCounts {
		// A tensor with large values counts more in a sketch than in a signature. Where most labs agree on it, one with other data opposes them as much.
		excess := c.findQuantile(2, 3, func(lab *change) float64 { return agreements[lab][stripe] }) - sketchAgreementRatio*max(c.typical.agreement, 0)
		for _, lab := range c.changes {
			agreements[lab][stripe] += sketchAgreementRatio * max(excess, 0)
		}
	}
	for _, lab := range c.changes {
		lowest[lab] = newLowestAgreements(agreements[lab])
	}
	// A light lab's median can be its one cosine to a heavy lab. That deviates far more than the heavy lab's own median over many.
	light := comparison{changes: slices.DeleteFunc(slices.Clone(c.changes), func(lab *change) bool { return 3*lab.weight > weighted.Sum(c.current.roster) })}
	// Late in training a transformer's labs all agree less in the sketches than in the signatures.
	offset := min(light.findQuantile(1, 2, func(lab *change) float64 { return lowest[lab].getMean() - lab.agreement }), 0)
	for index := range len(lowestAgreements{}) {
		tolerance := stripeDeviationMargin * light.findQuantile(1, 2, func(lab *change) float64 { return lowest[lab].getMean() - lowest[lab][index] })
		if len(light.changes) < len(c.changes) {
			tolerance += singlePeerDeviations * c.getNoise()
		}
		for _, lab := range c.changes {
			expected := sketchAgreementRatio*min(lab.agreement, 0) + offset
			lab.hiddenOpposition = max(lab.hiddenOpposition, expected-tolerance-lowest[lab][index])
		}
	}
}

// getOppositionUnit returns two thirds of the magnitude of the typical agreement, or what chance gives if that is more. The noise of a tiny model
// has a low rank, so its labs oppose each other strongly by chance.
func (c *comparison) getOppositionUnit() float64 {
	return max(math.Abs(c.typical.agreement)*2/3, max(4*c.getNoise(), 3.2*c.typical.spread)/math.Sqrt(c.getPeerShare()))
}

// measureHiddenOpposition finds an update that opposes most others in some stripes or in all, and whose signature does not show it.
func (c *comparison) measureHiddenOpposition(lab *change) float64 {
	return min(3*lab.hiddenOpposition/c.getOppositionUnit()-1, 1)
}
