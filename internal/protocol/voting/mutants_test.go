package voting

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

func TestMutantsAreCaught(t *testing.T) {
	for _, edit := range [][4]string{
		{"quorum minus one", "evaluator.go", "quorum: graph.Config.Quorum(),", "quorum: graph.Config.Quorum() - 1,"},
		{"the common frontier is never lowered", "cut_counter.go", " && event.GetHeight() >= previous.GetHeight()", ""},
		{"a lower common frontier keeps its results", "cut_counter.go", "c.unendorsed[stripe] = nil", ""},
		{"an earlier cut's approvals still count", "cut_counter.go", "c.approvalCounts[index].Subtract(before.Word(index) &^ after.Word(index))", ""},
		{"the common frontier has second branches", "cut_counter.go", "event != nil && !event.FirstBranch", "false"},
	} {
		m := mutant.Mutant{Name: edit[0], File: edit[1], Original: edit[2], Replacement: edit[3]}
		m.Check(t, "--- FAIL: .*", "-failfast", "-skip", "Mutants", ".")
	}
}
