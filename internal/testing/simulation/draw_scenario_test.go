package simulation

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/testing/attack"
	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// drawnScenario is a random scenario within the assumptions of promise 4: at no time are more than f full nodes
// Byzantine, down, cut off, recovering or slow. It is text, so jinhollow simulate and localnet can replay it.
type drawnScenario struct {
	// network is a scenario of its own, without adversaries and faults.
	network, attacks, faults strings.Builder

	random                     *rand.Rand
	fullNodeCount, labCount    int
	roundCount, byzantineCount int
	period                     time.Duration
	// isLoaded is set if updates have their true size, so that the links limit a round.
	isLoaded bool
	// spareNodes are the full nodes that may still fail, and honestLabs those that are no adversary, in random order.
	spareNodes, honestLabs []int
	// absentLabs publish in no round.
	absentLabs []int
	// dependentFaultRounds holds, by fault number from 1, the round of each fault with TriggerPublish whose nodes are
	// all in absentLabs or targets of an earlier fault. Only a run shows whether one of them recovers in time to publish.
	dependentFaultRounds map[int]int
	dependentFaultNodes  map[int][]int
	// needsSeveralStripes is set if an adversary cannot act on a single stripe.
	needsSeveralStripes bool
	// attackKinds are those of all adversaries.
	attackKinds []string
	// maxAddedTime, if not 0, bounds what the adversaries add to each round.
	maxAddedTime time.Duration
}

func formatNodes(nodes []int) string {
	return scenario.FormatIndexes(slices.Sorted(slices.Values(nodes)))
}

// drawScenario draws the scenario of seed. If fullNodeCount is 0 it draws that too, from 4 to 31.
func drawScenario(seed uint64, fullNodeCount int) *drawnScenario {
	random := rand.New(rand.NewPCG(seed, 5))
	d := &drawnScenario{random: random, fullNodeCount: fullNodeCount, roundCount: choose(random, 3, 3, 3, 4), isLoaded: random.IntN(16) == 0}
	if fullNodeCount == 0 {
		if d.fullNodeCount = 4 + random.IntN(choose(random, 4, 4, 7, 7, 7, 10, 10, 28)); d.isLoaded {
			d.fullNodeCount = 4 + random.IntN(7)
		}
	}
	parameterCount := choose(random, 20_000, 20_000, 500_000)
	d.labCount, d.period = d.fullNodeCount+random.IntN(6), choose(random, 40*time.Second, 2*time.Minute)
	if d.isLoaded {
		parameterCount, d.period = 40_000_000, 2*time.Minute
		d.labCount += 15 + random.IntN(40)
	}
	// With 1 bit, even a small roster has drawn holders. That is safe only with at most one Byzantine node.
	const oneAdversary, faultyLabs, flood = 0, 1, 6
	class, securityBits := random.IntN(6), 0
	if seed%64 == 0 && !d.isLoaded {
		class = flood
	}
	if class == faultyLabs && !d.isLoaded {
		d.labCount += random.IntN(40)
	}
	if class <= faultyLabs {
		securityBits = random.IntN(2)
	}
	d.spareNodes, d.honestLabs = random.Perm(d.fullNodeCount)[:(d.fullNodeCount-1)/3], random.Perm(d.labCount)
	fmt.Fprintf(&d.network, "seed = %d\nlabs = %d\nfull_nodes = %d\nrounds = %d\n", seed, d.labCount, d.fullNodeCount, d.roundCount)
	fmt.Fprintf(&d.network, "genesis = {round_period = '%v', stripes = %d, holder_security_bits = %d, holder_warmup_rounds = 0}\n",
		d.period, min(choose(random, 0, 4, 16, 16), d.fullNodeCount), securityBits)
	fmt.Fprintf(&d.network, "model = {parameters = %d, trainer = 'synthetic'}\n", parameterCount)
	d.drawEvenLinks()
	switch class {
	case oneAdversary:
		d.drawOneAdversary()
		d.drawPublishTimes()
	case faultyLabs:
		d.maxAddedTime = maxTimeAddedByLabs
		choose(random, d.drawFaultyLabs, d.drawDelayingLabs)((d.labCount - 1) / 3)
		d.drawPublishTimes()
	case flood:
		d.drawFloodAtDeadline()
	default:
		d.drawUnevenHosts()
		d.drawFaultyNodes(choose(random, 0, random.IntN(len(d.spareNodes)+1), len(d.spareNodes)))
		d.drawFaultyLabs(choose(random, 0, 0, 1, random.IntN((d.labCount+2)/3)))
		d.drawPublishTimes()
		choose(random, d.drawRollingRestart, d.drawOutages, d.drawOutages)()
	}
	return d
}

// drawFragmentSettings gives half of the seeds several fragments. It has its own random stream, so they draw the same otherwise.
func drawFragmentSettings(seed uint64) (fragmentCount, resultBits int) {
	random := rand.New(rand.NewPCG(seed, 6))
	return choose(random, 1, 1, 1, 2, 3, 8), choose(random, 2, 4)
}

// setFragments keeps the size of the whole model, which a node with an empty disk must download. A loaded scenario
// stays unsplit, because its links would no longer limit a round of one fragment.
func (d *drawnScenario) setFragments(fragmentCount, resultBits int) {
	if fragmentCount > 1 && !d.isLoaded {
		d.editNetwork("genesis = {", fmt.Sprintf("genesis = {fragment_count = %d, result_bits = %d, ", fragmentCount, resultBits))
		d.ensureSeveralStripes()
	}
}

func (d *drawnScenario) editNetwork(original, replacement string) {
	text := strings.Replace(d.network.String(), original, replacement, 1)
	d.network.Reset()
	d.network.WriteString(text)
}

func (d *drawnScenario) getText() string {
	return d.network.String() + d.attacks.String() + d.faults.String()
}

func (d *drawnScenario) addLink(nodes string, uploadMbit, downloadMbit float64, extraKeys string) {
	fmt.Fprintf(&d.network, "[[link]]\nnodes = '%s'\nupload_mbit = %.4g\ndownload_mbit = %.4g\n%s",
		nodes, uploadMbit, downloadMbit, extraKeys)
}

func (d *drawnScenario) drawEvenLinks() {
	d.addLink("full", 1000, 1000, "")
	d.addLink("light", choose(d.random, 20.0, 50, 100), 100, "inbound = false\n")
	roundTrips := choose(d.random, [2]string{"4ms", "4ms"}, [2]string{"30ms", "100ms"}, [2]string{"100ms", "300ms"})
	fmt.Fprintf(&d.network, "[[link]]\nround_trip = '%s'\n[[link]]\nnodes = '40%% of all'\nround_trip = '%s'\n", roundTrips[0], roundTrips[1])
	d.network.WriteString("[[host]]\nfalse_refusal_rate = 0\n")
}

// takeSpareNodes returns count full nodes that then count against the fault bound.
func (d *drawnScenario) takeSpareNodes(count int) (nodes []int) {
	nodes, d.spareNodes = d.spareNodes[:count], d.spareNodes[count:]
	return nodes
}

func (d *drawnScenario) drawUnevenHosts() {
	random := d.random
	if random.IntN(2) == 0 {
		d.addLink("full", 1000, 1000, "sigma = 0.5\n[[link]]\nnodes = '20% of full'\nupload_ratio = 0.5\n")
	}
	if random.IntN(4) == 0 || d.isLoaded && random.IntN(3) > 0 {
		d.addLink(formatNodes(d.takeSpareNodes(choose(random, 1, 1+random.IntN(len(d.spareNodes))))), choose(random, 20.0, 50, 100, 200), 1000, "")
	}
	if random.IntN(3) == 0 {
		d.addLink("20% of light", choose(random, 5.0, 10), 50, "")
	}
	if random.IntN(2) == 0 {
		d.network.WriteString("[[host]]\ncapacity_mbit = 1000\n")
	}
	lossPercent, hasBBR := choose(random, 0, 0, 0.1, 1), random.IntN(2) == 0
	fmt.Fprintf(&d.network, "[[link]]\nloss_percent = %v\nbbr = %t\n", lossPercent, hasBBR)
	for _, speed := range [...]float64{0.25, 4} {
		fmt.Fprintf(&d.network, "[[host]]\nnodes = '%d%%#%v of all'\ncpu_speed = %v\n", choose(random, 0, 30), speed, speed)
	}
}

// attackScope holds the rounds of an adversary, and its line of TOML for the victims.
type attackScope struct{ rounds, victimsLine string }

func (d *drawnScenario) drawAttackScope() attackScope {
	return attackScope{choose(d.random, "all", "2-"), choose(d.random, "", "victims = '30% of all'\n")}
}

func (d *drawnScenario) addAdversary(kind string, nodes []int) {
	d.addScopedAdversary(kind, nodes, d.drawAttackScope())
}

func (d *drawnScenario) addScopedAdversary(kind string, nodes []int, scope attackScope) {
	d.attackKinds = append(d.attackKinds, kind)
	if kind == byzantine.Frame && scope.victimsLine != "" { // It forges events, so it needs a victim among the other full nodes.
		scope.victimsLine = fmt.Sprintf("victims = '%d of full'\n", len(nodes)+1)
	}
	d.honestLabs = slices.DeleteFunc(d.honestLabs, func(lab int) bool { return slices.Contains(nodes, lab) })
	fmt.Fprintf(&d.attacks, "[[adversary]]\nkind = '%s'\nnodes = '%s'\nrounds = '%s'\n%s",
		kind, formatNodes(nodes), scope.rounds, scope.victimsLine)
}

// drawNodeKind favours mutate_messages, of which each run tries only a few mutations.
func (d *drawnScenario) drawNodeKind() string {
	kind := choose(d.random, slices.Concat(scenario.FullNodeAdversaryKinds, slices.Repeat([]string{scenario.AdversaryMutateMessages}, 4))...)
	// A flood costs about 30 times as much to simulate.
	if (kind == byzantine.EventFlood || kind == byzantine.RepeatMessages) && d.random.IntN(4) > 0 {
		return d.drawNodeKind()
	}
	return kind
}

// drawLabKind takes two kinds for all attacks on the values, which the simulator does not tell apart.
func (d *drawnScenario) drawLabKind() string {
	kinds := slices.DeleteFunc(slices.Clone(scenario.LabAdversaryKinds), func(kind string) bool { return slices.Contains(attack.ListKinds(), kind) })
	return choose(d.random, append(kinds, "sign_flip", "borderline")...)
}

// addAdversaries splits nodes among one to three kinds.
func (d *drawnScenario) addAdversaries(nodes []int, drawKind func() string) {
	if len(nodes) == 0 {
		return
	}
	kindCount := choose(d.random, 1, 1, 2, 3)
	for group := range slices.Chunk(slices.Clone(nodes), (len(nodes)+kindCount-1)/kindCount) {
		d.addAdversary(drawKind(), group)
	}
}

func (d *drawnScenario) drawFaultyNodes(count int) {
	d.byzantineCount = count
	d.addAdversaries(d.takeSpareNodes(count), d.drawNodeKind)
	// One node's audit errs, if a majority remains without it and the faulty nodes.
	if 2*(d.fullNodeCount-(d.fullNodeCount-1)/3-1) > d.fullNodeCount && d.random.IntN(2) == 0 {
		fmt.Fprintf(&d.network, "[[host]]\nnodes = '1 of full'\nfalse_refusal_rate = %v\n", choose(d.random, 0.2, 1))
	}
}

func (d *drawnScenario) drawFaultyLabs(count int) {
	labs, drawKind := d.honestLabs[:count], d.drawLabKind
	// A full node that endorses its lab's piece and withholds it is one more Byzantine holder of that update.
	if isFull := func(lab int) bool { return lab < d.fullNodeCount }; d.byzantineCount == (d.fullNodeCount-1)/3 {
		fullLabs := slices.DeleteFunc(slices.Clone(labs), func(lab int) bool { return !isFull(lab) })
		d.addAdversaries(slices.DeleteFunc(slices.Clone(labs), isFull), drawKind)
		labs, drawKind = fullLabs, d.drawServingLabKind
	}
	d.addAdversaries(labs, drawKind)
}

// drawServingLabKind returns a kind of lab that withholds nothing.
func (d *drawnScenario) drawServingLabKind() string {
	for {
		if kind := d.drawLabKind(); !slices.Contains(adversary.TransferKinds, kind) {
			return kind
		}
	}
}

// drawDelayingLabs lets each of count labs delay its delivery in two ways at once.
func (d *drawnScenario) drawDelayingLabs(count int) {
	kinds := []string{scenario.AdversarySlowUpload, scenario.AdversaryWithholdPiece, scenario.AdversaryStaggerKeys, scenario.AdversaryEquivocate}
	labs := slices.Clone(d.honestLabs[:count])
	d.maxAddedTime = maxTimeAddedByCombinedDelays
	indexes := d.random.Perm(len(kinds))[:2]
	scopes := []attackScope{d.drawAttackScope(), d.drawAttackScope()}
	roundsByKind := map[string]string{}
	for position, index := range indexes {
		// An equivocator is banned after its first round, so its other attack must not start later.
		if kinds[indexes[1-position]] == scenario.AdversaryEquivocate && scopes[1-position].rounds == "all" {
			scopes[position].rounds = "all"
		}
		d.addScopedAdversary(kinds[index], labs, scopes[position])
		roundsByKind[kinds[index]] = scopes[position].rounds
	}
	// With one stripe, withhold_piece withholds every chunk, so drip has none to delay in the same rounds.
	slowRounds, withheldRounds := roundsByKind[scenario.AdversarySlowUpload], roundsByKind[scenario.AdversaryWithholdPiece]
	d.needsSeveralStripes = slowRounds != "" && (withheldRounds == "all" || withheldRounds == slowRounds)
	d.ensureSeveralStripes()
}

// ensureSeveralStripes sets stripes = 4 if stripes = 0 selects a single stripe despite needsSeveralStripes.
// The selection depends on the size of a fragment.
func (d *drawnScenario) ensureSeveralStripes() {
	if !d.needsSeveralStripes {
		return
	}
	s, err := scenario.Parse([]byte(d.network.String()), scenario.Overrides{})
	if err != nil {
		panic(err)
	}
	config, err := BuildGenesis(s)
	if err != nil {
		panic(err)
	}
	if availability.GetStripeCount(config) == 1 {
		d.editNetwork("stripes = 0", "stripes = 4")
	}
}

// drawFloodAtDeadline lets f nodes flood while the labs publish. From 25 full nodes on the cores are so slow that a
// flood takes them as long as one of 600 full nodes takes a real core. Below that the protocol's own work would.
func (d *drawnScenario) drawFloodAtDeadline() {
	d.addAdversary(choose(d.random, byzantine.EventFlood, byzantine.RepeatMessages), d.takeSpareNodes(len(d.spareNodes)))
	d.network.WriteString("[[publish]]\nbefore_deadline = '2s'\n[[publish]]\nnodes = '50% of all'\nbefore_deadline = '2.5s'\n")
	if d.fullNodeCount >= 25 {
		d.network.WriteString("[[host]]\ncpu_speed = 0.06\n")
	}
}

func (d *drawnScenario) drawOneAdversary() {
	if d.maxAddedTime = maxTimeAddedByOne; d.random.IntN(2) == 0 {
		d.addAdversary(d.drawNodeKind(), d.takeSpareNodes(1))
	} else {
		d.drawFaultyLabs(1)
	}
	if slices.Contains(evidentKinds, d.attackKinds[0]) {
		d.maxAddedTime = maxTimeAddedByEvidentFault
	} else if d.attackKinds[0] == scenario.AdversaryWrongModel {
		d.maxAddedTime = maxTimeAddedByWrongModel
	}
}

// drawPublishTimes follows drawFaultyLabs. On loaded links no lab ignores the advice.
func (d *drawnScenario) drawPublishTimes() {
	schedules := []string{"advised = true\n", "advised = true\n", fmt.Sprintf("median = '%v'\nsigma = 0.5\nmax = '%v'\n", d.period/8, d.period/3)}
	if !d.isLoaded {
		schedules = append(schedules, "before_deadline = '2s'\n")
	}
	for _, nodes := range choose(d.random, []string{"all"}, []string{"50% of all", "not 50% of all"}) {
		fmt.Fprintf(&d.network, "[[publish]]\nnodes = '%s'\n%s", nodes, choose(d.random, schedules...))
	}
	// With an absent lab every round lasts until its deadline, whatever the adversaries publish.
	if d.maxAddedTime != 0 || d.random.IntN(2) == 0 {
		fmt.Fprintf(&d.network, "[[publish]]\nnodes = '%d'\nskip = true\n", d.honestLabs[0])
		d.absentLabs = []int{d.honestLabs[0]}
	}
}

func (d *drawnScenario) addFault(kind string, nodes []int, round int, trigger string, offset, duration time.Duration, extraKeys string) {
	fmt.Fprintf(&d.faults, "[[fault]]\nkind = '%s'\nnodes = '%s'\nround = %d\ntrigger = '%s'\noffset = '%v'\nduration = '%v'\n%s",
		kind, formatNodes(nodes), round, trigger, offset.Round(time.Millisecond), duration.Round(time.Millisecond), extraKeys)
}

// drawRollingRestart stops the honest nodes in turn, as many at a time as the fault bound leaves.
func (d *drawnScenario) drawRollingRestart() {
	const startTime = 3 * time.Second
	if len(d.spareNodes) == 0 {
		return
	}
	round, offset := 1+d.random.IntN(2), startTime+drawDuration(d.random, d.period)
	downtime, pause := drawDuration(d.random, 5*time.Second), startTime+drawDuration(d.random, choose(d.random, time.Second, 6*time.Second))
	for group := range slices.Chunk(d.honestLabs, choose(d.random, 1, len(d.spareNodes))) {
		if offset < 2*d.period {
			d.addFault(scenario.FaultStop, group, round, scenario.TriggerOpen, offset, downtime, "")
		}
		offset += downtime + pause
	}
}

// drawOutages lets the remaining spare nodes and any light nodes fail, in different rounds, at any phase.
func (d *drawnScenario) drawOutages() {
	random := d.random
	affectedLabs, faultCount := slices.Clone(d.absentLabs), 0
	d.dependentFaultRounds, d.dependentFaultNodes = map[int]int{}, map[int][]int{}
	for round := 1; round < d.roundCount; round++ {
		nodes := slices.DeleteFunc(slices.Clone(d.honestLabs), func(lab int) bool {
			return lab < d.fullNodeCount && !slices.Contains(d.spareNodes, lab) || lab >= d.fullNodeCount && random.IntN(3) > 0
		})
		if len(nodes) == 0 || random.IntN(2) == 0 {
			continue
		}
		kind := choose(random, scenario.FaultPause, scenario.FaultPause, scenario.FaultPartition, scenario.FaultPartition, scenario.FaultKill, scenario.FaultPowerLoss)
		extraKeys := map[string]string{
			scenario.FaultPartition: choose(random, "", "", "one_way = true\n"), scenario.FaultKill: choose(random, "", "disk = 'empty'\n", "disk = 'old'\n"),
		}[kind]
		trigger, offset := scenario.TriggerOpen, choose(random, drawDuration(random, d.period), d.period-drawDuration(random, 10*time.Second))
		if random.IntN(3) == 0 {
			trigger, offset = choose(random, scenario.TriggerPublish, scenario.TriggerFirstDecision), drawDuration(random, time.Second)
		}
		// TriggerPublish fires only if one of nodes publishes.
		if trigger == scenario.TriggerPublish && slices.Equal(nodes, d.absentLabs) {
			trigger = scenario.TriggerFirstDecision
		}
		d.addFault(kind, nodes, round, trigger, offset, choose(random, d.period/2, drawDuration(random, d.period)), extraKeys)
		faultCount++
		if trigger == scenario.TriggerPublish && !slices.ContainsFunc(nodes, func(lab int) bool { return !slices.Contains(affectedLabs, lab) }) {
			d.dependentFaultRounds[faultCount], d.dependentFaultNodes[faultCount] = round, nodes
		}
		affectedLabs = append(affectedLabs, nodes...)
	}
}

var untriggeredFaultPattern = regexp.MustCompile(`^failure in round \d+: fault (\d+) \(.*\) never acted$`)

// replaceUnreachedTrigger gives TriggerFirstDecision to the first fault that problems report as never having acted, and reports
// whether it did. It changes nothing unless every problem is such a report for a fault in dependentFaultRounds whose nodes
// were all unable to publish.
func (d *drawnScenario) replaceUnreachedTrigger(rounds []history.RoundReport, problems []error) bool {
	var faultNumbers []int
	for _, problem := range problems {
		match := untriggeredFaultPattern.FindStringSubmatch(problem.Error())
		if match == nil {
			return false
		}
		faultNumber, _ := strconv.Atoi(match[1])
		round := d.dependentFaultRounds[faultNumber]
		if round == 0 {
			return false
		}
		labs := rounds[round-1].HonestLabs
		for _, lab := range d.dependentFaultNodes[faultNumber] {
			if !slices.ContainsFunc([]string{history.LabRecovering, history.LabDisconnected, history.LabAbsent}, func(class string) bool {
				members, found := labs[class] // The zero Set contains every number.
				return found && members.Contains(lab)
			}) {
				return false
			}
		}
		faultNumbers = append(faultNumbers, faultNumber)
	}
	if len(faultNumbers) == 0 {
		return false
	}
	faultNumber := slices.Min(faultNumbers)
	prefix := fmt.Sprintf("round = %d\ntrigger = '", d.dependentFaultRounds[faultNumber])
	text := strings.Replace(d.faults.String(), prefix+scenario.TriggerPublish, prefix+scenario.TriggerFirstDecision, 1)
	d.faults.Reset()
	d.faults.WriteString(text)
	delete(d.dependentFaultRounds, faultNumber)
	return true
}

var idleAdversaryPattern = regexp.MustCompile(`^failure: adversary \d+ \(\w+ on nodes (.*)\) never acted$`)

// postponeEquivocation moves an equivocation from round 1 to round 2, and reports whether it did. It changes nothing unless
// the only problem is that another attack of the same labs never acted: on short paths the evidence can precede every request for their payloads.
func (d *drawnScenario) postponeEquivocation(problems []error) bool {
	if len(problems) != 1 {
		return false
	}
	match := idleAdversaryPattern.FindStringSubmatch(problems[0].Error())
	if match == nil {
		return false
	}
	prefix := fmt.Sprintf("kind = '%s'\nnodes = '%s'\nrounds = ", scenario.AdversaryEquivocate, match[1])
	before, after, isFound := strings.Cut(d.attacks.String(), prefix+"'all'")
	if isFound {
		d.attacks.Reset()
		d.attacks.WriteString(before + prefix + "'2-'" + after)
	}
	return isFound
}
