package modelstore

import (
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
)

// ListContributions reads the contributions to the model after round from the stored aggregate. A round whose model is
// certified without an aggregate has none. It returns ErrPruned if the node does not store the aggregate or it
// records no contributions, and ErrUnavailable until a damaged one is repaired.
func (s *Store) ListContributions(round uint64) ([]model.Contribution, error) {
	if aggregate, err := s.getCertifiedBlob(newAggregateID(round)); err != nil || aggregate.Root.IsZero() {
		return []model.Contribution{}, err
	}
	rules := newRules(s.history.GetConfig(round), round)
	if !genesis.RuleWeights.AppliesTo(rules.ProtocolVersion) {
		return nil, fmt.Errorf("the contributions of round %d count as %w: protocol version %d did not record them", round, ErrPruned, rules.ProtocolVersion)
	}
	return readAggregate(s, round, verifyAggregates, rules.ReadContributions)
}

// ReadSketches reads the sketches of the updates of round from the stored aggregate. It fails as ListContributions does,
// and a round without an aggregate has empty ones.
func (s *Store) ReadSketches(round uint64) (model.Sketches, error) {
	return readScoringInput(s, round, model.Rules.ReadSketches)
}

// ReadSignatures is ReadSketches for the signatures alone.
func (s *Store) ReadSignatures(round uint64) (model.Signatures, error) {
	return readScoringInput(s, round, model.Rules.ReadSignatures)
}

// readScoringInput does not hash the aggregate, of which it reads a small part. Damage only falsifies one lab's scores, which no node trusts.
func readScoringInput[T any](s *Store, round uint64, read func(model.Rules, io.ReaderAt) (T, error)) (none T, _ error) {
	if aggregate, err := s.getCertifiedBlob(newAggregateID(round)); err != nil || aggregate.Root.IsZero() {
		return none, err
	}
	rules := newRules(s.history.GetConfig(round), round)
	return readAggregate(s, round, verifyNothing, func(aggregate io.ReaderAt) (T, error) { return read(rules, aggregate) })
}

func readAggregate[T any](s *Store, round uint64, level verification, read func(io.ReaderAt) (T, error)) (none T, _ error) {
	stored := &storedFragment{store: s, verification: level}
	defer stored.close()
	id, damaged := stored.openFirst(newAggregateID(round))
	if len(damaged) > 0 {
		return none, fmt.Errorf("the aggregate of round %d is damaged, and %w until a peer has supplied it", round, ErrUnavailable)
	} else if id.kind == "" {
		return none, fmt.Errorf("the aggregate of round %d is %w", round, ErrPruned)
	}
	return read(stored.files[id])
}
