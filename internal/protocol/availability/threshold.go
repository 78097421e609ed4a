package availability

import "math/big"

// SamplingSecurityBits bounds one sampled test: if the f faulty nodes are independent of the ring,
// Threshold(k) or more of a stripe's first k holders are faulty with probability at most 2^-40.
const SamplingSecurityBits = 40

// computeThresholds returns the threshold of every depth from 0 to n.
func computeThresholds(parameters Parameters) []int {
	nodeCount := parameters.NodeCount
	faultBound := (nodeCount - 1) / 3
	thresholds := make([]int, nodeCount+1)
	for depth := range thresholds {
		thresholds[depth] = max(faultBound+1, depth/2+1)
		if parameters.StripeCount == 1 && depth < nodeCount {
			thresholds[depth] = nodeCount + 1
		}
	}
	if parameters.Sampling && parameters.StripeCount > 1 {
		distribution := newHypergeometric(nodeCount, faultBound)
		for depth := 1; depth <= 2*faultBound; depth++ {
			thresholds[depth] = max(distribution.findTailBound(depth), depth/2+1)
		}
	}
	return thresholds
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
// count, has t or more faulty nodes with probability at most 2^-SamplingSecurityBits.
func (h hypergeometric) findTailBound(sampleSize int) int {
	limit := new(big.Int).Rsh(h.all[sampleSize], SamplingSecurityBits)
	var tail, term big.Int
	for faultyCount := min(sampleSize, len(h.faulty)-1); ; faultyCount-- {
		tail.Add(&tail, term.Mul(h.faulty[faultyCount], h.honest[sampleSize-faultyCount]))
		if tail.Cmp(limit) > 0 {
			return faultyCount + 1
		}
	}
}
