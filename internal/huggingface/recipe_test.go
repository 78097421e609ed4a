package huggingface

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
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
	knownbug.ExpectFailure(t, "expected a difference in layers.py", func(t *testing.T) {
		files := map[string]string{
			"config.json":        `{"auto_map": {"AutoModel": "modeling_custom.Model"}}`,
			"modeling_custom.py": "from .layers import SIGN", "layers.py": "SIGN = 1",
		}
		recipe := buildRecipe(t, createDirectory(t, files))
		files["layers.py"] = "SIGN = -1"
		if err := CheckDirectory([]byte(recipe), createDirectory(t, files)); err == nil {
			t.Error("got no error, expected a difference in layers.py")
		}
	})
}
