package huggingface

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/signing"
)

func createDirectory(t testing.TB, files map[string]string) string {
	directory := t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func buildRecipe(t *testing.T, directory string) string {
	commitment, err := ReadCommitment(directory, "")
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := commitment.EncodeRecipe()
	if err != nil {
		t.Fatal(err)
	}
	return string(encoded)
}

func TestRecipeCommitsToConfigurationAndTokenizer(t *testing.T) {
	recipe := buildRecipe(t, createDirectory(t, map[string]string{"config.json": `{"theta": 1.0, "limit": Infinity}`, "vocab.txt": "a"}))
	for _, test := range []struct{ config, vocabulary, expected string }{
		{"\ufeff{\"limit\":Infinity,\r\n\"theta\":1.0, \"_name_or_path\": \"/other\"}", "a", "<nil>"},
		{`{"theta": 2.0, "limit": Infinity}`, "a", `["config.json: theta"]`},
		{`{"theta": 1.0}`, "b", `["config.json: limit" "vocab.txt"]`},
		{`{} {}`, "a", "unexpected text"},
	} {
		directory := createDirectory(t, map[string]string{"config.json": test.config, "vocab.txt": test.vocabulary, "README.md": "text"})
		if err := CheckDirectory([]byte(recipe), directory); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("config %q: error is %v, expected %s", test.config, err, test.expected)
		}
	}
}

func TestAdapterRecipeCommitsToBaseModelButNotToItsPath(t *testing.T) {
	buildAdapterRecipe := func(weights string) string {
		base := createDirectory(t, map[string]string{"config.json": "{}", "model.safetensors": weights})
		return buildRecipe(t, createDirectory(t, map[string]string{"adapter_config.json": fmt.Sprintf(`{"r": 8, %q: %q}`, baseModelKey, base)}))
	}
	if first := buildAdapterRecipe("first"); first != buildAdapterRecipe("first") || first == buildAdapterRecipe("second") {
		t.Errorf("the recipe does not depend on exactly the base model's content:\n%s", first)
	}
}

func TestRecipeCommitsToNamedChatTemplates(t *testing.T) {
	const name = ChatTemplateDirectory + "/tool_use.jinja"
	recipe := buildRecipe(t, createDirectory(t, map[string]string{"config.json": "{}", name: "first"}))
	other := createDirectory(t, map[string]string{"config.json": "{}", name: "second"})
	if err := CheckDirectory([]byte(recipe), other); !strings.Contains(fmt.Sprint(err), name) {
		t.Errorf("error is %v, expected a difference in %s", err, name)
	}
	if err := CheckDirectory([]byte(`{"huggingface": {"config": {}}}`), other); err != nil {
		t.Errorf("the recipe of an earlier release refuses its directory: %v", err)
	}
}

func TestRecipeWithAByteOrderMarkIsChecked(t *testing.T) {
	recipe := buildRecipe(t, createDirectory(t, map[string]string{"config.json": "{}", "tokenizer.json": "first"}))
	other := createDirectory(t, map[string]string{"config.json": "{}", "tokenizer.json": "second"})
	if err := CheckDirectory([]byte("\ufeff"+strings.ReplaceAll(recipe, "\n", "\r\n")), other); !strings.Contains(fmt.Sprint(err), "tokenizer.json") {
		t.Errorf("error is %v, expected a difference in tokenizer.json", err)
	}
}

func TestRecipeCommitsToVocabularyFiles(t *testing.T) {
	for _, name := range []string{"tekken.json", "source.spm", "spm.model", "tokenizer.model.v3", "bpe.codes", "vocab-src.json", "tiktoken.model", "normalizer.json"} {
		files := map[string]string{"config.json": "{}", ChatTemplateDirectory + "/tool_use.jinja": "template"}
		earlierRecipe := buildRecipe(t, createDirectory(t, files))
		files[name] = "first"
		recipe := buildRecipe(t, createDirectory(t, files))
		files[name] = "second"
		other := createDirectory(t, files)
		if err := CheckDirectory([]byte(recipe), other); !strings.Contains(fmt.Sprint(err), name) {
			t.Errorf("error is %v, expected a difference in %s", err, name)
		}
		if err := CheckDirectory([]byte(earlierRecipe), other); err != nil {
			t.Errorf("a recipe without %s refuses its directory: %v", name, err)
		}
	}
}

func TestFindRecipeOfEarlierRelease(t *testing.T) {
	base := createDirectory(t, map[string]string{"config.json": "{}", "model.safetensors": "weights", "vocab.txt": "a"})
	files := map[string]string{"adapter_config.json": fmt.Sprintf(`{%q: %q}`, baseModelKey, base)}
	expected := buildRecipe(t, createDirectory(t, files))
	files["tekken.json"] = "{}"
	commitment, err := ReadCommitment(createDirectory(t, files), "")
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := commitment.FindRecipe(signing.Sum([]byte(expected))); string(actual) != expected {
		t.Errorf("recipe is %q with error %v, expected %q", actual, err, expected)
	}
}

func FuzzDirectoryMatchesOwnRecipe(f *testing.F) {
	f.Add(`{"a": [NaN, "NaN", 1e3], "b": {"c": null}}`)
	f.Fuzz(func(t *testing.T, config string) {
		directory := createDirectory(t, map[string]string{"config.json": config})
		if commitment, _ := ReadCommitment(directory, ""); commitment != nil {
			if err := CheckDirectory([]byte(buildRecipe(t, directory)), directory); err != nil {
				t.Error(err)
			}
		}
	})
}

// See journal/bugs/bug-recipe-omits-imported-code.md.
func TestRecipeCommitsToImportedCode(t *testing.T) {
	for module, imported := range map[string]string{"modeling_custom": "layers.py", "source/model": "source/layers.py"} {
		files := map[string]string{
			"config.json":  fmt.Sprintf(`{"auto_map": {"AutoModel": "%s.Model", "AutoConfig": "../outside.Config"}}`, module),
			module + ".py": "from .layers import SIGN", imported: "SIGN = 1", "checkpoint-1/layers.py": "",
		}
		recipe := buildRecipe(t, createDirectory(t, files))
		delete(files, "checkpoint-1/layers.py")
		files[imported] = "SIGN = -1"
		changed := createDirectory(t, files)
		delete(files, imported)
		files["other.py"] = ""
		for directory, expected := range map[string]string{changed: fmt.Sprintf("[%q]", imported), createDirectory(t, files): imported} {
			if err := CheckDirectory([]byte(recipe), directory); !strings.Contains(fmt.Sprint(err), expected) {
				t.Errorf("error is %v, expected a difference in %s", err, expected)
			}
		}
	}
}

func TestAdapterRecipeCommitsToEveryShardAndToTheBaseCode(t *testing.T) {
	const shard = "model.safetensors-00001-of-00001.safetensors" // As in Qwen3.5.
	baseFiles := map[string]string{
		"config.json": "{}", shard: "weights", "modeling_custom.py": "", "layers.py": "",
		"model.safetensors.index.json": fmt.Sprintf(`{"weight_map": {"a": %q, "b": %[1]q}}`, shard),
	}
	createAdapter := func() string {
		return createDirectory(t, map[string]string{"adapter_config.json": fmt.Sprintf(`{%q: %q}`, baseModelKey, createDirectory(t, baseFiles)), "vocab.txt": "a"})
	}
	for _, name := range []string{shard, "modeling_custom.py", "layers.py"} {
		if recipe := buildRecipe(t, createAdapter()); !strings.Contains(recipe, name) {
			t.Errorf("the recipe lacks %s:\n%s", name, recipe)
		}
	}
	delete(baseFiles, shard)
	if _, err := ReadCommitment(createAdapter(), ""); !strings.Contains(fmt.Sprint(err), shard) {
		t.Errorf("error is %v, expected one that names the missing shard", err)
	}
}

// The expected recipes are those that release 0.4.0 derives.
func TestFindRecipeWithoutCodeAndShards(t *testing.T) {
	const emptyHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	for _, test := range []struct{ adapterFiles, baseFiles, expectedAdapterFiles, expectedBaseFiles []string }{
		{[]string{"train.py"}, []string{"model.safetensors", "vocab.txt", "modeling_a.py", "layers.py"}, nil, []string{"model.safetensors", "vocab.txt", "modeling_a.py"}},
		{[]string{"vocab.txt"}, []string{"model.safetensors", "vocab.txt", "modeling_a.py"}, []string{"vocab.txt"}, []string{"model.safetensors"}},
		{nil, []string{"shard", "vocab.txt"}, nil, nil},
	} {
		listFiles := func(names []string, content string) map[string]string {
			files := map[string]string{}
			for _, name := range names {
				files[name] = content
			}
			return files
		}
		baseFiles, adapterFiles := listFiles(test.baseFiles, ""), listFiles(test.adapterFiles, "")
		baseFiles["config.json"], baseFiles["model.safetensors.index.json"] = "{}", fmt.Sprintf(`{"weight_map": {"a": %q}}`, test.baseFiles[0])
		adapterFiles["adapter_config.json"] = fmt.Sprintf(`{%q: %q}`, baseModelKey, createDirectory(t, baseFiles))
		earlier := &Commitment{Files: listFiles(test.expectedAdapterFiles, emptyHash)}
		if test.expectedBaseFiles != nil {
			earlier.BaseModel = &Commitment{Files: listFiles(test.expectedBaseFiles, emptyHash)}
		}
		expected, _ := earlier.EncodeRecipe()
		commitment, err := ReadCommitment(createDirectory(t, adapterFiles), "")
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := commitment.FindRecipe(signing.Sum(expected)); actual == nil {
			t.Errorf("%+v: no recipe is found (error: %v)", test, err)
		}
	}
}

func TestExportedConfigurationDeclaresFloat32(t *testing.T) {
	for config, expected := range map[string]string{
		`{"dtype": "bfloat16", "text_config": {"torch_dtype":"float16"}, "compute_dtype": "float16"}`: `{"dtype": "float32", "text_config": {"torch_dtype":"float32"}, "compute_dtype": "float16"}`,
		`{"torch_dtype": "bfloat16", "limit": NaN}`:                                                   `{"torch_dtype": "float32", "limit": NaN}`,
		`{"dtype": null}`: `{"dtype": "float32"}`, `{"dtype": "float64"}`: `{"dtype": "float64"}`,
		`{"a": 1}`: `{"dtype": "float32","a": 1}`, `{}`: `{"dtype": "float32"}`,
	} {
		actual := string(DeclareFloat32([]byte(config)))
		if actual != expected {
			t.Errorf("%s becomes %s, expected %s", config, actual, expected)
		}
		recipe := buildRecipe(t, createDirectory(t, map[string]string{"config.json": config}))
		if err := CheckDirectory([]byte(recipe), createDirectory(t, map[string]string{"config.json": actual})); err != nil {
			t.Errorf("the recipe refuses the export of %s: %v", config, err)
		}
	}
}
