package timing

import (
	"math"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

const (
	minPeriod = 100 * time.Millisecond
	maxPeriod = 24 * time.Hour
)

// inequality states that shorter is less than longer.
type inequality struct {
	name            string
	shorter, longer time.Duration
}

// checkInequalities checks the result of list for 1,001 periods over the valid range, at each of several roster sizes.
func checkInequalities(t *testing.T, list func(s Schedule) []inequality) {
	t.Helper()
	const stepCount = 1000
	for _, fullNodeCount := range []int{4, 7, 13, 45, 150, 271, 600, 1000, genesis.MaxMembers} {
		for step := range stepCount + 1 {
			factor := math.Pow(float64(maxPeriod/minPeriod), float64(step)/stepCount)
			s := Schedule{Parameters: &Defaults, Period: time.Duration(factor * float64(minPeriod)), FullNodeCount: fullNodeCount}
			for _, entry := range list(s) {
				if entry.shorter >= entry.longer {
					t.Fatalf("%+v: %s: %v is not less than %v", s, entry.name, entry.shorter, entry.longer)
				}
			}
		}
	}
}

func TestRoundFitsTheFinalityBound(t *testing.T) {
	checkInequalities(t, func(s Schedule) []inequality {
		return []inequality{
			{"grace period and vote", s.Grace() + VotingBound, FinalityBound},
			{"a full grace period is no stall", s.Grace() + 3*s.Dissemination(), s.OverdueDelay()},
			{"scaled durations are positive", 0, s.Scale(time.Millisecond)},
			{"scaling preserves the order", s.Scale(MaxGrace - time.Millisecond), s.Grace()},
		}
	})
}

func TestDefaultSchedule(t *testing.T) {
	s := Schedule{Parameters: &Defaults, Period: genesis.DefaultSettings().Period(), FullNodeCount: 600}
	if s.Grace() != 45*time.Second || s.Scale(3*time.Second) != 3*time.Second {
		t.Errorf("Grace() = %v and Scale(3s) = %v, expected 45s and 3s", s.Grace(), s.Scale(3*time.Second))
	}
}
