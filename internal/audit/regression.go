package audit

import (
	"slices"
	"sync"

	"gonum.org/v1/gonum/mat"

	"github.com/jinhollow/jinhollow/internal/codec"
)

// ridge keeps the normal equations solvable when sources are equal.
const ridge = 1e-3

// regression splits a sample into a linear combination of public sources and the rest.
type regression struct {
	// innovation is the weighted residual.
	innovation sample
	// ownResidual is the share of the sample's squared norm that the lab's own sources leave unexplained, and
	// residual the share that all sources do.
	ownResidual, residual float64
}

var samplePool = sync.Pool{New: func() any { return new([maxSampleBlocks]sampledBlock) }}
var residualPool = sync.Pool{New: func() any { return new([maxSampleBlocks * codec.BlockSize]float32) }}

// regressSample fits a nonzero, weighted sample by least squares. Each block of a source is clipped by the same
// factor as that block of values, so that a linear combination of sources remains one.
func regressSample(values sample, own, foreign []sample) regression {
	sources := slices.Concat(own, foreign)
	clipped := make([]sample, len(sources))
	for index, source := range sources {
		buffer := samplePool.Get().(*[maxSampleBlocks]sampledBlock)
		defer samplePool.Put(buffer)
		clipped[index] = append(buffer[:0], source...)
		for slot, block := range values {
			clipped[index][slot].weight = source[slot].scale * block.weight / max(block.scale, codec.Unit)
		}
	}
	gram, products := mat.NewSymDense(len(sources), nil), mat.NewVecDense(len(sources), nil)
	for row, source := range clipped {
		products.SetVec(row, source.computeCosine(values))
		for column, other := range clipped[:row] {
			gram.SetSym(row, column, source.computeCosine(other))
		}
		gram.SetSym(row, row, (1+ridge)*source.computeCosine(source)+1e-20)
	}
	_, ownResidual := solveNormalEquations(gram.SliceSym(0, len(own)), products.SliceVec(0, len(own)))
	coefficients, residual := solveNormalEquations(gram, products)
	return regression{subtractSamples(values, clipped, coefficients.RawVector().Data), ownResidual, residual}
}

// subtractSamples returns values less a linear combination of others. All samples are weighted.
func subtractSamples(values sample, others []sample, coefficients []float64) sample {
	buffer := residualPool.Get().(*[maxSampleBlocks * codec.BlockSize]float32)
	defer residualPool.Put(buffer)
	for slot := range values {
		block := (*[codec.BlockSize]float32)(buffer[slot*codec.BlockSize:])
		clear(block[:])
		values[slot].addLevels(values[slot].weight, block)
		for index, other := range others {
			other[slot].addLevels(-float32(coefficients[index])*other[slot].weight, block)
		}
	}
	difference := quantizeBlocks(buffer[:len(values)*codec.BlockSize])
	difference.setWeights()
	return difference
}

// solveNormalEquations returns the coefficients that fit a unit vector, and the squared norm of the residual.
func solveNormalEquations(gram mat.Symmetric, products mat.Vector) (*mat.VecDense, float64) {
	coefficients := mat.NewVecDense(products.Len(), nil)
	var factors mat.Cholesky
	if factors.Factorize(gram) {
		// The only error is a warning about the condition number, which the sources' unequal norms raise.
		_ = factors.SolveVecTo(coefficients, products)
	}
	return coefficients, max(1-mat.Dot(coefficients, products), ridge)
}
