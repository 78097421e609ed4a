// Package merkle builds RFC 6962 Merkle trees and inclusion proofs over chunked
// byte strings: payloads, aggregates and checkpoints.
package merkle

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/jinhollow/jinhollow/signing"
)

// ErrInvalidProof reports a leaf or chunk that the root does not commit to.
var ErrInvalidProof = errors.New("invalid Merkle proof")

// HashLeaf returns the leaf hash of the concatenation of parts.
func HashLeaf(parts ...[]byte) (leaf signing.Hash) {
	hasher := sha256.New()
	hasher.Write([]byte{rfc6962.RFC6962LeafHashPrefix})
	for _, part := range parts {
		hasher.Write(part)
	}
	hasher.Sum(leaf[:0])
	return leaf
}

// Tree is an immutable Merkle tree.
type Tree struct {
	// levels[0] holds the leaves and the last level the root. A node without a
	// sibling is copied to the next level, which gives the shape of RFC 6962.
	levels [][]signing.Hash
}

// NewTree returns the tree over leaf hashes, and keeps the slice.
func NewTree(leaves []signing.Hash) *Tree {
	tree := &Tree{levels: [][]signing.Hash{leaves}}
	for level := leaves; len(level) > 1; {
		parents := make([]signing.Hash, (len(level)+1)/2)
		for index := range parents {
			parents[index] = level[2*index]
			if 2*index+1 < len(level) {
				parents[index] = signing.Hash(rfc6962.DefaultHasher.HashChildren(level[2*index][:], level[2*index+1][:]))
			}
		}
		tree.levels = append(tree.levels, parents)
		level = parents
	}
	return tree
}

// Leaves returns the leaf hashes, which the caller must not modify.
func (t *Tree) Leaves() []signing.Hash { return t.levels[0] }

// GetRoot returns the root hash.
func (t *Tree) GetRoot() signing.Hash {
	if len(t.Leaves()) == 0 {
		return signing.Hash(rfc6962.DefaultHasher.EmptyRoot())
	}
	return t.levels[len(t.levels)-1][0]
}

// Prove returns the inclusion proof of the leaf at index.
func (t *Tree) Prove(index int) []signing.Hash {
	var siblings []signing.Hash
	for _, level := range t.levels {
		if index^1 < len(level) {
			siblings = append(siblings, level[index^1])
		}
		index /= 2
	}
	return siblings
}

// VerifyProof checks that leaf is at index in the tree of leafCount leaves
// with the given root. Every failure matches ErrInvalidProof.
func VerifyProof(root, leaf signing.Hash, index, leafCount int, siblings []signing.Hash) error {
	hashes := make([][]byte, len(siblings))
	for level := range siblings {
		hashes[level] = siblings[level][:]
	}
	if index < 0 || index >= leafCount ||
		proof.VerifyInclusion(rfc6962.DefaultHasher, uint64(index), uint64(leafCount), leaf[:], hashes, root[:]) != nil {
		return fmt.Errorf("%w for leaf %d of %d under root %s", ErrInvalidProof, index, leafCount, root.Short())
	}
	return nil
}
