package main

import (
	"context"
	"fmt"
	"net/http"
	"os"

	"github.com/jinhollow/jinhollow/internal/api"
)

type modelPinCommand struct {
	Round  *uint64 `arg:"" optional:"" help:"The round to pin, which the node fetches from its peers if necessary. Without it, list the pinned rounds."`
	Remove bool    `xor:"action" help:"Delete the pinned checkpoint instead."`
	File   string  `xor:"action" placeholder:"FILE" help:"Restore the pin from this output of model export --checkpoint. The node verifies it."`
	clientFlags
	outputFlags
}

func (c *modelPinCommand) Run(ctx context.Context) error {
	if (c.Remove || c.File != "") && c.Round == nil {
		return inputErrorf("--remove and --file need a round")
	}
	client, err := c.newClient()
	if err != nil {
		return err
	}
	var pins api.Pins
	switch {
	case c.Round == nil:
		err = client.GetJSON(ctx, "/v1/pins", &pins)
	case c.Remove:
		err = client.SendJSON(ctx, http.MethodDelete, fmt.Sprintf("/v1/pins/%d", *c.Round), nil, &pins)
	case c.File != "":
		pins, err = c.restorePin(ctx, client)
	default:
		defer showWaiting(os.Stderr, *c.Round)()
		err = client.SendJSON(ctx, http.MethodPut, fmt.Sprintf("/v1/pins/%d", *c.Round), nil, &pins)
	}
	if err != nil {
		return err
	}
	for _, round := range pins.IncompleteRounds {
		fmt.Fprintf(os.Stderr, "warning: the pin of round %d lacks a fragment; pin the round again, or pass --remove\n", round)
	}
	return c.printResult(pins, fmt.Sprintf("pinned rounds: %v\n", pins.Rounds))
}

func (c *modelPinCommand) restorePin(ctx context.Context, client *api.Client) (api.Pins, error) {
	file, err := os.Open(c.File)
	if err != nil {
		return api.Pins{}, inputError{err}
	}
	defer file.Close()
	return client.RestorePin(ctx, *c.Round, showProgress(file, "uploaded", 0))
}
