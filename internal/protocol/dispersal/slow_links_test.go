package dispersal_test

import (
	"fmt"
	"strings"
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

// lateFirstRound replaces the cautious first advice by that for a measured uplink of 20 Mbit/s, at true size.
const lateFirstRound = "[[publish]]\nrounds = '1'\nadvised = false\nbefore_deadline = '8.36s'\n"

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
	if testing.Short() {
		t.Skip("slow test")
	}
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

// The transfer takes about 65 s. In round 1 the labs publish as they would on links of the declared rate.
func TestAdviceAdaptsAfterAnOverloadedRound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const suffix = "[[link]]\nnodes = 'full'\nupload_mbit = 16\ndownload_mbit = 16\n[[publish]]\nrounds = '1'\nadvised = false\nbefore_deadline = '3s'\n"
	report := simulateScenario(t, 3, fmt.Sprintf(advisedScenario, 60, 4)+suffix)
	if count := report.Rounds[0].TimelyHonestAcceptedCount; count == 60 {
		t.Error("round 1 accepts all updates, so the advice need not adapt")
	}
	requireAcceptedWithin(t, report.Rounds[1:], 60, 150)
}

// The full nodes forward at only 5 Mbit/s. If they fetched only from each other, the transfer would take up to 130 s.
func TestLabsSupplyHoldersWhoseUplinksAreSlow(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	report := simulateScenario(t, 3, fmt.Sprintf(advisedScenario, 40, 10)+"[[link]]\nnodes = 'full'\nupload_mbit = 5\n")
	requireAcceptedWithin(t, report.Rounds, 40, 115)
}

func formatTrueSizeScenario(labCount, fullCount int) string {
	return fmt.Sprintf(strings.NewReplacer("10_000_000", "40_000_000", "= 250", "= 1000").Replace(advisedScenario), labCount, fullCount)
}

func TestLabWithAQuarterOfTheSlowestSupportedUplinkCountsFromItsFirstRound(t *testing.T) {
	report := simulateScenario(t, 2, formatTrueSizeScenario(6, 4)+"[[link]]\nnodes = '5'\nupload_mbit = 5\n")
	requireAcceptedWithin(t, report.Rounds, 6, 35)
}

// The full nodes take first copies at once, so no lab's upload shows that they forward at a seventh of the declared rate.
// With an absent lab, no round closes early.
func TestAdviceFollowsTheMeasuredTransferOfTheNetwork(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	report := simulateScenario(t, 2, formatSlowHoldersScenario())
	if seconds := report.Rounds[1].PublishToDecisionSeconds.Max; seconds < 55 {
		t.Errorf("the transfer takes %.1f s, so the advice need not adapt", seconds)
	}
	requireAcceptedWithin(t, report.Rounds, 59, 150)
}

// formatSlowHoldersScenario gives every full node a seventh of its declared uplink.
func formatSlowHoldersScenario() string {
	const suffix = "[[link]]\nnodes = 'full'\nupload_mbit = 7\n[[host]]\ncapacity_mbit = 50\n[[publish]]\nnodes = '59'\nskip = true\n"
	return strings.Replace(fmt.Sprintf(advisedScenario, 60, 19), "link_mbit = 250", "link_mbit = 50, stripes = 6", 1) + suffix
}

// See journal/bugs/bug-slow-uplinks-of-all-holders-lose-updates.md.
func TestSlowUplinksOfAllFullNodesCostNoUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, seed := range []int{3, 8} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			requireAcceptedWithin(t, simulateScenario(t, 2, fmt.Sprintf("seed = %d\n", seed)+formatSlowHoldersScenario()).Rounds, 59, 150)
		})
	}
}

// All labs publish a minute early, so the round closes then. The slow ones must send a third of their chunks again.
func TestEarlyRoundWaitsUntilItsDeadlineForAMostlyUploadedUpdate(t *testing.T) {
	text := formatTrueSizeScenario(20, 13) + "[[link]]\nnodes = 'light'\nupload_mbit = 5\n" + formatAdversary("censor", "0-3")
	requireAcceptedWithin(t, simulateScenario(t, 1, text).Rounds, 16, 75)
}

// The light nodes' first requests for the aggregate of round 1 would take node 3 until after the next deadline.
func TestFullNodeWithASlowUplinkKeepsItForItsNextUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	text := strings.Replace(fmt.Sprintf(advisedScenario, 100, 7), `"2m"`, `"40s"`, 1)
	requireAcceptedWithin(t, simulateScenario(t, 2, text+"[[link]]\nnodes = '3'\nupload_mbit = 4\n").Rounds, 100, 20)
}

// Its neighbours store and acknowledge its update, and forward nothing.
func TestLightNodeWhoseNeighborsAreAllFaultyLosesNoRound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	report := simulateScenario(t, 6, formatTrueSizeScenario(23, 22)+"[[adversary]]\nkind = 'silent'\nsurround = 22\n[[publish]]\nnodes = 'full'\nskip = true\n")
	requireAcceptedWithin(t, report.Rounds, 1, 75)
}

func TestFullNodeWithTheSlowestSupportedUplinkCountsFromItsFirstRound(t *testing.T) {
	text := strings.NewReplacer("10_000_000", "40_000_000", "= 250", "= 1000", "= 25\n", "= 100\n").Replace(advisedScenario)
	report := simulateScenario(t, 1, fmt.Sprintf(text, 40, 4)+lateFirstRound+"[[link]]\nnodes = '3'\nupload_mbit = 20\n")
	requireAcceptedWithin(t, report.Rounds, 40, 20)
}

func TestPacketLossDoesNotShrinkTheWindows(t *testing.T) {
	const text = `
labs = 60
full_nodes = 10
genesis = {round_period = "2m"}
model = {parameters = 40_000_000, trainer = "synthetic"}
[[link]]
upload_mbit = 1000
download_mbit = 1000
round_trip = "200ms"
loss_percent = 0.1
`
	requireAcceptedWithin(t, simulateScenario(t, 1, text).Rounds, 60, 9)
}

func TestSlowestSupportedLabsLoseNoUpdateToSlowServers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	text := strings.NewReplacer("10_000_000", "40_000_000", "= 250", "= 1000", "= 25\n", "= 20\n").Replace(advisedScenario)
	report := simulateScenario(t, 3, fmt.Sprintf(text, 45, 13)+lateFirstRound+formatAdversary("slow_serve", "0-3"))
	requireAcceptedWithin(t, report.Rounds, 41, 30)
}

// With seed 3, labs still resend 6 s after the deadline.
func TestRoundWaitsWhileManyLabsResend(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	text := strings.NewReplacer("10_000_000", "40_000_000", "= 250", "= 1000", "= 25\n", "= 20\n").Replace(advisedScenario)
	for _, seed := range []string{"3", "5"} {
		t.Run(seed, func(t *testing.T) {
			report := simulateScenario(t, 1, "seed = "+seed+fmt.Sprintf(text, 45, 13)+lateFirstRound+formatAdversary("slow_serve", "0-3"))
			requireAcceptedWithin(t, report.Rounds, 41, 30)
		})
	}
}

// Loss lowers the measured link rate. That must not make the windows treat loss as a queue, which lowers it further.
func TestHeavyPacketLossCostsNoUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const text = `
labs = 40
full_nodes = 6
genesis = {round_period = "2m", stripes = 6}
model = {parameters = 40_000_000, trainer = "synthetic"}
[[publish]]
advised = true
[[link]]
upload_mbit = 1000
download_mbit = 1000
round_trip = "300ms"
loss_percent = 1
[[link]]
nodes = "light"
upload_mbit = 20
download_mbit = 100
inbound = false
`
	requireAcceptedWithin(t, simulateScenario(t, 3, text+lateFirstRound).Rounds, 40, 45)
}

// A node with 2.5% of a core cannot keep up with 600 events per second, and learns of the closing from the notes.
func TestNodeThatIsShortOfCPULosesNoUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const text = `
labs = 22
full_nodes = 22
genesis = {round_period = "20s"}
model = {parameters = 10_000, trainer = "synthetic"}
gossip = {forced_event_rate = 27}
link = [{round_trip = "30ms"}]
publish = [{median = "3s", sigma = 0.5, max = "10s"}, {nodes = "21", skip = true}]
host = [{nodes = "0-3", cpu_speed = 0.025}]
`
	requireAcceptedWithin(t, simulateScenario(t, 2, text).Rounds, 21, 20)
}

// The 15 full nodes need 94 s to forward the updates, and 23 s to serve the aggregate to the 45 light nodes.
func TestUplinksOf16MbitLoseNoUpdateWithALongerPeriod(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	text := strings.Replace(baseScenario, `"2m"`, `"4m"`, 1) + "[[link]]\nupload_mbit = 16\n[[publish]]\nbefore_deadline = '0s'\nadvised = true\n"
	requireAcceptedWithin(t, simulateScenario(t, 2, text).Rounds, 60, 200)
}

// Four neighbours answer every call for the aggregate after 18 s. Their latency must not carry over into the next round's timeout.
func TestLateAnswersDoNotSlowLaterRounds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const format = `
seed = %d
labs = 16
full_nodes = 13
genesis = {round_period = "60s"}
model = {parameters = 500_000, trainer = "synthetic"}
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "100ms"}]
publish = [{advised = true}]
host = [{nodes = "0-3", weight = 0}]
adversary = [{nodes = "0-3", kind = "slow_serve", factor = 0.3}]
`
	checkSeed := func(t *testing.T, seed int) {
		requireAcceptedWithin(t, simulateScenario(t, 8, fmt.Sprintf(format, seed)).Rounds, 12, 5)
	}
	t.Run("one timeout", func(t *testing.T) { checkSeed(t, 2) })
	// See journal/bugs/bug-slow-holders-cost-several-timeouts.md.
	t.Run("several timeouts", func(t *testing.T) { checkSeed(t, 26) })
}
