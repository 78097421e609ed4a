package transport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/signing"
)

// ErrUnknownKey reports a handshake with a key of neither a member nor a guest.
var ErrUnknownKey = errors.New("not in the roster")

// SetHandover sets the second roster of machine.FindGuest, which may be nil.
func (h *Host) SetHandover(handover *genesis.Config) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.handover = handover
	h.dropObsoleteGuests()
}

// CallAddress is Call on ChannelSync to whoever listens at the address of member id, with any key. The response must
// therefore prove itself.
func (h *Host) CallAddress(ctx context.Context, id genesis.Participant, request []byte) ([]byte, error) {
	h.mutex.Lock()
	member, err := h.findPeer(id)
	if err != nil {
		h.mutex.Unlock()
		return nil, err
	}
	stranger := h.newPeer(id, genesis.Member{Address: member.address}) // The zero key matches any.
	stranger.isGuest = true
	h.mutex.Unlock()
	defer stranger.cancel()
	c, err := h.getCallConnection(ctx, stranger)
	if err != nil {
		return nil, err
	}
	return c.issueCall(ctx, ChannelSync, request)
}

// The functions below require h.mutex.

func (h *Host) dropObsoleteGuests() {
	for id, p := range h.guests {
		guest, mayCall, found := machine.FindGuest(h.config, h.handover, id)
		if !found || guest.PublicKey != p.key || guest.Address != p.address || !mayCall && p.inboundCalls != nil {
			p.cancel()
			p.counters.addTo(&h.removedTraffic)
			delete(h.guests, id)
		}
	}
}

// findGuest returns nil unless id is a guest other than this node.
func (h *Host) findGuest(id genesis.Participant) *peer {
	guest, _, found := machine.FindGuest(h.config, h.handover, id)
	if h.guests[id] == nil && found && !h.closed && guest.PublicKey != h.publicKey {
		h.guests[id] = h.newPeer(id, guest)
		h.guests[id].isGuest = true
	}
	return h.guests[id]
}

// findCaller returns the member, or else the guest, that may connect with key.
func (h *Host) findCaller(key signing.PublicKey) (*peer, error) {
	if id, found := h.config.FindParticipant(key); found {
		return h.findPeer(id)
	}
	if h.handover != nil {
		if id, found := h.handover.FindParticipant(key); found && h.findGuest(id) != nil {
			return h.guests[id], nil
		}
	}
	if guest := h.findAnnouncedGuest(key); guest != nil {
		return guest, nil
	}
	return nil, fmt.Errorf("key %s is %w", key, ErrUnknownKey)
}

// listCallees returns the identities under which participant id may answer a call on channel. The one whose last dial
// failed longer ago comes first, so that a dial that lasts until the call's timeout does not hide the other.
func (h *Host) listCallees(id genesis.Participant, channel Channel) ([]*peer, error) {
	member, err := h.findPeer(id)
	var guest *peer
	if channel.IsOpenToGuests() {
		guest = h.findGuest(id)
	}
	switch {
	case guest == nil:
		return []*peer{member}, err
	case member == nil:
		return []*peer{guest}, nil
	case member.link == nil && guest.callFailureTime.Before(member.callFailureTime):
		return []*peer{guest, member}, nil
	}
	return []*peer{member, guest}, nil
}

func (h *Host) listPeersAndGuests() []*peer {
	peers := slices.AppendSeq(slices.Collect(maps.Values(h.peers)), maps.Values(h.guests))
	return slices.AppendSeq(peers, maps.Values(h.announcements.guests))
}
