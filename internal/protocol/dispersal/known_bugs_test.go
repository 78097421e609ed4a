package dispersal_test

import (
	"testing"
)

// An upload takes 12.5 s, and the lead is 20 s. See journal/bugs/bug-retries-delay-slow-upload.md.
func TestLightLabWithOneMbitThatPublishesAsAdvisedLosesNoUpdate(t *testing.T) {
	const text = `
labs = 17
full_nodes = 16
genesis = {round_period = "40s", stripes = 1}
model = {parameters = 4_000_000, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "16", rounds = "2-", advised = true, median = "0s"}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "20ms"}, {nodes = "16", upload_mbit = 1}]
`
	requireAllAccepted(t, simulateScenario(t, 2, text))
}

// The lead of 5 s is that for 12 Mbit/s, and the uplink has fallen to a sixth. See journal/bugs/bug-shared-uplink-loses-updates.md.
func TestFirstSlowUploadLosesNoUpdate(t *testing.T) {
	const text = `
labs = 5
full_nodes = 4
genesis = {round_period = "2m"}
model = {parameters = 10_000_000, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "4", before_deadline = "5s", median = "0s"}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "20ms"}, {nodes = "4", upload_mbit = 2}]
`
	requireAllAccepted(t, simulateScenario(t, 1, text))
}
