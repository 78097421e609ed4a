package modelstore

import "errors"

// Prune deletes the files that no model from oldestRound on needs: all that
// precede the last checkpoint at or before oldestRound. It keeps the checkpoint
// of round 0 and pinned checkpoints.
func (f *Files) Prune(oldestRound uint64) error {
	checkpoints, checkpointsError := f.List(Checkpoint)
	aggregates, aggregatesError := f.List(Aggregate)
	if err := errors.Join(checkpointsError, aggregatesError); err != nil {
		return err
	}
	var base uint64
	for _, round := range checkpoints {
		if round <= oldestRound {
			base = round
		}
	}
	var err error
	for _, round := range checkpoints {
		if 0 < round && round < base {
			err = errors.Join(err, f.Remove(Checkpoint, round))
		}
	}
	for _, round := range aggregates {
		if round <= base {
			err = errors.Join(err, f.Remove(Aggregate, round))
		}
	}
	return err
}
