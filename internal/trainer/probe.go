package trainer

import (
	"context"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
)

// Gradients holds a lab's gradients at the base models of its two latest rounds.
type Gradients struct {
	round             uint64
	previous, current []float32
}

// Record takes the gradient at the base model of round, which the caller no longer modifies. It may be nil.
func (g *Gradients) Record(round uint64, gradient []float32) {
	if round == g.round+1 {
		g.previous = g.current
	} else if round != g.round {
		g.previous = nil
	}
	g.round, g.current = round, gradient
}

// BuildProbe returns the probe of round on spans. It is empty if the lab lacks its gradient before or after that round's step.
func (g *Gradients) BuildProbe(round uint64, spans []codec.Span) (probe model.Probe) {
	if g.round != round+1 || g.previous == nil || g.current == nil {
		return probe
	}
	for _, span := range spans {
		probe.Before = append(probe.Before, g.previous[span.Start:span.End]...)
		probe.After = append(probe.After, g.current[span.Start:span.End]...)
	}
	return probe
}

// computeScores returns the scores that the update of updateRound carries, which are those of its fragment's previous round.
// A failure is only logged, because scores are optional.
func (r *runner) computeScores(ctx context.Context, updateRound uint64) (scores []byte) {
	if updateRound <= uint64(len(r.fragments)) {
		return nil
	}
	round := updateRound - uint64(len(r.fragments))
	ctx, cancel := context.WithTimeout(ctx, r.idleTimeout/6) // The update waits for it.
	defer cancel()
	sample, err := r.client.GetSample(ctx, round)
	if err == nil {
		scores, err = r.client.ComputeScores(ctx, round, r.model.BuildProbe(round, listSpans(sample, r.getFragment(round).Tensors)))
	}
	if err != nil {
		r.Logger.Info("could not score the other labs' updates", "round", round, "error", err)
	}
	return scores
}

// listSpans converts the ranges of sample to those of the parameter vector.
func listSpans(sample api.Sample, tensors []genesis.Tensor) (spans []codec.Span) {
	offsets, offset := map[string]int{}, 0
	for _, tensor := range tensors {
		offsets[tensor.Name], offset = offset, offset+tensor.ElementCount()
	}
	for _, tensor := range sample.Tensors {
		for _, elements := range tensor.Ranges {
			spans = append(spans, codec.Span{Start: offsets[tensor.Name] + elements[0], End: offsets[tensor.Name] + elements[1]})
		}
	}
	return spans
}

// ComputeGradient returns the gradient at weights on exampleCount examples of the lab's shard, which round selects. It is
// safe for concurrent use.
func (l *Lab) ComputeGradient(weights []float32, round uint64, exampleCount int) []float32 {
	batch, gradient := make([]Example, exampleCount), make([]float32, len(weights))
	l.drawBatch(l.recipe.newGenerator(streamBatches, l.participant, round), batch)
	(&network{architecture: l.network.architecture}).computeGradient(weights, batch, gradient)
	return gradient
}
