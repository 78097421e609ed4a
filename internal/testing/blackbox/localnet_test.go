package blackbox

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// startLocalnet returns the directory of the run.
func startLocalnet(w *workload, directory, scenario string) string {
	t := w.t
	scenarioPath, runDirectory := filepath.Join(directory, "scenario.toml"), filepath.Join(directory, "run")
	mustSucceed(t, os.WriteFile(scenarioPath, []byte(scenario), 0o600))
	launcher := startProcess(t, filepath.Join(directory, "localnet.log"),
		"localnet", "--scenario", scenarioPath, "--setting", fmt.Sprint("fragment_count=", *fragmentCount), "--rounds", "0", "--directory", runDirectory)
	t.Cleanup(func() { launcher.stopProcess(syscall.SIGTERM) })
	var endpoints []endpoint
	w.waitUntil("localnet to write nodes.json", func() bool {
		data, _ := os.ReadFile(filepath.Join(runDirectory, "nodes.json"))
		return json.Unmarshal(data, &endpoints) == nil
	})
	for _, target := range endpoints {
		w.addClient(target)
	}
	return runDirectory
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
	if testing.Short() {
		t.Skip("slow test")
	}
	w, directory := newWorkload(t)
	random := rand.New(rand.NewPCG(*seed, 2<<32))
	kinds := []string{"silent", "wrong_model", "fork", "endorse_all", "split_votes", "frame", "lie_to_joiner", "censor", "slow_serve"}
	triggers := []string{"publish", "first_decision", "first_model"}
	scenario := fmt.Sprintf(localnetScenario, *seed, roundPeriod, []int{1, 4}[*seed/2%2], kinds[*seed%uint64(len(kinds))],
		triggers[random.IntN(3)], triggers[random.IntN(3)], random.IntN(500))
	runDirectory := startLocalnet(w, directory, scenario)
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

const banScenario = `
seed = %d
labs = 7
full_nodes = 4
genesis = {round_period = "%v", stripes = 1, ban_rounds = 100, audit = {behavior_checks = false}}
model = {trainer = "external", file = "model.safetensors"}
adversary = [{kind = "equivocate", nodes = "5", rounds = "1-"}, {kind = "equivocate_after_accept", nodes = "6", rounds = "1-"}]
`

// TestBansEscalateUntilUnban follows a lab that equivocates whenever it can: it gets 4 rounds per fragment, then 32, which a vote ends, then 4.
func TestBansEscalateUntilUnban(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	w, directory := newWorkload(t)
	runDirectory := startLocalnet(w, directory, fmt.Sprintf(banScenario, *seed, roundPeriod))
	w.record.unreliableLabs, w.record.selfSigningLabs = map[int]bool{5: true, 6: true}, []int{5}
	stopClients := w.startClients()
	waitForEntries := func(reason string, count int) {
		w.waitForDocument(fmt.Sprintf("%d entries with reason %q", count, reason), 0, 1, func(document roundDocument) bool {
			if document.Decisions[5].Reason == reason {
				count--
			}
			return count == 0
		})
	}
	waitForEntries("banned", 4**fragmentCount+5)
	(&network{workload: w, directory: directory}).approveChange([]int{0, 1, 2, 3}, "--unban=5")
	waitForEntries("equivocation", 3)
	if c := verifyRecord(t, stopClients(), runDirectory); len(c.rounds) > (4+32)**fragmentCount {
		t.Errorf("the third punishment took %d rounds, so the vote did not end the second ban", len(c.rounds)-1)
	}
}
