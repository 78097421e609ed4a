package simulation

import (
	"fmt"
	"testing"
)

// Labs 5 to 8 publish at 20 s, during the pause, and the deadline is at 40 s. See journal/bugs/bug-paused-majority-loses-updates.md.
func TestPauseOfMostFullNodesAcrossTheDeadlineLosesNoUpdate(t *testing.T) {
	const format = `
		labs = 9
		full_nodes = 7
		rounds = 2
		genesis = {round_period = "40s"}
		publish = [{nodes = "0-4", median = "1s"}, {nodes = "5-8", median = "20s"}]
		fault = [{kind = "pause", nodes = %q, round = 2, offset = "19s", duration = %q}]
		expect = [{nodes = "all", rounds = "2", outcome = "accept"}]`
	for _, nodes := range []string{"0-3", "0-4"} {
		for _, duration := range []string{"21s", "22s", "40s", "120s"} {
			report, err := simulateText(t.Context(), fmt.Sprintf(format, nodes, duration), nil)
			if err != nil || len(report.Violations) > 0 {
				t.Errorf("nodes %s, pause of %s: got the error %v and the violations %v, expected none", nodes, duration, err, report.Violations)
			}
		}
	}
}
