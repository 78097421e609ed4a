package codec

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/jinhollow/jinhollow/genesis"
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
	// StepCount and Scores go into the trailers.
	StepCount uint32
	Scores    []byte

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
		encoder.pieces = append(encoder.pieces, make([]byte, layout.GetPieceSize(stripe)))
	}
	return encoder
}

// Fork returns an Encoder of the same update for another goroutine. No block may be divided between the ranges of two forks.
func (e *Encoder) Fork() *Encoder {
	return &Encoder{layout: e.layout, pieces: e.pieces, partialBlocks: map[int]*partialBlock{}}
}

// Join adds what a fork has encoded, after its last EncodeRange.
func (e *Encoder) Join(fork *Encoder) {
	maps.Copy(e.partialBlocks, fork.partialBlocks)
	e.valueCount += fork.valueCount
	for key, count := range fork.norms {
		e.norms[key] += count
	}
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
		} else if err := checkFinite(offset, values[:count]); err != nil {
			return err
		}
		offset, values = offset+count, values[count:]
	}
	return nil
}

// checkFinite takes the parameters from index offset on.
func checkFinite(offset int, values []float32) error {
	if index := slices.IndexFunc(values, func(value float32) bool { return !IsFinite(value) }); index >= 0 {
		return &ValueError{Index: offset + index, Value: values[index]}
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

func (e *Encoder) storeRawBlock(blockIndex int, span Span, values []float32) error {
	if err := checkFinite(span.Start, values); err != nil {
		return err
	}
	stripe, index := blockIndex%e.layout.StripeCount, blockIndex/e.layout.StripeCount
	e.layout.encodeRaw(e.pieces[stripe], index, e.pieces[stripe][e.layout.LocateExtension(stripe, index):], values)
	return nil
}

func (e *Encoder) storeBlock(blockIndex int, span Span, values *[BlockSize]float32) error {
	// Infinity and NaN have larger bits than every finite magnitude.
	maxBits := findMaxMagnitude(values)
	if maxBits > math.Float32bits(MaxValue) {
		for index, value := range values {
			if math.Float32bits(value)&magnitudeMask == maxBits {
				return &ValueError{Index: span.Start + index, Value: value}
			}
		}
	}
	if block := e.layout.quantizeBlock(values, maxBits, blockIndex); block.ScaleCode != 0 {
		e.layout.SetBlock(e.pieces[blockIndex%e.layout.StripeCount], blockIndex/e.layout.StripeCount, block)
		e.norms[block.GetNormKey()]++
	}
	return nil
}

// Finish returns the pieces, or an error if the ranges did not cover the vector.
func (e *Encoder) Finish() ([][]byte, error) {
	if e.valueCount != e.layout.parameterCount || len(e.partialBlocks) != 0 {
		return nil, fmt.Errorf("update has %d values, expected each of %d parameters once", e.valueCount, e.layout.parameterCount)
	}
	typicalNorm := e.norms.findTypicalNorm()
	for stripe, piece := range e.pieces {
		e.layout.WriteTrailer(stripe, piece, Trailer{Scores: e.Scores, StepCount: e.StepCount, TypicalNorm: typicalNorm})
	}
	return e.pieces, nil
}
