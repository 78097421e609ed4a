package model

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

// This file has what a network needs of protocol version 1 until its upgrade: building model 0,
// applying stored aggregates, and migrating. Blocks span tensors, and the parameter vector is padded to B blocks.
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

	version1MinUpdateCount  = 3
	version1ResultBlockSize = 1 + codec.BlockSize
)

func getVersion1ResultSize(layout codec.Layout, stripe int) int {
	return resultHeaderSize + codec.NewVectorLayout(layout.GetParameterCount(), layout.StripeCount).GetBlockCount(stripe)*version1ResultBlockSize
}

func countVersion1Blocks(parameterCount int) int {
	return (parameterCount + codec.BlockSize - 1) / codec.BlockSize
}

func getVersion1Offset(parameterCount int, vector section) int64 {
	blockCount := int64(countVersion1Blocks(parameterCount))
	return shiftsOffset + (blockCount+63)/64*64 + int64(vector)*blockCount*blockBytes
}

func (s *State) getVersion1Section(vector section) []byte {
	return s.data[getVersion1Offset(s.GetParameterCount(), vector):]
}

func (s *State) getVersion1Shifts() []byte {
	return s.data[shiftsOffset:][:countVersion1Blocks(s.GetParameterCount())]
}

func getInt32(values []byte, index int) int64 {
	return int64(int32(binary.LittleEndian.Uint32(values[4*index:])))
}

func putInt32(values []byte, index int, value int64) {
	binary.LittleEndian.PutUint32(values[4*index:], uint32(value))
}

func saturateInt32(value int64) int64 { return min(max(value, math.MinInt32), math.MaxInt32) }

func (s *State) setVersion1Weights(weights []float32) error {
	const maxWeight = 1 << (initialBitLimit + maxShift - weightFractionBits)
	shifts, encoded := s.getVersion1Shifts(), s.getVersion1Section(weightsSection)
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

func (s *State) decodeVersion1Range(vector section, start int, values []float32) {
	unit := [...]float32{weightsSection: 1.0 / (1 << weightFractionBits), momentumSection: 1.0 / (1 << momentumFractionBits)}[vector]
	shifts, encoded := s.getVersion1Shifts(), s.getVersion1Section(vector)
	for index := range values {
		values[index] = float32(getInt32(encoded, start+index)<<shifts[(start+index)/codec.BlockSize]) * unit
	}
}

// migrate converts a state of version 1 to version 2. The weights are exactly those that version 1 exports.
func (s *State) migrate() {
	if s.version != 1 {
		return
	}
	migrated, count := allocateState(genesis.GetFormatVersion(genesis.ProtocolVersion), s.layout), s.GetParameterCount()
	buffer := make([]float32, streamValues)
	for _, vector := range []section{weightsSection, momentumSection} {
		encoded := migrated.getSection(vector)
		for start := 0; start < count; start += len(buffer) {
			values := buffer[:min(len(buffer), count-start)]
			s.decodeVersion1Range(vector, start, values)
			for index, value := range values {
				putFloat32(encoded, start+index, value)
			}
		}
	}
	s.data, s.version = migrated.data, migrated.version
	s.invalidateTree()
}

func (s *State) applyVersion1(results [][]byte, step Step) {
	s.advanceNormReference(results, step)
	if getUpdateCount(results[0]) < version1MinUpdateCount {
		return
	}
	const weightShift = factorBits + momentumFractionBits - weightFractionBits
	rate := int64(math.Round(step.Rate * (1 << factorBits)))
	decay := int64(math.Round(step.Momentum * (1 << factorBits)))
	shifts, weights, momenta := s.getVersion1Shifts(), s.getVersion1Section(weightsSection), s.getVersion1Section(momentumSection)
	parallel.ForEach((len(shifts)+stepTileBlocks-1)/stepTileBlocks, func(tile int) {
		for block := tile * stepTileBlocks; block < min((tile+1)*stepTileBlocks, len(shifts)); block++ {
			mean := results[block%len(results)][resultHeaderSize+block/len(results)*version1ResultBlockSize:][:version1ResultBlockSize]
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
func (s *State) advanceNormReference(results [][]byte, step Step) {
	updateCount := getUpdateCount(results[0])
	movesModel, isMostlyRejected := updateCount >= version1MinUpdateCount, step.RejectedCount > updateCount
	if !movesModel && !isMostlyRejected {
		return
	}
	if binary.LittleEndian.Uint32(s.data[stripeCountOffset:]) != uint32(len(results)) {
		clear(s.data[stripeCountOffset:shiftsOffset])
		binary.LittleEndian.PutUint32(s.data[stripeCountOffset:], uint32(len(results)))
	}
	isClamped := false
	for stripe := 0; movesModel && stripe < len(results); stripe++ {
		field, median := s.data[referenceNormsOffset+8*stripe:], binary.LittleEndian.Uint64(results[stripe][8:])
		previous, next := binary.LittleEndian.Uint64(field), median
		if previous != 0 && updateCount <= step.Roster.countLabs()/3 {
			next = min(max(median, (previous+1)/2), 2*previous)
		}
		isClamped = isClamped || next != median
		binary.LittleEndian.PutUint64(field, next)
	}
	if widening := s.data[wideningOffset:]; isMostlyRejected {
		binary.LittleEndian.PutUint32(widening, min(binary.LittleEndian.Uint32(widening), maxWidening-1)+1)
	} else if !isClamped {
		binary.LittleEndian.PutUint32(widening, 0)
	}
}
