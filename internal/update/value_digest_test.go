package update

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
)

func newProofLayout(stripeCount int) (layout codec.Layout, zeroPieces [][]byte) {
	layout = codec.NewLayout([]genesis.Tensor{{Shape: []int{640}}, {Shape: []int{9}, Kind: genesis.Averaged}}, stripeCount)
	layout.HasStepCount, layout.HasValueProof = true, true
	for stripe := range stripeCount {
		zeroPieces = append(zeroPieces, make([]byte, layout.GetPieceSize(stripe)))
	}
	return layout, zeroPieces
}

func computeDigest(layout codec.Layout, stripe int, piece []byte) certificate.ValueDigest {
	return ComputeValueDigest(layout, stripe, piece, fingerprint.ComputePiece(layout, stripe, piece))
}

func TestValueDigestDependsOnlyOnTheValues(t *testing.T) {
	layout, pieces := newProofLayout(3)
	layout.SetBlock(pieces[0], 0, codec.Block{Plane0: 7})
	layout.WriteTrailer(0, pieces[0], codec.Trailer{StepCount: 5})
	if digest := buildValueTree(layout, pieces, computeTerms(layout, pieces))[1]; digest != (certificate.ValueDigest{}) {
		t.Errorf("a zero update has digest %x, expected zero", digest)
	}
	// The expected value was computed from docs/protocol.md with Python's hashlib.
	layout.SetBlock(pieces[2], 1, codec.Block{ScaleCode: 9, Plane0: 1, Plane1: 2, Plane2: 3})
	if digest, expected := buildValueTree(layout, pieces, computeTerms(layout, pieces))[1], "3307e3f425496f22bc07f61256806be6"; hex.EncodeToString(digest[:]) != expected {
		t.Errorf("the digest is %x, expected %s", digest, expected)
	}
}

// Every decrypted piece gives the payload's digest, wherever a chunk ends, and no piece with another value does.
func FuzzComputeValueDigest(f *testing.F) {
	for stripeCount := range uint8(8) {
		f.Add(stripeCount, 7-stripeCount, []byte{1, 0, 3, 0, 0, 0, 0, 0, 9, 9, 9})
	}
	f.Add(uint8(3), uint8(15), []byte{})
	f.Fuzz(func(t *testing.T, stripeCount, chunksPerPiece uint8, data []byte) {
		layout, pieces := newProofLayout(1 + int(stripeCount)%genesis.MaxStripes)
		format := Format{Geometry: NewGeometry(layout)}
		format.ChunksPerPiece = 1 + int(chunksPerPiece)%(MaxChunkCount/layout.StripeCount)
		format.ChunkBytes, format.ChunkCount = (len(pieces[0])-1)/format.ChunksPerPiece+1, layout.StripeCount*format.ChunksPerPiece
		format.SegmentsPerChunk, format.SegmentBytes, format.SegmentCount = 1, format.ChunkBytes, format.ChunkCount
		for _, piece := range pieces {
			copy(piece, data)
			piece[0] |= 2
		}
		payload, err := format.Seal(1, SealKey{1}, pieces)
		if err != nil {
			t.Fatal(err)
		}
		for index, frame := range payload.Frames {
			stripe, start, end := format.LocateSegment(index)
			NewCipher(format.GetOrigin(1), SealKey{1}).XORKeyStream(pieces[stripe][start:end], frame[format.GetFrameHeaderBytes():], stripe, start)
		}
		for stripe, piece := range pieces {
			digest := computeDigest(layout, stripe, piece)
			piece[0] ^= 1
			if changed := computeDigest(layout, stripe, piece); digest != payload.ValueDigest || changed == digest {
				t.Errorf("stripe %d gives digest %x, and %x after a change, expected %x only before", stripe, digest, changed, payload.ValueDigest)
			}
		}
	})
}

// A lab that could choose the leaves beyond the last stripe would get another digest for the values of another lab.
func TestPiecesOfATreeWithANonzeroPaddingLeafGiveNoCommonDigest(t *testing.T) {
	for stripeCount := 1; stripeCount <= genesis.MaxStripes; stripeCount++ {
		layout, pieces := newProofLayout(stripeCount)
		layout.SetBlock(pieces[0], 0, codec.Block{ScaleCode: 9})
		firstLeaf := 1 << layout.GetValueProofLength()
		for paddingIndex := stripeCount; paddingIndex < firstLeaf; paddingIndex++ {
			tree := buildValueTree(layout, pieces, computeTerms(layout, pieces))
			tree[firstLeaf+paddingIndex] = certificate.ValueDigest{1}
			for node := firstLeaf - 1; node > 0; node-- {
				tree[node] = hashValueChildren(tree[2*node], tree[2*node+1])
			}
			validCount := 0
			for stripe, piece := range pieces {
				copy(piece[len(piece)-layout.GetTrailerBytes():], tree.encodeProof(stripe))
				if computeDigest(layout, stripe, piece) == tree[1] {
					validCount++
				}
			}
			if validCount == stripeCount {
				t.Fatalf("all %d pieces give the root of a tree whose leaf %d is nonzero, expected an invalid piece", stripeCount, paddingIndex)
			}
		}
	}
}

func TestValueDigestCoversTheBlocksAfterItsRecords(t *testing.T) {
	layout := codec.NewVectorLayout(2*maxRecordCount*codec.BlockSize, 1)
	layout.HasValueProof = true
	piece := bytes.Repeat([]byte{9}, layout.GetPieceSize(0))
	digest := computeDigest(layout, 0, piece)
	if layout.SetBlock(piece, 2*maxRecordCount-1, codec.Block{ScaleCode: 9}); computeDigest(layout, 0, piece) == digest {
		t.Errorf("the digest is still %x after a change of the last block", digest)
	}
}
