package main

import (
	"context"

	"github.com/jinhollow/jinhollow/internal/testing/localnet/worker"
)

const workerCommandName = "localnet-worker"

func init() {
	registerCommand(workerCommandName, "Run one node of a localnet.", &workerCommand{}, `hidden:""`)
}

type workerCommand struct {
	Directory string `required:""`
	Index     int    `required:""`
	Twin      bool
}

func (c *workerCommand) Run(ctx context.Context) error {
	return worker.Run(ctx, worker.Options{Directory: c.Directory, Node: c.Index, IsTwin: c.Twin})
}
