package gossip

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/signing"
)

// Two neighbours that hold different branches of equal height would exchange no event of them, and the fork would stay
// hidden until the cuts reference both. So the announcement of an event comes with a checksum of its hash.

const checksumBytes = 2

// computeChecksum takes a salt that only the ends of one link know, so that a forker cannot make its branches collide.
func computeChecksum(hash *signing.Hash, salt uint64) uint16 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(hash[:])^salt, binary.LittleEndian.Uint64(hash[8:])+salt)
	return uint16((high ^ low) >> 32)
}

// announcedEvent is the newest event of one creator that a neighbour has announced.
type announcedEvent struct {
	sequence uint32
	checksum uint16
}

// addAnnouncement adds a stream's height to what p is told.
func (r *Round) addAnnouncement(list *heightList, p *peer, stream int) {
	height := r.streams[stream].height
	if list.add(stream, height); stream < r.creatorCount {
		list.checksums = binary.BigEndian.AppendUint16(list.checksums, computeChecksum(&r.graph.GetEvent(genesis.Creator(stream), height).Hash, p.ownSalt))
	}
}

func (r *Round) receiveAnnouncements(p *peer, batch *Batch) error {
	checksums, eventCount := batch.Checksums, 0
	err := visitHeights(batch.Announcements, len(r.streams), func(stream int, height uint32) {
		if batch.Handshake == Batch_HANDSHAKE_NONE {
			r.recordGap(stream, height)
		}
		if r.recordClaim(p, stream, height); stream >= r.creatorCount {
			return
		}
		if eventCount++; len(checksums) >= checksumBytes {
			p.announced[stream] = announcedEvent{height, binary.BigEndian.Uint16(checksums)}
			checksums = checksums[checksumBytes:]
			r.compareChecksum(p, r.graph.GetEvent(genesis.Creator(stream), height))
		}
	})
	if err == nil && len(checksums) > 0 {
		return fmt.Errorf("%d bytes of checksums accompany %d announced events", len(batch.Checksums), eventCount)
	}
	return err
}

// compareChecksum fetches p's version of a first-branch event, which may be nil, if p has announced another (journal/fork-floods.md).
func (r *Round) compareChecksum(p *peer, event *dag.Event) {
	if event == nil {
		return
	}
	announced := p.announced[event.Creator]
	if announced.sequence == event.Sequence && announced.checksum != computeChecksum(&event.Hash, p.salt) && !r.isForked(int(event.Creator)) {
		r.queueFetch(p, dag.BuildRangeRequest(event.Creator, event.Sequence, 1))
	}
}
