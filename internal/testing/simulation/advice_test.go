package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// In closingScenario lab 7 withholds its key, so that each decision follows the closing by more than 3 s.
const closingScenario = `
labs = 9
full_nodes = 7
rounds = 4
genesis = {round_period = "2m"}
model = {parameters = 100_000, trainer = "synthetic"}
[[link]]
round_trip = "100ms"
[[adversary]]
kind = "withhold_key"
nodes = "7"
`

// A trainer may read the advice only once, as soon as its node is current in a round. The time that it reports is the deadline
// without what the node adds to its lead until it has confirmed that.
func TestCurrentNodeNeverGivesLateAdvice(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	// With waitForDeadline a round closes 2 minutes after the previous one, and with closeEarly 20 s after it opens.
	const waitForDeadline, closeEarly = "[[publish]]\nnodes = '0'\nskip = true\n", "[[publish]]\nnodes = '0'\nmedian = '20s'\n"
	formatFault := func(kind string, node int, offset, duration string) string {
		return fmt.Sprintf("[[fault]]\nkind = %q\nnodes = '%d'\nround = 1\noffset = %q\nduration = %q\n", kind, node, offset, duration)
	}
	for name, suffix := range map[string]string{
		"no fault":                               waitForDeadline,
		"an abstaining light node":               waitForDeadline + formatFault("kill", 8, "5s", "1s") + "disk = 'empty'\n",
		"a light node is cut off at the closing": waitForDeadline + formatFault("partition", 8, "118s", "6s"),
		"a full node is cut off at the closing":  waitForDeadline + formatFault("partition", 6, "118s", "6s"),
		"a pause at an early closing":            closeEarly + formatFault("pause", 8, "19s", "4s"),
		"a start after an early closing":         closeEarly + formatFault("kill", 8, "19s", "3s"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse([]byte(closingScenario+suffix), scenario.Overrides{})
			if err != nil {
				t.Fatal(err)
			}
			r, err := newScenarioRun(s, nil)
			if err != nil {
				t.Fatal(err)
			}
			// firstReports holds each node's first deadline of each round, and earliest the earliest of them.
			firstReports, earliest := map[[2]uint64]time.Duration{}, map[uint64]time.Duration{}
			var pollStatus func(n *node, round uint64)
			pollStatus = func(n *node, round uint64) {
				// A node publishes its status only after the output of a batch of inputs.
				isBetweenBatches := n.replica.GetNextTick() > n.Now()
				if status := n.getStatus(); isBetweenBatches && status.IsCurrent && status.Round == round && status.Phase == replica.PhaseOpen {
					deadline := n.Now() + status.TimeToDeadline
					if earliest[round] == 0 || deadline < earliest[round] {
						earliest[round] = deadline
					}
					n.host.After(2*time.Second, func() {
						firstReports[[2]uint64{uint64(n.id), round}] = deadline - max(status.PublishLead-n.getStatus().PublishLead, 0)
					})
				} else if isBetweenBatches && !status.IsCurrent && !slices.ContainsFunc(s.Faults, func(fault scenario.Fault) bool { return fault.Nodes.Contains(int(n.id)) }) {
					t.Errorf("node %d has had no fault, and is not current in round %d: %s", n.id, round, status.StallReason)
				} else if status.Round <= round {
					n.host.After(10*time.Millisecond, func() { pollStatus(n, round) })
				}
			}
			r.handleEvent = func(n *node, event replica.Event) {
				if r.recordEvent(n, event); event.Kind == replica.EventOpen && event.Round > 1 && s.IncludesRound(event.Round) {
					n.host.After(0, func() { pollStatus(n, event.Round) })
				}
			}
			if r.run(t.Context()); len(firstReports) != 3*9 {
				t.Errorf("%d nodes and rounds have a report, expected 27", len(firstReports))
			}
			for key, deadline := range firstReports {
				if lateness := deadline - earliest[key[1]]; lateness > time.Second {
					t.Errorf("the first deadline of node %d in round %d is %v late", key[0], key[1], lateness)
				}
			}
		})
	}
}
