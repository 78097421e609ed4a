package dispersal_test

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// The transfer takes about 150 s, and half of the period and the grace period have 105 s (journal/bug-transfer-exceeds-period.md).
func TestTransferBeyondHalfAPeriodAndTheGracePeriodLosesNoUpdate(t *testing.T) {
	knownbug.ExpectFailure(t, `round 2 accepts \d+ updates and takes .* expected 30`, func(t *testing.T) {
		const slowLinks = "[[link]]\nnodes = 'full'\nupload_mbit = 3.2\ndownload_mbit = 3.2\n"
		requireAcceptedWithin(t, simulateScenario(t, 2, fmt.Sprintf(advisedScenario, 30, 4)+slowLinks).Rounds[1:], 30, 600)
	})
}

// See journal/bug-slow-full-node-behind-slow-holders.md.
func TestSlowFullNodeBehindSlowHoldersLosesNoUpdate(t *testing.T) {
	const failurePattern = `: \[failure in round 2: 15 of 16 timely honest updates were accepted, expected all; lost were those of labs 9, the first as rejected\]\n`
	knownbug.ExpectFailure(t, failurePattern, func(t *testing.T) {
		const slowUplink = "[[link]]\nnodes = '9'\nupload_mbit = 5\n"
		requireAllAccepted(t, simulateScenario(t, 2, fmt.Sprintf(earlyRoundScenario, 40_000_000, 1000)+slowUplink+formatAdversary("slow_serve", "0-3")))
	})
}
