// Package mutant checks that tests notice single edits that break the code. The compiler applies each edit as an
// overlay, so the code has no switch for it.
package mutant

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

var runsMutants = flag.Bool("mutants", false, "build each mutant and require that the tests catch it")

// Mutant replaces Original, which occurs once in File.
type Mutant struct {
	Name, File, Original, Replacement string
}

// Check requires that the mutant applies. With the flag -mutants, it also requires that the output of go test with
// arguments matches failurePattern.
func (m Mutant) Check(t *testing.T, failurePattern string, arguments ...string) {
	t.Run(m.Name, func(t *testing.T) {
		path, _ := filepath.Abs(m.File)
		source, err := os.ReadFile(path)
		if err != nil || strings.Count(string(source), m.Original) != 1 {
			t.Fatalf("%s does not contain %q exactly once: %v", m.File, m.Original, err)
		}
		if !*runsMutants {
			t.Skip("the mutant applies; -mutants runs it")
		}
		directory := t.TempDir()
		mutatedPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
		overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
		mutated := strings.Replace(string(source), m.Original, m.Replacement, 1)
		for name, data := range map[string][]byte{mutatedPath: []byte(mutated), overlayPath: overlay} {
			if err := os.WriteFile(name, data, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		output, _ := exec.Command("go", append([]string{"test", "-vet=off", "-overlay", overlayPath}, arguments...)...).CombinedOutput()
		found := regexp.MustCompile(failurePattern).Find(output)
		if found == nil {
			t.Fatalf("no output matches %q:\n%s", failurePattern, output)
		}
		t.Logf("%s", found)
	})
}
