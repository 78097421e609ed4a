package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
)

var (
	handoverSeedCount = flag.Uint64("handover-seeds", 12, "number of seeds of TestHandoversNeverSignTwice")
	churnRoundCount   = flag.Int("churn-rounds", 12, "number of rounds of TestTenthOfTheDisksIsReplacedInEveryRound")
)

// handoverRun replaces the process of one lab at random moments, beside a full node that withholds and replays registrations.
type handoverRun struct {
	*scenarioRun
	draws *rand.Rand
	lab   int
	// processes holds every host that has had the key. backups are copies of their disks.
	processes []*node
	backups   []*disk
	// modelSigners holds the host that has signed each round's model.
	modelSigners map[uint64]*node
	// isCalm says that only the last process runs, and no further fault follows.
	isCalm bool
}

func (h *handoverRun) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(h.draws.Int64N(int64(limit)))
}

// modelCheckingFactory makes the aggregation of one of the lab's hosts report its model statements.
type modelCheckingFactory struct {
	replica.Factory
	checkSigner func()
}

type modelCheckingAggregation struct {
	replica.Aggregation
	checkSigner func()
}

func (f modelCheckingFactory) NewAggregation(options aggregation.Options) replica.Aggregation {
	return modelCheckingAggregation{f.Factory.NewAggregation(options), f.checkSigner}
}

func (a modelCheckingAggregation) Ready() aggregation.Ready {
	ready := a.Aggregation.Ready()
	if slices.ContainsFunc(ready.Notes, func(note aggregation.Note) bool { return note.Kind == gossip.NoteModel }) {
		a.checkSigner()
	}
	return ready
}

func (h *handoverRun) addProcess(n *node) {
	n.keepsWAL, n.hasRival, h.processes = true, true, append(h.processes, n)
	n.factory = modelCheckingFactory{n.factory, func() {
		round := n.storage.head.CertifiedRound + 1
		if h.modelSigners[round] = cmp.Or(h.modelSigners[round], n); h.modelSigners[round] != n {
			h.fail("two hosts of the lab have signed the model of round %d", round)
		}
	}}
}

func (h *handoverRun) startProcess(d *disk) {
	n := h.newScenarioNode(h.lab)
	n.disk, n.host.IsBehindNAT = d, true
	h.addProcess(n)
	n.start()
	if h.draws.IntN(3) == 0 {
		// A start takes about a second, so this hits each of its steps.
		h.Schedule(h.drawDuration(1500*time.Millisecond), func() {
			if !h.isCalm {
				[]func(){n.kill, n.stop, n.losePower}[h.draws.IntN(3)]()
				n.start()
			}
		})
	}
}

// replaceProcess returns the number of processes that it has started.
func (h *handoverRun) replaceProcess() int {
	old := h.processes[len(h.processes)-1]
	// A full node that votes from a copy of a running node's disk can fork (docs/guarantees.md).
	if !h.genesis.IsFull(old.id) {
		h.backups = append(h.backups, old.disk.clone())
	}
	switch delay := h.drawDuration(40 * time.Second); h.draws.IntN(5) {
	case 0:
		old.losePower()
	case 1:
		isRunning := old.process != nil
		if old.stop(); isRunning {
			h.backups = append(h.backups, old.disk.clone())
		}
		old.start()
	case 2:
		h.Schedule(delay, old.host.Pause())
	case 3:
		h.Schedule(delay, h.Cut([]*simnet.Host{old.host}, simnet.HoldTraffic))
	case 4: // It keeps running.
	}
	count := 1 + h.draws.IntN(4)/3
	for range count {
		if index := h.draws.IntN(2*len(h.backups) + 1); index < len(h.backups) {
			h.startProcess(h.backups[index].clone())
		} else {
			h.startProcess(newDisk())
		}
	}
	return count
}

// checkHandovers returns the numbers of replacements and of headers.
func checkHandovers(t *testing.T, seed uint64) (replacementCount, headerCount int) {
	const faultRounds, roundCount = 10, 14
	h := &handoverRun{draws: rand.New(rand.NewPCG(seed, 1)), lab: []int{3, 8}[seed%2], scenarioRun: parseScenarioRun(t, fmt.Sprintf(`
		seed = %d
		labs = 9
		full_nodes = 7
		rounds = %d
		genesis = {round_period = "10s"}
		model = {parameters = 10_000, trainer = "synthetic"}
		link = [{round_trip = "100ms"}]
		publish = [{median = "3s", sigma = 0.5, max = "8s"}]
		adversary = [{kind = "lie_to_joiner", nodes = "%d"}]`, seed, roundCount, 4+seed%3))}
	first, publishedRounds := h.nodes[h.lab], map[uint64]bool{}
	h.modelSigners = map[uint64]*node{}
	h.addProcess(first)
	h.handleEvent = func(n *node, event replica.Event) {
		h.recordEvent(n, event)
		switch {
		case int(n.id) == h.lab && event.Kind == replica.EventPublish:
			if publishedRounds[event.Round] {
				h.fail("the lab has signed two headers in round %d", event.Round)
			}
			publishedRounds[event.Round] = true
		case n != h.nodes[0] || event.Kind != replica.EventOpen:
		case event.Round <= faultRounds && h.draws.IntN(3) > 0:
			h.Schedule(h.drawDuration(11*time.Second), func() {
				if !h.isCalm {
					replacementCount += h.replaceProcess()
				}
			})
		case event.Round == faultRounds+2:
			h.Schedule(0, func() {
				for _, process := range h.processes {
					process.kill()
				}
				h.isCalm = true
				h.startProcess(newDisk())
			})
		}
	}
	first.isByzantine = true // The checks of a scenario know only one process per lab.
	h.run(t.Context())
	observer := h.nodes[0].storage
	if evidence := observer.ListEvidence(); h.violation != nil || len(evidence) > 0 {
		t.Fatalf("seed %d: got the violation %v and the evidence %v, expected none", seed, h.violation, evidence)
	}
	for round := uint64(faultRounds + 3); round <= roundCount; round++ {
		if decision, err := observer.GetDecision(round); err != nil || decision.Table[h.lab].Kind != certificate.Accept {
			t.Fatalf("seed %d: round %d does not accept the update of the last process (error: %v)", seed, round, err)
		}
	}
	return replacementCount, len(publishedRounds)
}

func TestHandoversNeverSignTwice(t *testing.T) {
	t.Parallel()
	replacementCount, headerCount := 0, 0
	for seed := range *handoverSeedCount {
		replacements, headers := checkHandovers(t, seed)
		replacementCount, headerCount = replacementCount+replacements, headerCount+headers
	}
	t.Logf("%d seeds started %d further processes, and the lab signed in %d rounds", *handoverSeedCount, replacementCount, headerCount)
}

// checkChurn replaces a random tenth of the full and of the light nodes in each round, each at a random time and for 30 s.
// A node that is back 10 s before the deadline must be accepted in the next round.
func checkChurn(t *testing.T, fullNodeCount, lightNodeCount, roundCount int) {
	var text strings.Builder
	fmt.Fprintf(&text, `
		labs = %d
		full_nodes = %d
		rounds = %d
		genesis = {round_period = "2m"}
		model = {parameters = 100_000, trainer = "synthetic"}
		link = [{round_trip = "100ms"}]
		publish = [{advised = true}]
		`, fullNodeCount+lightNodeCount, fullNodeCount, roundCount)
	random, timelyCount := rand.New(rand.NewPCG(1, 1)), 0
	var replaced, timely []int
	for round := 2; round <= roundCount; round++ {
		// A node that is down until the next round is not replaced again.
		late := slices.DeleteFunc(replaced, func(index int) bool { return slices.Contains(timely, index) })
		previousTimely := timely
		replaced, timely = nil, nil
		for _, group := range [][2]int{{0, fullNodeCount}, {fullNodeCount, lightNodeCount}} {
			candidates := slices.DeleteFunc(random.Perm(group[1]), func(index int) bool { return slices.Contains(late, group[0]+index) })
			for _, index := range candidates[:(group[1]+5*(round%2))/10] {
				offset := random.IntN(115)
				fmt.Fprintf(&text, "[[fault]]\nkind = 'kill'\nnodes = '%d'\nround = %d\noffset = '%ds'\nduration = '30s'\ndisk = 'empty'\n", group[0]+index, round, offset)
				if replaced = append(replaced, group[0]+index); offset+30 <= 110 {
					timely = append(timely, group[0]+index)
				}
			}
		}
		for _, index := range previousTimely {
			if !slices.Contains(replaced, index) {
				timelyCount++
				fmt.Fprintf(&text, "[[expect]]\nnodes = '%d'\nrounds = '%d'\noutcome = 'accept'\n", index, round)
			}
		}
	}
	if report := requireNoViolation(t, text.String()); len(report.Rounds) != roundCount {
		t.Errorf("%d of %d rounds have finished", len(report.Rounds), roundCount)
	}
	t.Logf("%d replacements, of which %d were checked for an accept in the next round", strings.Count(text.String(), "[[fault]]"), timelyCount)
}

func TestTenthOfTheDisksIsReplacedInEveryRound(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		checkChurn(t, 10, 10, 6)
	} else {
		checkChurn(t, 45, 50, *churnRoundCount)
	}
}

// See journal/certified-handover.md. Two of four full nodes abstained at once when a lost disk cost two rounds.
func TestDisksOfFourFullNodesAreReplacedInConsecutiveRounds(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, `
		labs = 4
		rounds = 9
		model = {parameters = 10_000, trainer = "synthetic"}
		publish = [{median = "5s"}]
		fault = [{kind = "kill", round = 2, offset = "1s", disk = "empty", repeat_rounds = 1, count = 1}]`)
}
