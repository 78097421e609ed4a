package audit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// setWidth changes update_bits, and discards the sketches as a rollback does.
func (f *fixture) setWidth(width int) {
	f.config.Settings.UpdateBits, f.rollbackRound = width, f.round
	f.layout = availability.GetCodecLayout(f.config)
}

func TestUploadIsRefusedAtAnotherWidth(t *testing.T) {
	for _, widths := range [][]int{{3, 2, 1}, {1, 2, 3}} {
		t.Run(fmt.Sprint(widths), func(t *testing.T) {
			f := newFixture(t, 7)
			f.setWidth(widths[0])
			uploads := f.runHonestRounds(2)[0]
			for _, width := range widths[1:] {
				f.setWidth(width)
				// Over a third of the weight replays, which waives no exact check.
				updates := slices.Concat([][]float32{uploads[0], uploads[5], uploads[6]}, f.generateUpdates()[3:])
				f.runRound(updates, map[int]Reason{0: ReasonExactReplay, 1: ReasonExactReplay, 2: ReasonExactReplay})
				f.restartAuditor()
			}
		})
	}
}

// A trainer with a fixed seed repeats its upload for as long as the base model stays the same.
func TestUnappliedUploadIsApprovedAtAnotherWidth(t *testing.T) {
	f := newFixture(t, 7)
	updates := f.generateUpdates()
	f.runRound(updates[:2], nil)
	f.setWidth(2)
	updates[1], updates[2] = updates[2], updates[1]
	f.runRound(updates, map[int]Reason{2: ReasonExactReplay})
}

func TestRecurringSignsAreApprovedAtAnotherWidth(t *testing.T) {
	f := newFixture(t, 7)
	signs := f.generateNoise()
	for _, width := range []int{3, 3, 2} {
		f.setWidth(width)
		updates := f.generateGaussianUpdates()
		for index := range signs {
			updates[0][index] = signs[index] * (0.5 + f.random.Float32())
		}
		f.runRound(updates, nil)
	}
}

func TestSignsOfFewBlocksAreApprovedAtAnotherWidth(t *testing.T) {
	f := newSizedFixture(t, 7, testStripeCount*codec.BlockSize, testStripeCount)
	updates := f.runRounds(1, f.generateGaussianUpdates)[0]
	f.setWidth(2)
	f.runRound(updates, nil)
}
