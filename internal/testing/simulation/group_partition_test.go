package simulation

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// checkGroupPartition cuts off nodes from 1 s before the closing of round 1 for 5 s, and compares the deadlines of round 2.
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
	type deadlineReport struct{ at, deadline time.Duration }
	deadlines := map[*node][]deadlineReport{}
	var pollStatus func(n *node)
	pollStatus = func(n *node) {
		status := n.getStatus()
		if n.replica.GetNextTick() > n.Now() && status.IsCurrent && status.Round == 2 && status.Phase == replica.PhaseOpen {
			deadlines[n] = append(deadlines[n], deadlineReport{n.Now(), n.Now() + status.TimeToDeadline})
		}
		if status.Round <= 2 {
			n.host.After(10*time.Millisecond, func() { pollStatus(n) })
		}
	}
	r.handleEvent = func(n *node, event replica.Event) {
		if r.recordEvent(n, event); event.Kind == replica.EventOpen && event.Round == 2 {
			n.host.After(0, func() { pollStatus(n) })
		}
	}
	if result := r.run(t.Context()); len(deadlines) != 9 || len(result.Violations) > 0 {
		t.Fatalf("%d nodes report a deadline, expected 9; violations: %v", len(deadlines), result.Violations)
	}
	earliest := time.Duration(math.MaxInt64)
	for _, reports := range deadlines {
		earliest = min(earliest, reports[0].deadline)
	}
	for n, reports := range deadlines {
		for index, report := range reports {
			isLate := report.deadline > earliest+time.Second && report.at > reports[0].at+maxCorrectionTime
			if isLate || report.deadline < earliest || report.deadline > reports[max(index-1, 0)].deadline {
				t.Fatalf("node %d reports the deadline %v at %v, after %+v; the earliest is %v", n.id, report.deadline, report.at, reports[0], earliest)
			}
		}
	}
}

// maxCorrectionTime is the time in which a light node samples each of its three uplinks, and then a quorum.
const maxCorrectionTime = 4 * time.Second

// See journal/bugs/bug-late-deadline-after-short-cut.md and bug-late-deadline-after-early-closing.md.
func TestDeadlineOfNodesThatWerePartitionedTogetherIsAnUpperBoundThatFalls(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, nodes := range []string{"1,8", "3,8", "1,3,8", "1-2,8", "5-6,8"} {
		for _, isEarly := range []bool{false, true} {
			t.Run(fmt.Sprint(nodes, isEarly), func(t *testing.T) { checkGroupPartition(t, nodes, isEarly) })
		}
	}
}
