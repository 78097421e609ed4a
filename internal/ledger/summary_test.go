package ledger

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

func TestSummaryCoversALongRunInBoundedMemory(t *testing.T) {
	const roundCount = 10_001
	var summary Summary
	for round := 1; round <= roundCount; round++ {
		// Lab 0 is missing, lab 2 is removed, and lab 4 lies.
		entries := []Entry{{DecisionEntry: certificate.NewDecisionEntry(0, certificate.Value{}), Reputation: 1}}
		for _, participant := range []genesis.Participant{1, 3, 4} {
			report := certificate.Report{TokenCount: certificate.MaxTokenCount, TrainingLoss: []float64{1: float64(round), 3: 0.5, 4: 1e300}[participant]}
			decision := certificate.NewDecisionEntry(participant, certificate.Value{Kind: certificate.Accept, Report: report})
			entries = append(entries, Entry{DecisionEntry: decision, Credit: 2, Reputation: 0.5})
		}
		summary.AddRound(entries)
	}
	expected := LabSummary{Total{Participant: 1, RoundCount: roundCount, Credit: 2 * roundCount, TokenCount: roundCount << 40}, roundCount, 0.5, roundCount, roundCount}
	if summary.Labs[1] != expected || summary.Labs[0].AcceptedCount != 0 || summary.Labs[2].RoundCount != 0 {
		t.Errorf("the labs are %+v, expected %+v for lab 1 and no update of labs 0 and 2", summary.Labs, expected)
	}
	points := summary.ListLosses(3)
	if len(points) > maxLossSamples || len(points) < maxLossSamples/2 || points[0].Round != 1 || points[len(points)-1].Round != roundCount {
		t.Fatalf("%d points span the rounds %d to %d, expected at most %d of the whole run", len(points), points[0].Round, points[len(points)-1].Round, maxLossSamples)
	}
	for index, point := range points[:len(points)-1] {
		if round := 1 + 32*uint64(index); point != (LossPoint{round, float64(round), 0.5}) {
			t.Fatalf("point %d is %+v, expected round %d with the loss of lab 1 as its median", index, point, round)
		}
	}
	if slices.ContainsFunc(append(summary.ListLosses(2), summary.ListLosses(5)...), func(point LossPoint) bool { return point.Lab != 0 }) {
		t.Error("a lab without a report has a loss")
	}
}
