package chain

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// Model 0 has format 1, so the same weights have another hash in every later round.
func TestUpdateOfRound1IsUnappliedOnlyOnTheMigratedInitialModel(t *testing.T) {
	const migrated, moved = 1, 2
	type round struct {
		acceptedCount int
		modelHash     byte
		isSkipped     bool
		isRollback    bool
	}
	for _, test := range []struct {
		name     string
		rounds   []round
		expected bool
	}{
		{"too few updates", []round{{acceptedCount: 1, modelHash: migrated}, {modelHash: migrated}}, true},
		{"skip", []round{{acceptedCount: 4, modelHash: migrated, isSkipped: true}}, true},
		{"step", []round{{acceptedCount: 4, modelHash: moved}, {modelHash: moved}}, false},
		{"rollback", []round{{acceptedCount: 4, modelHash: moved}, {modelHash: migrated, isRollback: true}}, true},
		{"skipped rollback", []round{{acceptedCount: 4, modelHash: moved}, {modelHash: moved, isRollback: true}}, false},
		{"step after a rollback", []round{{acceptedCount: 4, modelHash: moved}, {modelHash: migrated, isRollback: true}, {modelHash: 3}}, false},
	} {
		network := testnetwork.New(4, 4, func(file *genesis.File) { file.Model.InitialFormat = 1 })
		c, value := mustOpen(t, memoryfs.New(), network), fingerprint.Fingerprint{7}
		for _, round := range test.rounds {
			table, amendment := make(certificate.Table, 4), ""
			for participant := range round.acceptedCount {
				table[participant] = certificate.Value{Kind: certificate.Accept, PayloadHash: value.Embed(signing.Hash{})}
			}
			if round.isRollback {
				amendment = fmt.Sprintf("[rollback]\nround = 0\nmodel_hash = %q\n", network.Config.Model.InitialHash)
			}
			decision, model := certifyRound(network, c.GetHead(), table, amendment)
			if model.Statement.ModelHash = (signing.Hash{round.modelHash}); !round.isSkipped && !round.isRollback {
				model.Statement.AggregateRoot = signing.Hash{1}
			}
			if err := errors.Join(c.AddDecision(decision), c.AddTrustedModel(model)); err != nil {
				t.Fatal(err)
			}
		}
		if actual := c.IsUnapplied(uint64(len(test.rounds)+1), 0, value); actual != test.expected {
			t.Errorf("%s: IsUnapplied reports %t, expected %t", test.name, actual, test.expected)
		}
	}
}

// Round 1 carries fragment 1, and round 2 moves fragment 0.
func TestUpdateIsUnappliedWhileItsFragmentIsUnchanged(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		network := testnetwork.New(4, 4, func(file *genesis.File) {
			file.Settings.FragmentCount = 2
			file.Model.SetInitialHashes(genesis.NewFragmentHashes(signing.Hash{8}, signing.Hash{9}))
		})
		c, value, hashes := mustOpen(t, memoryfs.New(), network), fingerprint.Fingerprint{7}, network.Config.InitialFragmentHashes()
		for round := uint64(1); round <= 2; round++ {
			if c.IsUnapplied(round, 0, value) {
				t.Errorf("the update is unapplied in round %d", round)
			}
			table := make(certificate.Table, 4)
			table[round-1] = certificate.Value{Kind: certificate.Accept, PayloadHash: value.Embed(signing.Hash{})}
			if round == 2 || isApplied {
				hashes = hashes.With(network.Config.FragmentIndex(round), signing.Hash{byte(round)})
			}
			decision, model := certifyRound(network, c.GetHead(), table, "")
			model.Statement.SetFragmentHashes(hashes)
			if err := errors.Join(c.AddDecision(decision), c.AddTrustedModel(model)); err != nil {
				t.Fatal(err)
			}
		}
		if actual := c.IsUnapplied(3, 0, value); actual == isApplied {
			t.Errorf("IsUnapplied reports %t in round 3, expected %t", actual, !isApplied)
		}
	}
}
