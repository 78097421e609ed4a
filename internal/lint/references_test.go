package lint

import (
	"bytes"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestVerificationPageNamesExistingTestsAndScenarios(t *testing.T) {
	repository := os.DirFS(repositoryRoot)
	var testSources []byte
	err := fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "." && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		testSources = append(testSources, source...)
		return err
	})
	page, pageError := fs.ReadFile(repository, "docs/internals/verification.md")
	if err != nil || pageError != nil {
		t.Fatal(err, pageError)
	}
	for _, match := range regexp.MustCompile("`((?:Test|Fuzz)\\w+)`").FindAllStringSubmatch(string(page), -1) {
		if !bytes.Contains(testSources, []byte("\nfunc "+match[1]+"(")) {
			t.Errorf("docs/internals/verification.md names %s, which does not exist", match[1])
		}
	}
	for _, match := range regexp.MustCompile("`((?:faults|byzantine|operations)/[\\w-]+)`").FindAllStringSubmatch(string(page), -1) {
		if _, err := fs.Stat(repository, "scenarios/"+match[1]+".toml"); err != nil {
			t.Errorf("docs/internals/verification.md names the scenario %s: %v", match[1], err)
		}
	}
}
