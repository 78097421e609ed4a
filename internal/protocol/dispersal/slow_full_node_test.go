package dispersal_test

import (
	"fmt"
	"testing"
)

// The slow node publishes last, so its header closes the round. See journal/bugs/bug-full-node-uploads-every-copy.md.
func TestSlowFullNodeThatPublishesAsAdvisedLosesNoUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const format = `
labs = %d
full_nodes = %[1]d
genesis = {round_period = "40s", stripes = %d}
model = {parameters = %d, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "9", advised = true, median = "0s"}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "20ms"}, {nodes = "9", upload_mbit = %v}]
`
	for _, test := range []struct {
		fullCount, stripeCount, parameterCount int
		uploadMbit                             float64
	}{{13, 1, 2_000_000, 3}, {13, 0, 150_000, 0.5}, {10, 1, 600_000, 2}, {10, 1, 600_000, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			report := simulateScenario(t, 4, fmt.Sprintf(format, test.fullCount, test.stripeCount, test.parameterCount, test.uploadMbit))
			requireAcceptedWithin(t, report.Rounds, test.fullCount, 5)
		})
	}
}

// See journal/bugs/bug-slow-full-node-behind-slow-holders.md.
func TestSlowFullNodeBehindSlowHoldersLosesNoUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const slowUplink = "[[link]]\nnodes = '9'\nupload_mbit = 5\n"
	requireAllAccepted(t, simulateScenario(t, 2, fmt.Sprintf(earlyRoundScenario, 40_000_000, 1000)+slowUplink+formatAdversary("slow_serve", "0-3")))
}

// See journal/bugs/bug-forwarding-delays-own-upload.md.
func TestSlowFullNodeThatForwardsOtherUpdatesLosesNoUpdate(t *testing.T) {
	const text = `
labs = 11
full_nodes = 10
genesis = {round_period = "40s", stripes = 1}
model = {parameters = 4_000_000, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "9", rounds = "2", advised = true, median = "0s"}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "200ms"}, {nodes = "9", upload_mbit = 3}, {nodes = "0-2,9", round_trip = "20ms"}]
`
	requireAllAccepted(t, simulateScenario(t, 2, text))
}

// Node 9 has not measured its uplink. With 1 Mbit/s, a second attempt would also take the uplink from the first.
func TestSlowFullNodeLosesNoFirstUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const format = `
labs = 17
full_nodes = 16
genesis = {round_period = "30s", stripes = 1}
model = {parameters = 4_000_000, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "9", median = %q}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = %q}, {nodes = "9", upload_mbit = %v}, {nodes = "0-2,9", round_trip = "20ms"}]
`
	for _, arguments := range [][]any{{"1s", "20ms", 1}, {"4s", "200ms", 2}, {"4s", "200ms", 3}} {
		t.Run(fmt.Sprint(arguments), func(t *testing.T) {
			requireAllAccepted(t, simulateScenario(t, 1, fmt.Sprintf(format, arguments...)))
		})
	}
}
