// Package huggingface derives a recipe from a Hugging Face directory. The PyTorch client checks a model against it.
package huggingface

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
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
	// laterPatterns match the files that the recipes of earlier releases lack, newest first.
	laterPatterns = []*regexp.Regexp{vocabularyPattern, chatTemplatePattern}
	// tokenizerPattern also matches the code of a model with trust_remote_code.
	tokenizerPattern = regexp.MustCompile(`^(tokenizer.*\.(json|model)|vocab\.(json|txt)|merges\.txt|(special_tokens_map|added_tokens|(pre)?processor_config)\.json|` +
		`chat_template\.(jinja|json)|.*\.tiktoken|.*(piece|bpe)\.model|(modeling|configuration|tokenization)_.*\.py)$|` +
		chatTemplatePattern.String() + `|` + vocabularyPattern.String())
	weightPattern = regexp.MustCompile(`^model(-\d+-of-\d+)?\.safetensors$`)
)

// Commitment is the value of the key "huggingface" in a JSON recipe.
type Commitment struct {
	// Config and AdapterConfig are config.json and adapter_config.json, without paths.
	Config        map[string]any `json:"config,omitempty"`
	AdapterConfig map[string]any `json:"adapter_config,omitempty"`
	// Files holds the SHA-256 of the tokenizer's files by name. For a base model it holds that of the weight files.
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
	commitment, err := readDirectory(directory, tokenizerPattern)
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
	if commitment.BaseModel, err = readDirectory(baseDirectory, weightPattern); err != nil {
		return nil, err
	}
	if commitment.BaseModel == nil || len(commitment.BaseModel.Files) == 0 {
		if commitment.BaseModel = nil; isRequired {
			return nil, fmt.Errorf("base model %s is not a directory with config.json and model.safetensors or its shards", baseDirectory)
		}
		return commitment, nil
	}
	// Vocabulary files do not count, so that the commitment still includes that of an earlier release.
	if len(commitment.Files) == commitment.countFiles(vocabularyPattern) {
		tokenizerFiles, err := hashFiles(baseDirectory, tokenizerPattern)
		if err != nil {
			return nil, err
		}
		maps.Copy(commitment.BaseModel.Files, tokenizerFiles)
	}
	return commitment, nil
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
		if index == len(laterPatterns) {
			return nil, nil
		}
		c.omitFiles(laterPatterns[index])
	}
}

func (c *Commitment) omitFiles(pattern *regexp.Regexp) {
	for ; c != nil; c = c.BaseModel {
		maps.DeleteFunc(c.Files, func(name, _ string) bool { return pattern.MatchString(name) })
	}
}

func (c *Commitment) countFiles(pattern *regexp.Regexp) (fileCount int) {
	for name := range c.Files {
		if pattern.MatchString(name) {
			fileCount++
		}
	}
	return fileCount
}

// CheckDirectory returns an error if directory contradicts the commitment in encodedRecipe. A recipe of another format
// has none. It does not read the base model.
func CheckDirectory(encodedRecipe []byte, directory string) error {
	var decoded recipe
	if decodeJSON(encodedRecipe, &decoded) != nil || decoded.Commitment == nil {
		return nil
	}
	actual, err := readDirectory(directory, tokenizerPattern)
	if err != nil {
		return err
	}
	if actual == nil {
		return fmt.Errorf("%s has neither config.json nor adapter_config.json", directory)
	}
	delete(actual.AdapterConfig, baseModelKey)
	expected := decoded.Commitment
	for _, pattern := range laterPatterns {
		if expected.countFiles(pattern) == 0 {
			actual.omitFiles(pattern)
		}
	}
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

func readDirectory(directory string, pattern *regexp.Regexp) (commitment *Commitment, err error) {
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
	if commitment.Files, err = hashFiles(directory, pattern); err != nil {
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
		// Transformers 5 writes such a number in this form.
		content = nonFinitePattern.ReplaceAllFunc(genesis.NormalizeText(content), func(match []byte) []byte {
			if match[0] == '"' {
				return match
			}
			return fmt.Appendf(nil, `{"__float__":"%s"}`, match)
		})
		err = decodeJSON(content, &config)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	delete(config, "_name_or_path")
	return config, nil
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

// hashFiles follows links, of which a Hugging Face cache consists.
func hashFiles(directory string, pattern *regexp.Regexp) (map[string]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	names, err := fs.Glob(os.DirFS(directory), ChatTemplateDirectory+"/*")
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	hashes := map[string]string{}
	for _, name := range names {
		path := filepath.Join(directory, name)
		if !pattern.MatchString(name) {
			continue
		}
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
			continue
		}
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		hash := sha256.New()
		_, err = io.Copy(hash, file)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		hashes[name] = hex.EncodeToString(hash.Sum(nil))
	}
	return hashes, nil
}
