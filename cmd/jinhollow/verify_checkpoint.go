package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/signing"
)

// matchCheckpoint returns the rounds, among the verified documents of results, whose certified model is the checkpoint in file,
// and the initial_hash of a run of the same fragment_count that the checkpoint founds.
func matchCheckpoint(config *genesis.Config, results []certificate.Result, file *os.File) ([]uint64, signing.Hash, error) {
	imported, err := model.ImportCheckpointFile(file, model.ImportOptions{ProtocolVersion: genesis.ProtocolVersion})
	if err != nil {
		return nil, signing.Hash{}, fmt.Errorf("%s: %w", file.Name(), err)
	}
	// The model hash covers the values, and the genesis file their names and shapes.
	isSameTensor := func(a, b genesis.Tensor) bool {
		return a.Name == b.Name && a.Kind == b.Kind && a.Target == b.Target && slices.Equal(a.Shape, b.Shape)
	}
	if !slices.EqualFunc(imported.Tensors, config.Model.Tensors, isSameTensor) {
		return nil, signing.Hash{}, fmt.Errorf("%s describes other tensors than the genesis file", file.Name())
	}
	var rounds []uint64
	hash := imported.Hashes.ModelHash()
	mismatch := errors.New("a checkpoint needs a round document with a model certificate")
	for _, result := range results {
		if result.ModelHash == nil {
			continue
		}
		if *result.ModelHash == hash {
			rounds = append(rounds, result.Round)
		}
		mismatch = fmt.Errorf("%s has model hash %s, but round %d certifies %s", file.Name(), hash, result.Round, *result.ModelHash)
	}
	if len(rounds) == 0 {
		return nil, signing.Hash{}, mismatch
	}
	return rounds, hash, nil
}
