package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

func init() {
	registerCommand("verify", "Check a saved round, origin or evidence document, or a checkpoint, offline.", &verifyCommand{})
}

type verifyCommand struct {
	Genesis      string        `required:"" placeholder:"FILE" help:"The network's genesis file."`
	Document     *os.File      `arg:"" help:"A JSON document from the HTTP API, or a list of them; - reads standard input."`
	Checkpoint   *os.File      `placeholder:"FILE" help:"Also check that this file, from model export --checkpoint, is the model that the round document certifies."`
	ConfigDigest *signing.Hash `placeholder:"HEX" help:"Refuse a document from before this config, which a replaced key or a former quorum could have signed. roster show prints the digest in force."`
	outputFlags
}

type verifyOutput struct {
	Valid     bool                 `json:"valid"`
	Error     string               `json:"error,omitempty"`
	Documents []certificate.Result `json:"documents,omitempty"`
	// CheckpointRounds are the rounds whose certified model is the checkpoint.
	CheckpointRounds []uint64 `json:"checkpoint_rounds,omitempty"`
	// InitialHash is the initial_hash of a run that the checkpoint founds.
	InitialHash signing.Hash `json:"initial_hash,omitzero"`
}

func (c *verifyCommand) Run() error {
	config, err := genesis.Load(c.Genesis)
	if err != nil {
		return inputError{err}
	}
	results, err := certificate.CheckStream(config, c.Document, nil)
	if errors.Is(err, certificate.ErrNotDocument) {
		return inputErrorf("%s: %w", c.Document.Name(), err)
	}
	if c.ConfigDigest != nil {
		for _, result := range results {
			err = cmp.Or(err, result.RequireConfig(*c.ConfigDigest))
		}
	}
	var checkpointRounds []uint64
	var initialHash signing.Hash
	if err == nil && c.Checkpoint != nil {
		checkpointRounds, initialHash, err = matchCheckpoint(config, results, c.Checkpoint)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("invalid: %w", err), c.printResult(verifyOutput{Error: err.Error()}, ""))
	}
	var text strings.Builder
	for _, result := range results {
		fmt.Fprintf(&text, "valid %s document: round %d", result.Kind, result.Round)
		switch {
		case result.Participant != nil:
			fmt.Fprintf(&text, ", participant %d\n", *result.Participant)
		case result.ModelCertified:
			text.WriteString(", decisions and model hash certified\n")
		default:
			text.WriteString(", decisions certified, no model certificate\n")
		}
		for _, field := range result.UnverifiedFields {
			fmt.Fprintf(&text, "  not verified: %q\n", field)
		}
	}
	for _, round := range checkpointRounds {
		fmt.Fprintf(&text, "valid checkpoint: the certified model of round %d\n", round)
	}
	if c.Checkpoint != nil {
		fmt.Fprintf(&text, "a run that it founds has initial_hash %s\n", initialHash)
	}
	return c.printResult(verifyOutput{Valid: true, Documents: results, CheckpointRounds: checkpointRounds, InitialHash: initialHash}, text.String())
}
