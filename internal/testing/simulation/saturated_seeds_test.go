package simulation

import (
	"fmt"
	"io"
	"regexp"
	"testing"
)

// checkSaturatedSeed runs the scenario of TestAdvisedUpdatesAreAcceptedOnSaturatedCPUs with another seed and cpu_speed.
func checkSaturatedSeed(t *testing.T, seed uint64, cpuSpeed float64, trace io.Writer) error {
	text := fmt.Sprintf("seed = %d\nlabs = 44\nfull_nodes = 19\nrounds = %d\n[genesis]\nround_period = %q\n", seed, publishRoundCount, publishPeriod) +
		"[model]\nparameters = 100000\ntrainer = 'synthetic'\n[[publish]]\nskip = true\n[[link]]\nround_trip = '100ms'\n[[host]]\n" +
		fmt.Sprintf("cpu_speed = %g\n", cpuSpeed)
	return checkPublishes(t.Context(), text, new(publishCounts), trace)
}

// The audit ends after the grace period in one round of each seed. See journal/bugs/bug-slow-audit-empties-a-round.md.
func TestSlowAuditDoesNotEmptyARound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, seed := range []uint64{4, 10, 20, 22} {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			if err := checkSaturatedSeed(t, seed, 0.002, nil); err != nil {
				t.Error(err)
			}
		})
	}
}

// See journal/bugs/bug-headers-late-on-saturated-hosts.md.
func TestSaturatedSeedsLoseNoTimelyUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runSeeds(t, 12, func(seed uint64, trace io.Writer) (string, error) {
		return "", checkSaturatedSeed(t, seed, 0.002, trace)
	})
}

// Seed 40 needs the postponement of the deadline to start at a lower lag, and seed 25 needs it to last longer.
func TestFirstSaturatedRoundLosesNoTimelyUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, seed := range []uint64{25, 40} {
		if err := checkSaturatedSeed(t, seed, 0.002, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// See journal/bugs/bug-saturated-cpus-empty-a-round.md.
func TestLowestCPUSpeedDoesNotEmptyARound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	// These CPUs are below the floor of promise 4, so decisions and headers may be late. All rounds must finish, without a rejection.
	failurePattern := regexp.MustCompile(`^[^4]|promise [^4]|: 1?\d of \d+ timely honest updates were accepted|the first as rejected`)
	runSeeds(t, 3, func(seed uint64, trace io.Writer) (string, error) {
		if err := checkSaturatedSeed(t, seed, 0.001, trace); err != nil && failurePattern.MatchString(err.Error()) {
			return "", err
		}
		return "", nil
	})
}
