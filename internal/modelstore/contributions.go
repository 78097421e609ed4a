package modelstore

import (
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
)

// ListContributions reads the contributions to the model after round from the stored aggregate. A round whose model is
// certified without an aggregate has none. It returns ErrPruned if the node does not store the aggregate or it
// records no contributions, and ErrUnavailable until a damaged one is repaired.
func (s *Store) ListContributions(round uint64) ([]model.Contribution, error) {
	if aggregate, err := s.getCertifiedBlob(fileID{Aggregate, round}); err != nil || aggregate.Root.IsZero() {
		return []model.Contribution{}, err
	}
	rules := newRules(s.history.GetConfig(round))
	if !genesis.RuleWeights.AppliesTo(rules.ProtocolVersion) {
		return nil, fmt.Errorf("the contributions of round %d count as %w: protocol version %d did not record them", round, ErrPruned, rules.ProtocolVersion)
	}
	stored := &storedModel{store: s}
	defer stored.close()
	file, damaged := stored.openFirst(round, Aggregate)
	if len(damaged) > 0 {
		return nil, fmt.Errorf("the aggregate of round %d is damaged, and %w until a peer has supplied it", round, ErrUnavailable)
	} else if file == nil {
		return nil, fmt.Errorf("the aggregate of round %d is %w", round, ErrPruned)
	}
	return rules.ReadContributions(file)
}
