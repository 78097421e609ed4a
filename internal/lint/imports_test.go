// Package lint holds tests that enforce the repository's structure.
package lint

import (
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	modulePath     = "github.com/jinhollow/jinhollow/"
	repositoryRoot = "../.."
)

// layers lists the packages from top to bottom. A package, with its
// subpackages, may import only its own layer and later ones.
var layers = [][]string{
	{"cmd"},
	{"internal/testing", "internal/lint"},
	{"internal/api", "internal/trainer", "internal/huggingface"},
	{"internal/node"},
	{"internal/blob", "internal/chunkstore", "internal/chain", "internal/modelstore", "internal/datadir"},
	{"internal/transport", "internal/audit", "internal/ledger"},
	{"internal/store", "internal/model", "internal/safetensors"},
	{"internal/protocol"},
	{"internal/update", "internal/fingerprint", "internal/codec"},
	{"certificate", "genesis", "signing", "internal/merkle", "internal/parallel", "internal/weighted", "internal/wire", "internal/input", "internal/durable"},
}

func findLayer(path string) int {
	return slices.IndexFunc(layers, func(layer []string) bool {
		return slices.ContainsFunc(layer, func(name string) bool { return strings.HasPrefix(path+"/", name+"/") })
	})
}

func TestImportsPointDown(t *testing.T) {
	err := fs.WalkDir(os.DirFS(repositoryRoot), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || path == "." {
			return err
		}
		if strings.HasPrefix(entry.Name(), ".") || entry.Name() == "testdata" {
			return fs.SkipDir
		}
		source, _ := build.ImportDir(filepath.Join(repositoryRoot, path), 0)
		if len(source.GoFiles) > 0 && findLayer(path) < 0 {
			t.Errorf("package %s is in no layer", path)
		}
		for _, imported := range source.Imports {
			if local, isLocal := strings.CutPrefix(imported, modulePath); isLocal && findLayer(local) < findLayer(path) {
				t.Errorf("package %s imports %s from a higher layer", path, local)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// testCommandFiles are those of the commands that run test networks. No other file of the binary may use test code.
var testCommandFiles = regexp.MustCompile(`^cmd/jinhollow/(attack_matrix|localnet|localnet_merge|localnet_worker|matrix_server|report|simulate)\.go$`)

func TestOnlyTestCommandsImportTestCode(t *testing.T) {
	err := fs.WalkDir(os.DirFS(repositoryRoot), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "." && (path == "internal/testing" || strings.HasPrefix(entry.Name(), ".")) {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || testCommandFiles.MatchString(path) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(repositoryRoot, path), nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported := strings.TrimPrefix(strings.Trim(spec.Path.Value, `"`), modulePath)
			if strings.HasPrefix(imported+"/", "internal/testing/") || strings.HasPrefix(imported+"/", "testing/") {
				t.Errorf("%s imports %s", path, imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
