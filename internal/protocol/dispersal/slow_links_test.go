package dispersal_test

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/history"
)

// advisedScenario takes the number of labs and of full nodes. Its updates have a quarter of the true size.
const advisedScenario = `
labs = %d
full_nodes = %d
genesis = {round_period = "2m", link_mbit = 250}
model = {parameters = 10_000_000, trainer = "synthetic"}
[[publish]]
advised = true
[[link]]
upload_mbit = 250
download_mbit = 250
round_trip = "100ms"
[[link]]
nodes = "light"
upload_mbit = 25
download_mbit = 50
inbound = false
`

func requireAcceptedWithin(t *testing.T, rounds []history.RoundReport, labCount int, maxSyncSeconds float64) {
	t.Helper()
	for _, round := range rounds {
		seconds := round.SyncSeconds.Max
		if t.Logf("round %d: %.1f s", round.Round, seconds); round.TimelyHonestAcceptedCount != labCount || seconds > maxSyncSeconds {
			t.Errorf("round %d accepts %d updates and takes %.1f s, expected %d and at most %v s",
				round.Round, round.TimelyHonestAcceptedCount, seconds, labCount, maxSyncSeconds)
		}
	}
}

// The slowest node to hold the model counts.
func TestFullNodeWithASlowUplinkCostsNoUpdate(t *testing.T) {
	report := simulateScenario(t, 3, fmt.Sprintf(advisedScenario, 60, 4)+"[[link]]\nnodes = '3'\nupload_mbit = 12\n")
	requireAcceptedWithin(t, report.Rounds, 60, 14)
}

func TestSlowLabLosesAtMostItsFirstRoundAlsoAcrossARestart(t *testing.T) {
	const suffix = "[[link]]\nnodes = '5'\nupload_mbit = 1.25\n[[fault]]\nkind = 'kill'\nnodes = '5'\nround = 2\noffset = '5s'\nduration = '1s'\n"
	report := simulateScenario(t, 3, fmt.Sprintf(advisedScenario, 6, 4)+suffix)
	for _, round := range report.Rounds[1:] {
		if round.Decisions[5].Outcome != "accept" {
			t.Errorf("round %d decides %+v", round.Round, round.Decisions[5])
		}
	}
}

// The full nodes have a sixteenth of the nominal rate, and a round's transfer takes about 70 s.
func TestAdviceFollowsTheMeasuredTransferOfTheNetwork(t *testing.T) {
	const suffix = "[[link]]\nnodes = 'full'\nupload_mbit = 15\ndownload_mbit = 15\n[[host]]\ncapacity_mbit = 250\n"
	report := simulateScenario(t, 3, fmt.Sprintf(advisedScenario, 48, 4)+suffix)
	if count := report.Rounds[0].TimelyHonestAcceptedCount; count == 48 {
		t.Error("round 1 accepts all updates, so the advice need not adapt")
	}
	requireAcceptedWithin(t, report.Rounds[1:], 48, 150)
}
