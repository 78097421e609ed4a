package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/delegation"
)

type rosterDelegateCommand struct {
	Delegate *genesis.Participant `arg:"" optional:"" help:"The participant number of another full node."`
	Scope    []delegation.Scope   `default:"timing" placeholder:"SCOPE" help:"timing (pause, resume, durations, link rates), training (recipe, outer step) or labs (light nodes, weights). Repeatable (default: ${default})."`
	Revoke   bool                 `help:"End the delegation. Approvals that the node has signed stand."`
	clientFlags
	outputFlags
}

func (c *rosterDelegateCommand) Run(ctx context.Context) error {
	if c.Revoke == (c.Delegate != nil) {
		return inputErrorf("expected either a participant number or --revoke")
	}
	client, err := c.newClient()
	if err != nil {
		return err
	}
	if c.Revoke {
		if err := client.RevokeDelegation(ctx); err != nil {
			return err
		}
		return c.printResult(map[string]any{"delegate": nil}, "this node has no delegate\n")
	}
	result, err := client.Delegate(ctx, *c.Delegate, c.Scope)
	if err != nil {
		return err
	}
	if slices.Contains(result.Scopes, delegation.Labs) {
		fmt.Fprintln(os.Stderr, "warning: with the scope labs, a delegate of a quorum decides alone whose updates make the model and earn credit")
	}
	return c.printResult(result, fmt.Sprintf("this node follows the votes of %s\n", describeDelegation(result)))
}

func describeDelegation(current delegation.Delegation) string {
	return fmt.Sprintf("participant %d, within the scopes %v", current.Delegate, current.Scopes)
}
