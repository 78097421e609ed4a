// Package blackbox checks the promises from outside. It runs the jinhollow binary, acts as every
// lab's client while nodes fail, and checks the recorded HTTP exchanges. It shares no code with the
// product or with localnet's history checker. A seed fixes the roster and the faults, not the timing.
//
//	go test ./internal/testing/blackbox -v -count=1 -seed 7 -faults 30
package blackbox

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	_ "github.com/jinhollow/jinhollow/internal/api" // Invalidates cached results when the node changes.
)

const roundPeriod = 2 * time.Second

var (
	seed       = flag.Uint64("seed", 1, "selects the roster, the stripe count, the faults and the clients' behaviour")
	faultCount = flag.Int("faults", len(faults), "number of faults; every kind occurs before one repeats")
	blockCount = flag.Int("blocks", 150, "model size in blocks of 64 parameters")
	binaryPath string
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "blackbox-binary-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "jinhollow")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../../cmd/jinhollow").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build jinhollow: %v: %s", err, output))
	}
	m.Run()
}

// newWorkload also returns a directory with the initial model, which a failed test keeps.
func newWorkload(t *testing.T) (*workload, string) {
	t.Parallel()
	directory, err := os.MkdirTemp("", "blackbox-")
	mustSucceed(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("seed %d; the logs are in %s", *seed, directory)
		} else {
			os.RemoveAll(directory)
		}
	})
	mustSucceed(t, os.WriteFile(filepath.Join(directory, "model.safetensors"), encodeSafetensors(newInitialModel().weights), 0o600))
	return &workload{t: t, seed: *seed, record: record{unreliableLabs: map[int]bool{}}}, directory
}

// readPrivateKeys reads the key files in directory and in its subdirectories.
func readPrivateKeys(t *testing.T, directory string) map[string]ed25519.PrivateKey {
	keys := map[string]ed25519.PrivateKey{}
	for _, pattern := range []string{"*.key", "*/*.key"} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		mustSucceed(t, err)
		for _, path := range paths {
			text, err := os.ReadFile(path)
			mustSucceed(t, err)
			block, _ := pem.Decode(text)
			parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
			mustSucceed(t, err)
			key := parsed.(ed25519.PrivateKey)
			keys[fmt.Sprintf("%x", key.Public())] = key
		}
	}
	return keys
}

// verifyRecord fails the test on every violation, and on every check that misses its mutation.
func verifyRecord(t *testing.T, r record, directory string) *checker {
	text, err := os.ReadFile(filepath.Join(directory, "genesis.toml"))
	mustSucceed(t, err)
	r.genesis, err = parseGenesis(text)
	mustSucceed(t, err)
	r.privateKeys = readPrivateKeys(t, directory)
	c := checkRecord(r)
	for check, messages := range c.violations {
		t.Errorf("check %q has %d violations: %q", check, len(messages), messages[:min(len(messages), 3)])
	}
	reasonCounts, responseCounts := map[string]int{}, map[int]int{}
	for _, round := range c.rounds {
		for _, entry := range round.Decisions {
			reasonCounts[entry.Reason]++
		}
	}
	acknowledged, accepted := map[updateID]bool{}, map[updateID]bool{}
	for _, e := range c.selectExchanges(updatePath) {
		if responseCounts[e.statusCode]++; e.statusCode == http.StatusAccepted && e.variant < oversizedVariant && e.round < len(c.rounds) && !r.unreliableLabs[e.lab] {
			if acknowledged[e.updateID] = true; c.rounds[e.round].accepted[e.updateID] {
				accepted[e.updateID] = true
			}
		}
	}
	t.Logf("%d of %d valid updates with status 202 are accepted, those of failing labs included", len(accepted), len(acknowledged))
	t.Logf("seed %d: %d exchanges, %d rounds, entries by reason %v, PUTs by status %v", *seed, len(r.exchanges), len(c.rounds)-1, reasonCounts, responseCounts)
	if !t.Failed() {
		verifyMutations(t, c)
	}
	return c
}

// TestNodeProcesses runs nodes as operators do, and kills, pauses, partitions and rolls them back.
func TestNodeProcesses(t *testing.T) {
	w, directory := newWorkload(t)
	n := startNetwork(w, directory, []int{7, 4}[*seed%2], 2, []int{4, 1}[*seed/2%2])
	stopClients := w.startClients()
	w.waitForRecovery(1)
	injector := faultInjector{n, rand.New(rand.NewPCG(*seed, 1<<32))}
	var order []int
	for len(order) < *faultCount {
		order = append(order, injector.random.Perm(len(faults))...)
	}
	for _, index := range order[:*faultCount] {
		if injector.random.IntN(3) == 0 || faults[index].needsRecovery {
			w.waitForRecovery(w.getFinalizedRound() + 2)
		}
		injector.sleepUpTo(500 * time.Millisecond)
		t.Logf("%s round %d: %s", time.Now().Format("15:04:05.000"), w.getFinalizedRound()+1, faults[index].name)
		faults[index].inject(injector)
		w.record.restorations = append(w.record.restorations, time.Now())
	}
	w.waitForRecovery(w.getFinalizedRound() + 1)
	w.waitForAccepts(injector.shuffleLabs())
	verifyRecord(t, stopClients(), directory)
}

// waitForAccepts returns once a round from now on has accepted an update of each of labs.
func (w *workload) waitForAccepts(labs []int) {
	round, reader := w.getFinalizedRound()+1, labs[0]
	w.waitUntil("an accepted update of every lab", func() bool {
		var document roundDocument
		if json.Unmarshal([]byte(w.sendRequest(roundPath, updateID{lab: reader, round: round}).body), &document) == nil && document.Decisions != nil {
			round++
		}
		for _, entry := range document.Decisions {
			labs = slices.DeleteFunc(labs, func(lab int) bool { return lab == entry.Participant && entry.Reason == "" })
		}
		return len(labs) == 0
	})
}

const localnetScenario = `
seed = %[1]d
labs = 7
full_nodes = 4
genesis = {round_period = "%[2]v", stripes = %[3]d, ban_rounds = 2, audit = {behavior_checks = false}}
model = {trainer = "external", file = "model.safetensors"}
host = [{fsync_delay = "5ms"}]
adversary = [
  {kind = "%[4]s", nodes = "3", rounds = "2-"},
  {kind = "equivocate", nodes = "6", rounds = "2,8"},
  {kind = "equivocate_after_accept", nodes = "5", rounds = "1-3"},
]
fault = [
  {kind = "power_loss", nodes = "0-2,4", round = 3, trigger = "%[5]s", duration = "300ms"},
  {kind = "power_loss", nodes = "0-2,4", round = 5, trigger = "%[6]s", duration = "300ms"},
  {kind = "partition", nodes = "0,4", round = 7, one_way = true, duration = "3s"},
  {kind = "power_loss", nodes = "0-2,4", round = 9, offset = "%[7]dms", duration = "300ms"},
]
`

// TestLocalnet adds what only localnet can inject: Byzantine nodes and the loss of unsynced writes.
func TestLocalnet(t *testing.T) {
	w, directory := newWorkload(t)
	random := rand.New(rand.NewPCG(*seed, 2<<32))
	kinds := []string{"silent", "wrong_model", "fork", "endorse_all", "split_votes", "frame", "lie_to_joiner", "censor", "slow_serve"}
	triggers := []string{"publish", "first_decision", "first_model"}
	scenario := fmt.Sprintf(localnetScenario, *seed, roundPeriod, []int{1, 4}[*seed/2%2], kinds[*seed%uint64(len(kinds))],
		triggers[random.IntN(3)], triggers[random.IntN(3)], random.IntN(500))
	scenarioPath, runDirectory := filepath.Join(directory, "scenario.toml"), filepath.Join(directory, "run")
	mustSucceed(t, os.WriteFile(scenarioPath, []byte(scenario), 0o600))
	launcher := startProcess(t, filepath.Join(directory, "localnet.log"), "localnet", "--scenario", scenarioPath, "--rounds", "0", "--directory", runDirectory)
	t.Cleanup(func() { launcher.stopProcess(syscall.SIGTERM) })
	w.waitUntil("localnet to write nodes.json", func() bool {
		data, _ := os.ReadFile(filepath.Join(runDirectory, "nodes.json"))
		return json.Unmarshal(data, &w.clients) == nil
	})
	w.record.unreliableLabs = map[int]bool{3: true, 5: true, 6: true}
	w.clients[3].isRetired.Store(true)
	stopClients := w.startClients()
	for round := range 10 {
		w.waitUntil(fmt.Sprint("round ", round+1), func() bool { return w.getFinalizedRound() > round })
	}
	w.waitForRecovery(11)
	w.waitForAccepts([]int{0, 1, 2, 4})
	c := verifyRecord(t, stopClients(), runDirectory)
	if !slices.ContainsFunc(c.rounds, func(round finalRound) bool {
		return slices.ContainsFunc(round.Decisions, func(d decision) bool { return d.Participant > 4 && d.Reason == "equivocation" })
	}) {
		t.Error("no table excludes lab 5 or 6 for equivocation")
	}
}
