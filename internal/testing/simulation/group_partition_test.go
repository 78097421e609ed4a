package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// checkGroupPartition cuts off nodes from 1 s before the closing of round 1 for 5 s, and compares the first deadlines of round 2.
func checkGroupPartition(t *testing.T, nodes string, isEarly bool) {
	publish, offset := "skip = true", "119s"
	if isEarly {
		publish, offset = "median = '20s'", "19s"
	}
	const format = "[[publish]]\nnodes = '0'\n%s\n[[fault]]\nkind = 'partition'\nnodes = %q\nround = 1\noffset = %q\nduration = '5s'\n"
	text := strings.Replace(closingScenario, "rounds = 4", "rounds = 2", 1) + fmt.Sprintf(format, publish, nodes, offset)
	s, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	r, err := newScenarioRun(s, nil)
	if err != nil {
		t.Fatal(err)
	}
	var deadlines []time.Duration
	var pollStatus func(n *node)
	pollStatus = func(n *node) {
		if status := n.getStatus(); n.replica.GetNextTick() > n.Now() && status.IsCurrent && status.Round == 2 && status.Phase == replica.PhaseOpen {
			deadlines = append(deadlines, n.Now()+status.TimeToDeadline)
		} else if status.Round <= 2 {
			n.host.After(10*time.Millisecond, func() { pollStatus(n) })
		}
	}
	r.handleEvent = func(n *node, event replica.Event) {
		if r.recordEvent(n, event); event.Kind == replica.EventOpen && event.Round == 2 {
			n.host.After(0, func() { pollStatus(n) })
		}
	}
	if r.run(t.Context()); len(deadlines) != 9 {
		t.Fatalf("%d nodes report a deadline, expected 9", len(deadlines))
	}
	if spread := slices.Max(deadlines) - slices.Min(deadlines); spread > time.Second {
		t.Errorf("the first deadlines differ by %v, expected at most 1s", spread)
	}
}

// See journal/bugs/bug-late-deadline-after-short-cut.md.
func TestNodesThatWerePartitionedTogetherReportNoLateDeadline(t *testing.T) {
	for _, test := range []struct {
		nodes   string
		isEarly bool
	}{{"1,8", false}, {"1,3,8", false}, {"5-6,8", false}, {"3,8", true}, {"1-2,8", true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) { checkGroupPartition(t, test.nodes, test.isEarly) })
	}
}

// See journal/bugs/bug-late-deadline-after-early-closing.md.
func TestPartitionWithTwoNeighborsAcrossAnEarlyClosingGivesNoLateDeadline(t *testing.T) {
	knownbug.ExpectFailure(t, "the first deadlines differ by", func(t *testing.T) { checkGroupPartition(t, "1,3,8", true) })
}
