package model

import (
	"math"
	"slices"
)

// This file has the linear algebra on signatures, whose signs are values of 1, -1 and 0.

// fitSignature returns the coefficients and the R^2 of a least squares fit of target. A regressor has the coefficient 0 if it is nil,
// or if the earlier ones determine it.
func fitSignature(target *signature, regressors []*signature) (coefficients []float64, explainedShare float64) {
	const minVariance = 1e-3
	// Row i has the entries of the normal equations from the diagonal on, and their right side last.
	count, vectors := len(regressors), append(slices.Clone(regressors), target)
	rows := make([][]float64, count)
	for row, signs := range regressors {
		rows[row] = make([]float64, count+1)
		for column := row; signs != nil && column <= count; column++ {
			rows[row][column] = signs.computeCosine(vectors[column])
		}
	}
	for pivot, entries := range rows {
		for row := pivot + 1; entries[pivot] > minVariance && row < count; row++ {
			for column := row; column <= count; column++ {
				rows[row][column] -= entries[row] * entries[column] / entries[pivot]
			}
		}
	}
	coefficients = make([]float64, count)
	for pivot, entries := range slices.Backward(rows) {
		if remainder := entries[count]; entries[pivot] > minVariance {
			for column := pivot + 1; column < count; column++ {
				remainder -= entries[column] * coefficients[column]
			}
			coefficients[pivot] = remainder / entries[pivot]
			explainedShare += entries[count] * entries[count] / entries[pivot]
		}
	}
	return coefficients, explainedShare
}

// combination has a coefficient for each of a lab's recent signatures. Its norm is 1 or 0.
type combination [1 + baselineCycles]float64

// cosineMatrix holds the cosines of one lab's recent signatures to another's.
type cosineMatrix [len(combination{})]combination

func computeCosines(first, second *change) (cosines cosineMatrix) {
	for row, signs := range first.recent {
		for column, other := range second.recent {
			cosines[row][column] = signs.computeCosine(other)
		}
	}
	return cosines
}

// multiply returns the cosine of two combinations.
func (m cosineMatrix) multiply(first, second combination) (product float64) {
	for row := range m {
		for column, cosine := range m[row] {
			product += first[row] * cosine * second[column]
		}
	}
	return product
}

// newResidual returns the direction of a lab's current signature less the given multiples of its earlier ones.
func newResidual(coefficients []float64, ownCosines cosineMatrix) combination {
	const minSquaredNorm = 1e-6
	residual := combination{1}
	for index, coefficient := range coefficients {
		residual[1+index] = -coefficient
	}
	squaredNorm := ownCosines.multiply(residual, residual)
	if squaredNorm < minSquaredNorm {
		return combination{}
	}
	for index := range residual {
		residual[index] /= math.Sqrt(squaredNorm)
	}
	return residual
}
