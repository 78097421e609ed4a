// Package huggingface derives a recipe from a Hugging Face directory. The PyTorch client checks a model against it.
package huggingface

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/input"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	baseModelKey = "base_model_name_or_path"
	// ChatTemplateDirectory holds a tokenizer's chat templates other than the default one.
	ChatTemplateDirectory = "additional_chat_templates"
)

var (
	chatTemplatePattern = regexp.MustCompile(`^` + ChatTemplateDirectory + `/.*\.jinja$`)
	// vocabularyPattern matches the files of particular tokenizers, such as Mistral's and Marian's.
	vocabularyPattern = regexp.MustCompile(`^(tekken.*\.json|tokenizer\.model\.v\w+|[^/]*\.(spm|tokenizer)|(spm(_char)?|tiktoken)\.model|bpe\.codes|dict\.txt|` +
		`(byte_maps|emoji|normalizer|(entity|target)_vocab|vocab-(src|tgt)|word_(pronunciation|shape))\.json)$`)
	// tokenizerPattern also matches the main code files of a model with trust_remote_code.
	tokenizerPattern = regexp.MustCompile(`^(tokenizer.*\.(json|model)|vocab\.(json|txt)|merges\.txt|(special_tokens_map|added_tokens|(pre)?processor_config)\.json|` +
		`chat_template\.(jinja|json)|.*\.tiktoken|.*(piece|bpe)\.model|(modeling|configuration|tokenization)_.*\.py)$|` +
		chatTemplatePattern.String() + `|` + vocabularyPattern.String())
	// weightPattern matches the weight files that need no index.
	weightPattern = regexp.MustCompile(`^model(-\d+-of-\d+)?\.safetensors$`)
)

// isImportedCode reports whether name is a code file that the recipes up to release 0.4.0 lack.
func isImportedCode(name string) bool { return isCode(name) && !tokenizerPattern.MatchString(name) }

// laterFiles match the files that the recipes of earlier releases lack, newest first.
var laterFiles = []func(name string) bool{isImportedCode, vocabularyPattern.MatchString, chatTemplatePattern.MatchString}

// Commitment is the value of the key "huggingface" in a JSON recipe.
type Commitment struct {
	// Config and AdapterConfig are config.json and adapter_config.json, without paths.
	Config        map[string]any `json:"config,omitempty"`
	AdapterConfig map[string]any `json:"adapter_config,omitempty"`
	// Files holds the SHA-256 of the tokenizer's files and of the code by name. For a base model it also holds that of the
	// weight files, and the tokenizer's only if the adapter has none.
	Files map[string]string `json:"files,omitempty"`
	// BaseModel is the frozen model of an adapter.
	BaseModel *Commitment `json:"base_model,omitempty"`
}

type recipe struct {
	Commitment *Commitment `json:"huggingface"`
}

// ReadCommitment returns nil if directory is no directory with a configuration. baseDirectory defaults to the one that
// an adapter's configuration names; if there is none, BaseModel is nil.
func ReadCommitment(directory, baseDirectory string) (*Commitment, error) {
	commitment, err := readDirectory(directory, tokenizerPattern.MatchString)
	if commitment == nil || commitment.AdapterConfig == nil {
		if err == nil && baseDirectory != "" {
			err = fmt.Errorf("%s has no adapter_config.json, so it has no base model", directory)
		}
		return commitment, err
	}
	namedDirectory, _ := commitment.AdapterConfig[baseModelKey].(string)
	delete(commitment.AdapterConfig, baseModelKey)
	isRequired := baseDirectory != ""
	if !isRequired {
		baseDirectory = namedDirectory
	}
	weightNames, err := listWeightFiles(baseDirectory)
	if err == nil && len(weightNames) > 0 {
		hasTokenizer := commitment.hasTokenizer()
		isTokenizerFile := func(name string) bool { return !hasTokenizer && tokenizerPattern.MatchString(name) }
		commitment.BaseModel, err = readDirectory(baseDirectory, isTokenizerFile, weightNames...)
	}
	if err == nil && commitment.BaseModel == nil && isRequired {
		err = fmt.Errorf("base model %s is not a directory with config.json and model.safetensors or its shards", baseDirectory)
	}
	if err != nil {
		return nil, err
	}
	return commitment, nil
}

// hasTokenizer ignores the files that later releases added, so that the commitment still includes that of an earlier one.
func (c *Commitment) hasTokenizer() bool {
	return len(c.Files) > c.countFiles(vocabularyPattern.MatchString)+c.countFiles(isImportedCode)
}

// EncodeRecipe returns the same bytes for equal commitments.
func (c *Commitment) EncodeRecipe() ([]byte, error) {
	encoded, err := json.MarshalIndent(recipe{c}, "", "  ")
	return append(encoded, '\n'), err
}

// FindRecipe returns the recipe with recipeHash that this or an earlier release derives from c, or nil. It modifies c.
func (c *Commitment) FindRecipe(recipeHash signing.Hash) ([]byte, error) {
	for index := 0; ; index++ {
		if recipe, err := c.EncodeRecipe(); err != nil || signing.Sum(recipe) == recipeHash {
			return recipe, err
		}
		if index == len(laterFiles) {
			return nil, nil
		}
		c.omitFiles(laterFiles[index])
		c.omitLaterBaseFiles()
	}
}

// omitLaterBaseFiles removes what the recipes up to release 0.4.0 lack of a base model: shards of other names, and its
// code if the adapter has a tokenizer.
func (c *Commitment) omitLaterBaseFiles() {
	if c.BaseModel == nil {
		return
	}
	c.BaseModel.omitFiles(func(name string) bool {
		return !weightPattern.MatchString(name) && (c.hasTokenizer() || !tokenizerPattern.MatchString(name))
	})
	if c.BaseModel.countFiles(weightPattern.MatchString) == 0 {
		c.BaseModel = nil
	}
}

func (c *Commitment) omitFiles(isOmitted func(name string) bool) {
	for ; c != nil; c = c.BaseModel {
		maps.DeleteFunc(c.Files, func(name, _ string) bool { return isOmitted(name) })
	}
}

func (c *Commitment) countFiles(isCounted func(name string) bool) (fileCount int) {
	for name := range c.Files {
		if isCounted(name) {
			fileCount++
		}
	}
	return fileCount
}

// CheckDirectory returns an error if directory contradicts the commitment in encodedRecipe. A recipe of another format
// has none. It does not read the base model.
func CheckDirectory(encodedRecipe []byte, directory string) error {
	var decoded recipe
	if decodeJSON(genesis.NormalizeText(encodedRecipe), &decoded) != nil || decoded.Commitment == nil {
		return nil
	}
	actual, err := readDirectory(directory, tokenizerPattern.MatchString)
	if err != nil {
		return err
	}
	if actual == nil {
		return fmt.Errorf("%s has neither config.json nor adapter_config.json", directory)
	}
	delete(actual.AdapterConfig, baseModelKey)
	expected := decoded.Commitment
	for _, isLater := range laterFiles {
		if expected.countFiles(isLater) == 0 {
			actual.omitFiles(isLater)
		}
	}
	// An export has another dtype than its template.
	deleteDataTypes(actual.Config)
	deleteDataTypes(expected.Config)
	names := slices.Concat(listDifferences("config.json: ", actual.Config, expected.Config),
		listDifferences("adapter_config.json: ", actual.AdapterConfig, expected.AdapterConfig), listDifferences("", actual.Files, expected.Files))
	if len(names) > 0 {
		return fmt.Errorf("%s differs from the network's recipe in %q", directory, names)
	}
	return nil
}

func listDifferences[V any](prefix string, actual, expected map[string]V) (names []string) {
	for _, key := range slices.Concat(slices.Collect(maps.Keys(actual)), slices.Collect(maps.Keys(expected))) {
		if !reflect.DeepEqual(actual[key], expected[key]) {
			names = append(names, prefix+key)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// readDirectory commits to the configurations, the code, the files that isSelected matches, and requiredNames.
func readDirectory(directory string, isSelected func(name string) bool, requiredNames ...string) (commitment *Commitment, err error) {
	if info, err := os.Stat(directory); err != nil || !info.IsDir() {
		return nil, nil
	}
	commitment = &Commitment{}
	if commitment.Config, err = readConfig(filepath.Join(directory, "config.json")); err != nil {
		return nil, err
	}
	if commitment.AdapterConfig, err = readConfig(filepath.Join(directory, "adapter_config.json")); err != nil {
		return nil, err
	}
	if commitment.Config == nil && commitment.AdapterConfig == nil {
		return nil, nil
	}
	names, err := ListAuxiliaryFiles(directory)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !isCode(name) && !isSelected(name) })
	if commitment.Files, err = hashFiles(directory, append(names, requiredNames...)); err != nil {
		return nil, err
	}
	return commitment, nil
}

// nonFinitePattern matches a string, or a number that Python writes although JSON has none.
var nonFinitePattern = regexp.MustCompile(`"(?:\\.|[^"\\])*"|-?Infinity|NaN`)

// readConfig returns nil if there is no file at path.
func readConfig(path string) (config map[string]any, err error) {
	content, err := input.ReadFile(path, genesis.MaxRecipeBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		config, err = decodeConfig(content)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	delete(config, "_name_or_path")
	return config, nil
}

func decodeConfig(content []byte) (config map[string]any, _ error) {
	// Transformers 5 writes such a number in this form.
	content = nonFinitePattern.ReplaceAllFunc(genesis.NormalizeText(content), func(match []byte) []byte {
		if match[0] == '"' {
			return match
		}
		return fmt.Appendf(nil, `{"__float__":"%s"}`, match)
	})
	err := decodeJSON(content, &config)
	return config, err
}

// decodeJSON keeps the text of numbers, because Transformers distinguishes 1 from 1.0.
func decodeJSON(content []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if _, err := decoder.Token(); err != io.EOF {
		return fmt.Errorf("unexpected text after byte %d", decoder.InputOffset())
	}
	return nil
}
