package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"slices"
	"sort"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/signing"
)

func init() { registerCommand("ledger", "Export each lab's credit.", &ledgerCommand{}) }

type ledgerCommand struct {
	Export ledgerExportCommand `cmd:"" help:"Write the credit per lab and round as CSV or JSON."`
}

type ledgerExportCommand struct {
	Documents  []string `arg:"" optional:"" help:"Saved round documents, in any order. With --genesis they replace the node."`
	Genesis    string   `placeholder:"FILE" help:"Verify the documents against this genesis file and compute the ledger offline."`
	FirstRound uint64   `default:"1" placeholder:"ROUND" help:"First round to include (default: 1)."`
	LastRound  uint64   `placeholder:"ROUND" help:"Last round to include (default: the last round with a certified model)."`
	Totals     bool     `xor:"rows" help:"Write one row per lab, summed over the rounds."`
	Details    bool     `xor:"rows" help:"Add when this node saw each round, and whether it moved the model, was undone by a rollback, or was paused, and each lab's reputation with its cause."`
	Output     string   `short:"o" placeholder:"FILE" help:"File to write (default: standard output)."`
	JSON       bool     `name:"json" help:"Write JSON instead of CSV."`
	clientFlags
}

func (c *ledgerExportCommand) Run(ctx context.Context) error {
	if c.LastRound != 0 && c.LastRound < c.FirstRound {
		return inputErrorf("--last-round %d is before --first-round %d", c.LastRound, c.FirstRound)
	}
	if (c.Genesis == "") != (len(c.Documents) == 0) {
		return inputErrorf("an offline export needs both --genesis and round documents")
	}
	if err := c.checkNotConfiguredFile(c.Output); err != nil {
		return err
	}
	entries, err := c.openEntries(ctx)
	if err != nil {
		return err
	}
	if c.Details {
		return writeLedger(c, entries)
	}
	if !c.Totals {
		return writeLedger(c, func(yield func(ledger.Entry, error) bool) {
			entries(func(entry ledger.DetailedEntry, err error) bool { return yield(entry.Entry, err) })
		})
	}
	totals := ledger.Totals{}
	for entry, err := range entries {
		if err != nil {
			return err
		}
		totals.Add(entry.Entry)
	}
	return writeLedger(c, func(yield func(ledger.Total, error) bool) {
		for _, participant := range slices.Sorted(maps.Keys(totals)) {
			if !yield(totals[participant], nil) {
				return
			}
		}
	})
}

func writeLedger[T ledger.Row](c *ledgerExportCommand, rows iter.Seq2[T, error]) error {
	writeRows := ledger.WriteCSV[T]
	if c.JSON {
		writeRows = ledger.WriteJSON[T]
	}
	if c.Output == "" {
		return writeRows(os.Stdout, rows)
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(writeRows(writer, rows)) }()
	_, err := replaceFile(c.Output, reader)
	return err
}

func (c *ledgerExportCommand) openEntries(ctx context.Context) (iter.Seq2[ledger.DetailedEntry, error], error) {
	if c.Genesis != "" {
		return c.verifyDocuments()
	}
	client, err := c.newClient()
	if err != nil {
		return nil, err
	}
	if c.LastRound == 0 {
		if _, err := client.GetConfirmedStatus(ctx); err != nil {
			return nil, fmt.Errorf("find the last decided round, the default of --last-round: %w", err)
		}
	} else if c.Details {
		warnIfNotCurrent(ctx, client) // A later round can undo these.
	}
	return func(yield func(ledger.DetailedEntry, error) bool) {
		for page := (api.LedgerPage{NextRound: &c.FirstRound, LastRound: c.LastRound}); page.NextRound != nil; {
			if page, err = client.GetLedgerPage(ctx, *page.NextRound, page.LastRound); err == nil && page.LastRound < c.LastRound {
				err = fmt.Errorf("--last-round is %d, but the node has the credit of only %d rounds", c.LastRound, page.LastRound)
			}
			if err != nil {
				yield(ledger.DetailedEntry{}, err)
				return
			}
			effects := map[uint64]ledger.Effect{}
			for _, round := range page.Rounds {
				effects[round.Round] = round.Effect
			}
			for _, entry := range page.Entries {
				if !yield(ledger.DetailedEntry{Entry: entry, Effect: effects[entry.Round]}, nil) {
					return
				}
			}
		}
	}, nil
}

// verifyDocuments requires a valid document for every round of the range. It reads each file twice,
// so that memory does not grow with the number of rounds.
func (c *ledgerExportCommand) verifyDocuments() (iter.Seq2[ledger.DetailedEntry, error], error) {
	genesisConfig, err := genesis.Load(c.Genesis)
	if err != nil {
		return nil, inputError{err}
	}
	paths, modelHashes := map[uint64]string{}, map[uint64]signing.Hash{0: genesisConfig.Model.InitialHash}
	var newest certificate.RoundDocument
	isFinal := map[uint64]bool{0: true}
	for _, path := range c.Documents {
		documents, err := readRoundDocuments(genesisConfig, path)
		if err != nil {
			return nil, err
		}
		for round, document := range documents {
			if document.ModelHash != nil {
				modelHashes[round] = *document.ModelHash
			} else if paths[round] != "" {
				continue
			}
			config, err := certificate.FollowTransitions(genesisConfig, document.Transitions)
			if err != nil {
				return nil, err
			}
			isFinal[round] = ledger.IsCreditFinal(config, document.ModelHash != nil)
			if paths[round] = path; round >= newest.Round {
				newest = document
			}
		}
	}
	getModelHash := func(round uint64) (signing.Hash, error) {
		modelHash, found := modelHashes[round]
		if !found && c.Details && round < newest.Round {
			return modelHash, inputErrorf("--details needs a document of round %d that was saved after its model was certified", round)
		}
		return modelHash, nil
	}
	rollbacks, err := listRollbacks(genesisConfig, c.FirstRound, newest, getModelHash)
	if err != nil {
		return nil, err
	}
	lastRound := c.LastRound
	if lastRound == 0 {
		if lastRound = newest.Round; !isFinal[lastRound] {
			lastRound--
		}
	}
	for round := max(c.FirstRound, 1); round <= lastRound; round++ {
		if paths[round] == "" {
			return nil, inputErrorf("no document covers round %d; add it, or set --first-round and --last-round", round)
		}
		if _, err := getModelHash(round); err != nil {
			return nil, err
		}
		if !isFinal[round] {
			return nil, inputErrorf("the credit of round %d needs a document that was saved after its model was certified", round)
		}
	}
	return func(yield func(ledger.DetailedEntry, error) bool) {
		var documents map[uint64]certificate.RoundDocument
		var loadedPath string
		for round := max(c.FirstRound, 1); round <= lastRound; round++ {
			var err error
			if paths[round] != loadedPath {
				loadedPath = paths[round]
				documents, err = readRoundDocuments(genesisConfig, loadedPath)
			}
			config, followError := certificate.FollowTransitions(genesisConfig, documents[round].Transitions)
			if err = errors.Join(err, followError); err != nil {
				yield(ledger.DetailedEntry{}, err)
				return
			}
			effect := ledger.NewEffect(config, documents[round], rollbacks)
			for _, entry := range ledger.ListEntries(config, documents[round]) {
				if !yield(ledger.DetailedEntry{Entry: entry, Effect: effect}, nil) {
					return
				}
			}
		}
	}, nil
}

// listRollbacks returns those from firstRound through the round of a verified document.
func listRollbacks(
	config *genesis.Config, firstRound uint64, document certificate.RoundDocument, getModelHash func(uint64) (signing.Hash, error),
) (ledger.Rollbacks, error) {
	own := certificate.Transition{Statement: document.DecisionStatement, Amendment: document.Amendment, Certificate: document.Certificate}
	configs := []*genesis.Config{config}
	for _, transition := range append(slices.Clip(document.Transitions), own) {
		next, err := transition.Verify(config)
		if err != nil {
			return nil, err
		}
		if next != config {
			configs, config = append(configs, next), next
		}
	}
	getConfig := func(round uint64) *genesis.Config {
		return configs[sort.Search(len(configs)-1, func(index int) bool { return configs[index+1].FirstRound > round })]
	}
	return ledger.History{GetConfig: getConfig, GetModelHash: getModelHash}.ListRollbacks(firstRound, config)
}

// readRoundDocuments verifies a file with one round document or a list of them, and returns them by round.
func readRoundDocuments(genesisConfig *genesis.Config, path string) (map[uint64]certificate.RoundDocument, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, inputError{err}
	}
	defer file.Close()
	documents := map[uint64]certificate.RoundDocument{}
	results, err := certificate.CheckStream(genesisConfig, file, func(document certificate.RoundDocument) {
		if documents[document.Round].ModelHash == nil {
			documents[document.Round] = document
		}
	})
	if errors.Is(err, certificate.ErrNotDocument) {
		return nil, inputErrorf("%s: %w", path, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s is invalid: %w", path, err)
	}
	if slices.ContainsFunc(results, func(result certificate.Result) bool { return result.Kind != "round" }) {
		return nil, inputErrorf("%s holds a document that is not a round document", path)
	}
	return documents, nil
}
