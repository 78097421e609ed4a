package node

import (
	"context"
	"net"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/addressbook"
)

// dial is transport.Options.Dial.
func (n *Node) dial(ctx context.Context, peer genesis.Participant, address string) (net.Conn, error) {
	address = n.resolveAddress(peer, address)
	if n.options.Dial != nil {
		return n.options.Dial(ctx, peer, address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// resolveAddress returns the address at which to dial peer.
func (n *Node) resolveAddress(peer genesis.Participant, rosterAddress string) string {
	if address, found := n.options.PeerAddresses[peer]; found {
		return address
	}
	if record, found := n.addresses.Find(peer); found && record.RosterAddress == rosterAddress {
		return record.Address
	}
	return rosterAddress
}

// GetAddress returns the address at which the node dials participant, which must be an index of Config().Members.
func (n *Node) GetAddress(participant genesis.Participant) string {
	return n.resolveAddress(participant, n.GetConfig().Members[participant].Address)
}

func (n *Node) signAdvertisedAddress() {
	config, address := n.GetConfig(), n.options.AdvertisedAddress
	self, isMember := config.FindParticipant(n.options.Key.Public())
	if !isMember || address == "" {
		return
	}
	previous, found := n.addresses.Find(self)
	rosterAddress := config.Members[self].Address
	if found && previous.Address == address || !found && rosterAddress == address {
		return
	}
	// The wall clock keeps the sequence increasing after a lost disk.
	sequence := max(uint64(time.Now().UnixMilli()), previous.Sequence+1)
	record := addressbook.Record{Participant: self, Sequence: sequence, RosterAddress: rosterAddress, Address: address}
	n.addresses.Add(record.Sign(n.options.Genesis.NetworkID, n.options.Key))
}

func encodeAddressRecords(records []addressbook.Record) [][]byte {
	var list [][]byte
	for _, record := range records {
		list = append(list, record.Append(nil))
	}
	return list
}
