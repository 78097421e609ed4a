package localnet

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// The nodes saturate the machine while they publish (journal/bugs/bug-headers-late-on-saturated-hosts.md).
func TestUpdatesNearTheDeadlineAreTimelyOnSaturatedHosts(t *testing.T) {
	knownbug.SkipUnlessRequested(t)
	t.Setenv("GOMAXPROCS", "1")
	report := runAndCheck(t.Context(), t, parseOptions(t, fmt.Sprintf(`
			labs = %d
			rounds = 1
			genesis = {round_period = "90s", link_mbit = 16}
			model = {parameters = 625_000, trainer = "synthetic"}
			link = [{upload_mbit = 16, download_mbit = 16, round_trip = "200ms"}]
			publish = [{before_deadline = "4500ms", median = "1500ms", sigma = 0.4, max = "3s"}, {nodes = "0", skip = true}]`, min(42*runtime.NumCPU(), 400))))
	requireNoLostUpdate(t, report)
}

func requireNoLostUpdate(t *testing.T, report *history.Report) {
	for _, round := range report.Rounds {
		if lost, isListed := round.HonestLabs[history.LabLost]; isListed {
			t.Errorf("round %d has lost the timely updates of labs %v", round.Round, lost)
		}
	}
}

// The run needs 32 cores for about seven minutes (journal/bugs/bug-saturated-cpus-empty-a-round.md).
func TestSaturatedNetworkLosesNoTimelyUpdate(t *testing.T) {
	knownbug.SkipUnlessRequested(t)
	knownbug.ExpectFailure(t, `lost the timely updates of labs|timely honest updates were accepted, expected`, func(t *testing.T) {
		t.Setenv("GOMAXPROCS", "1")
		requireNoLostUpdate(t, runAndCheck(t.Context(), t, parseOptions(t, `
			seed = 4823
			labs = 600
			rounds = 2
			genesis = {round_period = "2m", holder_warmup_rounds = 0}
			model = {parameters = 330_000, trainer = "synthetic"}
			link = [{nodes = "all", upload_mbit = 8, download_mbit = 8, round_trip = "100ms"}]`)))
	})
}

// The run takes about ten minutes on 8 cores, and needs a constant load on the host (journal/bugs/bug-cost-per-round-grows.md).
func TestCPUTimePerRoundDoesNotGrowWithDrawnHolders(t *testing.T) {
	knownbug.SkipUnlessRequested(t)
	const roundCount, sampleCount = 450, 50
	s, err := scenario.Load("../../../scenarios/operations/drawn-holders.toml", scenario.Overrides{Rounds: new(uint64(roundCount))})
	report, err := Run(t.Context(), newOptions(t, s, err))
	if err != nil || len(report.Rounds) != roundCount {
		t.Fatalf("got the error %v, expected %d rounds", err, roundCount)
	}
	var first, last float64
	for index := range sampleCount {
		first, last = first+report.Rounds[sampleCount+index].CPUSeconds.P50, last+report.Rounds[roundCount-1-index].CPUSeconds.P50
	}
	if last > 1.1*first {
		t.Errorf("the CPU time of 50 rounds grows from %.2f to %.2f s, expected at most a tenth more", first, last)
	}
}

// The run takes about 40 minutes on 8 cores, so it needs -timeout 90m (journal/bugs/bug-cost-per-round-grows.md).
func TestMemoryDoesNotGrowWithDrawnHolders(t *testing.T) {
	knownbug.SkipUnlessRequested(t)
	knownbug.ExpectFailure(t, `the median RSS grows by \d+ bytes per round`, func(t *testing.T) {
		// The caches of up to 1,024 rounds are full before the first sample.
		const roundCount, sampleCount, roundDistance, maxBytesPerRound = 2032, 200, 600, 500
		t.Setenv("GOMAXPROCS", "2")
		s, err := scenario.Load("../../../scenarios/operations/drawn-holders.toml", scenario.Overrides{})
		report, err := Run(t.Context(), newOptions(t, s, err))
		if err != nil || len(report.Rounds) != roundCount {
			t.Fatalf("got the error %v, expected %d rounds", err, roundCount)
		}
		var bytesPerRound float64
		for index := roundCount - sampleCount; index < roundCount; index++ {
			bytesPerRound += (report.Rounds[index].RSSBytes.P50 - report.Rounds[index-roundDistance].RSSBytes.P50) / (sampleCount * roundDistance)
		}
		if bytesPerRound > maxBytesPerRound {
			t.Errorf("the median RSS grows by %.0f bytes per round, expected at most %d", bytesPerRound, maxBytesPerRound)
		}
	})
}
