package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var runsMutants = flag.Bool("mutants", false, "build each mutant and require that TestSeeds finds a violation")

// mutants are single edits that break the protocol. The compiler applies them as
// an overlay, so the production code has no switch for them.
var mutants = []struct{ name, file, original, replacement, violation string }{
	{"quorum minus one", "../../protocol/voting/evaluator.go", "quorum: graph.Config.Quorum(),", "quorum: graph.Config.Quorum() - 1,", "agreement|validity"},
	{"no rule 2", "../../protocol/voting/evaluator.go", "e.builder.OverlayAll(e.collectVotes(frontier, layer-1))", "", "agreement"},
	{"no fsync before send", "../../protocol/consensus/round.go", "r.ready.MustSync || event.Creator == r.self", "false", "WAL lacks|evidence against honest"},
	{"no endorsement check", "../../protocol/voting/evaluator.go", "e.ownView.Reject(unproven.Without(findAcceptable(e.layout, frontier, unproven)))", "", "validity"},
	{"every header timely", "../../protocol/consensus/round.go", "if !r.hasMarked {\n\t\tr.markFetchable", "if true {\n\t\tr.markTimely", "late update"},
	{"cut omits evidence", "../../protocol/consensus/emit.go", "kindWitness && r.isCarrier(slot)", "kindWitness && isHeader", "evidence against lab"},
}

func TestMutantsAreCaught(t *testing.T) {
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			path, _ := filepath.Abs(mutant.file)
			source, err := os.ReadFile(path)
			if err != nil || strings.Count(string(source), mutant.original) != 1 {
				t.Fatalf("%s does not contain %q exactly once: %v", mutant.file, mutant.original, err)
			}
			if !*runsMutants {
				t.Skip("the mutant applies; -mutants runs it")
			}
			directory := t.TempDir()
			mutatedPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
			overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
			for name, data := range map[string]string{mutatedPath: strings.Replace(string(source), mutant.original, mutant.replacement, 1), overlayPath: string(overlay)} {
				if err := os.WriteFile(name, []byte(data), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			output, _ := exec.Command("go", "test", "-overlay", overlayPath, "-timeout", "0", "-run", "TestSeeds", ".", "-seeds", "20000", "-max-failures", "1").CombinedOutput()
			found := regexp.MustCompile("violation: .*(" + mutant.violation + ").*\n.*").Find(output)
			if found == nil {
				t.Fatalf("no violation matches %q:\n%s", mutant.violation, output)
			}
			t.Logf("%s", found)
		})
	}
}
