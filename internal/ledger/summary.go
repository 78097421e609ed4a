package ledger

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// maxLossSamples bounds the rounds whose losses a Summary keeps. They are evenly spaced, followed by the last round.
const maxLossSamples = 512

// LabSummary is one lab's part of a Summary.
type LabSummary struct {
	Total
	AcceptedCount uint64 `json:"accepted_count"`
	// Reputation is the latest.
	Reputation float64 `json:"reputation"`
	// TrainingLoss is the last that the lab has reported, in LossRound. Nobody verifies it.
	TrainingLoss float64 `json:"training_loss,omitempty"`
	LossRound    uint64  `json:"loss_round,omitempty"`
}

// LossPoint has the reported training losses of one round. Lab is 0 if that lab has reported none.
type LossPoint struct {
	Round  uint64  `json:"round"`
	Median float64 `json:"median"`
	Lab    float64 `json:"lab,omitempty"`
}

type lossSample struct {
	index, round uint64
	median       float64
	losses       []float64 // by participant
}

// Summary accumulates the entries of rounds 1 to LastRound, in memory that does not grow with their number. The zero value is empty.
type Summary struct {
	LastRound uint64
	// Labs is indexed by participant.
	Labs    []LabSummary
	samples []lossSample
	// sampleCount counts the rounds with a loss. samples has those whose index is a multiple of 1<<strideShift, and the last one.
	sampleCount uint64
	strideShift int
}

// AddRound adds the entries of round LastRound+1.
func (s *Summary) AddRound(entries []Entry) {
	s.LastRound++
	var losses, reported []float64
	for _, entry := range entries {
		for len(s.Labs) <= int(entry.Participant) {
			s.Labs = append(s.Labs, LabSummary{Total: Total{Participant: genesis.Participant(len(s.Labs))}, Reputation: 1})
		}
		lab := &s.Labs[entry.Participant]
		lab.Total, lab.Reputation = lab.addEntry(entry), entry.Reputation
		if entry.Reason == "" {
			lab.AcceptedCount++
		}
		if entry.TrainingLoss != 0 {
			lab.TrainingLoss, lab.LossRound = entry.TrainingLoss, s.LastRound
			losses = append(append(losses, make([]float64, int(entry.Participant)-len(losses))...), entry.TrainingLoss)
			reported = append(reported, entry.TrainingLoss)
		}
	}
	if len(reported) > 0 {
		slices.Sort(reported)
		s.addSample(lossSample{s.sampleCount, s.LastRound, reported[len(reported)/2], losses})
	}
}

func (s *Summary) addSample(sample lossSample) {
	if s.sampleCount++; len(s.samples) == maxLossSamples {
		s.strideShift++
	}
	s.samples = append(slices.DeleteFunc(s.samples, func(old lossSample) bool { return old.index%(1<<s.strideShift) != 0 }), sample)
}

// ListLosses returns the median of the labs, which a minority cannot move far, and the loss of one lab, in ascending order of round.
func (s *Summary) ListLosses(participant genesis.Participant) []LossPoint {
	points := make([]LossPoint, len(s.samples))
	for index, sample := range s.samples {
		if points[index] = (LossPoint{Round: sample.round, Median: sample.median}); int(participant) < len(sample.losses) {
			points[index].Lab = sample.losses[participant]
		}
	}
	return points
}
