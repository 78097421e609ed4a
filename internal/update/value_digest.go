package update

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

// An update's certificate.ValueDigest is the root of a Merkle tree with one leaf per stripe. Each piece's trailer starts
// with the proof of its leaf, so a holder verifies the digest from one piece. Unlike a fingerprint, a lab cannot give the
// digest of another lab's update to other values.

// valueTree has the root at index 1. Node i has the children 2i and 2i+1, and the leaves beyond the last stripe are zero.
type valueTree []certificate.ValueDigest

func buildValueTree(layout codec.Layout, pieces [][]byte) valueTree {
	firstLeaf := 1 << layout.GetValueProofLength()
	tree := make(valueTree, 2*firstLeaf)
	if !layout.HasValueProof {
		return tree
	}
	parallel.ForEach(len(pieces), func(stripe int) { tree[firstLeaf+stripe] = hashPieceValues(layout, stripe, pieces[stripe]) })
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

// ComputeValueDigest returns the digest that the values and the proof of a plaintext piece give. It requires layout.HasValueProof.
func ComputeValueDigest(layout codec.Layout, stripe int, piece []byte) certificate.ValueDigest {
	digest, proof := hashPieceValues(layout, stripe, piece), piece[len(piece)-layout.GetTrailerBytes():]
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

// hashPieceValues returns the leaf of a piece, which is zero if all its values are. It omits the trailer, and the planes of zero blocks.
func hashPieceValues(layout codec.Layout, stripe int, piece []byte) certificate.ValueDigest {
	const recordBytes, bufferBytes = 29, 4096
	hasher, buffer, cursor, isZero := sha256.New(), make([]byte, 1, bufferBytes), layout.NewBlockCursor(), true
	var group codec.Group
	for index := range layout.GetBlockCount(stripe) {
		if uint(index)%codec.GroupBlocks == 0 {
			layout.LoadGroup(&group, piece, index/codec.GroupBlocks)
		}
		block := group.GetBlock(index)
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
		if len(buffer)+recordBytes > bufferBytes {
			hasher.Write(buffer)
			buffer = buffer[:0]
		}
		buffer, isZero = append(binary.LittleEndian.AppendUint32(buffer, uint32(index)), block.ScaleCode), false
		for _, word := range words {
			buffer = binary.LittleEndian.AppendUint64(buffer, word)
		}
	}
	if isZero {
		return certificate.ValueDigest{}
	}
	hasher.Write(buffer)
	return certificate.ValueDigest(hasher.Sum(nil))
}
