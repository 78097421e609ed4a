package safetensors

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
)

const firstShard, secondShard = "model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"

// writeShards makes a Hugging Face directory the working directory.
func writeShards(t *testing.T) {
	t.Chdir(t.TempDir())
	first := buildFile(smallHeader, []float32{1, 2, 3})
	for name, content := range map[string][]byte{
		firstShard: first,
		secondShard: buildFile(`{"c":{"dtype":"F32","shape":[1],"data_offsets":[0,4]},`+
			`"empty":{"dtype":"F32","shape":[0,3],"data_offsets":[4,4]},`+
			`"count":{"dtype":"I32","shape":[],"data_offsets":[4,8]},"mask":{"dtype":"F32","shape":[2],"data_offsets":[8,16]},`+
			`"h.0.attn.bias":{"dtype":"F32","shape":[1,1,2,2],"data_offsets":[16,32]}}`,
			[]float32{4, 0, 0, float32(math.Inf(-1)), 1, 0, 1, 1}),
		"model.safetensors.index.json": fmt.Appendf(nil, `{"weight_map":{"a":%q,"c":%q}}`, firstShard, secondShard),
		"absent.index.json":            fmt.Appendf(nil, `{"weight_map":{"a":%q,"d":%q}}`, firstShard, secondShard),
		"outside.index.json":           []byte(`{"weight_map":{"a":"../other.safetensors"}}`),
		"truncated.safetensors":        first[:len(first)-1],
	} {
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestFilesUseEveryShardAndListUntrainedTensors(t *testing.T) {
	writeShards(t)
	for _, paths := range [][]string{{"."}, {"model.safetensors.index.json"}, {secondShard, firstShard}} {
		files := must(OpenFiles(paths...))
		defer files.Close()
		if _, weights, err := Read(files.NewReader(), nil); err != nil || !slices.Equal(weights, []float32{1, 2, 3, 4}) {
			t.Errorf("%q: weights are %v (error %v)", paths, weights, err)
		}
		const expected = "[{count has dtype I32} {empty has no elements} {h.0.attn.bias is an attention mask} {mask is an attention mask}]"
		if actual := fmt.Sprint(files.Untrained); actual != expected {
			t.Errorf("%q: untrained tensors are %s, expected %s", paths, actual, expected)
		}
	}
}

func TestFilesRefuseIncompleteModels(t *testing.T) {
	writeShards(t)
	for expected, paths := range map[string][]string{
		"is one of 2 shards, of which 1 were given":  {firstShard},
		`tensor "a" is also in ` + firstShard:        {firstShard, firstShard},
		`lists tensor "d", which is in no shard`:     {"absent.index.json"},
		"outside its directory":                      {"outside.index.json"},
		"bytes, and its header describes":            {"truncated.safetensors"},
		"with one of model.safetensors, model.safet": {t.TempDir()},
		"is not a regular file":                      {os.DevNull},
	} {
		if _, err := OpenFiles(paths...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q", paths, err, expected)
		}
	}
}

func TestReplaceWeightsKeepsUntrainedTensors(t *testing.T) {
	writeShards(t)
	template := must(OpenFiles("."))
	defer template.Close()
	var exported bytes.Buffer
	expected := []float32{5, 6, 7, 8}
	tensors := append(slices.Clone(smallTensors), genesis.Tensor{Name: "c", Shape: []int{1}})
	if err := Write(&exported, tensors, expected); err != nil {
		t.Fatal(err)
	}
	replaced := must(template.ReplaceWeights(openContent(t, &exported)))
	for _, test := range []struct {
		weightName    string
		maxShardBytes int64
		isSharded     bool
	}{{"model.safetensors.index.json", 1000, false}, {"model.safetensors", 8, true}, {"adapter_model.safetensors", 8, false}} {
		directory, files := t.TempDir(), replaced.EncodeShards(test.weightName, test.maxShardBytes)
		for _, file := range files {
			must(0, os.WriteFile(directory+"/"+file.Name, must(io.ReadAll(file)), 0o600))
		}
		merged := must(OpenFiles(directory))
		defer merged.Close()
		_, weights, err := Read(merged.NewReader(), nil)
		if err != nil || !slices.Equal(weights, expected) || !reflect.DeepEqual(merged.Untrained, template.Untrained) || len(files) > 1 != test.isSharded {
			t.Errorf("%+v: %d files have weights %v and untrained tensors %v (error %v)", test, len(files), weights, merged.Untrained, err)
		}
	}
	_, err := template.ReplaceWeights(openContent(t, bytes.NewReader(buildFile(smallHeader, expected[:3]))))
	if err == nil || !strings.Contains(err.Error(), `tensor "c" is not in the network's model`) {
		t.Errorf("error for another model is %v", err)
	}
}

func TestReadsFloat8(t *testing.T) {
	file := buildFile(`{"a":{"dtype":"F8_E4M3","shape":[4],"data_offsets":[0,4]},"b":{"dtype":"F8_E5M2","shape":[2],"data_offsets":[4,6]},`+
		`"c":{"dtype":"F8_E4M3FNUZ","shape":[3],"data_offsets":[6,9]},"d":{"dtype":"F8_E5M2FNUZ","shape":[3],"data_offsets":[9,12]}}`,
		[]byte{0x30, 0xfe, 0x01, 0x08, 0x3e, 0xfb, 0x01, 0x40, 0xff, 0x01, 0x42, 0xff})
	_, actual, err := Read(bytes.NewReader(file), nil)
	if expected := []float32{0.5, -448, 0x1p-9, 0x1p-6, 1.5, -57344, 0x1p-10, 1, -240, 0x1p-17, 1.5, -57344}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("values are %v (error %v), expected %v", actual, err, expected)
	}
}

func TestKindsComeFromMetadataAndNames(t *testing.T) {
	file := buildFile(`{"__metadata__":{"jinhollow_kinds":"{\"backbone\":\"frozen\"}"},`+
		`"backbone":{"dtype":"F32","shape":[],"data_offsets":[0,4]},"n.running_var":{"dtype":"F32","shape":[],"data_offsets":[4,8]},`+
		`"n.weight":{"dtype":"F32","shape":[],"data_offsets":[8,12]}}`, []float32{1, 2, 3})
	// The second iteration reads what the first one wrote.
	buffer := bytes.NewBuffer(file)
	for range 2 {
		tensors, values, err := Read(buffer, nil)
		if text := fmt.Sprint(tensors); text != "[{backbone [] frozen } {n.running_var [] averaged } {n.weight []  }]" {
			t.Fatalf("tensors are %s (error %v)", text, err)
		}
		if err := Write(buffer, tensors, values); err != nil {
			t.Fatal(err)
		}
	}
}

func TestFilesOmitInfiniteScalars(t *testing.T) {
	path := filepath.Join(t.TempDir(), "model.safetensors")
	content := buildFile(`{"max":{"dtype":"F32","shape":[],"data_offsets":[0,4]},"min":{"dtype":"F32","shape":[],"data_offsets":[4,8]},`+
		`"scale":{"dtype":"F32","shape":[],"data_offsets":[8,12]},"diverged":{"dtype":"F32","shape":[1],"data_offsets":[12,16]}}`,
		[]float32{float32(math.Inf(1)), float32(math.Inf(-1)), 1, float32(math.Inf(1))})
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	files := must(OpenFiles(path))
	defer files.Close()
	const expected = "[{max is an infinite scalar} {min is an infinite scalar}]"
	if actual := fmt.Sprint(files.Untrained); actual != expected {
		t.Errorf("untrained tensors are %s, expected %s", actual, expected)
	}
}
