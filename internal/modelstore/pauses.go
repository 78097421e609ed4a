package modelstore

import (
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// pause is a maximal range of rounds that train nothing. lastRound is math.MaxUint64 while the pause lasts.
type pause struct{ firstRound, lastRound uint64 }

// pauses is in descending order.
type pauses []pause

// listPauses returns the pauses that have begun by round.
func (h History) listPauses(round uint64) (list pauses) {
	for lastRound := uint64(math.MaxUint64); round > 0; lastRound = round {
		config := h.GetConfig(round)
		if config.Settings.State == genesis.Paused || config.NeedsUpgrade() {
			if count := len(list); count > 0 && list[count-1].firstRound == round+1 {
				list[count-1].firstRound = config.FirstRound
			} else {
				list = append(list, pause{config.FirstRound, lastRound})
			}
		}
		round = config.FirstRound - 1
	}
	return list
}

// findLastTrainedRound returns the round before the pause that still lasts, if there is one.
func (p pauses) findLastTrainedRound() (round uint64, isPaused bool) {
	if len(p) == 0 || p[0].lastRound != math.MaxUint64 {
		return 0, false
	}
	return p[0].firstRound - 1, true
}

// getAge returns the age of checkpoint in round. Paused rounds age only the checkpoints of paused rounds, which would
// otherwise accumulate.
func (p pauses) getAge(checkpoint, round uint64) uint64 {
	age := round - checkpoint
	if slices.ContainsFunc(p, func(p pause) bool { return p.firstRound <= checkpoint && checkpoint <= p.lastRound }) {
		return age
	}
	for _, later := range p {
		if later.firstRound > checkpoint {
			age -= min(later.lastRound, round) + 1 - later.firstRound
		}
	}
	return age
}
