package attack

import (
	"context"
	"slices"

	"github.com/jinhollow/jinhollow/internal/trainer"
)

// Each attack of this file evades one anomaly of the model package, without a forged signature.

// updateAverage adds values to a.average, an exponential moving average over roundCount rounds, and returns a copy of it.
func (a *attacker) updateAverage(values []float32, roundCount float64) []float32 {
	if a.average == nil {
		a.average = slices.Clone(values)
	}
	return slices.Clone(addScaled(scaleBy(a.average, 1-1/roundCount), values, 1/roundCount))
}

// forgeSmoothedMixture returns the moving average of Factor noisy mixtures, and does not train. The lab's own earlier updates
// explain most of it, so it has little reuse, and it drifts as the update of a lab with other data does.
func (a *attacker) forgeSmoothedMixture(ctx context.Context, task trainer.Task) ([]float32, error) {
	const relativeNoise = 3
	updates, err := a.observeNewest(ctx, task.Round, a.Victims)
	if len(updates) == 0 {
		return nil, err
	}
	mixture, norm := computeMean(updates), computeMedianNorm(updates)
	a.mixNoise(mixture, 1, relativeNoise)
	return scaleToNorm(a.updateAverage(scaleToNorm(mixture, norm), max(a.Factor, 1)), norm), nil
}

// forgeTrendFlip subtracts the moving average of the lab's honest updates, at Factor times the norm of the current one, from that
// update. The steady part is flipped, but the response to the model's steps is not, so the update shows no inversion.
func (a *attacker) forgeTrendFlip(ctx context.Context, task trainer.Task) ([]float32, error) {
	const averagedRoundCount = 16
	update, err := a.train(ctx, task)
	if err != nil {
		return nil, err
	}
	norm := computeNorm(update)
	trend := scaleToNorm(a.updateAverage(update, averagedRoundCount), a.Factor*norm)
	return scaleToNorm(addScaled(update, trend, -1), norm), nil
}
