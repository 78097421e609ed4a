// Package voting derives the virtual vote of each witness from the DAG, and the
// decisions from the votes. Every vote is a pure function of the witness's
// hash, and is computed once, when the witness is admitted.
package voting

import (
	"bytes"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

// Evaluator holds the votes of one Graph.
type Evaluator struct {
	graph   *dag.Graph
	counter *cutCounter
	quorum  int
	// votes is indexed by Event.Index. It holds the estimate of a witness of an
	// even layer, and what a witness of an odd layer strongly sees.
	votes   []*lattice.Vector
	ranks   map[int][]int // by wave, then creator
	waves   []*wave
	decided *lattice.Builder

	builder, ownView *lattice.Builder
	collected        []*lattice.Vector
}

// wave holds the vote of the first admitted confirm witness of each creator.
type wave struct {
	hasConfirmed lattice.CreatorSet
	confirms     []*lattice.Vector
	talliedCount int
}

// NewEvaluator returns an Evaluator for a Graph that has no witness yet.
func NewEvaluator(graph *dag.Graph, layout *availability.Layout) *Evaluator {
	space := graph.Space
	e := &Evaluator{
		graph: graph, counter: newCutCounter(layout, graph), quorum: graph.Config.Quorum(), ranks: map[int][]int{},
		decided: space.NewBuilder(), builder: space.NewBuilder(), ownView: space.NewBuilder(),
	}
	for slot := range space.GetSlotCount() {
		e.decided.Set(slot, lattice.Value{Level: lattice.Undefined})
	}
	return e
}

// Vote returns the estimate of a witness of an even layer, or what a witness of an odd layer strongly sees.
func (e *Evaluator) Vote(witness *dag.Event) *lattice.Vector { return e.votes[witness.Index] }

// AddWitness computes the vote of a witness. The caller adds witnesses in order of admission.
func (e *Evaluator) AddWitness(witness *dag.Event, frontier dag.Frontier) {
	e.votes = append(e.votes, make([]*lattice.Vector, int(witness.Index)+1-len(e.votes))...)
	switch layer := witness.GetLayerCount() - 1; {
	case layer == 0:
		e.votes[witness.Index] = e.computeCut(witness, frontier)
	case layer%2 == 0:
		e.votes[witness.Index] = e.computeEstimate(witness, frontier, layer)
	default:
		strong := e.graph.Space.FindMajority(e.collectVotes(frontier, layer-1), e.quorum)
		e.votes[witness.Index] = strong
		if layer/2 == len(e.waves) {
			e.waves = append(e.waves, &wave{hasConfirmed: lattice.NewCreatorSet(len(frontier))})
		}
		if wave := e.waves[layer/2]; !wave.hasConfirmed.Has(witness.Creator) {
			wave.hasConfirmed.Add(witness.Creator)
			wave.confirms = append(wave.confirms, strong)
		}
	}
}

// collectVotes returns the votes of the witnesses of layer that frontier sees,
// except that of a witness under evaluation. The next call overwrites the result.
func (e *Evaluator) collectVotes(frontier dag.Frontier, layer int) []*lattice.Vector {
	e.collected = e.collected[:0]
	for _, event := range frontier {
		if witness := event.GetWitness(layer); witness != nil && e.Vote(witness) != nil {
			e.collected = append(e.collected, e.Vote(witness))
		}
	}
	return e.collected
}

// joinCuts sets e.builder to the join of the estimates of the cuts that frontier sees.
func (e *Evaluator) joinCuts(frontier dag.Frontier) {
	e.builder.Reset()
	for _, estimate := range e.collectVotes(frontier, 0) {
		e.builder.Join(estimate)
	}
}

func (e *Evaluator) computeCut(cut *dag.Event, frontier dag.Frontier) *lattice.Vector {
	e.joinCuts(frontier)
	// A slot that a seen cut accepts needs no count: this cut's view has the same header, or a conflict.
	unproven := cut.View.AtLeast(lattice.Accept).Without(cut.View.AtLeast(lattice.Equivocation), e.builder.AtLeast(lattice.Accept))
	unproven = unproven.Intersect(e.graph.GetEligible())
	e.ownView.Reset()
	e.ownView.Join(cut.View)
	// The WAL of an earlier version holds witnesses whose votes must not change.
	approvalThreshold := 0
	if e.graph.Config.Settings.Has(genesis.RuleApprovals) {
		approvalThreshold = GetApprovalThreshold(len(frontier))
	}
	unaccepted := unproven.Without(findAcceptable(e.counter, frontier, unproven, approvalThreshold))
	e.ownView.Reject(unaccepted)
	if e.graph.Config.Settings.Has(genesis.RuleLateIsMissing) {
		for slot := range findLate(frontier, unaccepted.Without(e.builder.AtLeast(lattice.Rejected)), e.graph.Config.FaultBound()).All() {
			e.ownView.Set(slot, lattice.Value{Level: lattice.Missing})
		}
	}
	if exponent := findPeriodExponent(frontier, e.graph.Config.FaultBound()); exponent > 0 {
		e.ownView.Set(e.graph.Space.GetPeriodSlot(), lattice.Value{Level: lattice.Accept, Variant: exponent})
	}
	e.builder.Join(e.ownView.Freeze())
	return e.builder.Freeze()
}

// findPeriodExponent returns the greatest exponent that more than faultBound of the requests that frontier sees reach.
func findPeriodExponent(frontier dag.Frontier, faultBound int) int {
	var requestCounts [certificate.MaxPeriodExponent + 1]int
	for _, event := range frontier {
		requestCounts[event.GetPeriodRequest()]++
	}
	for exponent, count := certificate.MaxPeriodExponent, 0; exponent > 0; exponent-- {
		if count += requestCounts[exponent]; count > faultBound {
			return exponent
		}
	}
	return 0
}

// findLate returns those of slots whose header is in the view of at most faultBound of the deadline events that frontier sees.
func findLate(frontier dag.Frontier, slots lattice.Bits, faultBound int) lattice.Bits {
	late := slots.Clone()
	for index, word := range slots {
		var counts lattice.Counter
		for creator := 0; word != 0 && creator < len(frontier); creator++ {
			if event := frontier[creator].GetDeadlineEvent(); event != nil {
				counts.Add(event.View.AtLeast(lattice.Accept)[index] & word)
			}
			if creator%32 == 0 {
				word &^= counts.AtLeast(faultBound + 1)
			}
		}
		late[index] &^= counts.AtLeast(faultBound + 1)
	}
	return late
}

func (e *Evaluator) computeEstimate(witness *dag.Event, frontier dag.Frontier, layer int) *lattice.Vector {
	// Rule 1: copy the best-ranked witness of this layer.
	if leader := e.FindLeader(frontier, layer); leader != witness {
		return e.Vote(leader)
	}
	// Rule 3, overridden by rule 2: the join of the cuts, unless a confirm witness strongly sees a value.
	e.joinCuts(frontier)
	e.builder.OverlayAll(e.collectVotes(frontier, layer-1))
	return e.builder.Freeze()
}

// FindLeader returns the best-ranked witness of an estimate layer that frontier sees, or nil.
func (e *Evaluator) FindLeader(frontier dag.Frontier, layer int) *dag.Event {
	ranks := e.GetRanks(layer)
	var leader *dag.Event
	for creator, event := range frontier {
		if witness := event.GetWitness(layer); witness != nil && (leader == nil || ranks[creator] < ranks[leader.Creator]) {
			leader = witness
		}
	}
	return leader
}

// GetRanks returns each creator's rank in estimate layer 2w+2. Rank 0 is the best.
func (e *Evaluator) GetRanks(layer int) []int {
	waveIndex := layer/2 - 1
	if e.ranks[waveIndex] == nil {
		e.ranks[waveIndex] = ComputeRanks(e.graph.RoundContext, waveIndex)
	}
	return e.ranks[waveIndex]
}

// ComputeRanks returns the rank of each creator in a wave.
func ComputeRanks(context certificate.RoundContext, waveIndex int) []int {
	config := context.Config
	// The previous digest covers this round's seed, so nobody knows the ranks more than a round ahead.
	prefix := signing.NewMessage("rank-v2", config.NetworkID).Hash(context.PreviousDigest)
	if !config.Settings.Has(genesis.RuleSeed) {
		prefix = signing.NewMessage("rank", config.NetworkID)
	}
	keys, order := make([]signing.Hash, len(config.FullNodes)), make([]genesis.Creator, len(config.FullNodes))
	for creator := range genesis.Creator(len(keys)) {
		keys[creator] = prefix.Uint64(context.Round).Uint32(uint32(waveIndex)).Uint32(uint32(creator)).Digest()
		order[creator] = creator
	}
	slices.SortFunc(order, func(first, second genesis.Creator) int { return bytes.Compare(keys[first][:], keys[second][:]) })
	ranks := make([]int, len(order))
	for rank, creator := range order {
		ranks[creator] = rank
	}
	return ranks
}

// IsSettled reports whether waiting cannot improve a confirm witness with this
// frontier, which sees a quorum of estimateLayer: every undecided slot has a
// strong value or cannot get one.
func (e *Evaluator) IsSettled(frontier dag.Frontier, estimateLayer int) bool {
	estimates := e.collectVotes(frontier, estimateLayer)
	unseenCount := len(frontier) - len(estimates)
	withoutStrong := e.graph.Space.FindMajority(estimates, e.quorum).GetUndefinedSlots()
	withoutChance := e.graph.Space.FindMajority(estimates, e.quorum-unseenCount).GetUndefinedSlots()
	open := withoutStrong.Without(withoutChance)
	return open.Without(e.GetDecided().GetUndefinedSlots()).Count() == open.Count()
}

// GetDecided returns the decisions so far. An undecided slot is Undefined. The Evaluator updates the result in place.
func (e *Evaluator) GetDecided() *lattice.Builder {
	for _, wave := range e.waves {
		if count := len(wave.confirms); count >= e.quorum && count > wave.talliedCount && !e.decided.GetUndefinedSlots().IsEmpty() {
			wave.talliedCount = count
			e.decided.Overlay(e.graph.Space.FindMajority(wave.confirms, e.quorum))
		}
	}
	return e.decided
}

// BuildDecision returns the round's Decision, without signatures, once every slot is decided.
func (e *Evaluator) BuildDecision() (certificate.Decision, bool) {
	decided, graph := e.GetDecided(), e.graph
	if !decided.GetUndefinedSlots().IsEmpty() {
		return certificate.Decision{}, false
	}
	amendment := ""
	if value := decided.Get(graph.Space.GetChangeSlot()); value.Level == lattice.Accept {
		amendment = graph.GetChange(value.Variant).Amendment
	}
	var ticketOutput signing.Hash
	if value := decided.Get(graph.Space.GetSeedSlot()); value.Level == lattice.Accept {
		ticketOutput = graph.GetTicketOutput(value.Variant)
	}
	var registrations []certificate.Registration
	for participant := range genesis.Participant(len(graph.Config.Members)) {
		if registration, isNamed := graph.FindRegistration(&decided.Vector, participant); isNamed {
			registrations = append(registrations, registration)
		}
	}
	periodExponent := uint8(decided.Get(graph.Space.GetPeriodSlot()).Variant)
	return graph.NewDecisionWithPeriod(e.BuildTable(&decided.Vector), amendment, ticketOutput, periodExponent, registrations), true
}

// BuildTable returns the table of values, in which no slot is Undefined.
func (e *Evaluator) BuildTable(values *lattice.Vector) certificate.Table {
	graph := e.graph
	table := make(certificate.Table, len(graph.Config.Members))
	var accepted []certificate.Header
	for slot := range lattice.Slot(len(table)) {
		participant, value := genesis.Participant(slot), values.Get(slot)
		table[slot].Kind = certificate.Kind(value.Level)
		if value.Level == lattice.Accept {
			accepted = append(accepted, graph.GetHeaders(participant)[value.Variant])
		} else if graph.Config.IsActive(participant) && !graph.IsEligible(participant) {
			table[slot].Kind = certificate.Banned
		}
	}
	graph.SetAccepts(table, accepted)
	return table
}
