package safetensors

import (
	"bytes"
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

// OutputFile is one file of a Hugging Face directory.
type OutputFile struct {
	Name string
	io.Reader
}

// EncodeShards returns all stored tensors of f as the file weightName. If from_pretrained knows an index for that name and they
// exceed maxShardBytes, it returns shards and then their index instead. A larger tensor has a shard of its own.
func (f *Files) EncodeShards(weightName string, maxShardBytes int64) (files []OutputFile) {
	weightName = strings.TrimSuffix(weightName, indexSuffix)
	shards, shardBytes, totalBytes := []map[string]fileTensor{{}}, int64(0), int64(0)
	for _, name := range slices.Sorted(maps.Keys(f.tensors)) {
		size := f.tensors[name].getByteCount()
		if shardBytes > 0 && shardBytes+size > maxShardBytes && slices.Contains(weightFileNames, weightName+indexSuffix) {
			shards, shardBytes = append(shards, map[string]fileTensor{}), 0
		}
		shards[len(shards)-1][name], shardBytes, totalBytes = f.tensors[name], shardBytes+size, totalBytes+size
	}
	if len(shards) == 1 {
		return []OutputFile{{weightName, mergeTensors(f.tensors, f.declared)}}
	}
	shardNames := map[string]string{}
	for index, tensors := range shards {
		shardName := fmt.Sprintf("%s-%05d-of-%05d.safetensors", strings.TrimSuffix(weightName, ".safetensors"), index+1, len(shards))
		files = append(files, OutputFile{shardName, mergeTensors(tensors, f.declared)})
		for name := range tensors {
			shardNames[name] = shardName
		}
	}
	index := marshalJSON(map[string]any{"metadata": map[string]int64{"total_size": totalBytes}, "weight_map": shardNames})
	return append(files, OutputFile{weightName + indexSuffix, bytes.NewReader(index)})
}
