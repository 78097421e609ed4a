package modelstore

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/jinhollow/jinhollow/genesis"
)

// pause is a maximal range of rounds that train nothing. lastRound is math.MaxUint64 while the pause lasts.
type pause struct{ firstRound, lastRound uint64 }

// pauses is in descending order.
type pauses []pause

// listPauses returns the pauses that have begun by round. Besides the voted ones, these are the rounds in which a network that
// has not paused for its upgrade waits for the vote. It fails while the archive lacks a certificate that identifies those.
func (h History) listPauses(round uint64) (list pauses, err error) {
	round = min(round, h.Chain.GetHead().CertifiedRound)
	// awaitedVersion is the protocol version under which the rounds after round have trained, or will.
	awaitedVersion := genesis.ProtocolVersion
	for lastRound := uint64(math.MaxUint64); round > 0; lastRound = round {
		config := h.GetConfig(round)
		firstRound, isWaiting := round+1, false
		if config.Settings.State == genesis.Paused {
			firstRound = config.FirstRound
		} else if config.Settings.ProtocolVersion < awaitedVersion {
			if firstRound, err = h.findFirstUntrainedRound(config, round); err != nil {
				return nil, err
			}
			isWaiting = firstRound == config.FirstRound
		}
		if count := len(list); count > 0 && list[count-1].firstRound == round+1 {
			list[count-1].firstRound = firstRound
		} else if firstRound <= round {
			list = append(list, pause{firstRound, lastRound})
		}
		if !isWaiting {
			awaitedVersion = config.Settings.ProtocolVersion
		}
		round = config.FirstRound - 1
	}
	return list, nil
}

// findFirstUntrainedRound returns the round of config from which no step up to lastRound has changed the model. No certificate
// says which release has finalized a round, but within a config training never returns to an earlier model hash.
func (h History) findFirstUntrainedRound(config *genesis.Config, lastRound uint64) (uint64, error) {
	if next := h.GetConfig(lastRound + 1); next != config && next.Rollback != nil {
		lastRound-- // The round that agrees on a rollback takes no step.
	}
	last, err := h.GetModel(lastRound)
	baseRound := config.FirstRound - 1
	offset := sort.Search(int(lastRound-baseRound), func(offset int) bool {
		statement, readError := h.GetModel(baseRound + uint64(offset))
		err = cmp.Or(err, readError)
		return statement.ModelHash == last.ModelHash
	})
	return baseRound + uint64(offset) + 1, err
}

// findLastTrainedRound returns the round before the pause that still lasts, if there is one.
func (p pauses) findLastTrainedRound() (round uint64, isPaused bool) {
	if len(p) == 0 || p[0].lastRound != math.MaxUint64 {
		return 0, false
	}
	return p[0].firstRound - 1, true
}

// getAge returns the age of checkpoint in round. A pause ages only its own checkpoints, which would otherwise accumulate.
func (p pauses) getAge(checkpoint, round uint64) uint64 {
	age := round - checkpoint
	for _, later := range p {
		if later.firstRound > checkpoint {
			age -= min(later.lastRound, round) + 1 - later.firstRound
		}
	}
	return age
}

// isRedundant reports whether checkpoint is in a pause that still lasts, or in one that has a checkpoint with a longer lifetime.
func (p pauses) isRedundant(checkpoint, fragmentCount uint64) bool {
	index := slices.IndexFunc(p, func(p pause) bool { return p.firstRound <= checkpoint && checkpoint <= p.lastRound })
	if index < 0 {
		return false
	}
	// The highest bit in which the bounds differ gives the multiple of the largest power of two in the pause.
	cycleBefore, lastCycle := (p[index].firstRound-1)/fragmentCount, p[index].lastRound/fragmentCount
	shift := max(bits.Len64(cycleBefore^lastCycle)-1, 0)
	return p[index].lastRound == math.MaxUint64 || checkpoint != (lastCycle>>shift<<shift)*fragmentCount
}
