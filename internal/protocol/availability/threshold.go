package availability

import (
	"math/big"
	"sync"
)

// thresholdKey determines the thresholds. securityBits is 0 on a fixed ring.
type thresholdKey struct{ nodeCount, stripeCount, securityBits int }

// thresholdCache maps a thresholdKey to its thresholds, which take tens of milliseconds and serve every round of a config.
var thresholdCache sync.Map

// getThresholds returns the threshold of every depth from 0 to n. The caller must not modify them.
func getThresholds(key thresholdKey) []int {
	thresholds, isCached := thresholdCache.Load(key)
	if !isCached {
		thresholds, _ = thresholdCache.LoadOrStore(key, computeThresholds(key))
	}
	return thresholds.([]int)
}

func computeThresholds(key thresholdKey) []int {
	faultBound := (key.nodeCount - 1) / 3
	thresholds := make([]int, key.nodeCount+1)
	for depth := range thresholds {
		thresholds[depth] = max(faultBound+1, depth/2+1)
		if key.stripeCount == 1 && depth < key.nodeCount {
			thresholds[depth] = key.nodeCount + 1
		}
	}
	if key.securityBits > 0 && key.stripeCount > 1 {
		distribution := newHypergeometric(key.nodeCount, faultBound)
		// The union bound divides 2^-securityBits equally among all stripes and depths.
		inverseProbability := new(big.Int).Lsh(big.NewInt(int64(key.stripeCount*2*faultBound)), uint(key.securityBits))
		for depth := 1; depth <= 2*faultBound; depth++ {
			thresholds[depth] = max(distribution.findTailBound(depth, inverseProbability), depth/2+1)
		}
	}
	return thresholds
}

// findMinDepth returns the smallest depth whose threshold can be reached.
func findMinDepth(thresholds []int) int {
	depth := 0
	for thresholds[depth] > depth {
		depth++
	}
	return depth
}

// hypergeometric is the distribution of the number of faulty nodes in a sample without replacement.
// It uses exact integers, because every node must derive the same thresholds on any CPU.
type hypergeometric struct {
	all, faulty, honest []*big.Int // rows of binomial coefficients
}

func newHypergeometric(nodeCount, faultyCount int) hypergeometric {
	return hypergeometric{
		all:    computeBinomialRow(nodeCount),
		faulty: computeBinomialRow(faultyCount),
		honest: computeBinomialRow(nodeCount - faultyCount),
	}
}

func computeBinomialRow(n int) []*big.Int {
	row := []*big.Int{big.NewInt(1)}
	for k := 1; k <= n; k++ {
		next := new(big.Int).Mul(row[k-1], big.NewInt(int64(n-k+1)))
		row = append(row, next.Quo(next, big.NewInt(int64(k))))
	}
	return row
}

// findTailBound returns the smallest t such that a sample of sampleSize nodes, at most the honest
// count, has t or more faulty nodes with probability at most 1/inverseProbability.
func (h hypergeometric) findTailBound(sampleSize int, inverseProbability *big.Int) int {
	limit := new(big.Int).Quo(h.all[sampleSize], inverseProbability)
	var tail, term big.Int
	for faultyCount := min(sampleSize, len(h.faulty)-1); ; faultyCount-- {
		tail.Add(&tail, term.Mul(h.faulty[faultyCount], h.honest[sampleSize-faultyCount]))
		if tail.Cmp(limit) > 0 {
			return faultyCount + 1
		}
	}
}
