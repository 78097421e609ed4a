package matrix

import (
	"bytes"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
)

// Scoring selects what the honest labs measure of the others' updates.
type Scoring string

// The kinds of scoring.
const (
	// ScoringOff leaves every standing as it is.
	ScoringOff Scoring = "off"
	// ScoringAnomalies is that of the nodes, for trainers that give no scores.
	ScoringAnomalies Scoring = "anomalies"
	// ScoringUpdates is that of trainers that have no gradients for a probe.
	ScoringUpdates Scoring = "updates"
	// ScoringProbes is that of the built-in trainer and the PyTorch client.
	ScoringProbes Scoring = "probes"
)

// computeScores returns a lab's scores of the last round. An attacker gives its colluders the best ones, and all others the worst.
func (r *run) computeScores(lab int, kind string) ([]byte, error) {
	if r.options.Scoring == ScoringOff {
		return nil, nil
	}
	if kind == attackTargetedScores {
		// A high agreement raises the effect that a lab is expected to have.
		scores := bytes.Repeat([]byte{codec.Effect: math.MaxUint8, codec.Agreement: 1, codec.Response: math.MaxUint8, codec.Anomaly: 1}, r.options.LabCount)
		copy(scores, []byte{codec.Effect: 1, codec.Agreement: math.MaxUint8, codec.Response: 1, codec.Anomaly: math.MaxUint8})
		return scores, nil
	}
	if kind != AttackNone {
		scores := make([]byte, codec.ScoreKindCount*r.options.LabCount)
		for index := range scores {
			if scores[index] = 1; index/codec.ScoreKindCount >= r.honestCount {
				scores[index] = math.MaxUint8
			}
			if index%codec.ScoreKindCount == int(codec.Anomaly) {
				scores[index] = -scores[index]
			}
		}
		return scores, nil
	}
	f := r.getFragment(r.round + 1)
	var rounds [2]model.ScoredRound
	for index, round := range f.scoredRounds[:min(len(f.scoredRounds), len(rounds))] {
		rounds[index] = round.selectLab(lab)
	}
	if r.options.Scoring == ScoringAnomalies {
		return f.anomalies.GetScores(), nil
	}
	scorer := model.NewScorer(rounds[0], rounds[1], f.anomalies)
	var probe model.Probe
	if r.options.Scoring != ScoringUpdates {
		probe = f.buildProbe(lab, scorer.ListSpans())
	}
	return scorer.ComputeScores(genesis.Participant(lab), probe)
}

// scoredRound is a model.ScoredRound with the updates of all labs.
type scoredRound struct {
	sketches    model.Sketches
	signatures  model.Signatures
	submissions []*submission
}

func (f *fragment) addScoredRound(round scoredRound) {
	earlier := slices.DeleteFunc(f.scoredRounds, func(other scoredRound) bool { return other.sketches.IsEmpty() })
	f.scoredRounds = append([]scoredRound{round}, earlier[:min(len(earlier), model.HistoryCycles)]...)
	var signatures []model.Signatures
	for _, round := range f.scoredRounds {
		signatures = append(signatures, round.signatures)
	}
	f.anomalies = model.ComputeAnomalies(round.sketches, signatures)
}

func (s scoredRound) selectLab(lab int) model.ScoredRound {
	round := model.ScoredRound{Sketches: s.sketches}
	for _, update := range s.submissions {
		if int(update.header.Participant) == lab {
			round.OwnPieces = update.pieces
		}
	}
	return round
}
