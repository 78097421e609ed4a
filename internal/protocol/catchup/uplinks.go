package catchup

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// uplinkCount is the number of full nodes that relay a light node's header and push certificates to it.
const uplinkCount = 3

// uplinks chooses a light node's neighbours. Faulty ones can only withhold. While no certificate arrives, the newest
// uplink rotates through all full nodes. One that is silent, or behind the certificates that others supply, is replaced.
type uplinks struct {
	initial    []genesis.Participant
	candidates *fetch.Rotation
	selected   []genesis.Participant // oldest first
	// lastSeen is when each was selected, or last was connected and current.
	lastSeen     map[genesis.Participant]time.Duration
	rotationTime time.Duration
}

func newUplinks(role Role, initial []genesis.Participant, random *rand.Rand) *uplinks {
	if initial == nil {
		initial = ListInitialUplinks(role)
	}
	return &uplinks{initial: initial, candidates: role.ShufflePeers(random), lastSeen: map[genesis.Participant]time.Duration{}}
}

// ListInitialUplinks returns a light node's first uplinks, which spread the light nodes evenly.
func ListInitialUplinks(role Role) (peers []genesis.Participant) {
	count := len(role.Config.FullNodes)
	for index := range uplinkCount {
		peers = append(peers, role.Config.FullNodes[(int(role.Self)+index*count/uplinkCount)%count])
	}
	return peers
}

func (m *Machine) maintainUplinks() {
	u := m.neighborhood.uplinks
	if u == nil {
		return
	}
	kept := slices.DeleteFunc(slices.Clone(u.selected), func(peer genesis.Participant) bool {
		if round, found := m.GetCertifiedRound(peer); found && round >= m.head.CertifiedRound {
			u.lastSeen[peer] = m.now
		}
		return m.now-u.lastSeen[peer] >= m.timing.IdleTimeout
	})
	if len(kept) == uplinkCount {
		if m.now-max(m.fetcher.growthTime, u.rotationTime) < m.getSchedule().UplinkRotation() {
			return
		}
		kept = kept[:uplinkCount-1]
	}
	initialCount := min(uplinkCount-len(kept), len(u.initial))
	selected := append(kept, u.initial[:initialCount]...)
	isNew := func(peer genesis.Participant) bool { return !slices.Contains(u.selected, peer) }
	selected = u.candidates.Fill(u.candidates.Fill(selected, uplinkCount, isNew), uplinkCount, nil)
	for _, peer := range selected[len(kept):] {
		u.lastSeen[peer] = m.now
	}
	u.initial, u.selected, u.rotationTime = u.initial[initialCount:], selected, m.now
	m.ready.RequestNeighbors(machine.PurposeLight, selected)
}
