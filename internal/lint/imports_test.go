// Package lint holds tests that enforce the repository's structure.
package lint

import (
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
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
	{"internal/blob", "internal/chunkstore", "internal/chain", "internal/modelstore"},
	{"internal/transport", "internal/audit", "internal/ledger"},
	{"internal/store", "internal/model"},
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
