package machine

import (
	"github.com/jinhollow/jinhollow/genesis"
)

// IsOpenToGuests reports whether a guest may call and be called on c. These channels carry only certified data.
func (c Channel) IsOpenToGuests() bool { return c == ChannelSync || c == ChannelBlob }

// FindGuest returns the entry by which a node with the roster config reaches participant id as a guest: a peer that gets
// no link, and only calls on the channels that are open to guests.
//
// handover, unless nil, is the roster on the other side of a change whose model certificate may not have spread. Its members
// are guests wherever config lacks their key or address, and may call. A removed member may be called at any time,
// because it can hold the only copy of a file.
func FindGuest(config, handover *genesis.Config, id genesis.Participant) (guest genesis.Member, mayCall, found bool) {
	if handover != nil && handover.IsActive(id) {
		guest = handover.Members[id]
		isSame := config.IsActive(id) && config.Members[id].PublicKey == guest.PublicKey && config.Members[id].Address == guest.Address
		return guest, !isSame, !isSame
	}
	if int(id) < len(config.Members) && config.Members[id].Removed {
		return config.Members[id], false, true
	}
	return guest, false, false
}
