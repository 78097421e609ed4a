package simulation

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
)

// checkBridgePartition lets full nodes 1 to 3 and 4 to 6 reach each other only through node 0, for two periods from some time in
// round 2. The checker does not know of the partition, so it excuses no lab.
func checkBridgePartition(t *testing.T, seed uint64, trace io.Writer) (string, error) {
	const maxDecisionSeconds, format = 12, `
seed = %d
labs = 10
full_nodes = 7
rounds = 4
genesis = {round_period = "%v", stripes = %d}
model = {parameters = %d, trainer = "synthetic"}
publish = [{%s}, {nodes = "9", skip = %t}]
link = [{round_trip = %q}]
host = [{false_refusal_rate = 0}]
`
	random := rand.New(rand.NewPCG(seed-1, 1))
	period := choose(random, 8*time.Second, 8*time.Second, 20*time.Second, 2*time.Minute)
	stripeCount, parameterCount := choose(random, 0, 7, 4), choose(random, 16384, 1_000_000)
	hasAbsentLab, roundTrip := choose(random, true, false), choose(random, "1ms", "50ms")
	schedule := choose(random, "advised = true", "median = '1s'", "median = '1s', sigma = 0.5, max = '3s'")
	offset := time.Duration(random.Float64() * float64(period)).Round(10 * time.Millisecond)
	if schedule != "advised = true" {
		offset = time.Duration(800+random.IntN(600)) * time.Millisecond
	}
	mode := choose(random, simnet.HoldTraffic, simnet.HoldTraffic, simnet.CloseConnections)
	text := fmt.Sprintf(format, seed, period, stripeCount, parameterCount, schedule, hasAbsentLab, roundTrip)
	s, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		return text, err
	}
	r, err := newScenarioRun(s, trace)
	if err != nil {
		return text, err
	}
	r.handleEvent = func(n *node, event replica.Event) {
		if r.recordEvent(n, event); event.Kind == replica.EventOpen && event.Round == 2 && n.id == 0 {
			r.Schedule(offset, func() { r.Schedule(2*period, r.Cut(r.listHosts([]int{1, 2, 3, 7}), mode, n.host)) })
		}
	}
	report := r.run(t.Context())
	var problems []error
	for _, violation := range report.Violations {
		problems = append(problems, errors.New(violation.String()))
	}
	for _, round := range report.Rounds {
		if seconds := round.DeadlineToDecisionSeconds.Max; seconds > maxDecisionSeconds {
			problems = append(problems, fmt.Errorf("round %d is decided %.1f s after its closing, expected at most %d s", round.Round, seconds, maxDecisionSeconds))
		}
	}
	return text, errors.Join(problems...)
}

func TestBridgePartitionSeeds(t *testing.T) {
	runSeeds(t, 20, func(seed uint64, trace io.Writer) (string, error) { return checkBridgePartition(t, seed, trace) })
}

// See journal/bugs/bug-bridge-partition-loses-updates.md.
func TestBridgeRelaysThePiecesThatHoldersLack(t *testing.T) {
	for _, seed := range []uint64{62, 103, 120, 377, 445, 574, 622, 694} {
		if text, err := checkBridgePartition(t, seed, nil); err != nil {
			t.Errorf("%v\n%s", err, text)
		}
	}
}
