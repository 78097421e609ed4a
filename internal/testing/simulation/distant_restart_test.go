package simulation

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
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
	knownbug.ExpectFailure(t, `got the violations .*rejected`, func(t *testing.T) { requireUploadsSurviveRestarts(t, "300ms") })
}
