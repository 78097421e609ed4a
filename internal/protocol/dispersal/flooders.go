package dispersal

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// SetFlooders takes the full nodes that this node has suspended for a flood or invalid gossip. Other nodes read from such a peer slowly
// or not at all. The node does not rely on it as a holder, and waits for its update as in a backoff.
func (r *Round) SetFlooders(now time.Duration, flooders []genesis.Participant) {
	for _, id := range flooders {
		if p := r.findPeer(id); p != nil && !r.isFlooder(id) {
			r.downloads.cancelRequests(p)
		}
	}
	r.flooders = flooders
	r.markFlooders()
	r.scheduleStep(now)
}

func (r *roundState) isFlooder(id genesis.Participant) bool { return slices.Contains(r.flooders, id) }

// markFlooders makes them the last choice as sources and as receivers of first copies.
func (r *Round) markFlooders() {
	for _, p := range r.fullPeers {
		if r.isFlooder(p.id) {
			p.asHolder.state, p.failureCount = sourceFailed, max(p.failureCount, 1)
		}
	}
}
