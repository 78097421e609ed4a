// Package codec compresses a pseudo-gradient to 1.125, 2.125 or 3.125 bits per parameter.
//
// Each tensor is cut into blocks of 64 values, which are dealt round-robin to
// stripes. An update is one piece per stripe. A piece is a sequence of groups
// of 8 blocks, so that each bit plane of a group fills one 512-bit register:
//
//	piece: | groups | extensions | trailer |
//	group: | 8 scale codes | 8 x u64 plane 0 | ... | 8 x u64 plane Width-1 |
//
// Bit j of a block's little-endian planes forms a code c, and value j is the level
// 2c-(2^Width-1) times the block's scale. A block of an averaged tensor has scale
// code 0 and 6 uncompressed values: two in each plane, and the others in its
// extension. So the blocks' indexes do not depend on the width. A frozen tensor
// has no blocks. Every bit pattern decodes to a finite value.
package codec

import (
	"fmt"
	"slices"
	"sort"

	"github.com/jinhollow/jinhollow/genesis"
)

const (
	// BlockSize is the number of parameters that share one scale.
	BlockSize = 64
	// GroupBlocks is the number of blocks in a group.
	GroupBlocks = 8
	planeBytes  = GroupBlocks * BlockSize / 8
	// RawBlockSize is the number of values in a block of an averaged tensor.
	RawBlockSize = 6

	// ScaleBits is the number of fraction bits of scales, decoded integers and norms.
	ScaleBits = 31
	// Unit is the real value of 1 in a scale, a decoded integer or a norm.
	Unit = 1.0 / (1 << ScaleBits)
	// MaxValue is the largest magnitude that the encoder takes. No scale exceeds 15, so the widths 1 and 2 saturate at 15 and 45.
	MaxValue = 100
)

// Span is a range of the parameter vector within one tensor.
type Span struct {
	Kind genesis.TensorKind
	// Start is the index of the first parameter, and End is one past that of the last.
	Start, End int
}

// tensorBlocks is a whole tensor with its range of blocks.
type tensorBlocks struct {
	Span
	firstBlock, endBlock int
	blockSize            int
}

func (t *tensorBlocks) getBlockSpan(block int) Span {
	start := t.Start + (block-t.firstBlock)*t.blockSize
	return Span{t.Kind, start, min(start+t.blockSize, t.End)}
}

// Layout fixes the size and the contents of each piece. It is immutable.
type Layout struct {
	Width
	// HasStepCount reports that a Trailer has that field.
	HasStepCount bool
	// HasValueProof reports that the trailer starts with the proof of the piece's values, which package update writes.
	HasValueProof bool
	// ScoredCount is the number of members for which a Trailer has scores.
	ScoredCount int
	// StripeCount is positive.
	StripeCount                int
	tensors, averagedTensors   []tensorBlocks
	parameterCount, blockCount int
}

// NewConfigLayout returns the layout of the updates of a round in which config is in force.
func NewConfigLayout(config *genesis.Config, round uint64, stripeCount int) Layout {
	layout := NewLayout(config.Fragment(round).Tensors, stripeCount)
	if config.Settings.Has(genesis.RuleUpdateBits) {
		layout.Width, layout.HasStepCount = Width(config.Settings.UpdateBits), true
	}
	layout.HasValueProof = config.Settings.Has(genesis.RuleClaims)
	if config.Settings.Has(genesis.RuleStandings) {
		layout.ScoredCount = len(config.Members)
	}
	return layout
}

// NewLayout returns a layout of MaxWidth, without step counts. No block spans two tensors.
func NewLayout(tensors []genesis.Tensor, stripeCount int) Layout {
	layout := Layout{Width: MaxWidth, StripeCount: stripeCount, tensors: make([]tensorBlocks, len(tensors))}
	for index, tensor := range tensors {
		span := Span{tensor.Kind, layout.parameterCount, layout.parameterCount + tensor.ElementCount()}
		firstBlock, blockSize := layout.blockCount, BlockSize
		if tensor.Kind == genesis.Averaged {
			blockSize = RawBlockSize
		}
		if tensor.Kind != genesis.Frozen {
			layout.blockCount += (tensor.ElementCount() + blockSize - 1) / blockSize
		}
		layout.tensors[index], layout.parameterCount = tensorBlocks{span, firstBlock, layout.blockCount, blockSize}, span.End
		if tensor.Kind == genesis.Averaged {
			layout.averagedTensors = append(layout.averagedTensors, layout.tensors[index])
		}
	}
	return layout
}

// NewVectorLayout is NewLayout for a model of one trained tensor.
func NewVectorLayout(parameterCount, stripeCount int) Layout {
	return NewLayout([]genesis.Tensor{{Shape: []int{parameterCount}}}, stripeCount)
}

// GetParameterCount returns the length of the parameter vector, which has no padding.
func (l Layout) GetParameterCount() int { return l.parameterCount }

// GetTotalBlockCount returns the number of blocks of all tensors.
func (l Layout) GetTotalBlockCount() int { return l.blockCount }

// GetBlockCount returns the number of blocks of a stripe. It is zero if the model
// has too few blocks to reach that stripe.
func (l Layout) GetBlockCount(stripe int) int { return l.countBlocksBefore(stripe, l.blockCount) }

// BlockRange is the blocks of a stripe from Start up to, but excluding, End.
type BlockRange struct{ Start, End int }

// ListTrainedBlocks returns the range of each trained tensor that has a block in stripe.
func (l Layout) ListTrainedBlocks(stripe int) (ranges []BlockRange) {
	for _, tensor := range l.tensors {
		blocks := BlockRange{l.countBlocksBefore(stripe, tensor.firstBlock), l.countBlocksBefore(stripe, tensor.endBlock)}
		if tensor.Kind == genesis.Trained && blocks.Start < blocks.End {
			ranges = append(ranges, blocks)
		}
	}
	return ranges
}

// countBlocksBefore returns the number of a stripe's blocks whose global index is below end.
func (l Layout) countBlocksBefore(stripe, end int) int {
	return (end + l.StripeCount - 1 - stripe) / l.StripeCount
}

// GetGlobalBlock returns the index among all blocks of a stripe's block.
func (l Layout) GetGlobalBlock(stripe, index int) int { return index*l.StripeCount + stripe }

// BlockCursor maps global block indexes to parameters. It searches only when the tensor changes.
type BlockCursor struct {
	tensors []tensorBlocks
	current tensorBlocks
}

// NewBlockCursor returns a cursor for one goroutine.
func (l Layout) NewBlockCursor() *BlockCursor { return &BlockCursor{tensors: l.tensors} }

// GetSpan returns the parameters of a block.
func (c *BlockCursor) GetSpan(block int) Span {
	if block < c.current.firstBlock || block >= c.current.endBlock {
		c.current = c.tensors[sort.Search(len(c.tensors), func(index int) bool { return c.tensors[index].endBlock > block })]
	}
	return c.current.getBlockSpan(block)
}

// GetPieceSize returns the length in bytes of a stripe's piece.
func (l Layout) GetPieceSize(stripe int) int {
	return l.LocateExtension(stripe, l.GetBlockCount(stripe)) + l.GetTrailerBytes()
}

// GetGroupCount returns the number of groups of a stripe.
func (l Layout) GetGroupCount(stripe int) int {
	return (l.GetBlockCount(stripe) + GroupBlocks - 1) / GroupBlocks
}

func (l Layout) countGroupBytes(stripe int) int { return l.GetGroupCount(stripe) * l.GroupBytes() }

// LocateExtension returns the offset in a stripe's piece that follows the extensions of the averaged blocks before index.
func (l Layout) LocateExtension(stripe, index int) int {
	return l.countGroupBytes(stripe) + l.CountAveragedBlocks(stripe, index)*l.GetExtensionBytes()
}

// CountAveragedBlocks returns the number of a stripe's blocks before index that belong to averaged tensors.
func (l Layout) CountAveragedBlocks(stripe, index int) (count int) {
	for _, tensor := range l.averagedTensors {
		count += min(l.countBlocksBefore(stripe, tensor.endBlock), index) - min(l.countBlocksBefore(stripe, tensor.firstBlock), index)
	}
	return count
}

// GetUpdateSize returns the total length in bytes of an update's pieces.
func (l Layout) GetUpdateSize() int {
	size := 0
	for stripe := range l.StripeCount {
		size += l.GetPieceSize(stripe)
	}
	return size
}

// ValidatePiece checks the length of a piece, that the blocks of averaged tensors and the unused
// blocks of the last group have scale code 0, and that the trailer does not understate the norm.
func (l Layout) ValidatePiece(stripe int, piece []byte) error {
	_, err := l.MeasurePiece(stripe, piece)
	return err
}

func (l Layout) validateBlocks(stripe int, piece []byte) error {
	if stripe < 0 || stripe >= l.StripeCount {
		return fmt.Errorf("stripe is %d, expected 0 to %d", stripe, l.StripeCount-1)
	}
	if len(piece) != l.GetPieceSize(stripe) {
		return fmt.Errorf("piece of stripe %d has %d bytes, expected %d", stripe, len(piece), l.GetPieceSize(stripe))
	}
	if usedCount := l.GetBlockCount(stripe) % GroupBlocks; usedCount != 0 {
		if slices.Max(piece[l.countGroupBytes(stripe)-l.GroupBytes():][usedCount:GroupBlocks]) != 0 {
			return fmt.Errorf("piece of stripe %d has a nonzero scale in a padding block", stripe)
		}
	}
	for _, tensor := range l.averagedTensors {
		for index := l.countBlocksBefore(stripe, tensor.firstBlock); index < l.countBlocksBefore(stripe, tensor.endBlock); index++ {
			if l.GetBlock(piece, index).ScaleCode != 0 {
				return fmt.Errorf("piece of stripe %d has a nonzero scale in block %d, which is of an averaged tensor", stripe, index)
			}
		}
	}
	return nil
}

// Decode returns the parameter vector that an update represents.
func (l Layout) Decode(pieces [][]byte) ([]float32, error) {
	if len(pieces) != l.StripeCount {
		return nil, fmt.Errorf("update has %d pieces, expected %d", len(pieces), l.StripeCount)
	}
	for stripe, piece := range pieces {
		if err := l.ValidatePiece(stripe, piece); err != nil {
			return nil, err
		}
	}
	values, cursor := make([]float32, l.parameterCount), l.NewBlockCursor()
	var decoded [BlockSize]float32
	for block := range l.blockCount {
		stripe, index, span := block%l.StripeCount, block/l.StripeCount, cursor.GetSpan(block)
		if piece := pieces[stripe]; span.Kind == genesis.Averaged {
			*(*[RawBlockSize]float32)(decoded[:]) = l.DecodeRaw(piece, index, piece[l.LocateExtension(stripe, index):])
		} else {
			l.GetBlock(piece, index).Decode(&decoded)
		}
		copy(values[span.Start:span.End], decoded[:])
	}
	return values, nil
}
