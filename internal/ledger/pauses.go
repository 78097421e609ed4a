package ledger

import (
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// Pause is a range of rounds in which the run was paused. It includes both ends.
type Pause struct {
	FirstRound uint64 `json:"first_round"`
	LastRound  uint64 `json:"last_round"`
}

// firstPauseVersion is the first protocol version whose clients leave paused rounds out of their position in a data set.
// If they left out earlier pauses too, that position would move back at the upgrade.
const firstPauseVersion = 6

// ListPauses returns the pauses since firstPauseVersion and up to lastRound, whose Config is config, in ascending order.
// A vote within a pause divides it.
func (h History) ListPauses(lastRound uint64, config *genesis.Config) (pauses []Pause) {
	for {
		if config.Settings.State == genesis.Paused && config.Settings.ProtocolVersion >= firstPauseVersion {
			pauses = append(pauses, Pause{max(config.FirstRound, 1), lastRound})
		}
		if config.FirstRound <= 1 {
			slices.Reverse(pauses)
			return pauses
		}
		lastRound = config.FirstRound - 1
		config = h.GetConfig(lastRound)
	}
}

// IsPausedRound reports whether the round of table accepted no updates by design. Under an earlier protocol version only an empty
// table shows that the nodes were waiting for the vote on the upgrade.
func IsPausedRound(config *genesis.Config, table certificate.Table) bool {
	return config.Settings.State == genesis.Paused || config.NeedsUpgrade() && table.Count(certificate.Accept)+table.Count(certificate.Rejected) == 0
}
