package modelstore

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

// restoreModel returns the newest certified model that the files give, or nil, and reads the fragment of its next round. Each
// other fragment is verified when it is read.
func (s *Store) restoreModel() (*aggregation.Model, error) {
	bases, err := s.files.listRounds(len(s.fragments), checkpointKinds...)
	if err != nil {
		return nil, err
	}
	for _, base := range slices.Backward(bases) {
		restored, err := s.getCertifiedModel(s.findLastStoredRound(base))
		if err != nil || s.holdFragment(s.ctx, s.getNextFragment(restored), verifyAll) != nil {
			continue
		}
		// A crash may have preceded the write of a checkpoint that joiners expect.
		for round := base + 1; round <= restored.Round; round++ {
			if round%s.getCheckpointInterval(round) == 0 {
				s.completeCheckpoint(round, verifyAll)
			}
		}
		return &restored, nil
	}
	return nil, nil
}

// findLastStoredRound returns the last round up to which the rounds after base have their certified aggregate. It does not
// hash those that a Latest file supersedes.
func (s *Store) findLastStoredRound(base uint64) uint64 {
	latestRounds := make([]uint64, genesis.MaxFragmentCount)
	latest, _ := s.files.listFiles(Latest)
	for _, id := range latest {
		latestRounds[id.fragment] = id.round
	}
	for round := base + 1; ; round++ {
		stored := &storedFragment{store: s, verification: verifyAggregates}
		if round <= latestRounds[s.getFragmentIndex(round)] {
			stored.verification = verifyNothing
		}
		aggregate, err := s.getCertifiedBlob(newAggregateID(round))
		if err != nil || aggregate.Root.IsZero() {
			return round - 1
		}
		id, _ := stored.openFirst(newAggregateID(round))
		if stored.close(); id.kind == "" {
			return round - 1
		}
	}
}

// GetPartialCheckpointRound returns the round of the checkpoint that an earlier process has not finished downloading, or 0.
func (s *Store) GetPartialCheckpointRound() uint64 { return s.partialRoundAtStart }

// findPartialCheckpoint returns the round of the newest checkpoint if that follows restored, which may be nil, and otherwise 0.
func (s *Store) findPartialCheckpoint(restored *aggregation.Model) uint64 {
	rounds, _ := s.files.List(Checkpoint)
	for _, id := range s.interruptedDownloads {
		rounds = append(rounds, id.round)
	}
	round := slices.Max(append(rounds, 0))
	if restored != nil && round <= restored.Round || round > s.options.Chain.GetHead().CertifiedRound || len(s.listAbsentFragments(Checkpoint, round)) == 0 {
		return 0
	}
	return round
}
