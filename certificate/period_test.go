package certificate_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

const periodLabCount = 30

func newCountedTable(acceptedCount, rejectedCount int) certificate.Table {
	table := make(certificate.Table, periodLabCount)
	for index := range acceptedCount + rejectedCount {
		if table[index].Kind = certificate.Rejected; index < acceptedCount {
			table[index].Kind = certificate.Accept
		}
	}
	return table
}

func TestPeriodOfVersion5FollowsTheTables(t *testing.T) {
	type step struct {
		roundCount, acceptedCount, rejectedCount int
		amendment                                string
		expectedMinutes                          time.Duration
	}
	overload := func(roundCount int, expectedMinutes time.Duration) step {
		return step{roundCount, 14, 10, "", expectedMinutes}
	}
	acceptAll := func(roundCount int, expectedMinutes time.Duration) step {
		return step{roundCount, 30, 0, "", expectedMinutes}
	}
	for name, steps := range map[string][]step{
		"lasting overload doubles it up to the limit": {overload(1, 2), overload(1, 4), overload(1, 8), overload(1, 16), overload(5, 16)},
		"single overloaded rounds change nothing":     {overload(1, 2), acceptAll(1, 2), overload(1, 2), acceptAll(1, 2)},
		"it halves after each cooldown":               {overload(3, 8), acceptAll(63, 8), acceptAll(1, 4), acceptAll(63, 4), acceptAll(1, 2), acceptAll(200, 2)},
		"an overloaded round restarts the cooldown":   {overload(2, 4), acceptAll(60, 4), overload(1, 4), acceptAll(63, 4), acceptAll(1, 2)},
		"one overloaded round after a halving":        {overload(3, 8), acceptAll(64, 4), overload(1, 4), overload(1, 8)},
		"labs that are missing after an overload":     {overload(1, 2), {1, 0, 4, "", 4}, {1, 14, 0, "", 8}, acceptAll(1, 8), {5, 0, 0, "", 8}},
		"a pause after an overload":                   {{1, 14, 10, "[settings]\nstate = \"paused\"\n", 2}, {5, 0, 0, "", 2}},
		"rounds that move the model":                  {{5, 15, 15, "", 2}},
		"too few labs publish for any period":         {{5, 4, 10, "", 2}},
		"a vote on round_period resets it":            {overload(3, 8), {1, 14, 10, "[settings]\nround_period = \"5m\"\n", 5}, overload(1, 5)},
		"another vote does not":                       {overload(3, 8), {1, 30, 0, "[settings]\nstate = \"paused\"\n", 8}},
	} {
		context := certificate.NewFirstRoundContext(testnetwork.New(periodLabCount, 4, func(file *genesis.File) { file.Settings.ProtocolVersion = 5 }).Config)
		for index, step := range steps {
			for _, table := range slices.Repeat([]certificate.Table{newCountedTable(step.acceptedCount, step.rejectedCount)}, step.roundCount) {
				context = context.Advance(context.NewDecision(table, step.amendment, signing.Hash{}))
			}
			if expected := step.expectedMinutes * time.Minute; context.Period() != expected {
				t.Errorf("%s: the period after step %d is %v, expected %v", name, index, context.Period(), expected)
			}
		}
	}
}

func TestPeriodIsTheVotedOneWhateverTheTable(t *testing.T) {
	context := certificate.NewFirstRoundContext(testnetwork.New(periodLabCount, 4).Config)
	for index, step := range []struct {
		votedExponent   uint8
		amendment       string
		expectedMinutes time.Duration
	}{
		{0, "", 2}, {0, "", 2}, {0, "", 2}, {2, "", 8}, {1, "", 4},
		{1, "[settings]\nstate = 'paused'", 4}, {0, "", 4}, {3, "[settings]\nstate = 'running'", 4},
		{3, "[settings]\nround_period = '5m'", 5},
	} {
		context = context.Advance(context.NewDecisionWithPeriod(newCountedTable(0, periodLabCount), step.amendment, signing.Hash{}, step.votedExponent, nil))
		if expected := step.expectedMinutes * time.Minute; context.Period() != expected {
			t.Errorf("the period after step %d is %v, expected %v", index, context.Period(), expected)
		}
	}
}

// The rounds that wait for the vote accept no update, which version 5 takes for an overload.
func TestUpgradeWithoutAPauseResetsThePeriod(t *testing.T) {
	for state, expectedExponent := range map[string]uint8{"running": 0, "paused": 3} {
		context := certificate.NewFirstRoundContext(testnetwork.New(periodLabCount, 4, func(file *genesis.File) { file.Settings.ProtocolVersion = 5 }).Config)
		for _, amendment := range []string{"", "", "", "", "[settings]\nouter_rate = 0.5\nstate = '" + state + "'", "[settings]\nprotocol_version = 6"} {
			context = context.Advance(context.NewDecision(newCountedTable(0, periodLabCount), amendment, signing.Hash{}))
		}
		if context.PeriodState.Exponent != expectedExponent {
			t.Errorf("after the upgrade of a %s network the exponent is %d, expected %d", state, context.PeriodState.Exponent, expectedExponent)
		}
	}
}
