package audit

import (
	"log/slog"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
)

// acceptedFingerprints holds the fingerprints of all accepted updates. It derives from the certified tables alone,
// so it is the same at every node, whatever that node has audited or lost.
type acceptedFingerprints struct {
	getTable func(round uint64) (certificate.Table, error)
	logger   *slog.Logger

	mutex sync.Mutex
	// fingerprints covers the rounds up to lastRound, except for unreadRounds.
	fingerprints integerSet
	lastRound    uint64
	unreadRounds []uint64
}

// contains reports whether an update with the given fingerprint was accepted before round.
func (p *acceptedFingerprints) contains(round uint64, value fingerprint.Fingerprint) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastRound >= round {
		p.fingerprints, p.lastRound, p.unreadRounds = integerSet{}, 0, nil
	}
	if p.lastRound < round-1 {
		p.readTables(round - 1)
	}
	return p.fingerprints.contains(value.Uint64())
}

// readTables also retries the unread rounds, which the node may have fetched again in the meantime.
func (p *acceptedFingerprints) readTables(lastRound uint64) {
	for ; p.lastRound < lastRound; p.lastRound++ {
		p.unreadRounds = append(p.unreadRounds, p.lastRound+1)
	}
	var lastError error
	p.unreadRounds = slices.DeleteFunc(p.unreadRounds, func(round uint64) bool {
		table, err := p.getTable(round)
		if err != nil {
			lastError = err
			return false
		}
		var values []uint64
		for _, value := range table {
			if value.Kind == certificate.Accept {
				values = append(values, fingerprint.FromPayloadHash(value.PayloadHash).Uint64())
			}
		}
		p.fingerprints.addAll(values)
		return true
	})
	if lastError != nil {
		p.logger.Warn("the replay check lacks the tables of some rounds", "count", len(p.unreadRounds), "error", lastError)
	}
}
