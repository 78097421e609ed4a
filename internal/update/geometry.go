package update

import (
	"iter"
	"math/bits"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

const (
	// MaxChunkCount bounds the chunks of a payload, so that a ChunkSet is one word.
	MaxChunkCount = 64
	// TargetChunkBytes is the size above which a piece is split, as far as MaxChunkCount allows.
	TargetChunkBytes = 256 << 10
)

// ChunkSet is a set of chunk indexes of one payload. The bitwise operators are the set operations.
type ChunkSet uint64

// Count returns the number of chunks in the set.
func (s ChunkSet) Count() int { return bits.OnesCount64(uint64(s)) }

// Contains reports whether index is in the set.
func (s ChunkSet) Contains(index int) bool { return s>>index&1 != 0 }

// All iterates over the indexes in ascending order.
func (s ChunkSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0 && yield(bits.TrailingZeros64(rest)); rest &= rest - 1 {
		}
	}
}

// Geometry splits every piece into ChunksPerPiece chunks of ChunkBytes, of which the last ones may be shorter.
// Chunk c of stripe s has index s*ChunksPerPiece + c. It is immutable.
type Geometry struct {
	Layout         codec.Layout
	ChunksPerPiece int
	ChunkBytes     int
	ChunkCount     int
	pieceSizes     []int
}

// NewGeometry returns the geometry of the updates that layout describes.
func NewGeometry(layout codec.Layout) *Geometry {
	g := &Geometry{Layout: layout}
	largest := 1
	for stripe := range layout.StripeCount {
		g.pieceSizes = append(g.pieceSizes, layout.GetPieceSize(stripe))
		largest = max(largest, g.pieceSizes[stripe])
	}
	g.ChunksPerPiece = min((largest-1)/TargetChunkBytes+1, MaxChunkCount/layout.StripeCount)
	g.ChunkBytes = (largest-1)/g.ChunksPerPiece + 1
	g.ChunkCount = layout.StripeCount * g.ChunksPerPiece
	return g
}

// GetAllChunks returns the set of all chunks.
func (g *Geometry) GetAllChunks() ChunkSet { return ChunkSet(1)<<g.ChunkCount - 1 }

// GetPieceChunks returns the chunks of one stripe's piece.
func (g *Geometry) GetPieceChunks(stripe int) ChunkSet {
	return (ChunkSet(1)<<g.ChunksPerPiece - 1) << (stripe * g.ChunksPerPiece)
}

// GetPieceSize returns the length of one stripe's piece.
func (g *Geometry) GetPieceSize(stripe int) int { return g.pieceSizes[stripe] }

// LocateChunk returns a chunk's stripe and its byte range in that stripe's piece.
func (g *Geometry) LocateChunk(index int) (stripe, start, end int) {
	stripe = index / g.ChunksPerPiece
	start = min(index%g.ChunksPerPiece*g.ChunkBytes, g.pieceSizes[stripe])
	return stripe, start, min(start+g.ChunkBytes, g.pieceSizes[stripe])
}

// getProofLength returns the height of the chunk tree.
func (g *Geometry) getProofLength() int { return bits.Len(uint(g.ChunkCount - 1)) }

// GetFrameHeaderBytes returns the offset of the ciphertext in a frame.
func (g *Geometry) GetFrameHeaderBytes() int { return proofOffset + g.getProofLength()*hashBytes }

// GetFrameSize returns the length of the frame of chunk index.
func (g *Geometry) GetFrameSize(index int) int {
	_, start, end := g.LocateChunk(index)
	return g.GetFrameHeaderBytes() + end - start
}

// GetMaxFrameSize returns a bound on the frames of a model, whichever stripe count and width the labs vote for.
func GetMaxFrameSize(tensors []genesis.Tensor) int {
	size := 0
	for stripeCount := 1; stripeCount <= genesis.MaxStripes; stripeCount++ {
		layout := codec.NewLayout(tensors, stripeCount)
		layout.HasStepCount, layout.HasValueProof = true, true
		geometry := NewGeometry(layout)
		size = max(size, geometry.GetFrameHeaderBytes()+geometry.ChunkBytes)
	}
	return size
}
