package availability

import (
	"slices"
	"testing"
)

// voting.EndorsementCounter ends its search for a depth early, which is correct only with this order.
func TestThresholdsNeverDecreaseFromTheMinDepth(t *testing.T) {
	for _, nodeCount := range []int{4, 5, 6, 7, 13, 31, 45, 101, 300} {
		for _, stripeCount := range []int{1, 2, 16, MaxStripeCount} {
			for _, key := range []thresholdKey{
				{}, {isSampled: true}, {acceptsAnyHolders: true}, {securityBits: 40, isVersion2: true}, {securityBits: 40},
				{securityBits: 1, acceptsAnyHolders: true}, {securityBits: 40, acceptsAnyHolders: true},
				{securityBits: 40, acceptsAnyHolders: true, exemptCount: (nodeCount - 1) / 3},
			} {
				key.nodeCount, key.stripeCount = nodeCount, stripeCount
				if thresholds := computeThresholds(key); !slices.IsSorted(thresholds[findMinDepth(thresholds):]) {
					t.Errorf("the thresholds of %+v decrease: %v", key, thresholds)
				}
			}
		}
	}
}
