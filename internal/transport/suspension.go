package transport

import (
	"context"
	"errors"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

var errSuspended = errors.New("the peer is suspended after a flood or invalid input")

// SetSuspended replaces the peers that get no link, and whose calls are not served. This node may still call them.
func (h *Host) SetSuspended(ids []genesis.Participant) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, p := range h.peers {
		switch isSuspended := slices.Contains(ids, id); {
		case isSuspended && p.suspension == nil:
			p.suspension = make(chan struct{})
			if p.link != nil {
				p.link.control.close(errSuspended)
			}
			if p.inboundCalls != nil {
				p.inboundCalls.close(errSuspended)
			}
		case !isSuspended && p.suspension != nil:
			close(p.suspension)
			p.suspension = nil
			h.maintainLink(p)
		}
	}
}

// waitForRelease leaves the hello of a suspended peer unanswered for up to handshakeTimeout, because it would answer an
// immediate refusal with another TLS handshake.
func (h *Host) waitForRelease(ctx context.Context, p *peer) {
	h.mutex.Lock()
	suspension := p.suspension
	h.mutex.Unlock()
	if suspension != nil {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		select {
		case <-suspension:
		case <-ctx.Done():
		}
	}
}
