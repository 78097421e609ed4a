package voting

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

func TestMutantsAreCaught(t *testing.T) {
	m := mutant.Mutant{
		Name: "quorum minus one", File: "evaluator.go",
		Original: "quorum: graph.Config.Quorum(),", Replacement: "quorum: graph.Config.Quorum() - 1,",
	}
	m.Check(t, "--- FAIL: .*", "-failfast", "-skip", "Mutants", ".")
}
