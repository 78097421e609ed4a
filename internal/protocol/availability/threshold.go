package availability

import (
	"math/big"
	"sync"
)

// seedChoiceBits is the part of the security bits that pays for an attacker's choice among seeds.
const seedChoiceBits = 10

// version1SamplingBits bounds the probability, as 2^-bits, for each stripe and depth of a sampled ring.
const version1SamplingBits = 40

// thresholdKey determines the thresholds. securityBits and exemptCount are 0 on a fixed ring.
type thresholdKey struct {
	nodeCount, stripeCount, securityBits, exemptCount int
	// isVersion2 selects the looser bound of protocol version 2.
	isVersion2 bool
	// isSampled and acceptsAnyHolders are those of Parameters.
	isSampled, acceptsAnyHolders bool
}

// getInverseProbability returns the inverse of the probability with which the first depth holders of one stripe may include at
// most honestCount honest ones. Version 2 divides 2^-securityBits equally among all stripes and depths. Later versions
// divide 2^(seedChoiceBits-securityBits) among 2n seeds and all stripes, and give the share 1/((j+1)(j+2)) to j honest holders.
func (key thresholdKey) getInverseProbability(honestCount int) *big.Int {
	if key.isSampled {
		return big.NewInt(1 << version1SamplingBits)
	}
	if key.isVersion2 {
		return new(big.Int).Lsh(big.NewInt(int64(key.stripeCount*2*((key.nodeCount-1)/3))), uint(key.securityBits))
	}
	inverse := big.NewInt(int64(2*key.nodeCount*key.stripeCount) * int64((honestCount+1)*(honestCount+2)))
	return inverse.Lsh(inverse, uint(max(key.securityBits-seedChoiceBits, 0)))
}

// computeUnanimousDepth returns the least depth of a drawn ring, without the cost of the other thresholds.
func computeUnanimousDepth(key thresholdKey) (depth int) {
	faultyOrders, allOrders := key.getInverseProbability(0), big.NewInt(1)
	for ; faultyOrders.Cmp(allOrders) > 0; depth++ {
		faultyOrders.Mul(faultyOrders, big.NewInt(int64((key.nodeCount-1)/3-depth)))
		allOrders.Mul(allOrders, big.NewInt(int64(key.nodeCount-key.exemptCount-depth)))
	}
	return depth
}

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
		} else if key.stripeCount > 1 && key.acceptsAnyHolders {
			thresholds[depth] = faultBound + 1
		}
	}
	if (key.securityBits > 0 || key.isSampled) && key.stripeCount > 1 {
		// All f faulty nodes may be among those that are not exempt.
		distribution := newHypergeometric(key.nodeCount-key.exemptCount, faultBound)
		for depth := 1; depth <= 2*faultBound; depth++ {
			thresholds[depth] = max(distribution.findTailBound(depth, key.getInverseProbability), depth/2+1)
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

// findTailBound returns the smallest t such that a sample of sampleSize nodes has t or more faulty nodes with probability
// at most 1/getInverseProbability(sampleSize-t).
func (h hypergeometric) findTailBound(sampleSize int, getInverseProbability func(honestCount int) *big.Int) int {
	var tail, term big.Int
	for faultyCount := min(sampleSize, len(h.faulty)-1); ; faultyCount-- {
		honestCount := sampleSize - faultyCount
		tail.Add(&tail, term.Mul(h.faulty[faultyCount], h.honest[honestCount]))
		if term.Mul(&tail, getInverseProbability(honestCount)).Cmp(h.all[sampleSize]) > 0 {
			return faultyCount + 1
		}
	}
}
