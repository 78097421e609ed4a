// Package simulation runs the production replicas of a whole network in one goroutine, on the simulated clock, links and
// disks of package simnet. Only the bytes of payloads and models are missing: their sizes and hashes stand for them.
//
// Run executes a Plan, which injects faults, heals them, and checks every step against the promises. RunScenario executes a
// scenario file and returns its report. A seed replays either exactly.
package simulation

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/voting"
	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
	"github.com/jinhollow/jinhollow/signing"
)

// Plan determines a run. Labs and nodes are numbered as participants; the full nodes come first.
type Plan struct {
	Seed          uint64
	FullNodeCount int
	Labs          []LabKind
	StripeCount   int
	// FragmentCount is 1 if it is 0.
	FragmentCount int
	RoundCount    uint64
	Period        time.Duration
	// MaxLatency bounds the one-way latency of a link.
	MaxLatency time.Duration
	// Byzantine maps a node to its kind in package byzantine.
	Byzantine map[int]string
	// Faults end by HealAt, except those of kind Stop.
	Faults []Fault
	// Until HealAt a message is delayed by up to MaxExtraDelay with probability DelayProbability.
	HealAt, MaxExtraDelay time.Duration
	DelayProbability      float64
	// Amendments are approved by all full nodes and submitted in round 1.
	Amendments []string
	// TargetsRanks moves the faults that count against the fault bound to the best-ranked nodes of round 1's first wave.
	TargetsRanks bool
	// IsBombTimed releases each fork bomb as the honest nodes cut.
	IsBombTimed bool
}

// LabKind is how a lab publishes.
type LabKind uint8

// The kinds of lab.
const (
	Honest      LabKind = iota
	Absent              // publishes nothing
	Borderline          // publishes at the deadline
	HalfRefused         // about half of the receivers refuse its payload
	Poisoner            // every honest receiver refuses its payload
	Withholder          // publishes only a header
	Late                // publishes once every honest node's deadline has passed
	Equivocator         // publishes a second header at a random time
	labKindCount
	// AtCut publishes to five nodes at the first cut, so that the cuts differ.
	AtCut
)

// FaultKind is a fault of honest nodes or of the network.
type FaultKind uint8

// The kinds of fault. Only Stop and Wipe count against the fault bound.
const (
	Partition FaultKind = iota // closes the links between Nodes and the rest
	Blackhole                  // keeps those links open, but holds their messages
	Pause
	PowerLoss // drops unsynced WAL records
	DiskError // fails every write
	Stop      // for the rest of the run
	Wipe      // a power loss that empties the disk; the node then only observes
)

// Trigger starts a Fault instead of its time.
type Trigger uint8

// The triggers. Each fires once, in round 1, unless HealAt has passed.
const (
	AtTime Trigger = iota
	AtFirstCut
	AtFirstTable
	AtFirstDecision
)

// Fault affects Nodes from Start, or from its Trigger, for Duration or until HealAt.
type Fault struct {
	Kind            FaultKind
	Nodes           []int
	Trigger         Trigger
	Start, Duration time.Duration
}

func choose[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit) + 1))
}

// NewPlan draws the Plan of seed. If fullNodeCount is 0 it draws that too, from 4 to 31.
func NewPlan(seed uint64, fullNodeCount int) Plan {
	random := rand.New(rand.NewPCG(seed, 1))
	if fullNodeCount == 0 {
		// Small networks reach the rare schedules most cheaply.
		fullNodeCount = 4 + random.IntN(choose(random, 4, 4, 7, 10, 10, 28))
	}
	plan := Plan{
		Seed: seed, FullNodeCount: fullNodeCount, Labs: make([]LabKind, fullNodeCount+random.IntN(6)),
		StripeCount: choose(random, 1, 1, 2, 4, 16), RoundCount: 1, Period: choose(random, 20*time.Second, 2*time.Minute),
		MaxLatency: choose(random, 2*time.Millisecond, 50*time.Millisecond, 150*time.Millisecond), Byzantine: map[int]string{},
	}
	plan.StripeCount = min(plan.StripeCount, fullNodeCount)
	for range choose(random, 0, 1, 3, len(plan.Labs)) {
		plan.Labs[random.IntN(len(plan.Labs))] = LabKind(random.IntN(int(labKindCount)))
	}
	budget := (fullNodeCount - 1) / 3
	if !plan.isLarge() && random.IntN(4) == 0 {
		plan.RoundCount = 2
		if random.IntN(2) == 0 {
			budget = plan.drawAmendments(random)
		}
	}
	if random.IntN(3) > 0 {
		plan.drawFaults(random)
	}
	if random.IntN(4) == 0 {
		budget = random.IntN(budget + 1)
	}
	faultyNodes := random.Perm(fullNodeCount)[:budget]
	if plan.isLarge() {
		stoppedCount := budget * choose(random, 0, 4, 7, 7, 7, 8) / 8
		plan.Faults, faultyNodes = append(plan.Faults, Fault{Kind: Stop, Nodes: faultyNodes[:stoppedCount]}), faultyNodes[stoppedCount:]
	}
	plan.drawFaultyNodes(random, faultyNodes)
	plan.drawTargetedAttack(rand.New(rand.NewPCG(seed, 3)))
	plan.drawDiskError(rand.New(rand.NewPCG(seed, 4)))
	return plan
}

// drawTargetedAttack has its own source, so that a new attack changes no other part of a seed's plan.
func (p *Plan) drawTargetedAttack(random *rand.Rand) {
	p.IsBombTimed = random.IntN(2) == 0
	replacement := ""
	switch random.IntN(16) {
	case 0, 1, 2:
		p.TargetsRanks = true
		p.Labs = append(p.Labs, AtCut)
	case 3:
		replacement, p.IsBombTimed = byzantine.ForkBomb, true
	case 4:
		replacement = byzantine.RepeatMessages
	}
	for node, kind := range p.Byzantine {
		p.Byzantine[node] = cmp.Or(replacement, kind)
	}
}

// drawDiskError has its own source too.
func (p *Plan) drawDiskError(random *rand.Rand) {
	if p.HealAt == 0 || p.isLarge() || random.IntN(6) > 0 {
		return
	}
	p.Faults = append(p.Faults, Fault{
		Kind: DiskError, Nodes: random.Perm(p.FullNodeCount)[:1+random.IntN(p.FullNodeCount)],
		Trigger: choose(random, AtTime, AtFirstCut, AtFirstTable, AtFirstDecision),
		Start:   drawDuration(random, p.HealAt), Duration: drawDuration(random, 10*time.Second),
	})
}

// resolveTargets returns the plan with TargetsRanks applied to the network of config.
func (p Plan) resolveTargets(config *genesis.Config) Plan {
	if !p.TargetsRanks {
		return p
	}
	ranks, nextRank := voting.ComputeRanks(certificate.NewFirstRoundContext(config), 0), 0
	takeBestRanked := func() int {
		nextRank++
		return slices.Index(ranks, nextRank-1)
	}
	p.Faults = slices.Clone(p.Faults)
	for index, fault := range p.Faults {
		if fault.Kind >= Stop {
			p.Faults[index].Nodes = nil
			for range fault.Nodes {
				p.Faults[index].Nodes = append(p.Faults[index].Nodes, takeBestRanked())
			}
		}
	}
	kinds := p.Byzantine
	p.Byzantine = map[int]string{}
	for _, node := range slices.Sorted(maps.Keys(kinds)) {
		p.Byzantine[takeBestRanked()] = kinds[node]
	}
	return p
}

// buildAdversary returns the Spec of the nodes of one Byzantine kind. keys is indexed by node.
func (p *Plan) buildAdversary(kind string, keys []*signing.PrivateKey) byzantine.Spec {
	spec := byzantine.Spec{
		Kind: kind, Seed: p.Seed, Colluders: map[genesis.Participant]*signing.PrivateKey{}, IsTimedToCuts: p.IsBombTimed,
	}
	for node, other := range p.Byzantine {
		if other == kind {
			spec.Colluders[genesis.Participant(node)] = keys[node]
		}
	}
	if kind == byzantine.ForkBomb {
		spec.Branches = 8 * len(spec.Colluders)
	}
	return spec
}

// isLarge selects cheaper plans, because the cost of a seed grows with the cube of
// the running nodes: one round, a short publishing window, and often stopped
// nodes in place of Byzantine ones.
func (p *Plan) isLarge() bool { return p.FullNodeCount > 31 }

// drawAmendments returns the fault bound of the smallest roster that can result.
func (p *Plan) drawAmendments(random *rand.Rand) int {
	smallestCount := p.FullNodeCount
	for range 1 + random.IntN(2) {
		amendment := formatSettingChange(1 + random.IntN(3))
		switch kind := random.IntN(4); {
		case kind == 0 && len(p.Labs) > p.FullNodeCount:
			amendment = formatPromotion(len(p.Labs) - 1)
		case kind < 3 && p.FullNodeCount > max(4, p.StripeCount):
			amendment, smallestCount = formatDeparture(choose(random, "remove", "demote"), random.IntN(p.FullNodeCount)), p.FullNodeCount-1
		}
		p.Amendments = append(p.Amendments, amendment)
	}
	return (smallestCount - 1) / 3
}

func (p *Plan) drawFaults(random *rand.Rand) {
	p.HealAt = p.Period/2 + drawDuration(random, p.Period+30*time.Second)
	if random.IntN(2) == 0 {
		p.MaxExtraDelay, p.DelayProbability = choose(random, time.Second, 4*time.Second, 15*time.Second), choose(random, 0.05, 0.3, 1)
	}
	for range random.IntN(5) {
		fault := Fault{
			Kind: choose(random, Partition, Blackhole, Pause, PowerLoss), Nodes: random.Perm(p.FullNodeCount),
			Trigger: choose(random, AtTime, AtTime, AtFirstCut, AtFirstTable, AtFirstDecision),
			Start:   drawDuration(random, p.HealAt), Duration: drawDuration(random, choose(random, time.Second, 10*time.Second, p.Period)),
		}
		if fault.Kind != PowerLoss || random.IntN(2) == 0 {
			fault.Nodes = fault.Nodes[:1+random.IntN(p.FullNodeCount-1)]
		}
		p.Faults = append(p.Faults, fault)
	}
}

func (p *Plan) drawFaultyNodes(random *rand.Rand, nodes []int) {
	kinds := []string{
		byzantine.Silent, byzantine.Fork, byzantine.ForkBomb, byzantine.EventFlood, byzantine.SplitVotes, byzantine.Frame,
		byzantine.Fork, byzantine.SplitVotes, byzantine.SplitVotes, "",
	}
	isMixed, kind := random.IntN(3) == 0, choose(random, kinds...)
	// A flood costs about 30 times as much to simulate, and more with a long period.
	allowsFlood, floodCount := p.Period < time.Minute && random.IntN(3) == 0, 0
	for _, node := range nodes {
		if isMixed {
			kind = choose(random, kinds...)
		}
		if kind == byzantine.EventFlood {
			if floodCount++; !allowsFlood || floodCount > 10 {
				kind = byzantine.SplitVotes
			}
		}
		if kind != "" {
			p.Byzantine[node] = kind
			continue
		}
		p.Faults = append(p.Faults, Fault{
			Kind: choose(random, Stop, Stop, Wipe), Nodes: []int{node}, Trigger: choose(random, AtTime, AtFirstCut),
			Start: drawDuration(random, p.HealAt), Duration: drawDuration(random, 5*time.Second),
		})
	}
}

// isSynchronous reports whether only faults within the fault bound occur, so that every timely honest update must be accepted.
func (p *Plan) isSynchronous() bool {
	return p.DelayProbability == 0 && !slices.ContainsFunc(p.Faults, func(fault Fault) bool { return fault.Kind < Stop })
}
