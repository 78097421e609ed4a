package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

var measuredCases = flag.String("measure", "", "file of JSON cases whose figures TestMeasure prints, for scripts/run-ablations.py")

// measuredCase is the scenario file Path if that is set. Otherwise it is a scenario seed, or with IsPlan a fault plan seed.
type measuredCase struct {
	Path      string
	Overrides scenario.Overrides

	Seed      uint64
	FullNodes int
	IsPlan    bool
	Attack    string
}

// caseFigures holds means over the rounds of one run, in seconds and bytes, each of the slowest or busiest node.
type caseFigures struct {
	Sync, Decision, Vote, ControlBytes, PayloadBytes float64
	LostCount                                        int
	Violation                                        string
}

func (f *caseFigures) addRounds(report *history.Report) {
	weight := 1 / float64(max(len(report.Rounds), 1))
	for _, round := range report.Rounds {
		f.Sync += weight * round.SyncSeconds.Max
		f.Decision += weight * round.DeadlineToDecisionSeconds.Max
		f.Vote += weight * round.FinalitySeconds.Max
		f.ControlBytes += weight * round.ControlBytesReceived.Max
		f.PayloadBytes += weight * max(round.PayloadBytesReceived.Max, round.PayloadBytesSent.Max)
		f.LostCount += round.TimelyHonestCount - round.TimelyHonestAcceptedCount
	}
}

func (c measuredCase) run(ctx context.Context, figures *caseFigures) error {
	switch {
	case c.Path != "":
		s, err := scenario.Load(c.Path, c.Overrides)
		if err != nil {
			return err
		}
		report, err := RunScenario(ctx, s, nil)
		if err != nil {
			return err
		}
		if figures.addRounds(report); len(report.Violations) > 0 {
			return errors.New(report.Violations[0].String())
		}
		return nil
	case c.IsPlan:
		result := Run(drawPlan(c.Seed, c.FullNodes, c.Attack), nil)
		figures.Decision, figures.Vote, figures.ControlBytes = result.Finality.Seconds(), result.VotingTime.Seconds(), float64(result.ReceivedBytes)
		return result.Violation
	}
	drawn := drawScenario(c.Seed, c.FullNodes)
	report, err := simulateText(ctx, drawn.getText(), nil)
	if err != nil {
		return err
	}
	figures.addRounds(report)
	return errors.Join(drawn.checkReport(report, new(seedFigures))...)
}

// TestMeasure is a tool. It fails only on an unreadable case, because a violation is one of the figures.
func TestMeasure(t *testing.T) {
	if *measuredCases == "" {
		t.Skip("-measure names the cases")
	}
	data, err := os.ReadFile(*measuredCases)
	var cases []measuredCase
	if err = errors.Join(err, json.Unmarshal(data, &cases)); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		var figures caseFigures
		run := func(uint64, io.Writer) (string, error) { return "", c.run(t.Context(), &figures) }
		if _, violation := runWithRecovery(run, c.Seed); violation != nil {
			figures.Violation = violation.Error()
		}
		line, _ := json.Marshal(figures)
		fmt.Printf("%s\n", line)
	}
}
