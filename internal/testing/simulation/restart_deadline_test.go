package simulation

import (
	"fmt"
	"testing"
)

// Lab 4 is absent, so that no round closes early. At most f full nodes run through the deadline.
func TestRestartOfMostFullNodesStartsNoNewPeriod(t *testing.T) {
	const format = `
		labs = 5
		full_nodes = 4
		rounds = 2
		genesis = {round_period = "2m"}
		publish = [{nodes = "4", skip = true}]
		fault = [{kind = %q, nodes = %q, round = %d, offset = "115s", duration = "10s"}]`
	for _, test := range []struct {
		kind, nodes string
		round       int
	}{{"stop", "0-2", 2}, {"kill", "0-2", 1}, {"power_loss", "0-3", 2}} {
		report, err := simulateText(t.Context(), fmt.Sprintf(format, test.kind, test.nodes, test.round), nil)
		if err != nil || len(report.Violations) > 0 {
			t.Fatalf("%+v: got the error %v and the report %+v, expected no violation", test, err, report)
		}
		// The nodes are down for 10 s, and their last record is up to 10 s old.
		if shift := report.Rounds[test.round-1].DeadlineShiftSeconds; shift < 0 || shift > 22 {
			t.Errorf("%+v: the closing moves by %.1f s, expected 0 to 22 s", test, shift)
		}
	}
}
