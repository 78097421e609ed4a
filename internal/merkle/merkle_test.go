package merkle

import (
	"errors"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/jinhollow/jinhollow/signing"
)

func TestTreeMatchesRFC6962(t *testing.T) {
	expected := testonly.New(rfc6962.DefaultHasher)
	var leaves []signing.Hash
	for leafCount := range 70 {
		tree := NewTree(leaves)
		if tree.GetRoot() != signing.Hash(expected.Hash()) {
			t.Fatalf("%d leaves: root is %s, expected %x", leafCount, tree.GetRoot(), expected.Hash())
		}
		for index, leaf := range leaves {
			if err := VerifyProof(tree.GetRoot(), leaf, index, leafCount, tree.Prove(index)); err != nil {
				t.Fatal(err)
			}
		}
		expected.AppendData([]byte{byte(leafCount), 7})
		leaves = append(leaves, HashLeaf([]byte{byte(leafCount)}, []byte{7}))
	}
}

func TestChunkIsBoundToIndexAndContext(t *testing.T) {
	// Equal chunks are the hardest case: only the index distinguishes them.
	data := slices.Repeat([]byte{1}, 45)
	blob := Blob{Context: []byte("round 1"), Size: 45, ChunkSize: 10}
	tree := blob.BuildTree(data)
	for source := range blob.GetChunkCount() {
		start, end := blob.GetChunkRange(source)
		for index := -1; index <= blob.GetChunkCount(); index++ {
			err := VerifyProof(tree.GetRoot(), blob.HashChunk(index, data[start:end]), index, blob.GetChunkCount(), tree.Prove(source))
			if errors.Is(err, ErrInvalidProof) != (index != source) {
				t.Errorf("chunk %d presented as chunk %d: error is %v", source, index, err)
			}
		}
	}
	blob.Context = []byte("round 2")
	if VerifyProof(tree.GetRoot(), blob.HashChunk(0, data[:10]), 0, blob.GetChunkCount(), tree.Prove(0)) == nil {
		t.Error("chunk verifies under another context")
	}
}
