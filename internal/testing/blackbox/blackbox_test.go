// Package blackbox checks the promises from outside. It runs the jinhollow binary, acts as every
// lab's client while nodes fail, and checks the recorded HTTP exchanges. It shares no code with the
// product or with localnet's history checker. A seed fixes the roster and the faults, not the timing.
//
//	go test ./internal/testing/blackbox -v -count=1 -seed 7 -faults 30
package blackbox

import (
	"cmp"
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
	"testing"
	"time"

	_ "github.com/jinhollow/jinhollow/internal/api" // Invalidates cached results when the node changes.
)

const (
	roundPeriod = 2 * time.Second
	// With holder_security_bits = 1, holders are drawn among 13 to 15 full nodes from 32 stripes on.
	drawnFullCount, drawnStripeCount = 13, 32
)

var (
	seed            = flag.Uint64("seed", 1, "selects the roster, the stripe count, the faults and the clients' behaviour")
	faultCount      = flag.Int("faults", 0, "number of faults; every kind occurs before one repeats (default: each kind once)")
	hasDrawnHolders = flag.Bool("drawn", false, "use a roster that is large enough to draw holders")
	blockCount      = flag.Int("blocks", 150, "size of each fragment in blocks of 64 parameters")
	fragmentCount   = flag.Int("fragments", 1, "number of fragments of the model")
	binaryPath      string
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
	mustSucceed(t, os.WriteFile(filepath.Join(directory, "model.safetensors"), encodeSafetensors(newInitialModel().weights, nil), 0o600))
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

func readGenesis(t *testing.T, directory string) config {
	text, err := os.ReadFile(filepath.Join(directory, "genesis.toml"))
	mustSucceed(t, err)
	genesis, err := parseGenesis(text)
	mustSucceed(t, err)
	return genesis
}

// verifyRecord fails the test on every violation, and on every check that misses its mutation.
func verifyRecord(t *testing.T, r record, directory string) *checker {
	r.genesis, r.privateKeys = readGenesis(t, directory), readPrivateKeys(t, directory)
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
		responseCounts[e.statusCode]++
		isValid := e.variant < oversizedVariant && !r.unreliableLabs[e.lab]
		if e.statusCode == http.StatusAccepted && isValid && e.round < len(c.rounds) {
			if acknowledged[e.updateID] = true; c.rounds[e.round].accepted[e.updateID] {
				accepted[e.updateID] = true
			}
		}
	}
	t.Logf("%d of %d valid updates with status 202 are accepted, those of failing labs included", len(accepted), len(acknowledged))
	t.Logf("seed %d: %d exchanges, %d rounds, entries by reason %v, PUTs by status %v",
		*seed, len(r.exchanges), len(c.rounds)-1, reasonCounts, responseCounts)
	if !t.Failed() {
		verifyMutations(t, c)
	}
	return c
}

// TestNodeProcesses runs nodes as operators do, and kills, pauses, partitions and rolls them back.
func TestNodeProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runFaults(t, faults)
}

// TestRecoveries damages files, replaces hosts and rolls the model back. With -faults it mixes in all other faults.
func TestRecoveries(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	if *faultCount > 0 {
		runFaults(t, slices.Concat(recoveryFaults, recoveryFaults, faults))
	} else {
		runFaults(t, recoveryFaults)
	}
}

func runFaults(t *testing.T, faults []fault) {
	w, directory := newWorkload(t)
	fullCount, stripeCount := []int{7, 4}[*seed%2], []int{4, 1}[*seed/2%2]
	settings := []string{fmt.Sprint("round_period=", roundPeriod)}
	if *hasDrawnHolders {
		fullCount, stripeCount = drawnFullCount, drawnStripeCount
		settings = append(settings, "holder_security_bits=1", "holder_warmup_rounds=1")
	}
	n := startNetwork(w, directory, fullCount, 2, append(settings, fmt.Sprint("stripes=", stripeCount))...)
	stopClients := w.startClients()
	w.waitForRecovery(1)
	injector := faultInjector{n, rand.New(rand.NewPCG(*seed, 1<<32))}
	var order []int
	count := cmp.Or(*faultCount, len(faults))
	for len(order) < count {
		order = append(order, injector.random.Perm(len(faults))...)
	}
	for _, index := range order[:count] {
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

// waitForDocument reads the rounds of reader, from round on, until isExpected is true of one.
func (w *workload) waitForDocument(description string, reader, round int, isExpected func(roundDocument) bool) {
	w.t.Helper()
	w.waitUntil(description, func() bool {
		var document roundDocument
		e := w.sendRequest(roundPath, updateID{lab: reader, round: round})
		if json.Unmarshal([]byte(e.body), &document) != nil || document.Decisions == nil {
			return false
		}
		round++
		return isExpected(document)
	})
}

// waitForAccepts returns once a round from now on has accepted an update of each of labs.
func (w *workload) waitForAccepts(labs []int) {
	w.waitForDocument("an accepted update of every lab", labs[0], w.getFinalizedRound()+1, func(document roundDocument) bool {
		for _, entry := range document.Decisions {
			labs = slices.DeleteFunc(labs, func(lab int) bool { return lab == entry.Participant && entry.Reason == "" })
		}
		return len(labs) == 0
	})
}
