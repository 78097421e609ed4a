package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

// checkRestartDuringAggregation crashes node 8 when round 2 opens, and restarts it at the first decision of that round.
// It requires that the node publishes in the expected rounds.
func checkRestartDuringAggregation(t *testing.T, crashNode func(*node), faultText string, expected ...uint64) {
	r := parseScenarioRun(t, `
labs = 9
full_nodes = 7
rounds = 4
genesis = {round_period = "2m"}
model = {parameters = 10_000_000, trainer = "synthetic"}
link = [{round_trip = "100ms", upload_mbit = 20, download_mbit = 20}]
publish = [{median = "20s"}]
`+faultText)
	restarted := r.nodes[8]
	restarted.keepsWAL = true
	var publishedRounds []uint64
	var restartTime, modelTime time.Duration
	r.handleEvent = func(n *node, event replica.Event) {
		switch r.recordEvent(n, event); {
		case n == restarted && event.Kind == replica.EventPublish:
			publishedRounds = append(publishedRounds, event.Round)
		case event.Round != 2:
		case n == restarted && event.Kind == replica.EventOpen && restartTime == 0:
			r.Schedule(0, func() { crashNode(restarted) })
		case event.Kind == replica.EventDecision && restartTime == 0:
			restartTime = r.Now()
			r.Schedule(0, func() { r.startNode(restarted, false) })
		case event.Kind == replica.EventModel && modelTime == 0:
			modelTime = r.Now()
		}
	}
	if r.run(t.Context()); r.violation != nil || modelTime <= restartTime {
		t.Fatalf("violation %v, restartTime %v, modelTime %v, expected no violation and a restart before the model", r.violation, restartTime, modelTime)
	}
	t.Logf("the restart precedes the first model of round 2 by %v", modelTime-restartTime)
	if !slices.Equal(publishedRounds, expected) {
		t.Errorf("node 8 published in rounds %v, expected %v", publishedRounds, expected)
	}
}

// See journal/bugs/bug-restart-during-aggregation-skips-next-round.md.
func TestRestartDuringAggregationSkipsOnlyTheRoundInProgress(t *testing.T) {
	t.Run("all full nodes run", func(t *testing.T) { checkRestartDuringAggregation(t, (*node).kill, "", 1, 3, 4) })
	t.Run("one full node is down", func(t *testing.T) {
		checkRestartDuringAggregation(t, (*node).kill, `fault = [{kind = "kill", nodes = "5", round = 1}]`, 1, 3, 4)
	})
}

// Decision 2 names the earlier session, and a copy of a running node's directory would look the same.
func TestRestartDuringAggregationAfterAPowerLossSkipsTheNextRound(t *testing.T) {
	checkRestartDuringAggregation(t, (*node).losePower, "", 1, 4)
}
