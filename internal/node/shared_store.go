package node

import (
	"errors"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
)

// sharedStore is the node's catchup.Store. It is safe for concurrent use.
type sharedStore struct{ node *Node }

var _ catchup.BatchStore = sharedStore{}

func convertHead(head *chain.Head) catchup.Head {
	return catchup.Head{
		CertifiedRound: head.CertifiedRound, PreviousDigest: head.PreviousDigest, ModelHash: head.ModelHash, Sessions: head.Sessions,
		Config: head.Config, Seed: head.Seed, Bans: head.Bans, PeriodState: head.PeriodState, Activity: head.Activity,
		Decision: head.Decision, FirstDamagedRound: head.FirstDamagedRound,
	}
}

func (s sharedStore) GetHead() catchup.Head { return convertHead(s.node.chain.GetHead()) }

func (s sharedStore) GetConfig(round uint64) *genesis.Config {
	return s.node.chain.GetHead().GetConfig(round)
}

func (s sharedStore) GetDecision(round uint64) (certificate.Decision, error) {
	return s.node.getDecision(s.node.chain.GetHead(), round)
}

func (s sharedStore) GetModel(round uint64) (certificate.Model, error) {
	return s.node.chain.GetArchive().GetModel(round)
}

func (s sharedStore) AddDecision(decision certificate.Decision) error {
	return s.filterDiskFailure(s.node.chain.AddDecision(decision))
}

func (s sharedStore) AddModel(model certificate.Model) error {
	return s.filterDiskFailure(s.node.chain.AddModel(model))
}

func (s sharedStore) AddRounds(decisions []certificate.Decision, models []certificate.Model) {
	_ = s.filterDiskFailure(s.node.chain.AddRounds(decisions, models)) // Each error is a disk failure.
}

// filterDiskFailure reports a disk failure to the node instead of returning it, because the sender is not at fault.
func (s sharedStore) filterDiskFailure(err error) error {
	if err == nil || errors.Is(err, chain.ErrInvalid) {
		return err
	}
	s.node.reportDiskFailure(err)
	return nil
}

func (s sharedStore) ListEvidence() []certificate.Evidence {
	return s.node.chain.GetArchive().ListEvidence()
}

func (s sharedStore) ListHeaders(round uint64) []certificate.Header {
	return readHeaderFile(s.node.options.FS, headerDirectory, round)
}

func (s sharedStore) GetRecipe() []byte {
	recipe, _ := s.node.GetRecipe()
	return recipe
}

func (s sharedStore) AddRecipe(recipe []byte) error {
	if err := checkRecipe(s.node.options.Genesis, recipe); err != nil {
		return err
	}
	s.node.recipe.Store(&recipe)
	s.node.postResult(func(l *loop) {
		if err := l.storage.saveRecipe(); err != nil {
			l.replica.HandleDiskFailure(err)
		}
	})
	return nil
}

func (s sharedStore) ListAddressRecords() [][]byte {
	return encodeAddressRecords(s.node.addresses.List())
}

func (s sharedStore) AddAddressRecords(list [][]byte) error {
	return s.node.addresses.AddEncoded(list)
}

func (s sharedStore) AddChanges(list [][]byte) error { return s.node.proposals.AddEncoded(list) }
