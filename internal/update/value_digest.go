package update

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

// An update's certificate.ValueDigest is the root of a Merkle tree with one leaf per stripe. Each piece's trailer starts
// with the proof of its leaf, so a holder verifies the digest from one piece. Unlike a fingerprint, a lab cannot give the
// digest of another lab's update to other values while that update is sealed.

// valueTree has the root at index 1. Node i has the children 2i and 2i+1, and the leaves beyond the last stripe are zero.
type valueTree []certificate.ValueDigest

func computePieceSums(layout codec.Layout, pieces [][]byte) []fingerprint.Sums {
	sums := make([]fingerprint.Sums, len(pieces))
	parallel.ForEach(len(pieces), func(stripe int) { sums[stripe] = fingerprint.ComputeSums(layout, stripe, pieces[stripe]) })
	return sums
}

func buildValueTree(layout codec.Layout, pieceSums []fingerprint.Sums) valueTree {
	firstLeaf := 1 << layout.GetValueProofLength()
	tree := make(valueTree, 2*firstLeaf)
	if !layout.HasValueProof {
		return tree
	}
	for stripe, sums := range pieceSums {
		tree[firstLeaf+stripe] = hashSums(sums)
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

// ComputeValueDigest returns the digest that the sums and the proof of a plaintext piece give.
// It requires layout.HasValueProof.
func ComputeValueDigest(layout codec.Layout, stripe int, piece []byte, sums fingerprint.Sums) certificate.ValueDigest {
	digest, proof := hashSums(sums), piece[len(piece)-layout.GetTrailerBytes():]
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

// hashSums returns the leaf of a piece, which is zero if all its values are. A hash of the values themselves would cost as
// much as the verification of the segments.
func hashSums(sums fingerprint.Sums) certificate.ValueDigest {
	if sums == (fingerprint.Sums{}) {
		return certificate.ValueDigest{}
	}
	message := []byte{0}
	for _, sum := range [...]uint64{sums.Folded, sums.High, sums.Low} {
		message = binary.LittleEndian.AppendUint64(message, sum)
	}
	hash := sha256.Sum256(message)
	return certificate.ValueDigest(hash[:])
}
