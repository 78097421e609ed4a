package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/node/addressbook"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/signing"
)

// dial is transport.Options.Dial.
func (n *Node) dial(ctx context.Context, peer genesis.Participant, address string) (net.Conn, error) {
	// A blocked event loop cannot learn of a replacement with the same key, whose link each new connection would replace.
	if err := n.waitForBlockedLoop(ctx); err != nil {
		return nil, err
	}
	hint, hasHint := n.addresses.FindHint(peer, address)
	_, isOverridden := n.options.PeerAddresses[peer]
	// A stolen key may have signed the hint, so it must not hide the roster's address.
	if address = n.resolveAddress(peer, address); hasHint && !isOverridden && rand.IntN(2) == 0 {
		address = hint
	}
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

// bindFailure is a roster address at which the node cannot listen. After a lost disk or an outage that may be an address
// from which a vote has moved the lab, so the node catches up without a listener.
type bindFailure struct {
	// certifiedRound is the node's last since progressTime.
	certifiedRound uint64
	progressTime   time.Duration
}

// followRosterAddress calls Options.SetRosterAddress if the roster has changed.
func (l *loop) followRosterAddress() {
	n, head := l.node, l.node.chain.GetHead()
	if l.addressConfig == head.Config {
		return
	}
	l.addressConfig, l.hasReplacedKey, l.bindFailure = head.Config, isReplacementKey(head, n.options.Key.Public()), nil
	if err := n.setRosterAddress(head); err != nil {
		n.logger.Warn("bind the roster address; the node stops unless a later roster has another", "first_round", head.Config.FirstRound, "error", err)
		l.bindFailure = &bindFailure{certifiedRound: head.CertifiedRound, progressTime: n.now()}
	}
}

// resolveBindFailure makes a last attempt once no later roster is expected. It returns the time of its next call.
func (l *loop) resolveBindFailure() time.Duration {
	n, head, failure := l.node, l.node.chain.GetHead(), l.bindFailure
	if failure.certifiedRound != head.CertifiedRound {
		failure.certifiedRound, failure.progressTime = head.CertifiedRound, n.now()
	}
	if deadline := failure.progressTime + startupTime; n.now() < deadline && !n.GetStatus().IsCurrent {
		return deadline
	}
	l.requireListener()
	return n.now()
}

// requireListener stops the node, and returns false, if it cannot listen at the address of the newest roster that it holds.
func (l *loop) requireListener() bool {
	n := l.node
	if l.followRosterAddress(); l.bindFailure == nil {
		return true
	}
	if err := n.setRosterAddress(n.chain.GetHead()); err != nil {
		n.stop(err)
		return false
	}
	l.bindFailure = nil
	return true
}

// setRosterAddress lets a key that has left the roster keep its last address, at which it serves the handover.
func (n *Node) setRosterAddress(head *chain.Head) error {
	if n.options.SetRosterAddress == nil {
		return nil
	}
	config := catchup.SelectNewestConfig(head.Config, n.options.Bootstrap)
	for ; ; config = head.GetConfig(config.FirstRound - 1) {
		if self, isMember := config.FindParticipant(n.options.Key.Public()); isMember {
			return n.options.SetRosterAddress(config.Members[self].Address)
		}
		if config.FirstRound <= 1 {
			return n.options.SetRosterAddress("")
		}
	}
}

// isReplacementKey reports whether key is that of a member which has had another one.
func isReplacementKey(head *chain.Head, key signing.PublicKey) bool {
	self, isMember := head.Config.FindParticipant(key)
	for config := head.Config; isMember && config.FirstRound > 1; {
		if config = head.GetConfig(config.FirstRound - 1); config.IsActive(self) && config.Members[self].PublicKey != key {
			return true
		}
	}
	return false
}

// signAdvertisedAddress replaces the lab's record if that differs from the configured address. The record may be one of an
// earlier process, which the node has only now learned from a peer.
func (l *loop) signAdvertisedAddress() {
	n, config := l.node, l.addressConfig
	self, isMember := config.FindParticipant(n.options.Key.Public())
	if !isMember {
		return
	}
	previous, _ := n.addresses.Find(self)
	rosterAddress := config.Members[self].Address
	address := cmp.Or(n.options.AdvertisedAddress, rosterAddress)
	// Peers may hold a hint of the former key, which only a record ends.
	if address == "" || address == previous.Address || previous.Address == "" && address == rosterAddress && !l.hasReplacedKey {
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
