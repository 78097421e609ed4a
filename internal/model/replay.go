package model

import (
	"fmt"
	"io"
	"sort"
	"sync"
)

// Replay is the checkpoint that results from a stored checkpoint and the stored aggregates of the following rounds. The
// outer step treats each block alone, so ReadAt computes a range from the same range of the inputs, and no model is in
// memory. It trusts its inputs: the caller compares the result with a model hash. ReadAt is safe for concurrent use.
type Replay struct {
	// Base has format version 2 if any round is added.
	Base   io.ReaderAt
	rounds []replayedRound
}

type replayedRound struct {
	aggregate io.ReaderAt
	Rules
	rate, decay float32
	// offsets and gains are those of each stripe's result.
	offsets []int64
	gains   []float32
}

// replayWindow holds the values of the parameters from start on.
type replayWindow struct {
	start                   int
	weights, momenta, means []byte
}

var replayWindowPool = sync.Pool{New: func() any { return new(replayWindow) }}

// AddRound appends the round whose aggregate is the concatenated results of all stripes. It must not overlap ReadAt.
func (r *Replay) AddRound(aggregate io.ReaderAt, rules Rules, step Step) error {
	round := replayedRound{aggregate: aggregate, Rules: rules, rate: float32(step.Rate), decay: float32(step.Momentum)}
	var offset int64
	header := make([]byte, resultHeaderSize)
	for stripe := range rules.Layout.StripeCount {
		if err := readFullAt(aggregate, header, offset); err != nil {
			return err
		}
		round.offsets, round.gains = append(round.offsets, offset), append(round.gains, getGain(header))
		offset += int64(rules.GetResultSize(stripe))
	}
	if round.gains[0] != 0 {
		r.rounds = append(r.rounds, round)
	}
	return nil
}

// HasRounds reports whether any added round changes Base.
func (r *Replay) HasRounds() bool { return len(r.rounds) > 0 }

// ReadAt implements io.ReaderAt.
func (r *Replay) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(r.rounds) == 0 {
		return r.Base.ReadAt(buffer, offset)
	}
	window := replayWindowPool.Get().(*replayWindow)
	defer replayWindowPool.Put(window)
	sectionBytes := 4 * r.rounds[0].Layout.GetParameterCount()
	for count := 0; count < len(buffer); {
		position := int(offset) + count - checkpointHeaderSize
		if position >= 2*sectionBytes {
			return count, io.EOF
		}
		if position < 0 {
			header := buffer[:min(len(buffer), -position)]
			if err := readFullAt(r.Base, header, offset); err != nil {
				return 0, err
			}
			count = len(header)
			continue
		}
		start := position % sectionBytes
		end := min(start+len(buffer)-count, sectionBytes)
		if err := r.computeWindow(window, start/4, (end+3)/4); err != nil {
			return count, err
		}
		values := [...][]byte{weightsSection: window.weights, momentumSection: window.momenta}[position/sectionBytes]
		count += copy(buffer[count:], values[start-4*window.start:end-4*window.start])
	}
	return len(buffer), nil
}

// computeWindow fills window with the parameters [start, end), and the rest of the blocks that they are in.
func (r *Replay) computeWindow(window *replayWindow, start, end int) error {
	layout := r.rounds[0].Layout
	cursor := layout.NewBlockCursor()
	firstBlock := sort.Search(layout.GetTotalBlockCount(), func(block int) bool { return cursor.GetSpan(block).End > start })
	endBlock := sort.Search(layout.GetTotalBlockCount(), func(block int) bool { return cursor.GetSpan(block).Start >= end })
	if firstBlock < endBlock {
		start, end = min(start, cursor.GetSpan(firstBlock).Start), max(end, cursor.GetSpan(endBlock-1).End)
	}
	window.start = start
	for vector, values := range [...]*[]byte{weightsSection: &window.weights, momentumSection: &window.momenta} {
		*values = resizeSlice(*values, 4*(end-start))
		if err := readFullAt(r.Base, *values, checkpointHeaderSize+4*int64(vector*layout.GetParameterCount()+start)); err != nil {
			return err
		}
	}
	for _, round := range r.rounds {
		stripeCount := round.Layout.StripeCount
		for first := firstBlock; first < min(firstBlock+stripeCount, endBlock); first++ {
			stripe := first % stripeCount
			offset := round.locateResultBlock(stripe, first/stripeCount)
			window.means = resizeSlice(window.means, round.locateResultBlock(stripe, (endBlock-stripe+stripeCount-1)/stripeCount)-offset)
			if err := readFullAt(round.aggregate, window.means, round.offsets[stripe]+int64(offset)); err != nil {
				return err
			}
			for block, means := first, window.means; block < endBlock; block += stripeCount {
				span := cursor.GetSpan(block)
				from, to, size := 4*(span.Start-start), 4*(span.End-start), round.getResultBlockSize(span.Kind)
				applyMean(span.Kind, window.weights[from:to], window.momenta[from:to], means[:size], round.gains[stripe], round.rate, round.decay)
				means = means[size:]
			}
		}
	}
	return nil
}

func readFullAt(reader io.ReaderAt, buffer []byte, offset int64) error {
	if count, err := reader.ReadAt(buffer, offset); count < len(buffer) {
		return fmt.Errorf("read %d bytes at offset %d: %w", len(buffer), offset, err)
	}
	return nil
}
