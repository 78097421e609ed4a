package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/jinhollow/jinhollow/internal/testing/matrix"
)

func init() {
	registerCommand("attack-matrix", "Measure the audit and the aggregate against attacking labs, and plot the losses.", &attackMatrixCommand{})
}

type attackMatrixCommand struct {
	outputFlags
	OutputDirectory string           `default:"attack-matrix" placeholder:"DIR" help:"Directory for table.md, results.json and the plots (default: attack-matrix)."`
	Attacks         []string         `placeholder:"KIND[:KEY=VALUE]" help:"Attacks, with the optional keys factor, noise, age, period and steady (default: all)."`
	Audit           []matrix.Defense `default:"off,full" enum:"off,basic,full" help:"Audits to compare: off, basic (no behavior checks), full."`
	Scoring         matrix.Scoring   `default:"probes" enum:"off,anomalies,updates,probes" help:"What the honest labs score the others by: off, anomalies, also updates, or also probes."`
	Data            []matrix.Data    `default:"iid,non-iid" enum:"iid,non-iid" help:"Data distributions."`
	Phases          []matrix.Phase   `default:"early,late" enum:"early,late" help:"Attack from round 1, or after the warm-up."`
	Seeds           []uint64         `default:"1" help:"Seeds; the table gives the mean over them."`
	Labs            int              `default:"40" help:"Number of labs, all of them full nodes."`
	FullNodes       int              `help:"Audit the labs' updates with the holders and approvals of this many full nodes (default: the labs)."`
	AttackerShare   float64          `default:"0.3" help:"Share of the labs that attack and endorse everything."`
	Weighted        bool             `help:"Give labs their step counts as weights, and the attackers just under a third of the weight."`
	Overstatement   float64          `default:"1" help:"With --weighted, the factor by which the attackers overstate their compute."`
	UpdateBits      int              `help:"The update_bits setting (default: that of a new network)."`
	ResultBits      int              `help:"The result_bits setting (default: that of a new network)."`
	FragmentCount   int              `default:"1" help:"The fragment_count setting. Counts of rounds then count cycles of that many."`
	Censor          bool             `help:"Attackers endorse only forged updates."`
	Stripes         int              `default:"30" help:"Stripe count; 30 is what a network of the target size selects."`
	Parameters      int              `default:"20000" help:"Model size."`
	LearningRate    float64          `default:"0.003" help:"Rate of the local AdamW steps."`
	Rounds          int              `default:"40" help:"Length of each attack."`
	WarmUpRounds    int              `default:"80" help:"Honest rounds before a late attack."`
}

func (c *attackMatrixCommand) Run(ctx context.Context) error {
	options := matrix.Options{
		Attacks: c.Attacks, Defenses: c.Audit, Data: c.Data, Phases: c.Phases, Seeds: c.Seeds, LabCount: c.Labs, FullNodeCount: c.FullNodes,
		AttackerShare: c.AttackerShare, Scoring: c.Scoring, Censor: c.Censor, StripeCount: c.Stripes, ParameterCount: c.Parameters,
		IsWeighted: c.Weighted, Overstatement: c.Overstatement, UpdateBits: c.UpdateBits, ResultBits: c.ResultBits, FragmentCount: c.FragmentCount,
		LearningRate: c.LearningRate, RoundCount: c.Rounds, WarmUpRounds: c.WarmUpRounds,
	}
	if len(options.Attacks) == 0 {
		options.Attacks = matrix.DefaultAttacks
	}
	if err := errors.Join(options.Validate(), os.MkdirAll(c.OutputDirectory, 0o755)); err != nil {
		return inputError{err}
	}
	report, err := matrix.Run(ctx, options, func(finishedCount, totalCount int) {
		fmt.Fprintf(os.Stderr, "finished run %d of %d\n", finishedCount, totalCount)
	})
	if err != nil {
		return err
	}
	files := report.RenderPlots()
	files["table.md"] = []byte(report.FormatTable())
	if files["results.json"], err = json.Marshal(report); err != nil {
		return err
	}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(c.OutputDirectory, name), content, 0o644); err != nil {
			return err
		}
	}
	return c.printResult(report, report.FormatTable())
}
