package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	nondeterministicImport = regexp.MustCompile(`^"(os|net|syscall|context|crypto/rand|math/rand)"$`)
	// nondeterministicFunction matches the clock, timers and the global source of math/rand/v2.
	nondeterministicFunction = regexp.MustCompile(
		`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|rand\.(N|Int\w*|Uint\w*|\w*Float\d+|Perm|Shuffle))$`)
	// defaultTuning matches what would ignore the parameters that a seed draws.
	defaultTuning = regexp.MustCompile(`^timing\.(New|Defaults)$`)
)

// The simulator replays a failure from its seed only if everything under internal/protocol is deterministic.
func TestProtocolIsDeterministic(t *testing.T) {
	files := token.NewFileSet()
	err := filepath.WalkDir(filepath.Join(repositoryRoot, "internal/protocol"), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if isNondeterministic(node) {
				t.Errorf("%s: goroutine, clock, I/O or global randomness in a deterministic package", files.Position(node.Pos()))
			}
			if selector, isSelector := node.(*ast.SelectorExpr); isSelector && defaultTuning.MatchString(types.ExprString(selector)) {
				t.Errorf("%s: default tuning instead of the replica's timing.Parameters", files.Position(node.Pos()))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func isNondeterministic(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.GoStmt:
		return true
	case *ast.ImportSpec:
		return nondeterministicImport.MatchString(node.Path.Value)
	case *ast.SelectorExpr:
		qualifier, isIdentifier := node.X.(*ast.Ident)
		return isIdentifier && nondeterministicFunction.MatchString(qualifier.Name+"."+node.Sel.Name)
	}
	return false
}
