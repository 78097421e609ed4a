// Package update defines a sealed payload: its chunks and segments, their frames and proofs, the payload hash and the key reveal.
//
// A lab encrypts the pieces of its update and splits them into at most 64 chunks, and those into segments, the leaves of the
// segment tree. The payload hash commits to the tree's root and to the key, which the lab reveals once the round is closed.
//
// The segment tree is a Merkle sum tree: the last bytes of every node are the sum of the fingerprint terms below it. So a
// segment's proof also shows that its term is part of the fingerprint that ends the payload hash.
package update

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/signing"
)

// ID identifies a payload within a round.
type ID struct {
	Participant genesis.Participant
	PayloadHash signing.Hash
}

// ChunkID identifies a chunk within a round.
type ChunkID struct {
	ID
	Index int
}

// SegmentID identifies a segment within a round.
type SegmentID struct {
	ID
	Index int
}

// Frame is a segment as it travels and is stored. The Geometry determines the lengths of the last two fields.
//
//	+-----------------+-------------------+-----------+----------------------+---------------------+-------+------------+
//	| participant (4) | payload hash (32) | index (4) | fingerprint term (6) | key commitment (32) | proof | ciphertext |
//	+-----------------+-------------------+-----------+----------------------+---------------------+-------+------------+
type Frame []byte

const (
	hashBytes = len(signing.Hash{})

	payloadHashOffset = 4
	indexOffset       = payloadHashOffset + hashBytes
	termOffset        = indexOffset + 4
	commitmentOffset  = termOffset + fingerprint.Size
	proofOffset       = commitmentOffset + hashBytes
)

var errShortFrame = errors.New("segment frame is truncated")

// GetID returns the segment that the frame claims to be.
func (f Frame) GetID() SegmentID {
	return SegmentID{ID{genesis.Participant(binary.BigEndian.Uint32(f)), signing.Hash(f[payloadHashOffset:])}, int(binary.BigEndian.Uint32(f[indexOffset:]))}
}

// GetTerm returns the segment's fingerprint term. The terms of a piece's segments must sum to the fingerprint of its plaintext.
func (f Frame) GetTerm() fingerprint.Fingerprint { return fingerprint.Fingerprint(f[termOffset:]) }

// GetKeyCommitment returns the commitment to the payload's seal key.
func (f Frame) GetKeyCommitment() signing.Hash { return signing.Hash(f[commitmentOffset:]) }

// CutFrame returns the frame at the start of data, unverified, and the bytes after it.
func (g *Geometry) CutFrame(data []byte) (frame Frame, rest []byte, err error) {
	if len(data) < termOffset {
		return nil, nil, errShortFrame
	}
	index := Frame(data).GetID().Index
	if index >= g.SegmentCount {
		return nil, nil, fmt.Errorf("segment index is %d, expected less than %d", index, g.SegmentCount)
	}
	size := g.GetFrameSize(index)
	if len(data) < size {
		return nil, nil, errShortFrame
	}
	return data[:size], data[size:], nil
}

// Format builds and verifies the frames of one round.
type Format struct {
	*Geometry
	NetworkID signing.Hash
	Round     uint64
}

// GetOrigin returns the origin of participant's payloads.
func (f Format) GetOrigin(participant genesis.Participant) Origin {
	return Origin{f.NetworkID, f.Round, participant}
}

func (f Format) hashSegment(frame Frame) signing.Hash {
	id := frame.GetID()
	prefix := f.GetOrigin(id.Participant).newMessage("sealed-segment").Uint32(uint32(id.Index))
	return frame.GetTerm().Embed(merkle.HashLeaf(prefix, frame[f.GetFrameHeaderBytes():]))
}

func hashChildren(left, right signing.Hash) signing.Hash {
	sum := fingerprint.Sum([]fingerprint.Fingerprint{fingerprint.FromPayloadHash(left), fingerprint.FromPayloadHash(right)})
	return sum.Embed(signing.Hash(rfc6962.DefaultHasher.HashChildren(left[:], right[:])))
}

// VerifyFrame checks a result of CutFrame against the payload hash that it claims, and returns the root of its segment tree.
func (f Format) VerifyFrame(frame Frame) (root signing.Hash, err error) {
	id, node := frame.GetID(), f.hashSegment(frame)
	for level := range f.getProofLength() {
		sibling := signing.Hash(frame[proofOffset+level*hashBytes:])
		// No holder audits the leaves beyond the last segment, so they must add nothing to the fingerprint.
		isPadding := (id.Index>>level^1)<<level >= f.SegmentCount
		if isPadding && fingerprint.FromPayloadHash(sibling) != (fingerprint.Fingerprint{}) {
			return node, fmt.Errorf("the padding after segment %d of participant %d has a fingerprint term", id.Index, id.Participant)
		}
		if id.Index>>level&1 == 0 {
			node = hashChildren(node, sibling)
		} else {
			node = hashChildren(sibling, node)
		}
	}
	if f.GetOrigin(id.Participant).hashPayload(node, frame.GetKeyCommitment()) != id.PayloadHash {
		return node, fmt.Errorf("segment %d of participant %d does not match payload hash %s",
			id.Index, id.Participant, id.PayloadHash.Short())
	}
	return node, nil
}
