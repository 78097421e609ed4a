package gossip

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// A full node's key travels down that node's tree. The other neighbours get an announcement at once, and the key after
// one announcement interval unless they have announced it too. A light lab's key enters the network at full nodes that
// the others do not know, so no tree fits it, and it is flooded.

const keyAnnouncementBytes = keyPrefixBytes + checksumBytes

// keyLink is what a Round knows about the keys of one neighbour. Indexes are those of keyTable.keys.
type keyLink struct {
	// knownKeys holds the indexes of the keys that it sent.
	knownKeys lattice.Bits
	// announcedKeys holds, by participant, 1 plus the checksum of the last key that it announced, or 0.
	announcedKeys []uint32
	// The first offeredKeyCount keys are sent, known to it, or in deferredKeys.
	offeredKeyCount int
	deferredKeys    []deferredKey
}

type deferredKey struct {
	index  int
	sendAt time.Duration
}

func newKeyLink(memberCount int) keyLink {
	return keyLink{knownKeys: lattice.NewBits(maxKeysPerLab * memberCount), announcedKeys: make([]uint32, memberCount)}
}

// forgetKeys discards what the Round knows about p's keys.
func (r *Round) forgetKeys(p *peer) {
	p.keyLink = newKeyLink(len(r.config.Members))
	for participant, held := range r.unmatchedKeys {
		r.unmatchedKeys[participant] = slices.DeleteFunc(held, func(key unmatchedKey) bool { return key.source == p })
	}
}

func (l *keyLink) receiveKeyAnnouncements(data []byte) error {
	for entry := range slices.Chunk(data, keyAnnouncementBytes) {
		if len(entry) < keyAnnouncementBytes || int(binary.BigEndian.Uint16(entry)) >= len(l.announcedKeys) {
			return fmt.Errorf("key announcement %x is truncated or names no participant", entry)
		}
		l.announcedKeys[binary.BigEndian.Uint16(entry)] = 1 + uint32(binary.BigEndian.Uint16(entry[keyPrefixBytes:]))
	}
	return nil
}

func (r *Round) holdsKey(p *peer, index int) bool {
	key := &r.keys[index]
	return p.knownKeys.Has(index) || p.announcedKeys[key.Participant] == 1+uint32(computeChecksum(&key.PayloadHash, p.salt))
}

func (r *Round) writeKeys(out *outbox) {
	p := out.peer
	for ; p.offeredKeyCount < len(r.keys) && out.budget > 0; p.offeredKeyCount++ {
		index, key := p.offeredKeyCount, &r.keys[p.offeredKeyCount]
		if creator, isFull := r.config.CreatorIndex(key.Participant); !isFull || p.subscriptions.Has(creator) && !r.holdsKey(p, index) {
			r.writeKey(out, index)
		} else if !p.knownKeys.Has(index) {
			batch := out.reserve(keyAnnouncementBytes)
			entry := uint32(key.Participant)<<16 | uint32(computeChecksum(&key.PayloadHash, p.ownSalt))
			batch.KeyAnnouncements = binary.BigEndian.AppendUint32(batch.KeyAnnouncements, entry)
			p.deferredKeys = append(p.deferredKeys, deferredKey{index, r.now + r.timing.AnnounceInterval()})
		}
	}
	for ; len(p.deferredKeys) > 0 && out.budget > 0; p.deferredKeys = p.deferredKeys[1:] {
		next := p.deferredKeys[0]
		if next.sendAt > r.now && !r.holdsKey(p, next.index) {
			r.announceTimer.Arm(max(next.sendAt, r.nextFlush))
			return
		}
		r.writeKey(out, next.index)
	}
	if p.offeredKeyCount < len(r.keys) || len(p.deferredKeys) > 0 {
		r.scheduleFlush()
	}
}

// writeKey sends a key, unless the neighbour holds it.
func (r *Round) writeKey(out *outbox, index int) {
	if key := r.keys[index]; !r.holdsKey(out.peer, index) {
		data := binary.BigEndian.AppendUint16(make([]byte, 0, keyPrefixBytes+len(key.Reveal)), uint16(key.Participant))
		batch := out.reserve(cap(data) + itemOverheadBytes)
		batch.Keys = append(batch.Keys, append(data, key.Reveal...))
	}
}
