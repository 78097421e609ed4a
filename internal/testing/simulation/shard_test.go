package simulation

import (
	"reflect"
	"runtime"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// With -race it also shows that no node touches the state of another shard.
func TestShardedReportDoesNotDependOnTheCoreCount(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const text = `
labs = 100
full_nodes = 13
rounds = 3
genesis = {round_period = "30s"}
model = {parameters = 100_000, trainer = "synthetic"}
link = [{upload_mbit = 100, download_mbit = 100, round_trip = "80ms", loss_percent = 0.1}]
publish = [{advised = true}]
fault = [
  {kind = "partition", nodes = "5", round = 1, trigger = "publish", duration = "5s"},
  {kind = "power_loss", nodes = "6,50", round = 2, offset = "1s", duration = "2s"},
  {kind = "pause", nodes = "7", round = 2, trigger = "first_decision", duration = "3s"},
]
adversary = [
  {kind = "fork", nodes = "0"}, {kind = "wrong_model", nodes = "1"}, {kind = "twin", nodes = "2", rounds = "2"},
  {kind = "equivocate", nodes = "20"}, {kind = "withhold", nodes = "21"}, {kind = "late", nodes = "22"}, {kind = "equivocate_after_accept", nodes = "23"},
]
`
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var reports []*history.Report
	for _, processorCount := range []int{1, 4} {
		runtime.GOMAXPROCS(processorCount)
		s, err := scenario.Parse([]byte(text), scenario.Overrides{})
		if err != nil {
			t.Fatal(err)
		}
		report, err := RunScenario(t.Context(), s, nil)
		if err != nil || len(report.Violations) > 0 {
			t.Fatalf("the error is %v and the report %+v, expected no violation", err, report)
		}
		reports = append(reports, report)
	}
	if !reflect.DeepEqual(reports[0], reports[1]) {
		t.Errorf("the reports of 1 and 4 processors differ:\n%+v\n%+v", reports[0], reports[1])
	}
}
