package simulation

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

const lateStartRound, firstLateLab, firstJoiner, lateStartLabCount = 4, 8, 18, 26

// drawLateStartScenario has founders restart, and added labs start, in the last seconds of lateStartRound. Lab 0 publishes nothing,
// so that every round lasts until its deadline.
func drawLateStartScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 4))
	period := choose(random, 3*time.Second, 10*time.Second, 30*time.Second, 120*time.Second)
	var text strings.Builder
	fmt.Fprintf(&text, "seed = %d\nlabs = %d\nfull_nodes = 10\nrounds = %d\n", seed, lateStartLabCount, lateStartRound+1)
	fmt.Fprintf(&text, "[genesis]\nround_period = %q\n[model]\nparameters = 10000\ntrainer = \"synthetic\"\n", period)
	fmt.Fprintf(&text, "[[link]]\nround_trip = %q\n", time.Millisecond+drawDuration(random, min(period/30, 300*time.Millisecond)))
	fmt.Fprintf(&text, "[[host]]\nfsync_delay = %q\nfalse_refusal_rate = 0\n", drawDuration(random, 40*time.Millisecond))
	fmt.Fprintf(&text, "[[publish]]\nnodes = \"0\"\nskip = true\n[[change]]\nround = %d\nadd = \"%d-\"\n", lateStartRound-1, firstJoiner)
	for lab := firstLateLab; lab < lateStartLabCount; lab++ {
		fmt.Fprintf(&text, "[[fault]]\nkind = \"stop\"\nnodes = \"%d\"\nround = %d\noffset = \"1ms\"\nduration = %q\n",
			lab, lateStartRound, period-drawDuration(random, min(period, 7*time.Second)))
	}
	return text.String()
}

// checkLateStarts has each late lab publish when the advice of its current, signing node ends, and returns how many did.
func checkLateStarts(ctx context.Context, seed uint64, trace io.Writer) (advisedCount int, _ error) {
	s, err := scenario.Parse([]byte(drawLateStartScenario(seed)), scenario.Overrides{})
	if err != nil {
		return 0, err
	}
	r, err := newScenarioRun(s, trace)
	if err != nil {
		return 0, err
	}
	advisedLabs := map[uint64][]int{}
	var pollStatus func(n *node, round uint64, isAdvised bool)
	pollStatus = func(n *node, round uint64, isAdvised bool) {
		const pollInterval = 20 * time.Millisecond
		status := n.getStatus()
		switch remaining := status.TimeToDeadline - status.PublishLead; {
		case status.Round > round:
		case !status.IsCurrent || status.NotSigningReason != "":
			n.host.After(pollInterval, func() { pollStatus(n, round, isAdvised) })
		case remaining > 0:
			n.host.After(min(remaining, pollInterval), func() { pollStatus(n, round, true) })
		default:
			if n.publish(round, qualityGood, func(error) {}); isAdvised {
				advisedLabs[round] = append(advisedLabs[round], int(n.id))
			}
		}
	}
	r.handleEvent = func(n *node, event replica.Event) {
		if event.Kind == replica.EventOpen && n.id >= firstLateLab && event.Round >= lateStartRound {
			n.host.After(0, func() { pollStatus(n, event.Round, false) })
		} else {
			r.recordEvent(n, event)
		}
	}
	for _, round := range r.run(ctx).Rounds {
		for _, lab := range advisedLabs[round.Round] {
			if advisedCount++; round.Decisions[lab].Outcome != certificate.OutcomeAccept {
				return 0, fmt.Errorf("lab %d published as advised in round %d, but is %s", lab, round.Round, round.Decisions[lab].Reason)
			}
		}
	}
	return advisedCount, nil
}

func TestAdviceHoldsForLabsThatStartLateInARound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	var advisedCount atomic.Int64
	runSeeds(t, 6, func(seed uint64, trace io.Writer) (string, error) {
		count, err := checkLateStarts(t.Context(), seed, trace)
		advisedCount.Add(int64(count))
		return "", err
	})
	if count := advisedCount.Load(); count < lateStartLabCount-firstLateLab {
		t.Errorf("%d updates were published as advised, expected at least %d", count, lateStartLabCount-firstLateLab)
	}
}

// The added lab replays 20 rounds, and so opens round 21 after the time that its node would have advised.
func TestAddedLabThatOpensARoundAfterTheAdviceLosesNoTimelyUpdate(t *testing.T) {
	s, err := scenario.Parse([]byte(`labs = 9
full_nodes = 7
rounds = 23
genesis = {round_period = "3s", stripes = 4}
model = {parameters = 10000, trainer = "synthetic"}
link = [{round_trip = "70ms"}]
host = [{fsync_delay = "40ms"}]
publish = [{advised = true}, {nodes = "1", skip = true}]
change = [{round = 20, add = "8"}]
expect = [{nodes = "8", rounds = "21", outcome = "missing"}, {nodes = "8", rounds = "23", outcome = "accept"}]
`), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	if report, err := RunScenario(t.Context(), s, nil); err != nil || len(report.Violations) > 0 {
		t.Errorf("the run has the error %v and the violations %v", err, report.Violations)
	}
}
