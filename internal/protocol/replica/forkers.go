package replica

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// forkers holds the round of the newest known fork proof against each participant. A ban alone does not say that a
// full node has forked: a lab can sign two headers while its node is honest.
type forkers map[genesis.Participant]uint64

func (f forkers) addEvidence(list []certificate.Evidence) {
	for _, evidence := range list {
		if len(evidence.Events) > 0 {
			f[evidence.Participant] = max(f[evidence.Participant], evidence.Round)
		}
	}
}

// listBanned returns the full nodes that are banned in round, and have forked during that ban or just before it.
func (f forkers) listBanned(round certificate.RoundContext) (banned []genesis.Participant) {
	// A proof that misses its round's table is punished within this many rounds.
	const maxPunishmentDelay = 2
	for _, id := range round.Config.FullNodes {
		if forkRound, hasForked := f[id]; hasForked && round.Bans.IsBanned(id, round.Round) && forkRound+maxPunishmentDelay >= round.Bans[id].PunishedRound {
			banned = append(banned, id)
		}
	}
	return banned
}
