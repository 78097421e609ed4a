package modelstore

import (
	"maps"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

// leases records the earlier rounds whose blobs peers are fetching, so that retention does not overtake a slow
// catch-up. It is safe for concurrent use.
type leases struct {
	mutex sync.Mutex
	// servedRounds maps the round of a blob to the last certified round in which a chunk of it was served.
	servedRounds map[uint64]uint64
}

// renewLease says that a chunk of blobRound was served when certifiedRound was the node's last.
func (l *leases) renewLease(config *genesis.Config, blobRound, certifiedRound uint64) {
	if blobRound == 0 || blobRound+aggregation.GetCheckpointInterval(config) > certifiedRound || blobRound+aggregation.GetMaxCatchUpRounds(config) < certifiedRound {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.servedRounds == nil {
		l.servedRounds = map[uint64]uint64{}
	}
	l.servedRounds[blobRound] = certifiedRound
}

func (l *leases) clear() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	clear(l.servedRounds)
}

// listLeasedRounds returns the rounds that peers still need in round.
func (l *leases) listLeasedRounds(config *genesis.Config, round uint64) []uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.servedRounds, func(blobRound, servedRound uint64) bool {
		return servedRound+aggregation.GetServedRounds(config) <= round || blobRound+aggregation.GetMaxCatchUpRounds(config) < round
	})
	return slices.Collect(maps.Keys(l.servedRounds))
}
