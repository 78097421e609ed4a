package update

import (
	"encoding/hex"
	"math/rand/v2"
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
	return ComputeValueDigest(layout, stripe, piece, fingerprint.ComputeSums(layout, stripe, piece))
}

func TestValueDigestDependsOnlyOnTheValues(t *testing.T) {
	layout, pieces := newProofLayout(3)
	layout.SetBlock(pieces[0], 0, codec.Block{Plane0: 7})
	layout.WriteTrailer(0, pieces[0], codec.Trailer{StepCount: 5})
	if digest := buildValueTree(layout, computePieceSums(layout, pieces))[1]; digest != (certificate.ValueDigest{}) {
		t.Errorf("a zero update has digest %x, expected zero", digest)
	}
	// The expected value was computed from docs/internals/protocol.md with Python's hashlib.
	layout.SetBlock(pieces[2], 1, codec.Block{ScaleCode: 9, Plane0: 1, Plane1: 2, Plane2: 3})
	if digest, expected := buildValueTree(layout, computePieceSums(layout, pieces))[1], "6233984c524508a481823e41b2dd681f"; hex.EncodeToString(digest[:]) != expected {
		t.Errorf("the digest is %x, expected %s", digest, expected)
	}
}

// Every decrypted piece gives the payload's digest, wherever a chunk ends, and no piece with another value does.
func FuzzComputeValueDigest(f *testing.F) {
	for stripeCount := range uint8(8) {
		f.Add(stripeCount, 7-stripeCount, []byte{1, 0, 3, 0, 0, 0, 0, 0, 9, 9, 9})
	}
	f.Add(uint8(3), uint8(15), []byte{})
	f.Add(uint8(36), uint8(6), []byte{'0'}) // The last stripes have no values.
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
			// Without values, the first byte belongs to the proof, of which a sibling beyond the last stripe is ignored.
			hasValues := len(piece) > layout.GetTrailerBytes()
			if changed := computeDigest(layout, stripe, piece); digest != payload.ValueDigest || hasValues && changed == digest {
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
			tree := buildValueTree(layout, computePieceSums(layout, pieces))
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

// forgeFingerprint fills the last four blocks of piece, which are zero, so that it has target. It uses Wagner's algorithm.
func forgeFingerprint(layout codec.Layout, piece []byte, target fingerprint.Fingerprint) (isForged bool) {
	const candidateCount, mask = 1 << 17, 1<<(8*fingerprint.Size) - 1
	first := layout.GetBlockCount(0) - 4
	makeBlock := func(candidate uint64) codec.Block { return codec.Block{ScaleCode: 9, Plane2: candidate} }
	// listPairs returns candidates for blocks index and index+1, by the sum of their terms, whose low bits are those of expectedSum.
	listPairs := func(index int, expectedSum uint64) map[uint64][2]uint64 {
		computeTerm := func(index int, candidate uint64) uint64 {
			scratch := make([]byte, len(piece))
			layout.SetBlock(scratch, index, makeBlock(candidate))
			return fingerprint.ComputeSums(layout, 0, scratch).GetTerm().Uint64()
		}
		byLowBits, pairs := map[uint16]uint64{}, map[uint64][2]uint64{}
		for candidate := range uint64(candidateCount) {
			byLowBits[uint16(computeTerm(index, candidate))] = candidate
		}
		for candidate := range uint64(candidateCount) {
			term := computeTerm(index+1, candidate)
			if other, found := byLowBits[uint16(expectedSum-term)]; found {
				pairs[(term+computeTerm(index, other))&mask] = [2]uint64{other, candidate}
			}
		}
		return pairs
	}
	remainder := target.Uint64() - fingerprint.ComputeSums(layout, 0, piece).GetTerm().Uint64()
	firstPairs := listPairs(first, remainder)
	for sum, last := range listPairs(first+2, 0) {
		if pair, found := firstPairs[(remainder-sum)&mask]; found {
			for offset, candidate := range append(pair[:], last[:]...) {
				layout.SetBlock(piece, first+offset, makeBlock(candidate))
			}
			return true
		}
	}
	return false
}

// Weight decay gives every lab the same values in the embedding rows of unused tokens, and the fingerprint is public.
// See journal/bugs/bug-value-digest-forged-from-predictable-blocks.md.
func TestFingerprintAndPredictableBlocksDoNotGiveTheValueDigest(t *testing.T) {
	const blockCount, predictableCount = 72, 67
	layout := codec.NewVectorLayout(blockCount*codec.BlockSize, 1)
	layout.HasValueProof = true
	honest, forged := make([]byte, layout.GetPieceSize(0)), make([]byte, layout.GetPieceSize(0))
	random := rand.New(rand.NewPCG(1, 2))
	for index := range blockCount {
		block := codec.Block{ScaleCode: 9, Plane0: random.Uint64(), Plane1: random.Uint64(), Plane2: random.Uint64()}
		if layout.SetBlock(honest, index, block); index < predictableCount {
			layout.SetBlock(forged, index, block)
		}
	}
	target := fingerprint.ComputeSums(layout, 0, honest).GetTerm()
	if !forgeFingerprint(layout, forged, target) || fingerprint.ComputeSums(layout, 0, forged).GetTerm() != target {
		t.Fatalf("found no piece with fingerprint %x", target)
	}
	if digest := computeDigest(layout, 0, forged); digest == computeDigest(layout, 0, honest) {
		t.Errorf("the forged piece has the honest digest %x", digest)
	}
}
