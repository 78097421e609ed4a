package simulation

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// dripsInTurn has labs 9 to 6 drip in rounds 1 to 4. Lab 4 does not publish, so each round lasts until its deadline.
const dripsInTurn = `
	labs = 10
	full_nodes = 4
	rounds = 4
	genesis = {round_period = "2m"}
	model = {parameters = 8_000_000, trainer = "synthetic"}
	host = [{false_refusal_rate = 0.0}]
	link = [{round_trip = "300ms"}]
	publish = [{before_deadline = "1s"}, {nodes = "4", skip = true}, {nodes = "5", advised = true}]
	expect = [{nodes = "0-3,5", outcome = "accept"}]
	adversary = [
		{kind = "drip", nodes = "9", rounds = "1"}, {kind = "drip", nodes = "8", rounds = "2"},
		{kind = "drip", nodes = "7", rounds = "3"}, {kind = "drip", nodes = "6", rounds = "4"},
	]`

// See journal/bugs/bug-dripping-lab-holds-a-round.md.
func TestLabsThatDripInTurnHoldOnlyOneRoundForTheGracePeriod(t *testing.T) {
	knownbug.ExpectFailure(t, `is decided [\d.]+ s after its deadline`, func(t *testing.T) {
		for _, round := range requireNoViolation(t, dripsInTurn).Rounds[1:] {
			if seconds := round.DeadlineToDecisionSeconds.Max; seconds > 15 {
				t.Errorf("round %d is decided %.1f s after its deadline, expected at most 15 s", round.Round, seconds)
			}
		}
	})
}

// The link of lab 5 is slower than its advice assumes, so its upload ends about 30 s after the deadline. See journal/long-holds.md.
func TestEarlierDripCostsAnAdvisedLabWithASlowLinkNoUpdate(t *testing.T) {
	requireNoViolation(t, `
		labs = 7
		full_nodes = 4
		rounds = 2
		genesis = {round_period = "2m"}
		model = {parameters = 4_000_000, trainer = "synthetic"}
		host = [{false_refusal_rate = 0.0}]
		link = [{nodes = "5", upload_mbit = 0.25}]
		publish = [{before_deadline = "1s"}, {nodes = "4", skip = true}, {nodes = "5", advised = true, before_deadline = "0s"}, {nodes = "5", rounds = "1", skip = true}]
		adversary = [{kind = "drip", nodes = "6", rounds = "1"}]
		expect = [{nodes = "5", rounds = "2", outcome = "accept"}]`)
}

// Lab 9 sends its update as slowly as the dripping lab of TestDrippingLabDelaysItsFirstRoundLittle. Later it follows its advice.
func TestHonestLabWithTheRateOfADripLosesNoUpdate(t *testing.T) {
	report := requireNoViolation(t, `
		labs = 10
		full_nodes = 4
		rounds = 3
		genesis = {round_period = "2m"}
		model = {parameters = 4_000_000, trainer = "synthetic"}
		host = [{false_refusal_rate = 0.0}]
		link = [{nodes = "9", upload_mbit = 0.33}]
		publish = [{before_deadline = "1s"}, {nodes = "9", rounds = "2-", advised = true, before_deadline = "0s"}]
		expect = [{outcome = "accept"}]`)
	if seconds := report.Rounds[0].DeadlineToDecisionSeconds.Max; seconds < 35 {
		t.Errorf("round 1 is decided %.1f s after its deadline, expected at least 35 s", seconds)
	}
}

// See journal/bugs/bug-dripping-labs-lengthen-every-lead.md.
func TestDrippingLabsLengthenNoOtherLead(t *testing.T) {
	report := requireNoViolation(t, `
		labs = 20
		full_nodes = 7
		rounds = 3
		genesis = {round_period = "2m"}
		model = {parameters = 4_000_000, trainer = "synthetic"}
		host = [{false_refusal_rate = 0.0}]
		link = [{upload_mbit = 200, download_mbit = 200, round_trip = "100ms"}]
		publish = [{advised = true}, {nodes = "4", skip = true}]
		adversary = [{kind = "drip", nodes = "14-19", rounds = "2"}]`)
	if before, after := report.Rounds[1].DeadlineWaitSeconds, report.Rounds[2].DeadlineWaitSeconds; after > before+1 {
		t.Errorf("the labs publish %.1f s before the deadline after a round with drips, expected the %.1f s of before", after, before)
	}
}
