package model

import (
	"fmt"
	"io"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/signing"
)

// Sketches holds those of one aggregate, over all its stripes. The zero value is empty.
type Sketches struct {
	roster Roster
	layout codec.Layout
	// blocks holds the trained blocks of the sample.
	blocks []probedBlock
	// encoded holds each member's sketch, as result blocks. divisors has an entry for each of those blocks.
	encoded  [][]byte
	divisors []float64
	// stripeBlockCounts holds the number of those blocks in each stripe.
	stripeBlockCounts []int
}

type probedBlock struct {
	codec.Span
	// index is that among all blocks of the model.
	index, sketchBlock int
	sign               float32
}

// ReadSketches takes an aggregate, which is the concatenated results. Those of a round without a step, or of an earlier
// protocol version, are empty.
func (r Rules) ReadSketches(aggregate io.ReaderAt) (Sketches, error) {
	s := Sketches{roster: r.Roster, layout: r.Layout, encoded: make([][]byte, len(r.Roster))}
	var resultEnd int64
	for stripe := range r.Layout.StripeCount {
		resultEnd += int64(r.GetResultSize(stripe))
		section := make([]byte, r.countSketchBytes(stripe))
		if len(section) == 0 {
			return Sketches{}, nil
		}
		if err := readFullAt(aggregate, section, resultEnd-int64(len(section))); err != nil {
			return Sketches{}, fmt.Errorf("read the sketches of stripe %d: %w", stripe, err)
		}
		if signing.Hash(section).IsZero() {
			return Sketches{}, nil
		}
		sample := r.drawSample(stripe, signing.Hash(section))
		s.addBlocks(stripe, sample)
		size := sample.sketchBlockCount * resultBlockSize
		for participant := range s.encoded {
			s.encoded[participant] = append(s.encoded[participant], section[len(signing.Hash{})+participant*size:][:size]...)
		}
	}
	return s, nil
}

func (s *Sketches) addBlocks(stripe int, sample sample) {
	layout := s.layout
	cursor := layout.NewBlockCursor()
	for position, group := range sample.groups {
		for lane := range min(codec.GroupBlocks, layout.GetBlockCount(stripe)-group.index*codec.GroupBlocks) {
			index := layout.GetGlobalBlock(stripe, group.index*codec.GroupBlocks+lane)
			if span := cursor.GetSpan(index); span.Kind == genesis.Trained {
				sketchBlock, sign := sample.locateBlock(position, lane)
				s.blocks = append(s.blocks, probedBlock{span, index, len(s.divisors) + sketchBlock, float32(sign)})
			}
		}
	}
	s.stripeBlockCounts = append(s.stripeBlockCounts, sample.sketchBlockCount)
	s.divisors = append(s.divisors, slices.Repeat([]float64{float64(sample.getDivisor())}, sample.sketchBlockCount)...)
}

// IsEmpty reports whether the sample has no trained parameter.
func (s *Sketches) IsEmpty() bool { return len(s.blocks) == 0 }

// sketch is a decoded one, in any unit.
type sketch []float64

// decodeSketch returns zeros for a lab without an update.
func (s *Sketches) decodeSketch(participant genesis.Participant) sketch {
	values := make(sketch, len(s.divisors)*codec.BlockSize)
	for index := 0; int(participant) < len(s.encoded) && index < len(s.divisors); index++ {
		block := s.encoded[participant][index*resultBlockSize:]
		scale := float64(codec.DecodeScale(block[0])) * s.divisors[index]
		for position := range codec.BlockSize {
			values[index*codec.BlockSize+position] = scale * float64(getResultLevel((*[levelBytes]byte)(block[1:]), position))
		}
	}
	return values
}

// multiply returns the inner product.
func (s sketch) multiply(other sketch) (sum float64) {
	for index, value := range s {
		sum += value * other[index]
	}
	return sum
}
