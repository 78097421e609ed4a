package availability

import (
	"math"
	"slices"
	"testing"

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
		{600, 50, 100, 35}, {150, 50, 100, 28}, {600, 0, 100, 200}, {600, 50, 32, 200}, {45, 50, 100, 15}, {76, 50, 100, 26},
	} {
		layout := newRoundLayout(test.nodeCount, test.securityBits, uint64(test.round), 1)
		isDrawn := test.minDepth <= (test.nodeCount-1)/3
		if layout.GetMinDepth() != test.minDepth || layout.IsDrawn() != isDrawn {
			t.Errorf("%+v: MinDepth is %d and IsDrawn is %t", test, layout.GetMinDepth(), layout.IsDrawn())
		}
		other := newRoundLayout(test.nodeCount, test.securityBits, uint64(test.round), 2)
		if slices.Equal(layout.GetOrder(0), other.GetOrder(0)) == isDrawn {
			t.Errorf("%+v: the seed must change a drawn ring and no other", test)
		}
		for creator := range genesis.Creator(test.nodeCount) {
			if auditStripes := layout.GetAuditStripes(creator); auditStripes == 0 || auditStripes != layout.GetPrimaryStripes(creator) {
				t.Fatalf("%+v: the audit stripes of creator %d are %#x, expected its primary ones", test, creator, auditStripes)
			}
		}
	}
}

func TestVersion2KeepsItsThresholdsAndIgnoresCapacities(t *testing.T) {
	config := testnetwork.New(600, 600, func(file *genesis.File) {
		file.Settings.ProtocolVersion, file.Model.Tensors[0].Shape = 2, []int{40_000_000}
	}).Config
	round := certificate.RoundContext{Config: config, Round: 100}
	layout := NewReferencedLayout(round, Reference{Config: config, Table: buildTable(600, 30)})
	if _, isNeeded := FindReferenceRound(round); isNeeded || layout.GetMinDepth() != 39 || layout.GetExemptCount() != 0 || sumThresholds(layout) != 95634 {
		t.Errorf("the least depth is %d, %d creators are exempt, and the thresholds sum to %d", layout.GetMinDepth(), layout.GetExemptCount(), sumThresholds(layout))
	}
}

func sumThresholds(layout *Layout) (sum int) {
	for depth := range layout.GetNodeCount() + 1 {
		sum += layout.GetThreshold(depth)
	}
	return sum
}

// computeFailureBits returns -log2 of the probability that the faulty nodes alone are enough for some stripe of one ring. It walks
// the order with floats, independently of the tail sums of the implementation. All faulty nodes are among those that are not exempt.
func computeFailureBits(layout *Layout) float64 {
	nodeCount, faultBound := layout.GetNodeCount()-layout.GetExemptCount(), (layout.GetNodeCount()-1)/3
	// probabilities is indexed by the number of faulty holders so far, and omits the orders that have failed.
	probabilities, failure := []float64{1}, 0.0
	for depth := range nodeCount {
		next := make([]float64, depth+2)
		for faultyCount, probability := range probabilities {
			share := min(float64(max(faultBound-faultyCount, 0))/float64(nodeCount-depth), 1)
			next[faultyCount] += probability * (1 - share)
			if faultyCount+1 >= layout.GetThreshold(depth+1) {
				failure += probability * share
			} else {
				next[faultyCount+1] += probability * share
			}
		}
		probabilities = next
	}
	return -math.Log2(failure * float64(layout.GetStripeCount()))
}

// The figures are those of docs/guarantees.md. An attacker that schedules a round has at most n seeds, and each further
// scheduled round in a row multiplies that by the number of faulty tickets that it can expose.
func TestDrawnRingMeetsTheDocumentedBound(t *testing.T) {
	for _, nodeCount := range []int{101, 150, 600, 1000} {
		faultBound := (nodeCount - 1) / 3
		branchBits := math.Log2(float64(faultBound*(faultBound+1)) / float64(nodeCount-faultBound+1))
		for _, slowCount := range []int{0, nodeCount / 10, faultBound} {
			layout := newDrawnLayout(nodeCount, slowCount, nil)
			roundBits := computeFailureBits(layout) - math.Log2(float64(nodeCount))
			t.Logf("n=%d exempt=%d depth=%d: 2^-%.1f per round, %.1f bits less per further round",
				nodeCount, layout.GetExemptCount(), layout.GetMinDepth(), roundBits, branchBits)
			if roundBits < 41 || nodeCount >= 600 && roundBits > 44 || layout.GetExemptCount() != slowCount || branchBits > 7.4 {
				t.Error("expected at most 2^-41 per round, all slow creators exempt, and at most 7.4 bits less")
			}
		}
	}
}

// newDrawnLayout gives the last slowCount creators a tenth of the capacity of the others.
func newDrawnLayout(nodeCount, slowCount int, table certificate.Table) *Layout {
	config := testnetwork.New(nodeCount, nodeCount, func(file *genesis.File) {
		file.Model.Tensors[0].Shape = []int{40_000_000}
		for index := range slowCount {
			file.Members[nodeCount-1-index].CapacityMbit = 100
		}
	}).Config
	return NewReferencedLayout(certificate.RoundContext{Config: config, Round: 100}, Reference{Config: config, Table: table})
}

// buildTable returns a table in which the first missingCount labs are missing.
func buildTable(labCount, missingCount int) certificate.Table {
	table := slices.Repeat(certificate.Table{{Kind: certificate.Accept}}, labCount)
	clear(table[:missingCount])
	return table
}

func TestAbsentAndSlowCreatorsAreExempt(t *testing.T) {
	for _, test := range []struct{ missingCount, slowCount, exemptCount, maxStripeCount int }{
		{0, 0, 0, 4}, {30, 30, 60, 5}, {166, 0, 120, 6}, {600, 30, 30, 5}, {30, 300, 30, 5},
	} {
		layout, maxStripeCount := newDrawnLayout(600, test.slowCount, buildTable(600, test.missingCount)), 0
		for creator := range genesis.Creator(600) {
			maxStripeCount = max(maxStripeCount, layout.GetPrimaryStripes(creator).Count())
		}
		if layout.GetExemptCount() != test.exemptCount || maxStripeCount != test.maxStripeCount {
			t.Errorf("%+v: %d creators are exempt, and the busiest holds %d stripes", test, layout.GetExemptCount(), maxStripeCount)
		}
		checkHonestNodesSuffice(t, layout)
	}
}

// A full node of weight 0 is missing in every table, also while it runs.
func TestCreatorsWithoutWeightAreNotExemptForAbsence(t *testing.T) {
	config := testnetwork.New(150, 150, func(file *genesis.File) {
		file.Model.Tensors[0].Shape = []int{40_000_000}
		for index := range 20 {
			file.Members[index].Weight = new(0)
		}
	}).Config
	layout := NewReferencedLayout(certificate.RoundContext{Config: config, Round: 100}, Reference{Config: config, Table: buildTable(150, 23)})
	if layout.GetExemptCount() != 3 {
		t.Errorf("%d creators are exempt, expected the 3 absent ones", layout.GetExemptCount())
	}
}

func TestReferenceRoundPrecedesTheWarmup(t *testing.T) {
	config := testnetwork.New(150, 150, func(file *genesis.File) { file.Model.Tensors[0].Shape = []int{40_000_000} }).Config
	if number, isNeeded := FindReferenceRound(certificate.RoundContext{Config: config, Round: 100}); number != 52 || !isNeeded {
		t.Errorf("FindReferenceRound returns %d, %t, expected round 52", number, isNeeded)
	}
}
