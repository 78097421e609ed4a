package safetensors

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

func openContent(t *testing.T, reader io.Reader) *Files {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, must(io.ReadAll(reader)), 0o600); err != nil {
		t.Fatal(err)
	}
	files := must(OpenFiles(path))
	t.Cleanup(files.Close)
	return files
}

func encodeVector(tensors []genesis.Tensor, values ...float32) io.Reader {
	var file bytes.Buffer
	must(0, Write(&file, tensors, values))
	return &file
}

// The first three of these tensors start with equal values.
var storedTensors = []genesis.Tensor{
	{Name: "a", Shape: []int{1}}, {Name: "b", Shape: []int{1}}, {Name: "c", Shape: []int{1}}, {Name: "mask", Shape: []int{1}},
}

func TestDeclarationsReachTheTensorList(t *testing.T) {
	for expected, ties := range map[string][][2]string{
		"[{a [1] alias b} {b [1]  } {c [1]  } {mask [] local }]":                       {{"a", "b"}, {"b", "a"}, {"a", "b"}},
		"[{a [1] alias c} {b [1] alias c} {c [1]  } {mask [] local }]":                 {{"a", "b"}, {"b", "c"}},
		"[{a [1] alias b} {b [1]  } {c [1]  } {mask [] local } {omitted [1] alias b}]": {{"a", "b"}, {"omitted", "a"}},
		`the target "mask" of alias "a" is not a tensor of the model`:                  {{"a", "mask"}},
		`the target "d" of alias "a" is not a tensor of the model`:                     {{"a", "d"}},
		`tensor "mask" cannot be an alias of "a", because`:                             {{"mask", "a"}},
	} {
		files := openContent(t, encodeVector(storedTensors, 1, 1, 1, 2))
		files.DeclareLocal("mask")
		var actual any
		for _, tie := range ties {
			actual = files.DeclareAlias(tie[0], tie[1])
		}
		if actual == nil {
			actual, _, _ = Read(files.NewReader(), nil)
		}
		if !strings.HasPrefix(fmt.Sprint(actual), expected) {
			t.Errorf("the ties %q give %v, expected %s", ties, actual, expected)
		}
	}
}

func TestAliasesAndLocalTensorsHaveDataOnlyInExports(t *testing.T) {
	declared := slices.Clone(storedTensors)
	declared[0].Kind, declared[0].Target, declared[3] = genesis.Alias, "c", genesis.Tensor{Name: "mask", Kind: genesis.Local}
	template := openContent(t, encodeVector(storedTensors, 1, 2, 1, 4))
	if _, values, err := Read(template.NewReader(), declared); err != nil || !slices.Equal(values, []float32{2, 1}) {
		t.Errorf("the initial weights are %v (error %v), expected those of b and c", values, err)
	}

	layout := codec.NewLayout(declared, 1)
	if decoded := must(layout.Decode(must(EncodeUpdate(encodeVector(declared, 0, 0), declared, layout)))); len(decoded) != 2 {
		t.Errorf("an update has %d values, expected 2", len(decoded))
	}
	if _, err := EncodeUpdate(template.NewReader(), declared, layout); !strings.Contains(fmt.Sprint(err), `"a" has the kind "alias"`) {
		t.Errorf("an update with an alias has the error %v", err)
	}

	exported := openContent(t, encodeVector(declared, 6, 7))
	if _, values, err := Read(exported.FillAliases(), storedTensors[:3]); err != nil || !slices.Equal(values, []float32{7, 6, 7}) {
		t.Errorf("the export has %v (error %v), expected [7 6 7]", values, err)
	}
	if _, values, err := Read(must(template.ReplaceWeights(exported)).EncodeShards("", 0)[0], storedTensors); err != nil || !slices.Equal(values, []float32{7, 6, 7, 4}) {
		t.Errorf("the export with a template has %v (error %v), expected [7 6 7 4]", values, err)
	}
	if tensors, _, err := Read(exported.FillAliases(), nil); fmt.Sprint(tensors) != fmt.Sprint(declared) {
		t.Errorf("the export founds a network with %v (error %v), expected %v", tensors, err, declared)
	}
}

func FuzzReadDeclarations(f *testing.F) {
	f.Add(`{"a":"frozen","c":"local"}`, `{"d":"a"}`)
	f.Fuzz(func(t *testing.T, kinds, aliases string) {
		metadata := marshalJSON(map[string]string{kindsKey: kinds, aliasesKey: aliases})
		file := buildFile(fmt.Sprintf(`{"__metadata__":%s,%s`, metadata, smallHeader[1:]), []float32{1, 2, 3})
		if tensors, values, err := Read(bytes.NewReader(file), nil); err == nil {
			must(0, Write(io.Discard, tensors, values))
		}
	})
}
