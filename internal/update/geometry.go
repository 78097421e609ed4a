package update

import (
	"iter"
	"math/bits"

	"github.com/jinhollow/jinhollow/internal/codec"
)

const (
	// MaxChunkCount bounds the chunks of a payload, so that a ChunkSet is one word.
	MaxChunkCount = 64
	// targetChunkBytes is the size above which a piece is split, as far as MaxChunkCount allows. It takes 0.26 s at 1 Mbit/s.
	targetChunkBytes = 32 << 10
	// MaxSegmentBytes bounds the unit that is requested, sent and verified, so that no timeout or buffer depends on the model's size.
	MaxSegmentBytes = 256 << 10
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

// Geometry splits every piece into ChunksPerPiece chunks of ChunkBytes, and every chunk into SegmentsPerChunk segments of
// SegmentBytes. The last ones of a piece may be shorter. Nodes announce chunks, and transfer segments. Chunk c of stripe s has
// index s*ChunksPerPiece + c, and segment j of chunk i has index i*SegmentsPerChunk + j. A Geometry is immutable.
type Geometry struct {
	Layout                                       codec.Layout
	ChunksPerPiece, ChunkBytes, ChunkCount       int
	SegmentsPerChunk, SegmentBytes, SegmentCount int
	pieceSizes                                   []int
}

// NewGeometry returns the geometry of the updates that layout describes.
func NewGeometry(layout codec.Layout) *Geometry {
	g := &Geometry{Layout: layout}
	largest := 1
	for stripe := range layout.StripeCount {
		g.pieceSizes = append(g.pieceSizes, layout.GetPieceSize(stripe))
		largest = max(largest, g.pieceSizes[stripe])
	}
	g.ChunksPerPiece = min((largest-1)/targetChunkBytes+1, MaxChunkCount/layout.StripeCount)
	g.SegmentsPerChunk = (largest-1)/(g.ChunksPerPiece*MaxSegmentBytes) + 1
	g.SegmentBytes = (largest-1)/g.GetSegmentsPerPiece() + 1
	g.ChunkBytes = g.SegmentsPerChunk * g.SegmentBytes
	g.ChunkCount = layout.StripeCount * g.ChunksPerPiece
	g.SegmentCount = g.ChunkCount * g.SegmentsPerChunk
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

// GetSegmentsPerPiece returns the number of segments of each piece.
func (g *Geometry) GetSegmentsPerPiece() int { return g.ChunksPerPiece * g.SegmentsPerChunk }

// GetChunkIndex returns the chunk that contains a segment.
func (g *Geometry) GetChunkIndex(segment int) int { return segment / g.SegmentsPerChunk }

// GetSegmentRange returns the segments of a chunk, from start up to but excluding end.
func (g *Geometry) GetSegmentRange(chunk int) (start, end int) {
	return chunk * g.SegmentsPerChunk, (chunk + 1) * g.SegmentsPerChunk
}

// LocateSegment returns a segment's stripe and its byte range in that stripe's piece.
func (g *Geometry) LocateSegment(index int) (stripe, start, end int) {
	stripe = index / g.GetSegmentsPerPiece()
	start = min(index%g.GetSegmentsPerPiece()*g.SegmentBytes, g.pieceSizes[stripe])
	return stripe, start, min(start+g.SegmentBytes, g.pieceSizes[stripe])
}

// getProofLength returns the height of the segment tree.
func (g *Geometry) getProofLength() int { return bits.Len(uint(g.SegmentCount - 1)) }

// GetFrameHeaderBytes returns the offset of the ciphertext in a frame.
func (g *Geometry) GetFrameHeaderBytes() int { return proofOffset + g.getProofLength()*hashBytes }

// GetFrameSize returns the length of the frame of segment index.
func (g *Geometry) GetFrameSize(index int) int {
	_, start, end := g.LocateSegment(index)
	return g.GetFrameHeaderBytes() + end - start
}
