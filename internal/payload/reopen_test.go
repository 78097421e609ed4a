package payload

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

func TestTakeoverResumesAfterEndorsementsAreRetracted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{labCount: 10, fullNodeCount: 10, stripeCount: 5})
	c.openRound(1)
	headers := c.publishAll()
	c.waitUntilEndorsed(headers...)
	c.waitUntil("no node watches an update", func() bool {
		return !slices.ContainsFunc(c.listRounds(), func(round *Round) bool {
			round.mutex.Lock()
			defer round.mutex.Unlock()
			return slices.ContainsFunc(round.ordered, round.isProgressRelevant)
		})
	})
	c.mutex.Lock()
	for participant := range genesis.Participant(10) {
		for _, forker := range c.layout.Order(0)[:c.config.FaultBound()] {
			c.endorsed[participant][forker] &^= availability.StripeSet(1)
		}
	}
	c.mutex.Unlock()
	for _, round := range c.listRounds() {
		round.ReopenUpdates()
	}
	c.waitUntilEndorsed(headers...)
}
