package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
)

func init() { registerCommand("explain", "Say why an update did or did not count.", &explainCommand{}) }

type explainCommand struct {
	Round       *uint64              `arg:"" optional:"" help:"A decided round, or the open one (default: the last decided round)."`
	Participant *genesis.Participant `arg:"" optional:"" help:"The lab's index in the roster (default: this lab)."`
	clientFlags
	outputFlags
}

func (c *explainCommand) Run(ctx context.Context) error {
	if c.Round != nil && *c.Round == 0 {
		return inputErrorf("round is 0, which is the initial model and has no decisions")
	}
	client, err := c.newClient()
	if err != nil {
		return err
	}
	if c.Round == nil || c.Participant == nil {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		if status.Participant == nil {
			return errors.New("the node's key is not in the roster yet; name a round and a participant")
		}
		if c.Round == nil && !status.Current {
			return fmt.Errorf("the node is in phase %s and may lack the last round; name a round", status.Phase)
		}
		c.Round, c.Participant = cmp.Or(c.Round, new(max(status.DecidedRound, 1))), status.Participant
	}
	report, err := client.GetExplanation(ctx, *c.Round, *c.Participant)
	if err != nil {
		return err
	}
	return c.printResult(report, report.Summary+"\n")
}
