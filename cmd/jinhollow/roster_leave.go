package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

const departureRetryInterval = 500 * time.Millisecond

type rosterLeaveCommand struct {
	NoWait bool `help:"Return once full nodes have the notice. It is lost if their round has already ended."`
	clientFlags
	outputFlags
}

// Run repeats the notice in each round until one certifies it.
func (c *rosterLeaveCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	var lastMessage string
	report := func(format string, arguments ...any) {
		if message := fmt.Sprintf(format, arguments...); message != lastMessage {
			fmt.Fprintln(os.Stderr, message)
			lastMessage = message
		}
	}
	for hasSent := false; ; parallel.Sleep(ctx, departureRetryInterval) {
		round, err := client.SendDeparture(ctx)
		result, isCertified := map[string]any{"round": round, "certified": !c.NoWait}, false
		if err == nil && c.NoWait {
			return c.printResult(result, fmt.Sprintf("full nodes have the notice for round %d\n", round))
		} else if err == nil {
			report("full nodes have the notice; waiting for the decision of round %d", round)
			hasSent = true
			isCertified, err = waitForDeparture(ctx, client, round)
		}
		// A node that has answered before may be restarting, and its new process then outranks the notice.
		_, isAPIError := errors.AsType[*api.Error](err)
		isTemporary := api.GetErrorCode(err) == api.CodeNotCurrent || hasSent && (!isAPIError || api.GetErrorCode(err) == api.CodeUnavailable)
		switch {
		case err == nil && isCertified:
			return c.printResult(result, fmt.Sprintf("this lab is inactive from round %d until its next accepted update\n", round+1))
		case err == nil:
		case isTemporary && !c.NoWait && ctx.Err() == nil:
			report("retrying: %v", err)
		default:
			return err
		}
	}
}

// waitForDeparture reports whether the decision of round makes the node's lab inactive.
func waitForDeparture(ctx context.Context, client *api.Client, round uint64) (bool, error) {
	status, err := client.GetStatus(ctx)
	if err != nil || status.Participant == nil {
		return false, err
	}
	for {
		var document certificate.RoundDocument
		if err := client.GetJSON(ctx, fmt.Sprintf("/v1/rounds/%d?wait=30s", round), &document); api.GetErrorCode(err) != api.CodeNotFound {
			return document.Activity.Get(*status.Participant).IsInactiveNext(), err
		}
	}
}
