package audit

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/blas/blas32"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// With fewer references, the signal of noise and that of a lab whose data differs from all others' overlap.
const minReferenceCount = 8

// reference is the innovation of one lab's update.
type reference struct {
	participant genesis.Participant
	innovation  sample
	weight      float32
	// energies holds each block's share of the innovation's squared norm.
	energies []float32
}

// references are the innovations against which a round measures signals.
type references []reference

// newReferences takes the result of drawPeers. No lab counts for more than one of 2*minReferenceCount, because a
// signal that rests on a few cosines is noisy.
func (r *Round) newReferences(peers []*entry, minWeight int) (result references) {
	maxWeight := float32(r.config.TotalWeight()) / (2 * minReferenceCount)
	for _, e := range peers {
		weight := min(float32(max(e.weight, minWeight)), maxWeight)
		result = append(result, reference{e.header.Participant, e.innovation, weight, e.innovation.computeEnergies()})
	}
	return result
}

func (r references) sumWeights() (sum float32) {
	for _, reference := range r {
		sum += reference.weight
	}
	return sum
}

// fillFrom adds the first references of earlier, up to a total of maxPeerCount.
func (r *references) fillFrom(earlier references) {
	*r = append(*r, earlier[:min(len(earlier), maxPeerCount-len(*r))]...)
}

func (s sample) computeEnergies() []float32 {
	energies := make([]float32, len(s))
	for slot := range s {
		energies[slot] = s[slot].computeEnergy()
	}
	return energies
}

// computeSignal returns the weighted mean squared cosine between a weighted sample and the references of all but the
// excluded labs, as a multiple of its expected value for noise with the same block norms, or NaN.
// Gradients of one model share a subspace of few dimensions, so it is well above 1 for training on any data.
func (r references) computeSignal(values sample, excluded ...genesis.Participant) float64 {
	energies, count := values.computeEnergies(), 0
	var squareSum, expectedSum float32
	for _, reference := range r {
		if slices.Contains(excluded, reference.participant) {
			continue
		}
		cosine := float32(values.computeCosine(reference.innovation))
		squareSum += reference.weight * cosine * cosine
		expectedSum += reference.weight * blas32.Implementation().Sdot(len(energies), energies, 1, reference.energies, 1)
		count++
	}
	if count < minReferenceCount {
		return math.NaN()
	}
	return float64(squareSum / expectedSum * codec.BlockSize)
}

// computeDifferenceSignal returns the signal of first less that multiple of second which leaves the least.
func (r references) computeDifferenceSignal(first, second *entry) float64 {
	excluded := []genesis.Participant{first.header.Participant, second.header.Participant}
	var productSum, squareSum float64
	for _, reference := range r {
		if !slices.Contains(excluded, reference.participant) {
			cosine := second.sample.computeCosine(reference.innovation)
			productSum += cosine * first.sample.computeCosine(reference.innovation)
			squareSum += cosine * cosine
		}
	}
	if squareSum == 0 {
		return math.NaN()
	}
	return r.computeSignal(subtractSamples(first.sample, []sample{second.sample}, []float64{productSum / squareSum}), excluded...)
}
