// Package mutant checks that tests notice edits that break the code. The compiler applies each edit as an
// overlay, so the code has no switch for it. scripts/run-mutants.sh runs the mutants of all packages.
package mutant

import (
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	runsMutants = flag.Bool("mutants", false, "build each mutant and require that the tests catch it")
	shareCount  = flag.Uint("mutant-shares", 1, "number of shares into which the mutants are divided by their names")
	shareIndex  = flag.Uint("mutant-share", 0, "the share that -mutants runs, modulo -mutant-shares")
)

// Edit replaces Original, which occurs once in File.
type Edit struct {
	File, Original, Replacement string
}

// Mutant is an edit with a name.
type Mutant struct {
	Name, File, Original, Replacement string
	// FurtherEdits are for a rule that is enforced in several places.
	FurtherEdits []Edit
}

func isInShare(name string, index, count uint) bool {
	return uint(crc32.ChecksumIEEE([]byte(name)))%count == index%count
}

// applyEdits returns the mutated text of each file, by absolute path.
func (m Mutant) applyEdits() (map[string]string, error) {
	texts := map[string]string{}
	for _, edit := range append([]Edit{{m.File, m.Original, m.Replacement}}, m.FurtherEdits...) {
		path, _ := filepath.Abs(edit.File)
		if texts[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			texts[path] = string(source)
		}
		if count := strings.Count(texts[path], edit.Original); count != 1 {
			return nil, fmt.Errorf("%s contains %q %d times, expected once", edit.File, edit.Original, count)
		}
		texts[path] = strings.Replace(texts[path], edit.Original, edit.Replacement, 1)
	}
	return texts, nil
}

// writeOverlay returns the path of the argument of go test -overlay.
func writeOverlay(t *testing.T, texts map[string]string) string {
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(name string, data []byte) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for path, text := range texts {
		replacements[path] = writeFile(fmt.Sprint(len(replacements), ".go"), []byte(text))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements})
	return writeFile("overlay.json", overlay)
}

// Check requires that the mutant applies. With the flag -mutants, it also requires that the output of go test with
// arguments matches failurePattern, and returns the match.
func (m Mutant) Check(t *testing.T, failurePattern string, arguments ...string) (match string) {
	t.Run(m.Name, func(t *testing.T) {
		texts, err := m.applyEdits()
		if err != nil {
			t.Fatal(err)
		}
		if !*runsMutants || !isInShare(m.Name, *shareIndex, max(*shareCount, 1)) {
			t.Skip("the mutant applies; -mutants runs it")
		}
		output, _ := exec.Command("go", append([]string{"test", "-vet=off", "-overlay", writeOverlay(t, texts)}, arguments...)...).CombinedOutput()
		found := regexp.MustCompile(failurePattern).Find(output)
		if found == nil {
			t.Fatalf("no output matches %q:\n%s", failurePattern, output)
		}
		match = string(found)
		t.Log(match)
	})
	return match
}
