package payload

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	maxChunkCount = 64
	// targetChunkBytes is the size above which a piece is split, as far as maxChunkCount allows.
	targetChunkBytes = 256 << 10
	// smallChunkBytes is the size below which the cost of a transfer is its number of messages.
	smallChunkBytes = 32 << 10

	roundPrefixBytes = 8
	hashBytes        = len(signing.Hash{})
	frameHeaderBytes = 4 + hashBytes + 1 + 1
	// maxFrameOverheadBytes covers a proof in a tree of maxChunkCount leaves.
	maxFrameOverheadBytes = frameHeaderBytes + 6*hashBytes
)

// chunkSet is a set of chunk indexes of one payload. The bitwise operators are the set operations.
type chunkSet uint64

func (s chunkSet) count() int { return bits.OnesCount64(uint64(s)) }

func (s chunkSet) contains(index int) bool { return s>>index&1 != 0 }

func (s chunkSet) all() iter.Seq[int] { return availability.StripeSet(s).All() }

// geometry splits every piece into chunksPerPiece chunks of equal size, apart from the last.
// Chunk c of stripe s has index s*chunksPerPiece + c.
type geometry struct {
	codec          codec.Layout
	pieceSizes     []int
	chunksPerPiece int
	chunkBytes     int
}

func newGeometry(layout codec.Layout) *geometry {
	g := &geometry{codec: layout}
	largest := 1
	for index := range layout.StripeCount {
		g.pieceSizes = append(g.pieceSizes, layout.PieceSize(index))
		largest = max(largest, g.pieceSizes[index])
	}
	g.chunksPerPiece = min(divideCeiling(largest, targetChunkBytes), maxChunkCount/layout.StripeCount)
	g.chunkBytes = divideCeiling(largest, g.chunksPerPiece)
	return g
}

func (g *geometry) isSmall() bool { return g.chunkBytes < smallChunkBytes }

func (g *geometry) getChunkCount() int { return len(g.pieceSizes) * g.chunksPerPiece }

func (g *geometry) getAllChunks() chunkSet { return chunkSet(1)<<g.getChunkCount() - 1 }

// locateChunk returns a chunk's stripe and its byte range in that stripe's piece.
func (g *geometry) locateChunk(index int) (stripeIndex, start, end int) {
	stripeIndex = index / g.chunksPerPiece
	start = min(index%g.chunksPerPiece*g.chunkBytes, g.pieceSizes[stripeIndex])
	return stripeIndex, start, min(start+g.chunkBytes, g.pieceSizes[stripeIndex])
}

func (g *geometry) getChunkSize(index int) int {
	_, start, end := g.locateChunk(index)
	return end - start
}

func (g *geometry) getPieceChunks(stripeIndex int) chunkSet {
	return (chunkSet(1)<<g.chunksPerPiece - 1) << (stripeIndex * g.chunksPerPiece)
}

func (g *geometry) getChunks(stripes availability.StripeSet) chunkSet {
	var chunks chunkSet
	for stripeIndex := range stripes.All() {
		chunks |= g.getPieceChunks(stripeIndex)
	}
	return chunks
}

// updateKey identifies a payload within a round.
type updateKey struct {
	participant genesis.Participant
	payloadHash signing.Hash
}

// chunkFrame is one chunk with its Merkle proof. A slot of the chunk file holds one frame, and a
// message on the payload channel is the round (8) followed by frames:
//
//	participant (4) | payload hash (32) | chunk index (1) | proof length p (1) | proof (32*p) | data
//
// The geometry determines the length of data.
type chunkFrame struct {
	key   updateKey
	index int
	proof []signing.Hash
	data  []byte
	// encoded is the whole frame, if it was received.
	encoded []byte
}

// appendHeader appends everything but the data.
func (f chunkFrame) appendHeader(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(f.key.participant)), f.key.payloadHash[:]...)
	buffer = append(buffer, byte(f.index), byte(len(f.proof)))
	for _, hash := range f.proof {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

func (f chunkFrame) getHeaderSize() int { return frameHeaderBytes + len(f.proof)*hashBytes }

func (g *geometry) readFrame(reader *wire.Reader) chunkFrame {
	var frame chunkFrame
	frame.key.participant = genesis.Participant(reader.Uint32())
	reader.Fill(frame.key.payloadHash[:])
	frame.index = int(reader.Uint8())
	proofLength := int(reader.Uint8())
	if frame.index >= g.getChunkCount() || proofLength > bits.Len(maxChunkCount-1) {
		reader.Fail("chunk index %d of %d or proof length %d is out of range", frame.index, g.getChunkCount(), proofLength)
		return chunkFrame{}
	}
	frame.proof = make([]signing.Hash, proofLength)
	for index := range frame.proof {
		reader.Fill(frame.proof[index][:])
	}
	frame.data = reader.Bytes(g.getChunkSize(frame.index))
	return frame
}

// hashChunk returns a leaf of a payload's Merkle tree. It covers the network, the round and the
// participant, so that a lab cannot commit to another's payload by copying its payload hash.
func hashChunk(networkID signing.Hash, round uint64, participant genesis.Participant, index int, data []byte) signing.Hash {
	prefix := signing.NewMessage("payload-chunk", networkID).Uint64(round).Uint32(uint32(participant)).Uint8(uint8(index))
	return merkle.HashLeaf(prefix, data)
}

// buildFrames splits a payload into its chunks, which alias pieces.
func (g *geometry) buildFrames(networkID signing.Hash, round uint64, participant genesis.Participant, pieces [][]byte) ([]chunkFrame, error) {
	if len(pieces) != len(g.pieceSizes) {
		return nil, fmt.Errorf("payload has %d pieces, expected %d", len(pieces), len(g.pieceSizes))
	}
	for index, piece := range pieces {
		if len(piece) != g.pieceSizes[index] {
			return nil, fmt.Errorf("piece %d has %d bytes, expected %d", index, len(piece), g.pieceSizes[index])
		}
	}
	frames := make([]chunkFrame, g.getChunkCount())
	leaves := make([]signing.Hash, len(frames))
	parallel.ForEach(len(frames), func(index int) {
		stripeIndex, start, end := g.locateChunk(index)
		frames[index] = chunkFrame{index: index, data: pieces[stripeIndex][start:end]}
		leaves[index] = hashChunk(networkID, round, participant, index, frames[index].data)
	})
	tree := merkle.NewTree(leaves)
	for index := range frames {
		frames[index].key, frames[index].proof = updateKey{participant, tree.Root()}, tree.Prove(index)
	}
	return frames, nil
}

// HashPayload returns the payload hash that a header for pieces must carry.
func HashPayload(config *genesis.Config, round uint64, participant genesis.Participant, pieces [][]byte) (signing.Hash, error) {
	frames, err := newGeometry(GetCodecLayout(config)).buildFrames(config.NetworkID, round, participant, pieces)
	if err != nil {
		return signing.Hash{}, err
	}
	return frames[0].key.payloadHash, nil
}

// GetCodecLayout returns the layout of the updates of the network that config describes.
func GetCodecLayout(config *genesis.Config) codec.Layout {
	return availability.GetCodecLayout(config)
}

func (r *Round) verifyFrame(frame chunkFrame) bool {
	leaf := hashChunk(r.config.NetworkID, r.number, frame.key.participant, frame.index, frame.data)
	return merkle.VerifyProof(frame.key.payloadHash, leaf, frame.index, r.geometry.getChunkCount(), frame.proof) == nil
}
