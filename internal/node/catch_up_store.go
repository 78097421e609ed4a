package node

import (
	"errors"
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/store"
)

// catchUpStore is the node's catchup.Store. The event loop must not call its Add methods.
type catchUpStore struct{ node *Node }

func convertHead(head *chain.Head) catchup.Head {
	return catchup.Head{
		CertifiedRound: head.CertifiedRound, PreviousDigest: head.PreviousDigest, ModelHash: head.ModelHash,
		Config: head.Config, Bans: head.Bans, Decision: head.Decision, FirstDamagedRound: head.FirstDamagedRound,
	}
}

func (s catchUpStore) GetHead() catchup.Head { return convertHead(s.node.chain.Head()) }

func (s catchUpStore) GetConfig(round uint64) *genesis.Config {
	return s.node.chain.Head().GetConfig(round)
}

func (s catchUpStore) GetDecision(round uint64) (certificate.Decision, error) {
	return s.node.getDecision(s.node.chain.Head(), round)
}

func (s catchUpStore) GetModel(round uint64) (certificate.Model, error) {
	return s.node.chain.Archive().GetModel(round)
}

func (s catchUpStore) AddDecision(decision certificate.Decision) error {
	return s.filterDiskFailure(s.node.chain.AddDecision(decision))
}

func (s catchUpStore) AddModel(model certificate.Model) error {
	return s.filterDiskFailure(s.node.chain.AddModel(model))
}

// filterDiskFailure reports a disk failure to the node instead of returning it, because the sender is not at fault.
func (s catchUpStore) filterDiskFailure(err error) error {
	if err == nil || errors.Is(err, chain.ErrInvalid) {
		return err
	}
	s.node.reportDiskFailure(err)
	return nil
}

func (s catchUpStore) ListEvidence() []certificate.Evidence {
	return s.node.chain.Archive().ListEvidence()
}

func (s catchUpStore) ListHeaders(round uint64) []certificate.Header {
	return readHeaderFile(s.node.options.FS, headerDirectory, round)
}

func (s catchUpStore) GetRecipe() []byte {
	recipe, _ := s.node.GetRecipe()
	return recipe
}

func (s catchUpStore) AddRecipe(recipe []byte) error {
	if err := checkRecipe(s.node.options.Genesis, recipe); err != nil {
		return err
	}
	// Concurrent replies would otherwise write one temporary file.
	s.node.postTask(func() {
		if s.GetRecipe() != nil {
			return
		}
		if err := store.WriteFileAtomic(s.node.options.FS, recipeFileName, recipe); err != nil {
			s.node.handleDiskFailure(fmt.Errorf("store the recipe: %w", err))
		}
	})
	return nil
}

func (s catchUpStore) ListAddressRecords() [][]byte {
	return encodeAddressRecords(s.node.addresses.List())
}

func (s catchUpStore) AddAddressRecords(list [][]byte) error {
	return s.node.addresses.AddEncoded(list)
}

func (s catchUpStore) AddChanges(list [][]byte) error { return s.node.receiveChanges(list) }
