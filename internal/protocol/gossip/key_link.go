package gossip

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// A full node's key travels down that node's tree. The other neighbours get an announcement, at once unless the node is overloaded, and request the
// key if it is still missing after the repair timeout. A light lab's key enters the network at full nodes that the
// others do not know, so no tree fits it, and it is flooded.

const keyAnnouncementBytes = keyPrefixBytes + checksumBytes

// keyLink is what a Round knows about the keys of one neighbour. Indexes are those of keyTable.keys.
type keyLink struct {
	// knownKeys holds the indexes of the keys that it sent or announced, and requestedKeys those that it waits for.
	knownKeys, requestedKeys lattice.Set[int]
	// The first offeredKeyCount keys are sent, announced or known to it.
	offeredKeyCount int
	// unsentKeyAnnouncements and unsentKeyRequests are the next Batch.KeyAnnouncements and Batch.KeyRequests.
	unsentKeyAnnouncements, unsentKeyRequests []byte
	// missingKeys holds its announcements of keys that this node lacked, oldest first.
	missingKeys []announcedKey
}

type announcedKey struct {
	participant, checksum uint16
	receivedAt            time.Duration
}

func newKeyLink(memberCount int) keyLink {
	return keyLink{knownKeys: lattice.NewSet[int](maxKeysPerLab * memberCount), requestedKeys: lattice.NewSet[int](maxKeysPerLab * memberCount)}
}

// forgetKeys discards what the Round knows about p's keys.
func (r *Round) forgetKeys(p *peer) {
	p.keyLink = newKeyLink(len(r.config.Members))
	for participant, held := range r.unmatchedKeys {
		r.unmatchedKeys[participant] = slices.DeleteFunc(held, func(key unmatchedKey) bool { return key.source == p })
	}
}

func (r *Round) receiveKeyAnnouncements(p *peer, data []byte) error {
	for entry := range slices.Chunk(data, keyAnnouncementBytes) {
		if len(entry) < keyAnnouncementBytes || int(binary.BigEndian.Uint16(entry)) >= len(r.keyIndexes) {
			return fmt.Errorf("key announcement %x is truncated or names no participant", entry)
		}
		key := announcedKey{binary.BigEndian.Uint16(entry), binary.BigEndian.Uint16(entry[keyPrefixBytes:]), r.now}
		if !r.matchAnnouncedKey(p, key) && len(p.missingKeys) < maxKeysPerLab*len(r.keyIndexes) {
			p.missingKeys = append(p.missingKeys, key)
			r.recordKeyGap(p, key)
			r.announceTimer.Arm(r.now + r.repairTimeout)
		}
	}
	return nil
}

// matchAnnouncedKey reports whether this node has a key that p announced, and if so adds it to p.knownKeys.
func (r *Round) matchAnnouncedKey(p *peer, key announcedKey) bool {
	for _, index := range r.keyIndexes[key.participant] {
		if computeChecksum(&r.keys[index].PayloadHash, p.salt) == key.checksum {
			p.knownKeys.Add(int(index))
			return true
		}
	}
	return false
}

func (r *Round) receiveKeyRequests(p *peer, data []byte) error {
	for entry := range slices.Chunk(data, keyPrefixBytes) {
		if len(entry) < keyPrefixBytes || int(binary.BigEndian.Uint16(entry)) >= len(r.keyIndexes) {
			return fmt.Errorf("key request %x is truncated or names no participant", entry)
		}
		for _, index := range r.keyIndexes[binary.BigEndian.Uint16(entry)] {
			p.requestedKeys.Add(int(index))
			r.scheduleFlush()
		}
	}
	return nil
}

func (r *Round) writeKeys(out *outbox) {
	p := out.peer
	for ; p.offeredKeyCount < len(r.keys) && out.budget > 0; p.offeredKeyCount++ {
		key := &r.keys[p.offeredKeyCount]
		switch creator, isFull := r.config.CreatorIndex(key.Participant); {
		case p.knownKeys.Has(p.offeredKeyCount):
		case !isFull || r.floodsKeys || p.subscriptions.Has(creator):
			writeKey(out, key)
		default:
			entry := uint32(key.Participant)<<16 | uint32(computeChecksum(&key.PayloadHash, p.ownSalt))
			p.unsentKeyAnnouncements = binary.BigEndian.AppendUint32(p.unsentKeyAnnouncements, entry)
		}
	}
	for index := range p.requestedKeys.All() {
		if out.budget > 0 {
			p.requestedKeys.Remove(index)
			writeKey(out, &r.keys[index])
		}
	}
	if p.offeredKeyCount < len(r.keys) || !p.requestedKeys.IsEmpty() {
		r.scheduleFlush()
	}
	r.writeKeyRequests(out)
}

// writeKeyRequests requests an overdue key from every neighbour that announced it, so that faulty ones delay it only once.
func (r *Round) writeKeyRequests(out *outbox) {
	p := out.peer
	for ; len(p.missingKeys) > 0; p.missingKeys = p.missingKeys[1:] {
		key := p.missingKeys[0]
		if r.matchAnnouncedKey(p, key) {
			continue
		}
		if dueAt := key.receivedAt + r.repairTimeout; dueAt > r.now {
			r.announceTimer.Arm(max(dueAt, r.nextFlush))
			break
		}
		p.unsentKeyRequests = binary.BigEndian.AppendUint16(p.unsentKeyRequests, key.participant)
	}
	if requests := machine.Take(&p.unsentKeyRequests); len(requests) > 0 {
		out.reserve(len(requests)).KeyRequests = requests
	}
}

func writeKey(out *outbox, key *Key) {
	data := binary.BigEndian.AppendUint16(make([]byte, 0, keyPrefixBytes+len(key.Reveal)), uint16(key.Participant))
	batch := out.reserve(cap(data) + itemOverheadBytes)
	batch.Keys = append(batch.Keys, append(data, key.Reveal...))
}
