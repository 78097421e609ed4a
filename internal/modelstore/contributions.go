package modelstore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/jinhollow/jinhollow/internal/model"
)

// ListContributions reads the contributions to the model after round from the stored aggregate. A round whose model is
// certified without an aggregate has none. It returns ErrPruned if the node does not store the aggregate.
func (s *Store) ListContributions(round uint64) ([]model.Contribution, error) {
	if aggregate, err := s.getCertifiedBlob(fileID{Aggregate, round}); err != nil || aggregate.Root.IsZero() {
		return []model.Contribution{}, err
	}
	file, err := s.files.Open(Aggregate, round)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the aggregate of round %d is %w", round, ErrPruned)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return newRules(s.history.GetConfig(round)).ReadContributions(file)
}
