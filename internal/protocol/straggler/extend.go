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
