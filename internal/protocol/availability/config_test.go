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
// the order with floats, independently of the tail sums of the implementation. Within the regular depth all faulty nodes are among those
// that are not exempt. The depths whose holders can be any nodes are added, and a depth between the two ranges must follow from one of them.
func computeFailureBits(t *testing.T, layout *Layout) float64 {
	nodeCount, faultBound := layout.GetNodeCount(), (layout.GetNodeCount()-1)/3
	sumFailures := func(candidateCount, minDepth, maxDepth int) (failure float64) {
		// probabilities is indexed by the number of faulty holders so far, and omits the orders that have failed.
		probabilities := []float64{1}
		for depth := range maxDepth {
			next := make([]float64, depth+2)
			for faultyCount, probability := range probabilities {
				share := min(float64(max(faultBound-faultyCount, 0))/float64(candidateCount-depth), 1)
				next[faultyCount] += probability * (1 - share)
				next[faultyCount+1] += probability * share
			}
			for probabilities = next; depth+1 >= minDepth && len(probabilities) > layout.GetThreshold(depth+1); {
				failure, probabilities = failure+probabilities[len(probabilities)-1], probabilities[:len(probabilities)-1]
			}
		}
		return failure
	}
	failure := sumFailures(len(layout.regular), 0, layout.regularDepth)
	if layout.GetExemptCount() > 0 {
		mixedDepth := findMixedDepth(layout)
		for depth := layout.regularDepth + 1; depth < mixedDepth; depth++ {
			if threshold := layout.GetThreshold(depth); threshold < min(layout.GetThreshold(depth-1)+1, layout.GetThreshold(mixedDepth)) {
				t.Errorf("the threshold %d of depth %d follows neither from depth %d nor from depth %d", threshold, depth, depth-1, mixedDepth)
			}
		}
		failure += sumFailures(nodeCount, mixedDepth, nodeCount)
	}
	return -math.Log2(failure * float64(layout.GetStripeCount()))
}

// findMixedDepth returns the least depth at which two thirds of the holders are enough without exempt creators.
func findMixedDepth(layout *Layout) (depth int) {
	nodeCount := layout.GetNodeCount()
	uniform := newDrawnLayout(nodeCount, 0, nil)
	for nodeCount*uniform.GetThreshold(depth) > (nodeCount-(nodeCount-1)/3)*depth {
		depth++
	}
	return depth
}

// The figures are those of docs/guarantees.md. An attacker that schedules a round has at most n seeds, and each further
// scheduled round in a row multiplies that by the number of faulty tickets that it can expose.
func TestDrawnRingMeetsTheDocumentedBound(t *testing.T) {
	for _, nodeCount := range []int{101, 150, 600, 1000} {
		faultBound := (nodeCount - 1) / 3
		branchBits := math.Log2(float64(faultBound*(faultBound+1)) / float64(nodeCount-faultBound+1))
		for _, slowCount := range []int{0, nodeCount / 10, faultBound} {
			layout := newDrawnLayout(nodeCount, slowCount, nil)
			roundBits := computeFailureBits(t, layout) - math.Log2(float64(nodeCount))
			t.Logf("n=%d exempt=%d depth=%d: 2^-%.1f per round, %.1f bits less per further round",
				nodeCount, layout.GetExemptCount(), layout.GetMinDepth(), roundBits, branchBits)
			if roundBits < 41 || nodeCount >= 600 && roundBits > 44 || layout.GetExemptCount() != slowCount || branchBits > 7.4 {
				t.Error("expected at most 2^-41 per round, all slow creators exempt, and at most 7.4 bits less")
			}
		}
	}
}

// newDrawnConfig gives the last slowCount creators a tenth of the capacity of the others.
func newDrawnConfig(nodeCount, slowCount int) *genesis.Config {
	return testnetwork.New(nodeCount, nodeCount, func(file *genesis.File) {
		file.Model.Tensors[0].Shape = []int{40_000_000}
		for index := range slowCount {
			file.Members[nodeCount-1-index].CapacityMbit = 100
		}
	}).Config
}

func newDrawnLayout(nodeCount, slowCount int, table certificate.Table) *Layout {
	config := newDrawnConfig(nodeCount, slowCount)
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

// The bound of a depth from findMixedDepth on needs a uniform sample. Its number of exempt creators is then hypergeometric, and
// so is that of the creators with the lowest indexes, which are regular.
func TestDeepPrefixesSampleAllCreatorsUniformly(t *testing.T) {
	const nodeCount, slowCount, ringCount = 150, 40, 1500
	config := newDrawnConfig(nodeCount, slowCount)
	mixedDepth := findMixedDepth(newDrawnLayout(nodeCount, slowCount, nil))
	depths := []int{mixedDepth, mixedDepth + 20}
	var sums, squareSums [2][2]float64
	for seed := range ringCount {
		layout := NewRoundLayout(certificate.RoundContext{Config: config, Round: 100, Seed: signing.Hash{byte(seed), byte(seed >> 8)}})
		for depthIndex, depth := range depths {
			var counts [2]float64
			for rank, creator := range layout.GetOrder(seed % layout.GetStripeCount())[:depth] {
				if creator >= nodeCount-slowCount && rank < layout.regularDepth {
					t.Fatalf("seed %d: exempt creator %d has rank %d, expected at least %d", seed, creator, rank, layout.regularDepth)
				} else if creator >= nodeCount-slowCount {
					counts[0]++
				} else if creator < slowCount {
					counts[1]++
				}
			}
			for group, count := range counts {
				sums[depthIndex][group], squareSums[depthIndex][group] = sums[depthIndex][group]+count, squareSums[depthIndex][group]+count*count
			}
		}
	}
	for depthIndex, depth := range depths {
		const share = float64(slowCount) / nodeCount
		expectedMean := share * float64(depth)
		expectedVariance := expectedMean * (1 - share) * float64(nodeCount-depth) / (nodeCount - 1)
		for group, sum := range sums[depthIndex] {
			mean := sum / ringCount
			if variance := squareSums[depthIndex][group]/ringCount - mean*mean; math.Abs(mean-expectedMean) > 0.25 || math.Abs(variance/expectedVariance-1) > 0.15 {
				t.Errorf("depth %d, group %d: the mean is %.2f and the variance %.2f, expected %.2f and %.2f", depth, group, mean, variance, expectedMean, expectedVariance)
			}
		}
	}
}

func TestExemptCreatorsAddLittleToTheLoadUnderFFailures(t *testing.T) {
	getLoad := func(missingCount int) float64 {
		layout := newDrawnLayout(600, 0, buildTable(600, missingCount))
		// The last creators are regular.
		active, _ := layout.FindHolders(func(_ int, creator genesis.Creator) bool { return creator > 400 })
		clear(active[401:])
		if load := layout.ComputeLoad(active); math.Abs(load/layout.GetFaultyLoad()-1) > 0.15 {
			t.Errorf("%d missing: the plan has the load %v, and GetFaultyLoad is %v", missingCount, load, layout.GetFaultyLoad())
		}
		if !slices.IsSorted(layout.thresholds[layout.GetMinDepth():]) {
			t.Errorf("%d missing: the thresholds decrease: %v", missingCount, layout.thresholds)
		}
		return layout.ComputeLoad(active)
	}
	if load, uniformLoad := getLoad(120), getLoad(0); load > 1.15*uniformLoad {
		t.Errorf("the load is %v with 120 exempt creators, expected about the %v without any", load, uniformLoad)
	}
}

func TestVersion5KeepsExemptCreatorsLast(t *testing.T) {
	config := testnetwork.New(150, 150, func(file *genesis.File) {
		file.Settings.ProtocolVersion, file.Model.Tensors[0].Shape = 5, []int{40_000_000}
	}).Config
	layout := NewReferencedLayout(certificate.RoundContext{Config: config, Round: 100}, Reference{Config: config, Table: buildTable(150, 20)})
	for stripe := range layout.GetStripeCount() {
		if last := layout.GetOrder(stripe)[130:]; slices.Max(last) != 19 {
			t.Fatalf("the order of stripe %d ends with %v, expected creators 0 to 19", stripe, last)
		}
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
