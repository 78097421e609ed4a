package main

import (
	"context"
	"os"

	"github.com/jinhollow/jinhollow/internal/testing/matrix"
)

func init() {
	registerCommand("matrix-server", "Audit and aggregate the updates of python/benchmarks.", &matrixServerCommand{}, `hidden:""`)
}

type matrixServerCommand struct{}

func (*matrixServerCommand) Run(ctx context.Context) error {
	return matrix.Serve(ctx, os.Stdin, os.Stdout)
}
