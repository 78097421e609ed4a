package dispersal

import (
	"errors"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// SetFlooders takes the full nodes whose gossip is or was a flood. The driver reads from such a peer slowly, so that its
// announcements and endorsements arrive seconds late. The node neither relies on it as a holder nor waits for its update.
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
			p.asHolder.hasFailed, p.hasEverFailed = true, true
		}
	}
}

// disconnectFlooders discards what they have queued for a decided round. It would otherwise delay their messages of the next round.
func (r *Round) disconnectFlooders() {
	for _, p := range r.fullPeers {
		if r.isFlooder(p.id) {
			r.ready.Disconnect(p.id, errors.New("it floods the link with redundant gossip"))
		}
	}
}
