package roundclock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

const second = time.Second

var testSchedule = timing.Schedule{Parameters: &timing.Defaults, Period: 120 * second, FullNodeCount: 10}

// The node has had input every second until silenceStart, and learns at 1000 s that round 4 has closed.
func TestInitialDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		round                               uint64
		silenceStart, certifiedAt, expected time.Duration
		basis                               Basis
	}{
		"a fast sync keeps the period":       {5, 1000 * second, 1020 * second, 1120 * second, Observed},
		"a slow sync leaves half of it":      {5, 1000 * second, 1100 * second, 1160 * second, Observed},
		"the closing follows a silence":      {5, 995 * second, 1020 * second, 1120 * second, Estimated},
		"a missed round counts from opening": {6, 1000 * second, 1020 * second, 1145 * second, Estimated},
	} {
		var closing Closing
		closing.RecordInput(test.silenceStart-second, &timing.Defaults)
		closing.RecordInput(1000*second, &timing.Defaults)
		closing.RecordClosing(1000*second, 4, Observed)
		closing.RecordCertificate(test.certifiedAt)
		if at, basis := closing.GetDeadline(test.certifiedAt+5*second, test.round, testSchedule); at != test.expected || basis != test.basis {
			t.Errorf("%s: the deadline is %v with basis %d, expected %v with %d", name, at, basis, test.expected, test.basis)
		}
	}
}

// The first f full nodes report any time, and the others their deadline after any delay.
func TestLatestBoundOnlyFallsAndNeverPrecedesTheEarliestHonestDeadline(t *testing.T) {
	const honestDeadline = 60 * second
	config := testnetwork.New(10, 10).Config
	for seed := range uint64(200) {
		random, previous := rand.New(rand.NewPCG(seed, 1)), testSchedule.Period
		var clock Clock
		clock.Reset(Round{Number: 2, Config: config, Schedule: testSchedule, QuorumSize: config.Quorum()})
		clock.Start(previous, Observed)
		smallest := slices.Repeat([]time.Duration{time.Hour}, 10)
		for now := time.Duration(0); now < 50*second; now += second {
			peer, timeLeft := random.IntN(10), honestDeadline-now+time.Duration(random.Int64N(int64(20*second)))
			if peer < config.FaultBound() {
				timeLeft = time.Duration(random.Int64N(int64(100 * second)))
			}
			clock.AddSample(now, genesis.Participant(peer), timeLeft, true)
			smallest[peer] = min(smallest[peer], now+timeLeft)
			sorted := slices.Sorted(slices.Values(smallest))
			latest := min(previous, sorted[config.FaultBound()])
			if bounds := clock.GetBounds(); bounds != (Bounds{machine.At(sorted[0]), machine.At(latest)}) || latest < honestDeadline {
				t.Fatalf("seed %d: the bounds are %+v after the samples %v", seed, bounds, smallest)
			}
			previous = latest
		}
	}
}
