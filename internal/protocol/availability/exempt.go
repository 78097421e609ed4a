package availability

import (
	"cmp"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// At most 1/absentDivisor of the creators are exempt for absence. They hold nothing until the lag has passed, even if they return.
const absentDivisor = 5

// Reference is the earlier round that determines the exempt creators of a drawn ring. Nobody could know the ring's seed in it.
// The zero value stands for the round's own config and no absence.
type Reference struct {
	Config *genesis.Config
	// Table is nil if that round precedes round 1.
	Table certificate.Table
}

// FindReferenceRound returns the number of round's Reference, which is 0 for the genesis config, or false if its layout needs none.
func FindReferenceRound(round certificate.RoundContext) (uint64, bool) {
	lag := max(round.Config.Settings.HolderWarmupRounds, 2)
	return round.Round - min(lag, round.Round), round.Config.Settings.Has(genesis.RuleCapacities) && isRingDrawn(round)
}

// selectExempt returns at most f creators: those that were missing, and the slowest ones, as far as that shortens the transfer.
func selectExempt(config *genesis.Config, reference Reference, key thresholdKey) (exempt []genesis.Creator) {
	earlier := cmp.Or(reference.Config, config)
	capacities := listCapacities(config, earlier)
	var present []genesis.Creator
	for creator, participant := range config.FullNodes {
		if int(participant) < len(reference.Table) && reference.Table[participant].Kind == certificate.Missing && earlier.Weight(participant) > 0 {
			exempt = append(exempt, genesis.Creator(creator))
		}
	}
	// More than f were missing for another reason than their nodes' absence, such as a pause.
	if len(exempt) > config.FaultBound() {
		exempt = nil
	}
	exempt = exempt[:min(len(exempt), key.nodeCount/absentDivisor)]
	for creator := range genesis.Creator(len(capacities)) {
		if !slices.Contains(exempt, creator) {
			present = append(present, creator)
		}
	}
	slices.SortStableFunc(present, func(a, b genesis.Creator) int { return cmp.Compare(capacities[a], capacities[b]) })
	bestCount, bestLoad := 0, math.Inf(1)
	for slowCount, slowest := range present[:config.FaultBound()-len(exempt)+1] {
		key.exemptCount = len(exempt) + slowCount
		// One of the stripes is the audit stripe.
		stripeCount := (computeUnanimousDepth(key)*key.stripeCount-1)/(key.nodeCount-key.exemptCount) + 2
		if load := float64(stripeCount) / capacities[slowest]; load < bestLoad {
			bestCount, bestLoad = slowCount, load
		}
	}
	return append(exempt, present[:bestCount]...)
}

// interleaveExempt makes each order, from mixedDepth on, a uniform sample of all creators, to which uniformThresholds apply. Those are
// far lower than the thresholds without the exempt creators, which allow for all f faulty ones among fewer (journal/exempt-substitutes.md).
//
// Filling the ring's regular and exempt positions with a stripe's regular and exempt order gives a uniform permutation, because the
// three are independent. Its first mixedDepth creators are then reordered so that the regular ones come first.
func (l *Layout) interleaveExempt(uniformThresholds []int) {
	nodeCount, regularCount := l.GetNodeCount(), len(l.regular)
	// mixedDepth is the least depth that is enough if f creators fail, evenly spread.
	mixedDepth := findMinDepth(uniformThresholds)
	for nodeCount*uniformThresholds[mixedDepth] > (nodeCount-(nodeCount-1)/3)*mixedDepth {
		mixedDepth++
	}
	isExempt := make([]bool, nodeCount)
	for position, creator := range l.ring {
		isExempt[position] = l.GetRank(0, creator) >= regularCount
	}
	l.regularDepth = 0
	for _, value := range isExempt[:mixedDepth] {
		if !value {
			l.regularDepth++
		}
	}
	// The two ranges of depths divide the probability bound by the number of holders that may be missing, which is below mixedSlack
	// in the first. The threshold of mixedDepth is safe for every shorter prefix too.
	thresholds, mixedSlack := slices.Clone(uniformThresholds), mixedDepth-uniformThresholds[mixedDepth]
	for depth := range mixedDepth {
		isExempt[depth] = depth >= l.regularDepth
		regularDepth := min(depth, l.regularDepth)
		thresholds[depth] = min(depth-min(regularDepth-l.thresholds[regularDepth], mixedSlack-1), thresholds[mixedDepth])
	}
	l.thresholds, l.minDepth = thresholds, findMinDepth(thresholds)
	orders := make([][]genesis.Creator, l.GetStripeCount())
	for stripe, order := range l.orders {
		start := regularCount + stripe*(nodeCount-regularCount)/len(orders)
		regular, exempt := order[:regularCount], slices.Concat(order[start:], order[regularCount:start])
		for _, takesExempt := range isExempt {
			source := &regular
			if takesExempt {
				source = &exempt
			}
			orders[stripe], *source = append(orders[stripe], (*source)[0]), (*source)[1:]
		}
	}
	l.setOrders(orders)
}
