package codec

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/jinhollow/jinhollow/genesis"
)

const (
	magnitudeMask = 1<<31 - 1
	// scaleCodeBias converts between a scale code and the top 12 bits of the
	// same scale as a float32: both have 3 mantissa bits there.
	scaleCodeBias = 8 * (127 + 3 - ScaleBits)
)

// ValueError reports a value that is not finite, or is in a trained tensor and above MaxValue in magnitude.
type ValueError struct {
	// Index is the value's index in the parameter vector.
	Index int
	Value float32
}

func (e *ValueError) Error() string {
	return fmt.Sprintf("parameter %d is %v, expected a finite value from %d to %d", e.Index, e.Value, -MaxValue, MaxValue)
}

// Encode compresses a whole parameter vector.
func (l Layout) Encode(values []float32) ([][]byte, error) {
	encoder := NewEncoder(l)
	if err := encoder.EncodeRange(0, values); err != nil {
		return nil, err
	}
	return encoder.Finish()
}

// Encoder compresses a parameter vector that arrives as disjoint ranges, in
// any order. It buffers only the blocks that straddle the end of a range.
type Encoder struct {
	layout        Layout
	pieces        [][]byte
	partialBlocks map[int]*partialBlock
	valueCount    int
	norms         normHistogram
}

type partialBlock struct {
	values     [BlockSize]float32
	valueCount int
}

// NewEncoder returns an Encoder for one update.
func NewEncoder(layout Layout) *Encoder {
	encoder := &Encoder{layout: layout, partialBlocks: map[int]*partialBlock{}}
	for stripe := range layout.StripeCount {
		encoder.pieces = append(encoder.pieces, make([]byte, layout.PieceSize(stripe)))
	}
	return encoder
}

// EncodeRange encodes the parameters from index offset on. A value that cannot
// be encoded gives a *ValueError. It does not keep values.
func (e *Encoder) EncodeRange(offset int, values []float32) error {
	if offset < 0 || offset+len(values) > e.layout.parameterCount {
		return fmt.Errorf("parameter range [%d, %d) exceeds the parameter count %d", offset, offset+len(values), e.layout.parameterCount)
	}
	e.valueCount += len(values)
	tensors := e.layout.tensors
	for index := sort.Search(len(tensors), func(index int) bool { return tensors[index].End > offset }); len(values) > 0; index++ {
		count := min(len(values), tensors[index].End-offset)
		if tensors[index].Kind != genesis.Frozen {
			if err := e.encodeTensorRange(&tensors[index], offset, values[:count]); err != nil {
				return err
			}
		}
		offset, values = offset+count, values[count:]
	}
	return nil
}

func (e *Encoder) encodeTensorRange(tensor *tensorBlocks, offset int, values []float32) error {
	for blockIndex := tensor.firstBlock + (offset-tensor.Start)/tensor.blockSize; len(values) > 0; blockIndex++ {
		span := tensor.getBlockSpan(blockIndex)
		count := min(len(values), span.End-offset)
		var err error
		if count == BlockSize {
			err = e.storeBlock(blockIndex, span, (*[BlockSize]float32)(values))
		} else {
			err = e.addPartialBlock(blockIndex, span, offset, values[:count])
		}
		if err != nil {
			return err
		}
		offset, values = offset+count, values[count:]
	}
	return nil
}

func (e *Encoder) addPartialBlock(blockIndex int, span Span, offset int, values []float32) error {
	partial := e.partialBlocks[blockIndex]
	if partial == nil {
		partial = &partialBlock{}
		e.partialBlocks[blockIndex] = partial
	}
	copy(partial.values[offset-span.Start:], values)
	partial.valueCount += len(values)
	if partial.valueCount < span.End-span.Start {
		return nil
	}
	delete(e.partialBlocks, blockIndex)
	if span.Kind == genesis.Averaged {
		return e.storeRawBlock(blockIndex, span, partial.values[:RawBlockSize])
	}
	return e.storeBlock(blockIndex, span, &partial.values)
}

func (e *Encoder) setBlock(blockIndex int, block Block) {
	SetBlock(e.pieces[blockIndex%e.layout.StripeCount], blockIndex/e.layout.StripeCount, block)
}

func (e *Encoder) storeRawBlock(blockIndex int, span Span, values []float32) error {
	if index := slices.IndexFunc(values, func(value float32) bool { return !IsFinite(value) }); index >= 0 {
		return &ValueError{Index: span.Start + index, Value: values[index]}
	}
	var planes [3]uint64
	for index, value := range values {
		planes[index/2] |= uint64(math.Float32bits(value)) << (index % 2 * 32)
	}
	e.setBlock(blockIndex, Block{Plane0: planes[0], Plane1: planes[1], Plane2: planes[2]})
	return nil
}

func (e *Encoder) storeBlock(blockIndex int, span Span, values *[BlockSize]float32) error {
	// The bits of non-negative floats are ordered as the floats are, with
	// infinity and NaN last, so all comparisons are on integers.
	maxBits := findMaxMagnitude(values)
	if maxBits > math.Float32bits(MaxValue) {
		for index, value := range values {
			if math.Float32bits(value)&magnitudeMask == maxBits {
				return &ValueError{Index: span.Start + index, Value: value}
			}
		}
	}
	// The scale is an eighth of the largest magnitude, rounded up, so that no
	// value is further than one scale from its level.
	code := int((maxBits+1<<20-1)>>20) - 3*8 - scaleCodeBias
	if code <= 0 {
		return nil
	}
	scale := math.Float32frombits(uint32(code+scaleCodeBias) << 20)
	thresholds := [4]uint32{1, math.Float32bits(2 * scale), math.Float32bits(4 * scale), math.Float32bits(6 * scale)}
	negative, nonzero, atLeast2, atLeast4, atLeast6 := compareMagnitudes(values, &thresholds)
	// No level is zero. A pseudo-random sign for exact zeros makes their error
	// cancel across labs; a fixed sign would move frozen weights every round.
	dither := (uint64(maxBits) + uint64(blockIndex)<<32) * 0x9e3779b97f4a7c15
	dither = (dither ^ dither>>32) * 0xd6e8feb86659fd93
	negative = negative&nonzero | (dither^dither>>32)&^nonzero
	block := Block{
		ScaleCode: uint8(code),
		Plane0:    atLeast2 ^ atLeast4 ^ atLeast6 ^ negative,
		Plane1:    atLeast4 ^ negative,
		Plane2:    ^negative,
	}
	e.setBlock(blockIndex, block)
	e.norms[block.NormKey()]++
	return nil
}

// Finish returns the pieces, or an error if the ranges did not cover the vector.
func (e *Encoder) Finish() ([][]byte, error) {
	if e.valueCount != e.layout.parameterCount || len(e.partialBlocks) != 0 {
		return nil, fmt.Errorf("update has %d values, expected each of %d parameters once", e.valueCount, e.layout.parameterCount)
	}
	typicalNorm := e.norms.findTypicalNorm()
	for _, piece := range e.pieces {
		WriteTrailer(piece, typicalNorm)
	}
	return e.pieces, nil
}

// findMaxMagnitudePortable returns the float32 bits of the largest magnitude.
func findMaxMagnitudePortable(values *[BlockSize]float32) (maxBits uint32) {
	for _, value := range values {
		maxBits = max(maxBits, math.Float32bits(value)&magnitudeMask)
	}
	return maxBits
}

// compareMagnitudesPortable returns the sign bits of values and, for each threshold,
// the mask of the values whose magnitude's bits are at least that threshold.
func compareMagnitudesPortable(values *[BlockSize]float32, thresholds *[4]uint32) (signs, mask0, mask1, mask2, mask3 uint64) {
	for index := BlockSize - 1; index >= 0; index-- {
		valueBits := math.Float32bits(values[index])
		limit := valueBits&magnitudeMask + 1
		signs = signs<<1 | uint64(valueBits>>31)
		mask0 = mask0<<1 | uint64((thresholds[0]-limit)>>31)
		mask1 = mask1<<1 | uint64((thresholds[1]-limit)>>31)
		mask2 = mask2<<1 | uint64((thresholds[2]-limit)>>31)
		mask3 = mask3<<1 | uint64((thresholds[3]-limit)>>31)
	}
	return signs, mask0, mask1, mask2, mask3
}
