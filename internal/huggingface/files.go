package huggingface

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/internal/input"
)

const (
	shardIndexName     = "model.safetensors.index.json"
	maxShardIndexBytes = 100 << 20
)

// anyWeightPattern matches the files that hold or list weights, in any format.
var anyWeightPattern = regexp.MustCompile(`\.(safetensors|bin|pt|pth|ckpt|h5|msgpack|gguf|onnx|ot|tflite)(\.index\.json)?$`)

func isCode(name string) bool { return strings.HasSuffix(name, ".py") }

// ListAuxiliaryFiles returns the slash-separated names of all but the weights of a model: the files of directory, its chat
// templates, and the code that its configuration names. It follows links, of which a Hugging Face cache consists.
func ListAuxiliaryFiles(directory string) (names []string, _ error) {
	for _, subdirectory := range listSubdirectories(directory) {
		entries, err := os.ReadDir(filepath.Join(directory, subdirectory))
		if err != nil && (subdirectory == "." || !errors.Is(err, fs.ErrNotExist)) {
			return nil, err
		}
		for _, entry := range entries {
			name := path.Join(subdirectory, entry.Name())
			isAuxiliary := subdirectory == "." || subdirectory == ChatTemplateDirectory || isCode(name)
			// A broken link is listed, so that its use fails.
			if info, err := os.Stat(filepath.Join(directory, name)); isAuxiliary && !anyWeightPattern.MatchString(name) && (err != nil || info.Mode().IsRegular()) {
				names = append(names, name)
			}
		}
	}
	return names, nil
}

// listSubdirectories returns those that Transformers reads. It resolves a module's relative imports in the module's directory.
func listSubdirectories(directory string) []string {
	subdirectories := []string{".", ChatTemplateDirectory}
	classes, _ := readConfigBeside(directory, "config.json")["auto_map"].(map[string]any)
	for _, class := range classes {
		// A reference with "--" is to another repository.
		if reference, _ := class.(string); filepath.IsLocal(reference) && !strings.Contains(reference, "--") {
			subdirectories = append(subdirectories, path.Dir(reference))
		}
	}
	slices.Sort(subdirectories)
	return slices.Compact(subdirectories)
}

// listWeightFiles returns the safetensors files of a base model: those that its index names, and those with the usual
// names. It returns nil if directory is none.
func listWeightFiles(directory string) (names []string, _ error) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if weightPattern.MatchString(entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	// Transformers then ignores the index, which save_pretrained may have left behind.
	if len(entries) == 0 || slices.Contains(names, "model.safetensors") {
		return names, nil
	}
	indexPath := filepath.Join(directory, shardIndexName)
	content, err := input.ReadFile(indexPath, maxShardIndexBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return names, nil
	}
	var index struct {
		WeightMap map[string]string `json:"weight_map"`
	}
	if err == nil {
		err = json.Unmarshal(content, &index)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", indexPath, err)
	}
	for _, name := range index.WeightMap {
		if !filepath.IsLocal(name) {
			return nil, fmt.Errorf("%s names the shard %q, expected a file in its directory", indexPath, name)
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func hashFiles(directory string, names []string) (map[string]string, error) {
	hashes := map[string]string{}
	for _, name := range names {
		file, err := os.Open(filepath.Join(directory, name))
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
