package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/jinhollow/jinhollow/internal/testing/localnet"
	"github.com/jinhollow/jinhollow/internal/testing/simulation"
)

func init() {
	registerCommand("simulate", "Run a scenario in the deterministic simulator, and check the promises.", &simulateCommand{})
}

type simulateCommand struct {
	scenarioFlags
	reportFlags
	Log bool `help:"Print the nodes' logs to standard error."`
}

func (c *simulateCommand) Run(ctx context.Context) error {
	s, err := c.loadScenario()
	if err != nil {
		return inputError{err}
	}
	var trace io.Writer
	if c.Log {
		trace = os.Stderr
	}
	report, err := simulation.RunScenario(ctx, s, trace)
	if report == nil {
		return inputError{err}
	} else if err != nil {
		return err
	}
	progress := os.Stdout
	if c.JSON {
		progress = os.Stderr
	}
	fmt.Fprint(progress, localnet.FormatReport(report))
	return c.printReport(report, progress)
}
