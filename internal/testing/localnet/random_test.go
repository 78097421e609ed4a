package localnet

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

var (
	randomSeeds     = flag.String("random-seeds", "", `seeds of TestRandomScenarios, such as "1-20"`)
	randomDirectory = flag.String("random-directory", "", "directory that keeps the scenario and the logs of each failed random run")
)

// TestRandomScenarios runs generated mixes of faults and adversaries. Each run takes about a minute.
func TestRandomScenarios(t *testing.T) {
	if *randomSeeds == "" {
		t.Skip("set -random-seeds to run it")
	}
	var seeds scenario.Set
	if err := seeds.UnmarshalText([]byte(*randomSeeds)); err != nil {
		t.Fatal(err)
	}
	for _, seed := range seeds.ListBelow(1 << 20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text := generateScenario(uint64(seed))
			options := parseOptions(t, text)
			if *randomDirectory != "" {
				options.Directory = filepath.Join(*randomDirectory, fmt.Sprint(seed))
			}
			runAndCheck(t.Context(), t, options)
			if !t.Failed() {
				_ = os.RemoveAll(options.Directory)
			} else if err := os.WriteFile(filepath.Join(options.Directory, "scenario.toml"), []byte(text), 0o644); err != nil {
				t.Error(err)
			}
		})
	}
}

// generateScenario returns a scenario within the promises' assumptions: only
// the last f full nodes are Byzantine or lose disks, and every fault ends.
// Any node may be killed, paused, cut off or lose power.
func generateScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	chooseText := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	fullNodeCount := 4 + random.IntN(8)
	if seed%5 == 0 {
		fullNodeCount += 18 // Not every pair of full nodes is then connected.
	}
	labCount, faultBound := fullNodeCount+2+random.IntN(2), (fullNodeCount-1)/3
	// Faults start by round 5, and the last round shows that every honest lab takes part again.
	const roundCount, lastFaultRound = 11, 5
	var text strings.Builder
	fmt.Fprintf(&text, "seed = %d\nlabs = %d\nfull_nodes = %d\nrounds = %d\n", seed, labCount, fullNodeCount, roundCount)
	fmt.Fprintf(&text, "[genesis]\nround_period = '6s'\nstripes = %s\nban_rounds = %s\n", chooseText("1", "3", "8"), chooseText("1", "720"))
	fmt.Fprintf(&text, "[model]\nparameters = %s\ntrainer = 'synthetic'\n", chooseText("10_000", "10_000", "200_000"))
	text.WriteString(chooseText("", "[[link]]\nupload_mbit = 30\ndownload_mbit = 30\n", "[[link]]\nnodes = '1'\ninbound = false\n"))
	text.WriteString("[[publish]]\nmedian = '400ms'\nsigma = 0.7\nmax = '1500ms'\n")
	fmt.Fprintf(&text, "[[link]]\nround_trip = '%s'\n[[host]]\nfsync_delay = '%s'\n", chooseText("2ms", "40ms", "120ms"), chooseText("0s", "10ms"))

	// In half of the scenarios all faults start in one round, so that they overlap.
	firstFaultRound, faultRoundCount := 2, lastFaultRound-1
	if seed%2 == 0 {
		firstFaultRound, faultRoundCount = 3, 1
	}
	addFault := func(kind, nodes, extraKeys string) {
		trigger := chooseText("open", "first_decision", "first_model")
		offsetMilliseconds := random.IntN(2) * random.IntN(map[bool]int{true: 2000, false: 200}[trigger == "open"])
		fmt.Fprintf(&text, "[[fault]]\nkind = '%s'\nnodes = '%s'\nround = %d\ntrigger = '%s'\noffset = '%dms'\nduration = '%s'\n%s",
			kind, nodes, firstFaultRound+random.IntN(faultRoundCount), trigger, offsetMilliseconds, chooseText("0s", "300ms", "2s", "8s"), extraKeys)
	}
	loseDisk := func(node int) {
		addFault("kill", fmt.Sprint(node), chooseText("disk = 'empty'\n", "disk = 'old'\nage_rounds = 0\n", "disk = 'old'\nage_rounds = 1\n"))
	}
	for node := fullNodeCount - faultBound; node < fullNodeCount; node++ {
		if random.IntN(2) == 0 {
			loseDisk(node)
		} else {
			fmt.Fprintf(&text, "[[adversary]]\nkind = '%s'\nnodes = '%d'\n", chooseText(scenario.FullNodeAdversaryKinds...), node)
		}
	}
	if random.IntN(2) == 0 {
		loseDisk(labCount - 1)
	} else {
		fmt.Fprintf(&text, "[[adversary]]\nkind = '%s'\nnodes = '%d'\n", chooseText("equivocate", "equivocate_after_accept", "withhold", "late", "malformed"), labCount-1)
	}
	fmt.Fprintf(&text, "[[expect]]\nnodes = '0-%d'\nrounds = '%d'\noutcome = 'accept'\n", fullNodeCount-faultBound-1, roundCount)
	if change := chooseText("", "settings = {stripes = 2}", fmt.Sprintf("promote = '%d'", fullNodeCount)); change != "" {
		fmt.Fprintf(&text, "[[change]]\nround = %d\n%s\n", 2+random.IntN(lastFaultRound-1), change)
	}
	if random.IntN(3) == 0 {
		addFault("partition", fmt.Sprintf("%d-%d,%d", fullNodeCount-faultBound, fullNodeCount-1, labCount-1), "")
	}
	for range 2 + random.IntN(4) {
		first := random.IntN(labCount)
		nodes := fmt.Sprintf("%d-%d", first, first+random.IntN(labCount-first))
		switch kind := chooseText("kill", "stop", "pause", "partition", "power_loss", "power_loss"); {
		case kind == "partition":
			addFault(kind, nodes, "one_way = "+chooseText("false", "false", "true")+"\n")
		case random.IntN(3) == 0:
			addFault(kind, "all", "")
		default:
			addFault(kind, nodes, "")
		}
	}
	return text.String()
}
