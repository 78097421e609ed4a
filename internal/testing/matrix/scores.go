package matrix

import (
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// Scoring selects what the honest labs measure of the others' updates.
type Scoring string

// The kinds of scoring.
const (
	// ScoringOff is that of trainers without a probe. It leaves every standing as it is.
	ScoringOff Scoring = "off"
	// ScoringProbes is that of the built-in trainer and the PyTorch client.
	ScoringProbes Scoring = "probes"
)

// computeScores returns a lab's scores of the last round. An attacker gives its colluders the best ones, and all others the worst.
func (r *run) computeScores(lab int, kind string) ([]byte, error) {
	if r.options.Scoring == ScoringOff {
		return nil, nil
	}
	if kind != AttackNone {
		scores := make([]byte, codec.ScoreKindCount*r.options.LabCount)
		for index := range scores {
			if scores[index] = 1; index/codec.ScoreKindCount >= r.honestCount {
				scores[index] = math.MaxUint8
			}
		}
		return scores, nil
	}
	probe, ok := r.gradients[lab].BuildProbe(r.round, r.scorer.ListSpans())
	if !ok || codec.FindNonFinite(slices.Concat(probe.Before, probe.After)) >= 0 {
		return nil, nil
	}
	return r.scorer.ComputeScores(genesis.Participant(lab), probe)
}
