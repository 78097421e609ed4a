package availability

import (
	"math"
	"slices"
	"testing"

	"gonum.org/v1/gonum/stat/combin"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func TestGetStripeCount(t *testing.T) {
	for _, test := range []struct{ version, labCount, fullNodeCount, parameterCount, setting, expected int }{
		{1, 600, 150, 40_000_000, 0, 30},
		{1, 5, 4, 40_000_000, 0, 30},
		{1, 98, 4, 1_000_000, 0, 1},
		{1, 1200, 4, 150_000, 0, 1},
		{2, 98, 4, 1_000_000, 0, 30},
		{2, 600, 45, 40_000_000, 0, 30},
		{2, 600, 150, 40_000_000, 0, 64},
		{2, 600, 4, 40_000_000, 1, 1},
		{2, 600, 4, 100_000, 0, 18},
		{2, 600, 4, 10_000, 0, 1},
		{2, 16, 4, 100_000, 0, 1},
		{2, 4, 4, 10_000, 7, 7},
	} {
		config := testnetwork.New(test.labCount, test.fullNodeCount, func(file *genesis.File) {
			file.Settings.ProtocolVersion, file.Settings.Stripes = test.version, test.setting
			file.Model.Tensors[0].Shape = []int{test.parameterCount}
		}).Config
		if actual := GetStripeCount(config); actual != test.expected {
			t.Errorf("%+v: GetStripeCount is %d", test, actual)
		}
	}
}

func newRoundLayout(nodeCount, securityBits int, round uint64, seed byte) *Layout {
	config := testnetwork.New(nodeCount, nodeCount, func(file *genesis.File) {
		file.Settings.HolderSecurityBits = securityBits
		file.Model.Tensors[0].Shape = []int{40_000_000}
	}).Config
	return NewRoundLayout(certificate.RoundContext{Config: config, Round: round, Seed: signing.Hash{seed}})
}

func TestRingIsDrawnOnlyWhereItIsSafeAndSavesBytes(t *testing.T) {
	for _, test := range []struct{ nodeCount, securityBits, round, minDepth int }{
		{600, 50, 100, 39}, {150, 50, 100, 31}, {600, 0, 100, 200}, {600, 50, 32, 200}, {45, 50, 100, 15}, {76, 50, 100, 26},
	} {
		layout := newRoundLayout(test.nodeCount, test.securityBits, uint64(test.round), 1)
		isDrawn := test.minDepth <= (test.nodeCount-1)/3
		if layout.MinDepth() != test.minDepth || layout.IsDrawn() != isDrawn {
			t.Errorf("%+v: MinDepth is %d and IsDrawn is %t", test, layout.MinDepth(), layout.IsDrawn())
		}
		other := newRoundLayout(test.nodeCount, test.securityBits, uint64(test.round), 2)
		if slices.Equal(layout.Order(0), other.Order(0)) == isDrawn {
			t.Errorf("%+v: the seed must change a drawn ring and no other", test)
		}
		for creator := range test.nodeCount {
			if home := layout.HomeStripes(creator); home == 0 || home != other.HomeStripes(creator) {
				t.Fatalf("%+v: the home stripes of creator %d are %#x and %#x", test, creator, home, other.HomeStripes(creator))
			}
		}
	}
}

// The check uses floating-point logarithms, independently of the exact integers of the implementation.
func TestDrawnThresholdsMeetTheSecurityBound(t *testing.T) {
	const nodeCount, faultBound = 600, 199
	layout, probability := newRoundLayout(nodeCount, 50, 100, 1), 0.0
	logBinomial := func(n, k int) float64 { return combin.LogGeneralizedBinomial(float64(n), float64(k)) }
	for depth := 1; depth <= nodeCount; depth++ {
		for count := layout.Threshold(depth); count <= min(depth, faultBound); count++ {
			logSampleCount := logBinomial(faultBound, count) + logBinomial(nodeCount-faultBound, depth-count)
			probability += math.Exp(logSampleCount - logBinomial(nodeCount, depth))
		}
	}
	if bits := -math.Log2(probability * float64(layout.Count())); bits < 50 || bits > 54 {
		t.Errorf("faulty nodes are enough for some stripe with probability 2^-%.1f, expected 2^-50 to 2^-54", bits)
	}
}
