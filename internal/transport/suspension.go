package transport

import (
	"errors"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// refusalDuration is the time for which a node does not dial a peer that has answered with kindRefusal. Each dial costs
// both a TLS handshake. A peer that releases the node dials it, if it requests it as a neighbour.
const refusalDuration = 30 * time.Second

var (
	errSuspended = errors.New("the peer is suspended after a flood or invalid input")
	errRefused   = errors.New("the peer has suspended this node after a flood or invalid input")
)

// SetSuspended replaces the peers that get no link, and whose calls are not served. This node may still call them.
func (h *Host) SetSuspended(ids []genesis.Participant) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, p := range h.peers {
		if p.isSuspended = slices.Contains(ids, id); !p.isSuspended {
			h.maintainLink(p)
			continue
		}
		if p.link != nil {
			p.link.control.close(errSuspended)
			h.replaceLink(p, nil)
		}
		if p.awaitingHello != nil {
			p.awaitingHello.close(errSuspended)
		}
		if p.inboundCalls != nil {
			p.inboundCalls.close(errSuspended)
		}
	}
}
