package simulation

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// formatLateDiskLossScenario lets a lab with a slow downlink lose its disk at the opening of round.
func formatLateDiskLossScenario(round int) string {
	return fmt.Sprintf(`
		labs = 5
		full_nodes = 4
		rounds = %d
		genesis = {round_period = "10s"}
		model = {parameters = 1000, trainer = "synthetic"}
		link = [{round_trip = "20ms"}, {nodes = "4", download_mbit = 0.25}]
		publish = [{advised = true}]
		fault = [{kind = "kill", nodes = "4", round = %d, offset = "100ms", duration = "100ms", disk = "empty"}]
		expect = [{nodes = "4", rounds = "%d-", outcome = "accept"}]`, round+5, round, round+2)
}

func TestLostDiskCostsAtMostTwoRoundsAfterAShortHistory(t *testing.T) {
	requireNoViolation(t, formatLateDiskLossScenario(3))
}

// See journal/bugs/bug-long-history-prolongs-abstention.md.
func TestLostDiskCostsAtMostTwoRoundsAfterALongHistory(t *testing.T) {
	knownbug.ExpectFailure(t, `got the violations .*missing`, func(t *testing.T) { requireNoViolation(t, formatLateDiskLossScenario(400)) })
}
