package tuning

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

var defaultSchedule = timing.Schedule{Parameters: &timing.Defaults, Period: genesis.DefaultSettings().Period(), FullNodeCount: 600}

// The test takes 1,001 periods over the valid range, at each of several roster sizes.
func TestDefaultsKeepTheInequalities(t *testing.T) {
	const stepCount, minPeriod, maxPeriod = 1000, 100 * time.Millisecond, 24 * time.Hour
	for _, fullNodeCount := range []int{4, 7, 13, 45, 150, 271, 600, 1000, genesis.MaxMembers} {
		for step := range stepCount + 1 {
			factor := math.Pow(float64(maxPeriod/minPeriod), float64(step)/stepCount)
			s := timing.Schedule{Parameters: &timing.Defaults, Period: time.Duration(factor * float64(minPeriod)), FullNodeCount: fullNodeCount}
			for _, s.HolderTime = range []time.Duration{0, time.Hour} {
				if err := CheckSchedule(s); err != nil {
					t.Fatalf("period %v, %d full nodes, HolderTime %v: %v", s.Period, fullNodeCount, s.HolderTime, err)
				}
			}
		}
	}
}

func TestDefaultSchedule(t *testing.T) {
	if s := defaultSchedule; s.Grace() != 45*time.Second || s.Scale(3*time.Second) != 3*time.Second {
		t.Errorf("Grace() = %v and Scale(3s) = %v, expected 45s and 3s", s.Grace(), s.Scale(3*time.Second))
	}
}

func TestDrawVariesEveryFieldWithinTheInequalities(t *testing.T) {
	defaults, variedFields := timing.Defaults, map[int]bool{}
	for seed := range uint64(100) {
		drawn := defaultSchedule
		drawn.Parameters = Draw(rand.New(rand.NewPCG(seed, 0)), defaultSchedule)
		if err := CheckSchedule(drawn); err != nil || timing.Defaults != defaults {
			t.Fatalf("seed %d draws %+v with the error %v, and leaves the defaults %+v", seed, *drawn.Parameters, err, timing.Defaults)
		}
		for index := range reflect.TypeOf(defaults).NumField() {
			if !reflect.ValueOf(*drawn.Parameters).Field(index).Equal(reflect.ValueOf(defaults).Field(index)) {
				variedFields[index] = true
			}
		}
	}
	if expected := reflect.TypeOf(defaults).NumField(); len(variedFields) != expected {
		t.Errorf("the seeds vary %d fields, expected %d", len(variedFields), expected)
	}
}
