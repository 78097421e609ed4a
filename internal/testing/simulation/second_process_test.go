package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
)

// secondProcessCase starts a second process with the key of node nodeIndex, 5 s after round 5 has opened.
type secondProcessCase struct {
	scenarioText string
	nodeIndex    int
	// The second process has a copy of the first one's disk from the opening of diskRound, and no network for outageDuration.
	diskRound      uint64
	outageDuration time.Duration
}

func parseScenarioRun(t *testing.T, text string) *scenarioRun {
	s, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	r, err := newScenarioRun(s, nil)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func (c secondProcessCase) requireSecondProcessExit(t *testing.T) {
	r := parseScenarioRun(t, c.scenarioText)
	first := r.nodes[c.nodeIndex]
	first.keepsWAL = true
	var second *node
	var copiedDisk *disk
	startSecondProcess := func() {
		second = r.newScenarioNode(c.nodeIndex)
		second.disk, second.host.IsBehindNAT = copiedDisk, true
		second.disk.lockID = ""
		if c.outageDuration > 0 {
			r.Schedule(c.outageDuration, r.Cut([]*simnet.Host{second.host}, simnet.HoldTraffic))
		}
		second.start()
	}
	r.handleEvent = func(n *node, event replica.Event) {
		if r.recordEvent(n, event); n != first || event.Kind != replica.EventOpen {
			return
		}
		if event.Round == c.diskRound {
			r.Schedule(0, func() { copiedDisk = first.disk.clone() })
		}
		if event.Round == 5 {
			r.Schedule(5*time.Second, startSecondProcess)
		}
	}
	r.run(t.Context())
	// The simulator records the exit of any correct process as a violation, which ends the run.
	if r.violation == nil || !strings.Contains(r.violation.Error(), signer.ErrKeyInUse.Error()) {
		t.Fatalf("the violation is %v, expected an exit with ErrKeyInUse", r.violation)
	}
	if first.process == nil || second.process != nil {
		t.Errorf("the first process exited, expected the second: %v", r.violation)
	}
}

// formatSecondProcessScenario returns a scenario of 9 labs, whose rounds close after about 20 s.
func formatSecondProcessScenario(fullNodeCount int) string {
	return fmt.Sprintf(`
labs = 9
full_nodes = %d
rounds = 7
genesis = {round_period = "2m"}
model = {parameters = 100_000, trainer = "synthetic"}
link = [{round_trip = "100ms"}]
publish = [{median = "20s"}]
`, fullNodeCount)
}

// runWithControl runs c, and also with a current roster and without an outage.
func (c secondProcessCase) runWithControl(t *testing.T) {
	t.Run("control", secondProcessCase{scenarioText: c.scenarioText, nodeIndex: c.nodeIndex, diskRound: 5}.requireSecondProcessExit)
	t.Run("fault", c.requireSecondProcessExit)
}

// See journal/bugs/bug-second-process-evicts-running-node.md.
func TestSecondProcessExitsAfterAStartWithoutANetwork(t *testing.T) {
	text := formatSecondProcessScenario(7)
	t.Run("full node", secondProcessCase{scenarioText: text, nodeIndex: 3, diskRound: 5, outageDuration: 3 * time.Second}.runWithControl)
	t.Run("light node", secondProcessCase{scenarioText: text, nodeIndex: 8, diskRound: 5, outageDuration: time.Second}.runWithControl)
}

func TestSecondProcessExitsAfterAStartWithAnOutdatedRoster(t *testing.T) {
	for operation, nodeIndex := range map[string]int{"demote": 0, "remove": 5} {
		text := formatSecondProcessScenario(4) + fmt.Sprintf(`change = [{round = 1, promote = "4-7", %s = "0-3"}]`, operation)
		t.Run(operation, secondProcessCase{scenarioText: text, nodeIndex: nodeIndex, diskRound: 1}.runWithControl)
	}
}
