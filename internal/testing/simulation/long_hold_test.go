package simulation

import (
	"fmt"
	"testing"
)

// dripsInTurn has labs 9 to 6 drip in rounds 1 to 4. Lab 4 does not publish, so each round lasts until its deadline.
const dripsInTurn = `
	labs = 10
	full_nodes = 4
	rounds = 4
	genesis = {round_period = "2m"}
	model = {parameters = 8_000_000, trainer = "synthetic"}
	host = [{false_refusal_rate = 0.0}]
	link = [{round_trip = "300ms"}, {nodes = "5", upload_mbit = %v}]
	publish = [{before_deadline = "1s"}, {nodes = "4", skip = true}, {nodes = "5", advised = true}]
	expect = [{nodes = "0-3,5", outcome = "accept"}]
	adversary = [
		{kind = "drip", nodes = "9", rounds = "1"}, {kind = "drip", nodes = "8", rounds = "2"},
		{kind = "drip", nodes = "7", rounds = "3"}, {kind = "drip", nodes = "6", rounds = "4"},
	]`

// Lab 5 follows its advice. At 0.5 Mbit/s its upload takes 50 s. See journal/long-holds.md.
func TestLabsThatDripInTurnHoldOnlyOneRoundForTheGracePeriod(t *testing.T) {
	for _, uploadMbit := range []float64{1000, 0.5} {
		for _, round := range requireNoViolation(t, fmt.Sprintf(dripsInTurn, uploadMbit)).Rounds[1:] {
			if seconds := round.DeadlineToDecisionSeconds.Max; seconds > 15 {
				t.Errorf("with %v Mbit/s round %d is decided %.1f s after its deadline, expected at most 15 s", uploadMbit, round.Round, seconds)
			}
		}
	}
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
