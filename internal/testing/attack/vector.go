package attack

import (
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/internal/codec"
)

func computeNorm(values []float32) float64 {
	sum := 0.0
	for _, value := range values {
		sum += float64(value) * float64(value)
	}
	return math.Sqrt(sum)
}

// scaleBy multiplies values by factor in place and returns them.
func scaleBy(values []float32, factor float64) []float32 {
	for index := range values {
		values[index] *= float32(factor)
	}
	return values
}

// scaleToNorm scales values in place to the given norm and returns them. A zero vector is unchanged.
func scaleToNorm(values []float32, norm float64) []float32 {
	if current := computeNorm(values); current > 0 {
		scaleBy(values, norm/current)
	}
	return values
}

func computeMean(updates [][]float32) []float32 {
	mean := make([]float32, len(updates[0]))
	for _, update := range updates {
		for index, value := range update {
			mean[index] += value
		}
	}
	return scaleBy(mean, 1/float64(len(updates)))
}

func computeMedianNorm(updates [][]float32) float64 {
	var norms []float64
	for _, update := range updates {
		norms = append(norms, computeNorm(update))
	}
	slices.Sort(norms)
	return norms[len(norms)/2]
}

// mixNoise replaces each block of values with signalWeight times itself plus Gaussian noise of
// noiseWeight times its norm, so that the noise has the block norms of a real update.
func (a *attacker) mixNoise(values []float32, signalWeight, noiseWeight float64) {
	for block := range slices.Chunk(values, codec.BlockSize) {
		deviation := noiseWeight * computeNorm(block) / math.Sqrt(float64(len(block)))
		for index, value := range block {
			block[index] = float32(signalWeight*float64(value) + deviation*a.random.NormFloat64())
		}
	}
}

// addNoise applies Spec.Noise and preserves the expected norm.
func (a *attacker) addNoise(values []float32) {
	if a.Noise > 0 {
		total := math.Hypot(1, a.Noise)
		a.mixNoise(values, 1/total, a.Noise/total)
	}
}

// forgeSignature applies Spec.SteadySpans. In the random walk, a ninth of their signs changes per round.
func (a *attacker) forgeSignature(values []float32) {
	if a.SteadySpans != nil && a.steadySigns == nil {
		a.steadySigns = slices.Clone(values)
	}
	for _, span := range a.SteadySpans {
		for index := span.Start; index < span.End; index++ {
			if a.SteadyRounds > 1 {
				a.steadySigns[index] += (values[index] - a.steadySigns[index]) / float32(a.SteadyRounds)
			} else if a.random.IntN(9) == 0 {
				a.steadySigns[index] = -a.steadySigns[index]
			}
			values[index] = float32(math.Copysign(float64(values[index]), float64(a.steadySigns[index])))
		}
	}
}
