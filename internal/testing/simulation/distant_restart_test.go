package simulation

import (
	"fmt"
	"testing"
)

// requireUploadsSurviveRestarts lets lab 4 publish 20 s before the deadline, and be down for 1 s in the grace period, in mid-upload.
// Lab 5 does not publish, so the round lasts until the deadline.
func requireUploadsSurviveRestarts(t *testing.T, roundTrip string) {
	for killSeconds := 120; killSeconds < 128; killSeconds++ {
		requireNoViolation(t, fmt.Sprintf(`
		labs = 6
		full_nodes = 4
		rounds = 2
		genesis = {round_period = "2m"}
		model = {parameters = 8_000_000, trainer = "synthetic"}
		link = [{round_trip = %q}, {nodes = "4", upload_mbit = 1}]
		publish = [{median = "1s"}, {nodes = "4", rounds = "2", median = "100s"}, {nodes = "5", skip = true}]
		fault = [{kind = "kill", nodes = "4", round = 2, offset = "%ds", duration = "1s"}]
		expect = [{nodes = "4", rounds = "2", outcome = "accept"}]`, roundTrip, killSeconds))
	}
}

func TestNearLabThatRestartsAtTheClosingCompletesItsUpload(t *testing.T) {
	requireUploadsSurviveRestarts(t, "100ms")
}

// See journal/bugs/bug-distant-restart-loses-incomplete-upload.md.
func TestDistantLabThatRestartsAtTheClosingCompletesItsUpload(t *testing.T) {
	requireUploadsSurviveRestarts(t, "300ms")
}

// Its key check reaches only its gossip neighbours, which are no quorum.
func TestDistantFullNodeThatRestartsAtTheClosingCompletesItsUpload(t *testing.T) {
	requireNoViolation(t, `
		labs = 24
		full_nodes = 22
		rounds = 2
		genesis = {round_period = "2m"}
		model = {parameters = 8_000_000, trainer = "synthetic"}
		host = [{false_refusal_rate = 0.0}]
		link = [{round_trip = "300ms"}, {nodes = "1", upload_mbit = 3}]
		publish = [{median = "1s"}, {nodes = "1", rounds = "2", median = "117s"}, {nodes = "23", skip = true}]
		fault = [{kind = "kill", nodes = "1", round = 2, offset = "119s", duration = "1s"}]
		expect = [{nodes = "1", rounds = "2", outcome = "accept"}]`)
}
