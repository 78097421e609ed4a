// Package legacy reads the model formats of earlier protocol versions. No node trains under them, but it builds their
// model 0, applies their stored aggregates, and migrates their state.
package legacy

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

// In format version 1, blocks span tensors, and the parameter vector is padded to B blocks.
//
//	checkpoint: 0   | "JHMS" | 1 u32 | parameter count u64 |
//	            16  | stripe count u32 | widening u32 | 40 zero bytes |
//	            64  | 64 x reference norm u64 |
//	            576 | B x shift u8, zero-padded to a multiple of 64 |
//	                | 64B x weight i32, in units of 2^(shift-24) |
//	                | 64B x momentum i32, in units of 2^(shift-27) |
//	result:         | 1 u32 | update count u32 | median piece norm u64 | per block: scale code, 64 x int8 |
const (
	stripeCountOffset    = 16
	wideningOffset       = 20
	referenceNormsOffset = 64
	shiftsOffset         = referenceNormsOffset + 8*genesis.MaxStripes

	weightFractionBits   = 24
	momentumFractionBits = 27
	// factorBits is the number of fraction bits of the outer rate and momentum.
	factorBits = 16
	// An initial weight has at most initialBitLimit bits.
	initialBitLimit = 28
	maxShift        = 16
	maxWidening     = 32

	resultHeaderSize = 16
	stepTileBlocks   = 1024

	// MinUpdateCount is the number of accepted updates from which a round of protocol version 1 moves the model.
	MinUpdateCount  = 3
	resultBlockSize = 1 + codec.BlockSize
)

// Vector identifies one of a checkpoint's two vectors.
type Vector int

// The vectors, in the order of the checkpoint.
const (
	Weights Vector = iota
	Momentum
)

// State is a view of a checkpoint of format version 1.
type State struct {
	Data           []byte
	ParameterCount int
}

// Step is what the outer step takes from a round's settings and table.
type Step struct {
	Rate, Momentum float64
	// LabCount is the number of members, and RejectedCount that of the table's Rejected entries.
	LabCount, RejectedCount int
}

// GetCheckpointSize returns the length of State.Data.
func GetCheckpointSize(parameterCount int) int64 { return getOffset(parameterCount, Momentum+1) }

// Validate checks what the other methods require of State.Data, apart from its length.
func (s State) Validate() error {
	if shift := slices.Max(s.getShifts()); shift > maxShift {
		return fmt.Errorf("a checkpoint block has shift %d, expected at most %d", shift, maxShift)
	}
	return nil
}

func getUpdateCount(result []byte) int { return int(binary.LittleEndian.Uint32(result[4:])) }

// GetResultSize returns the length of a stripe's result under protocol version 1.
func GetResultSize(layout codec.Layout, stripe int) int {
	return resultHeaderSize + codec.NewVectorLayout(layout.GetParameterCount(), layout.StripeCount).GetBlockCount(stripe)*resultBlockSize
}

func countBlocks(parameterCount int) int {
	return (parameterCount + codec.BlockSize - 1) / codec.BlockSize
}

func getOffset(parameterCount int, vector Vector) int64 {
	blockCount := int64(countBlocks(parameterCount))
	return shiftsOffset + (blockCount+63)/64*64 + int64(vector)*blockCount*4*codec.BlockSize
}

func (s State) getSection(vector Vector) []byte {
	return s.Data[getOffset(s.ParameterCount, vector):]
}

func (s State) getShifts() []byte {
	return s.Data[shiftsOffset:][:countBlocks(s.ParameterCount)]
}

func getInt32(values []byte, index int) int64 {
	return int64(int32(binary.LittleEndian.Uint32(values[4*index:])))
}

func putInt32(values []byte, index int, value int64) {
	binary.LittleEndian.PutUint32(values[4*index:], uint32(value))
}

func saturateInt32(value int64) int64 { return min(max(value, math.MinInt32), math.MaxInt32) }

// SetWeights fills the state of round 0.
func (s State) SetWeights(weights []float32) error {
	const maxWeight = 1 << (initialBitLimit + maxShift - weightFractionBits)
	shifts, encoded := s.getShifts(), s.getSection(Weights)
	for index, weight := range weights {
		if max(weight, -weight) >= maxWeight {
			return fmt.Errorf("weight %d is %v, expected a magnitude below %d under protocol_version 1", index, weight, maxWeight)
		}
		_, exponent := math.Frexp(float64(weight))
		shift := &shifts[index/codec.BlockSize]
		*shift = byte(max(int(*shift), exponent+weightFractionBits-initialBitLimit))
	}
	for index, weight := range weights {
		factor := float64(int(1) << (weightFractionBits - shifts[index/codec.BlockSize]))
		putInt32(encoded, index, int64(math.RoundToEven(float64(weight)*factor)))
	}
	return nil
}

// DecodeRange fills values from a vector, from parameter start on.
func (s State) DecodeRange(vector Vector, start int, values []float32) {
	unit := [...]float32{Weights: 1.0 / (1 << weightFractionBits), Momentum: 1.0 / (1 << momentumFractionBits)}[vector]
	shifts, encoded := s.getShifts(), s.getSection(vector)
	for index := range values {
		values[index] = float32(getInt32(encoded, start+index)<<shifts[(start+index)/codec.BlockSize]) * unit
	}
}

// Apply advances s by the valid results of all stripes of a round.
func (s State) Apply(results [][]byte, step Step) {
	s.advanceNormReference(results, step)
	if getUpdateCount(results[0]) < MinUpdateCount {
		return
	}
	const weightShift = factorBits + momentumFractionBits - weightFractionBits
	rate := int64(math.Round(step.Rate * (1 << factorBits)))
	decay := int64(math.Round(step.Momentum * (1 << factorBits)))
	shifts, weights, momenta := s.getShifts(), s.getSection(Weights), s.getSection(Momentum)
	parallel.ForEach((len(shifts)+stepTileBlocks-1)/stepTileBlocks, func(tile int) {
		for block := tile * stepTileBlocks; block < min((tile+1)*stepTileBlocks, len(shifts)); block++ {
			mean := results[block%len(results)][resultHeaderSize+block/len(results)*resultBlockSize:][:resultBlockSize]
			scale, gradientShift := int64(codec.DecodeScale(mean[0])), codec.ScaleBits-momentumFractionBits+shifts[block]
			for position, level := range mean[1:] {
				index := block*codec.BlockSize + position
				gradient := (int64(int8(level))*scale + 1<<(gradientShift-1)) >> gradientShift
				momentum := saturateInt32(decay*getInt32(momenta, index)/(1<<factorBits) + gradient)
				direction := saturateInt32(decay*momentum/(1<<factorBits) + gradient)
				putInt32(momenta, index, momentum)
				putInt32(weights, index, saturateInt32(getInt32(weights, index)-(rate*direction+1<<(weightShift-1))>>weightShift))
			}
		}
	})
}

// advanceNormReference updates the reference norms and the widening counter. Nothing uses them, but the model hash covers them.
func (s State) advanceNormReference(results [][]byte, step Step) {
	updateCount := getUpdateCount(results[0])
	movesModel, isMostlyRejected := updateCount >= MinUpdateCount, step.RejectedCount > updateCount
	if !movesModel && !isMostlyRejected {
		return
	}
	if binary.LittleEndian.Uint32(s.Data[stripeCountOffset:]) != uint32(len(results)) {
		clear(s.Data[stripeCountOffset:shiftsOffset])
		binary.LittleEndian.PutUint32(s.Data[stripeCountOffset:], uint32(len(results)))
	}
	isClamped := false
	for stripe := 0; movesModel && stripe < len(results); stripe++ {
		field, median := s.Data[referenceNormsOffset+8*stripe:], binary.LittleEndian.Uint64(results[stripe][8:])
		previous, next := binary.LittleEndian.Uint64(field), median
		if previous != 0 && updateCount <= step.LabCount/3 {
			next = min(max(median, (previous+1)/2), 2*previous)
		}
		isClamped = isClamped || next != median
		binary.LittleEndian.PutUint64(field, next)
	}
	if widening := s.Data[wideningOffset:]; isMostlyRejected {
		binary.LittleEndian.PutUint32(widening, min(binary.LittleEndian.Uint32(widening), maxWidening-1)+1)
	} else if !isClamped {
		binary.LittleEndian.PutUint32(widening, 0)
	}
}
