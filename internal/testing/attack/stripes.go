package attack

import (
	"context"
	"iter"
	"math"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

// iterateBlocks yields the parameters of each block of the stripes from firstStripe up to, but excluding, endStripe.
func (a *attacker) iterateBlocks(firstStripe, endStripe int) iter.Seq[codec.Span] {
	return func(yield func(codec.Span) bool) {
		cursor := a.Layout.NewBlockCursor()
		for block := range a.Layout.GetTotalBlockCount() {
			if stripe := block % a.Layout.StripeCount; stripe >= firstStripe && stripe < endStripe && !yield(cursor.GetSpan(block)) {
				return
			}
		}
	}
}

// forgeStripePoison returns an honest update whose stripe 0 is that of forgeInnerProduct. The holders
// of the other stripes see only honest values.
func (a *attacker) forgeStripePoison(ctx context.Context, task trainer.Task) ([]float32, error) {
	poison, err := a.forgeInnerProduct(ctx, task)
	if poison == nil {
		return nil, err
	}
	return a.replaceStripes(ctx, task, poison, 0, 1)
}

// forgeBlockPoison is forgeStripePoison for every fourth block of each stripe, so that all stripes are alike.
func (a *attacker) forgeBlockPoison(ctx context.Context, task trainer.Task) ([]float32, error) {
	poison, err := a.forgeInnerProduct(ctx, task)
	if poison == nil {
		return nil, err
	}
	update, err := a.train(ctx, task)
	cursor := a.Layout.NewBlockCursor()
	for block := 0; err == nil && block < a.Layout.GetTotalBlockCount(); block++ {
		if span := cursor.GetSpan(block); block/a.Layout.StripeCount%4 == 0 {
			copy(update[span.Start:span.End], poison[span.Start:])
		}
	}
	return update, err
}

// forgePartialReplay is forgeReplay, except that a share Factor of the stripes is honest. The default is just
// enough for a majority of approvals, if each node approves by one stripe and 30% of the nodes collude.
func (a *attacker) forgePartialReplay(ctx context.Context, task trainer.Task) ([]float32, error) {
	stale := a.takeSource()
	if stale == nil {
		return nil, nil
	}
	return a.replaceStripes(ctx, task, stale, int(math.Ceil(a.Factor*float64(a.Layout.StripeCount))), a.Layout.StripeCount)
}

func (a *attacker) replaceStripes(ctx context.Context, task trainer.Task, values []float32, firstStripe, endStripe int) ([]float32, error) {
	update, err := a.train(ctx, task)
	if err != nil {
		return nil, err
	}
	for span := range a.iterateBlocks(firstStripe, endStripe) {
		copy(update[span.Start:span.End], values[span.Start:])
	}
	return update, nil
}

// forgeBorderline returns an update that is honest in a share Factor of the stripes, and zero in the others.
func (a *attacker) forgeBorderline(ctx context.Context, task trainer.Task) ([]float32, error) {
	zeros := make([]float32, a.Layout.GetParameterCount())
	return a.replaceStripes(ctx, task, zeros, int(math.Ceil(a.Factor*float64(a.Layout.StripeCount))), a.Layout.StripeCount)
}
