package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/signing"
)

// copyFunc is model.CertifiedModel.CopyCheckpointFile or CopyWeights.
type copyFunc func(certified model.CertifiedModel, output io.Writer, file io.Reader) error

// downloadModel returns what copyFile makes of the checkpoint of round. The result ends with an error, in place of io.EOF, unless
// the download has the model hash of the round's certificate.
func downloadModel(ctx context.Context, client *api.Client, shape genesis.Model, round uint64, wait time.Duration, copyFile copyFunc) (io.ReadCloser, error) {
	stopWaiting := showWaiting(os.Stderr, round)
	file, err := client.Send(ctx, http.MethodGet, fmt.Sprintf("/v1/checkpoints/%d?wait=%s", round, wait), nil)
	if stopWaiting(); err != nil {
		return nil, err
	}
	hash, err := getCertifiedModelHash(ctx, client, shape, round)
	if err != nil {
		file.Close()
		return nil, err
	}
	reader, writer := io.Pipe()
	go func() {
		defer file.Close()
		err := copyFile(model.CertifiedModel{Tensors: shape.Tensors, Hash: hash}, writer, showProgress(file, "downloaded", 8*int64(shape.ParameterCount())))
		if err != nil {
			err = fmt.Errorf("download the model of round %d: %w", round, err)
		}
		writer.CloseWithError(err)
	}()
	return reader, nil
}

func getCertifiedModelHash(ctx context.Context, client *api.Client, shape genesis.Model, round uint64) (signing.Hash, error) {
	if round == 0 {
		return shape.InitialHash, nil
	}
	document, err := client.GetRound(ctx, round, 0)
	if err != nil {
		return signing.Hash{}, err
	}
	if document.Round != round || document.ModelHash == nil {
		return signing.Hash{}, fmt.Errorf("the node has sent no model certificate of round %d", round)
	}
	return *document.ModelHash, nil
}
