package simulation

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/history"
)

func simulateWithoutViolations(t *testing.T, text string) *history.Report {
	t.Helper()
	report, err := simulateText(t.Context(), text, nil)
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Violations) > 0 {
		t.Fatal(report.Violations)
	}
	return report
}

func TestRoundMeasuresOnlyItsOwnLabs(t *testing.T) {
	report := simulateWithoutViolations(t, "labs = 6\nfull_nodes = 4\nrounds = 8\nchange = [{ round = 5, add = '5' }]\npublish = [{ median = '3s' }]\n")
	if first, last := report.Rounds[0].MeasuredNodeCount, report.Rounds[7].MeasuredNodeCount; first != 5 || last != 6 {
		t.Errorf("the first round measures %d nodes and the last %d, expected 5 and 6", first, last)
	}
}

func TestReportHasTheEffectAndTheCreditOfEachRound(t *testing.T) {
	report := simulateWithoutViolations(t, "labs = 9\nfull_nodes = 4\nrounds = 2\npublish = [{ nodes = '4-8', rounds = '2', skip = true }]\n")
	first, second := report.Rounds[0], report.Rounds[1]
	if !first.ModelMoved || second.ModelMoved {
		t.Errorf("model_moved is %t with 9 updates and %t with 4, expected true and false", first.ModelMoved, second.ModelMoved)
	}
	if accepted, missing := second.Decisions[3].Credit, second.Decisions[4].Credit; accepted == 0 || missing != 0 {
		t.Errorf("the credit is %d for an accepted update and %d for a missing one", accepted, missing)
	}
}
