package main

import (
	"fmt"
	"os"

	"github.com/jinhollow/jinhollow/internal/testing/localnet"
)

func init() {
	registerCommand("localnet-merge", "Check the records of a localnet run on several hosts, and report on it.", &localnetMergeCommand{})
}

type localnetMergeCommand struct {
	Records []string          `arg:"" name:"record" help:"The record of each host."`
	Outage  []localnet.Outage `sep:"none" placeholder:"NODES:START:END" help:"Nodes that something outside the scenario cut off between two Unix times."`
	reportFlags
}

func (c *localnetMergeCommand) Run() error {
	report, err := localnet.Merge(c.Records, c.Outage)
	if err != nil {
		return inputError{err}
	}
	progress := os.Stdout
	if c.JSON {
		progress = os.Stderr
	}
	fmt.Fprint(progress, localnet.FormatReport(report))
	return c.printReport(report, progress)
}
