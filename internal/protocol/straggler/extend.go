package straggler

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// ExtendWait leaves participant's update at least remaining, and at most Timeout, until it stalls.
func (r *Round) ExtendWait(participant genesis.Participant, remaining time.Duration) {
	w := &r.waits[participant]
	w.idleFor = min(w.idleFor, max(r.Timeout-remaining, 0))
}

// AddRestart says that a new process of participant has called the node, and is connected after setupTime, which is positive.
// The timeout of its incomplete update starts again then. That happens once per round.
func (r *Round) AddRestart(participant genesis.Participant, setupTime time.Duration) (isExtended bool) {
	w := &r.waits[participant]
	if w.restartTime > 0 || !w.supply.isIncomplete() {
		return false
	}
	w.restartTime, w.idleFor = min(w.idleFor, r.Timeout)+setupTime, -setupTime
	return true
}
