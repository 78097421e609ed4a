package modelstore

import (
	"fmt"

	"github.com/jinhollow/jinhollow/internal/model"
)

// ListContributions reads the contributions to the model after round from the stored aggregate. A round whose model is
// certified without an aggregate has none. It returns ErrPruned if the node does not store the aggregate, and
// ErrUnavailable until a damaged one is repaired.
func (s *Store) ListContributions(round uint64) ([]model.Contribution, error) {
	if aggregate, err := s.getCertifiedBlob(fileID{Aggregate, round}); err != nil || aggregate.Root.IsZero() {
		return []model.Contribution{}, err
	}
	stored := &storedModel{store: s}
	defer stored.close()
	file, damaged := stored.openFirst(round, Aggregate)
	if len(damaged) > 0 {
		return nil, fmt.Errorf("the aggregate of round %d is damaged, and %w until a peer has supplied it", round, ErrUnavailable)
	} else if file == nil {
		return nil, fmt.Errorf("the aggregate of round %d is %w", round, ErrPruned)
	}
	return newRules(s.history.GetConfig(round)).ReadContributions(file)
}
