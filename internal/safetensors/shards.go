package safetensors

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	indexSuffix  = ".index.json"
	maxIndexSize = 16 << 20
)

// weightFileNames are the files that hold or list the weights of a Hugging Face directory, in the order in which
// from_pretrained looks for them.
var weightFileNames = []string{"model.safetensors", "model.safetensors" + indexSuffix, "adapter_model.safetensors"}

var shardNamePattern = regexp.MustCompile(`-\d+-of-(\d+)\.safetensors$`)

// FindWeightFile returns the name of the file that holds or lists the weights of a Hugging Face directory.
func FindWeightFile(directory string) (string, error) {
	for _, name := range weightFileNames {
		if _, err := os.Stat(filepath.Join(directory, name)); err == nil {
			return name, nil
		}
	}
	return "", fmt.Errorf("%s is not a directory with one of %s", directory, strings.Join(weightFileNames, ", "))
}

// listShards returns the files that path stands for, and the names of the tensors that an index lists.
func listShards(path string) (shardPaths, tensorNames []string, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, nil, err
	}
	switch {
	case info.IsDir():
		name, err := FindWeightFile(path)
		if err != nil {
			return nil, nil, err
		}
		return listShards(filepath.Join(path, name))
	case !info.Mode().IsRegular():
		return nil, nil, fmt.Errorf("%s is not a regular file or a directory", path)
	case !strings.HasSuffix(path, indexSuffix):
		return []string{path}, nil, nil
	}
	shardNames, err := readIndex(path)
	if err != nil {
		return nil, nil, fmt.Errorf("shard index %s: %w", path, err)
	}
	for _, name := range slices.Compact(slices.Sorted(maps.Values(shardNames))) {
		if !filepath.IsLocal(name) {
			return nil, nil, fmt.Errorf("shard index %s names %q, which is outside its directory", path, name)
		}
		shardPaths = append(shardPaths, filepath.Join(filepath.Dir(path), name))
	}
	return shardPaths, slices.Sorted(maps.Keys(shardNames)), nil
}

// readIndex returns the file name of each tensor's shard.
func readIndex(path string) (map[string]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var index struct {
		WeightMap map[string]string `json:"weight_map"`
	}
	err = json.NewDecoder(io.LimitReader(file, maxIndexSize)).Decode(&index)
	return index.WeightMap, err
}

// checkShardCount refuses a part of a checkpoint whose file names say how many shards it has.
func checkShardCount(paths []string) error {
	for _, path := range paths {
		if match := shardNamePattern.FindStringSubmatch(path); match != nil {
			if shardCount, _ := strconv.Atoi(match[1]); shardCount > len(paths) {
				return fmt.Errorf("%s is one of %d shards, of which %d were given; name their directory", path, shardCount, len(paths))
			}
		}
	}
	return nil
}
