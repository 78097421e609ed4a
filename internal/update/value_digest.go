package update

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

// An update's certificate.ValueDigest is the root of a Merkle tree with one leaf per stripe. Each piece's trailer starts
// with the proof of its leaf, so a holder verifies the digest from one piece. Unlike a fingerprint, a lab cannot give the
// digest of another lab's update to other values while that update is sealed.

// valueTree has the root at index 1. Node i has the children 2i and 2i+1, and the leaves beyond the last stripe are zero.
type valueTree []certificate.ValueDigest

func computeTerms(layout codec.Layout, pieces [][]byte) []fingerprint.Fingerprint {
	terms := make([]fingerprint.Fingerprint, len(pieces))
	parallel.ForEach(len(pieces), func(stripe int) { terms[stripe] = fingerprint.ComputePiece(layout, stripe, pieces[stripe]) })
	return terms
}

func buildValueTree(layout codec.Layout, pieces [][]byte, terms []fingerprint.Fingerprint) valueTree {
	firstLeaf := 1 << layout.GetValueProofLength()
	tree := make(valueTree, 2*firstLeaf)
	if !layout.HasValueProof {
		return tree
	}
	for stripe, piece := range pieces {
		tree[firstLeaf+stripe] = hashPieceValues(layout, stripe, piece, terms[stripe])
	}
	for node := firstLeaf - 1; node > 0; node-- {
		tree[node] = hashValueChildren(tree[2*node], tree[2*node+1])
	}
	return tree
}

// encodeProof returns the siblings of a stripe's leaf, from the leaf upwards.
func (t valueTree) encodeProof(stripe int) (proof []byte) {
	for node := len(t)/2 + stripe; node > 1; node /= 2 {
		proof = append(proof, t[node^1][:]...)
	}
	return proof
}

// ComputeValueDigest returns the digest that the values and the proof of a plaintext piece give. term is the piece's
// fingerprint. It requires layout.HasValueProof.
func ComputeValueDigest(layout codec.Layout, stripe int, piece []byte, term fingerprint.Fingerprint) certificate.ValueDigest {
	digest, proof := hashPieceValues(layout, stripe, piece, term), piece[len(piece)-layout.GetTrailerBytes():]
	for level := range layout.GetValueProofLength() {
		// A sibling beyond the last stripe counts as zero, or a lab could vary the digest of the same values.
		var sibling certificate.ValueDigest
		if (stripe>>level^1)<<level < layout.StripeCount {
			sibling = certificate.ValueDigest(proof[level*len(digest):])
		}
		if stripe>>level&1 == 0 {
			digest = hashValueChildren(digest, sibling)
		} else {
			digest = hashValueChildren(sibling, digest)
		}
	}
	return digest
}

func hashValueChildren(left, right certificate.ValueDigest) certificate.ValueDigest {
	if left == (certificate.ValueDigest{}) && right == left {
		return left
	}
	hash := sha256.Sum256(append(append([]byte{1}, left[:]...), right[:]...))
	return certificate.ValueDigest(hash[:])
}

// maxRecordCount blocks have too many values to guess. Hashing all would cost as much as the verification of the segments.
const maxRecordCount = 64

// hashPieceValues returns the leaf of a piece, which is zero if all its values are. It covers the piece's fingerprint term, and
// its first blocks with a nonzero value.
func hashPieceValues(layout codec.Layout, stripe int, piece []byte, term fingerprint.Fingerprint) certificate.ValueDigest {
	message, cursor, recordCount := append([]byte{0}, term[:]...), layout.NewBlockCursor(), 0
	for index := 0; index < layout.GetBlockCount(stripe) && recordCount < maxRecordCount; index++ {
		block := layout.GetBlock(piece, index)
		words := [3]uint64{block.Plane0, block.Plane1, block.Plane2}
		if block.ScaleCode == 0 {
			words = [3]uint64{}
			if cursor.GetSpan(layout.GetGlobalBlock(stripe, index)).Kind == genesis.Averaged {
				for position, value := range layout.DecodeRaw(piece, index, piece[layout.LocateExtension(stripe, index):]) {
					if value != 0 {
						words[position/2] |= uint64(math.Float32bits(value)) << (32 * (position % 2))
					}
				}
			}
			if words == [3]uint64{} {
				continue
			}
		}
		message, recordCount = append(binary.LittleEndian.AppendUint32(message, uint32(index)), block.ScaleCode), recordCount+1
		for _, word := range words {
			message = binary.LittleEndian.AppendUint64(message, word)
		}
	}
	if recordCount == 0 {
		return certificate.ValueDigest{}
	}
	hash := sha256.Sum256(message)
	return certificate.ValueDigest(hash[:])
}
