package update

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/merkle"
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

// hashPieceValues returns the leaf of a piece, which is zero if all its values are. It covers the groups without the planes of
// zero scales, and the nonzero averaged values.
func hashPieceValues(layout codec.Layout, stripe int, piece []byte) certificate.ValueDigest {
	var records []byte
	for _, blocks := range layout.ListAveragedBlocks(stripe) {
		extension := piece[layout.LocateExtension(stripe, blocks.Start):]
		for index := blocks.Start; index < blocks.End; index++ {
			for position, value := range layout.DecodeRaw(piece, index, extension[(index-blocks.Start)*layout.GetExtensionBytes():]) {
				if value != 0 {
					records = binary.LittleEndian.AppendUint32(records, uint32(index))
					records = binary.LittleEndian.AppendUint32(append(records, byte(position)), math.Float32bits(value))
				}
			}
		}
	}
	groups, hasScale := layout.ClearUnscaledPlanes(piece[:layout.GetGroupCount(stripe)*layout.GroupBytes()])
	if !hasScale && records == nil {
		return certificate.ValueDigest{}
	}
	hash := merkle.HashSliced(records, groups)
	return certificate.ValueDigest(hash[:])
}
