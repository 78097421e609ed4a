package update

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/signing"
)

// Payload is a sealed update.
type Payload struct {
	ID
	// Reveal stays secret until the round is closed.
	Reveal      Reveal
	Frames      []Frame // by segment index
	ValueDigest certificate.ValueDigest
}

// Seal encrypts pieces, one per stripe, whose contents it does not validate, with their value proofs. Equal arguments give an equal result.
func (f Format) Seal(participant genesis.Participant, key SealKey, pieces [][]byte) (*Payload, error) {
	if len(pieces) != len(f.pieceSizes) {
		return nil, fmt.Errorf("payload has %d pieces, expected %d", len(pieces), len(f.pieceSizes))
	}
	for stripe, piece := range pieces {
		if len(piece) != f.pieceSizes[stripe] {
			return nil, fmt.Errorf("piece %d has %d bytes, expected %d", stripe, len(piece), f.pieceSizes[stripe])
		}
	}
	origin := f.GetOrigin(participant)
	cipher, commitment := NewCipher(origin, key), origin.CommitToKey(key)
	sums := computePieceSums(f.Layout, pieces)
	values := buildValueTree(f.Layout, sums)
	frames := make([]Frame, f.SegmentCount)
	// Node i has the children 2i and 2i+1. The leaves beyond the last segment are zero.
	firstLeaf := 1 << f.getProofLength()
	nodes := make([]signing.Hash, 2*firstLeaf)
	parallel.ForEach(len(frames), func(index int) {
		stripe, start, end := f.LocateSegment(index)
		frame := make(Frame, f.GetFrameSize(index))
		binary.BigEndian.PutUint32(frame, uint32(participant))
		binary.BigEndian.PutUint32(frame[indexOffset:], uint32(index))
		if index%f.GetSegmentsPerPiece() == 0 {
			term := sums[stripe].GetTerm()
			copy(frame[termOffset:], term[:])
		}
		copy(frame[commitmentOffset:], commitment[:])
		plaintext := pieces[stripe][start:end]
		if offset := len(pieces[stripe]) - f.Layout.GetTrailerBytes(); f.Layout.HasValueProof && offset < end {
			proof := values.encodeProof(stripe)
			plaintext = slices.Clone(plaintext)
			copy(plaintext[max(offset-start, 0):], proof[min(max(start-offset, 0), len(proof)):])
		}
		cipher.XORKeyStream(frame[f.GetFrameHeaderBytes():], plaintext, stripe, start)
		frames[index], nodes[firstLeaf+index] = frame, f.hashSegment(frame)
	})
	for node := firstLeaf - 1; node > 0; node-- {
		nodes[node] = hashChildren(nodes[2*node], nodes[2*node+1])
	}
	reveal := NewReveal(nodes[1], key)
	hash := reveal.ComputePayloadHash(origin)
	for index, frame := range frames {
		copy(frame[payloadHashOffset:], hash[:])
		for level := range f.getProofLength() {
			copy(frame[proofOffset+level*hashBytes:], nodes[(firstLeaf+index)>>level^1][:])
		}
	}
	return &Payload{ID: ID{participant, hash}, Reveal: reveal, Frames: frames, ValueDigest: values[1]}, nil
}
