package huggingface

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

// All of these tensors start with equal values.
var equalTensors = []genesis.Tensor{
	{Name: "expert_a", Shape: []int{1, 2}}, {Name: "expert_b", Shape: []int{1, 2}},
	{Name: "lm_head.weight", Shape: []int{2, 1}}, {Name: "model.embed_tokens.weight", Shape: []int{2, 1}},
	{Name: "mtp.embed_tokens.weight", Shape: []int{2, 1}},
}

func openTestModel(t *testing.T, config string, values []float32, networkTensors []genesis.Tensor) *safetensors.Files {
	var encoded bytes.Buffer
	if err := safetensors.Write(&encoded, equalTensors, values); err != nil {
		t.Fatal(err)
	}
	directory := createDirectory(t, map[string]string{"config.json": config, "model.safetensors": encoded.String()})
	files, err := OpenModel([]string{directory}, networkTensors)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(files.Close)
	return files
}

func TestOnlyCopiesOfTiedEmbeddingsAreAliases(t *testing.T) {
	equal, distinct := slices.Repeat([]float32{1, 2}, 5), []float32{1, 2, 1, 2, 3, 4, 1, 2, 1, 2}
	for _, test := range []struct {
		config         string
		values         []float32
		networkTensors []genesis.Tensor
		expected       []string
	}{
		{`{"vocab_size": 2, "tie_word_embeddings": true}`, equal, nil, []string{"lm_head.weight"}},
		{`{"text_config": {"vocab_size": 2}}`, equal, equalTensors[3:], []string{"lm_head.weight"}},
		{`{"vocab_size": 2}`, equal, equalTensors, nil},
		{`{"vocab_size": 2}`, distinct, nil, nil},
		{`{"vocab_size": 2, "tie_word_embeddings": false}`, equal, nil, nil},
		{`{"vocab_size": [2], "tie_word_embeddings": {}}`, equal, nil, nil},
		{`{"vocab_size": 1}`, equal, nil, nil},
		{`{"vocab_size": 2, "encoder": {}, "decoder": {}}`, equal, nil, nil},
		{`[]`, equal, nil, nil},
	} {
		var names []string
		tensors, _, err := safetensors.Read(openTestModel(t, test.config, test.values, test.networkTensors).NewReader(), nil)
		for _, tensor := range tensors {
			if tensor.Target == "model.embed_tokens.weight" {
				names = append(names, tensor.Name)
			}
		}
		if err != nil || !slices.Equal(names, test.expected) {
			t.Errorf("config %s with %d network tensors: the aliases are %q (error %v), expected %q", test.config, len(test.networkTensors), names, err, test.expected)
		}
	}
}

func TestOmittedOutputLayerIsAnAliasIfTheConfigurationTiesIt(t *testing.T) {
	var encoded bytes.Buffer
	if err := safetensors.Write(&encoded, equalTensors[3:4], []float32{1, 2}); err != nil {
		t.Fatal(err)
	}
	for config, isTied := range map[string]bool{
		`{"architectures": ["LlamaForCausalLM"], "tie_word_embeddings": true}`:  true,
		`{"architectures": ["LlamaForCausalLM"], "tie_word_embeddings": false}`: false,
		`{"architectures": ["LlamaForSequenceClassification"]}`:                 false,
		`{"architectures": ["OwnForCausalLM"], "auto_map": {}}`:                 false,
	} {
		files, err := OpenModel([]string{createDirectory(t, map[string]string{"config.json": config, "model.safetensors": encoded.String()})}, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer files.Close()
		if files.HasTensor("lm_head.weight") != isTied {
			t.Errorf("config %s: lm_head.weight is an alias: %t, expected %t", config, !isTied, isTied)
		}
	}
}

func TestExportOfDivergedCopiesIsTied(t *testing.T) {
	template := openTestModel(t, `{"vocab_size": 2}`, slices.Repeat([]float32{1, 2}, 5), nil)
	merged, err := template.ReplaceWeights(openTestModel(t, "{}", []float32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, nil))
	if err != nil {
		t.Fatal(err)
	}
	_, values, err := safetensors.Read(merged.EncodeShards("", 0)[0], equalTensors)
	if expected := []float32{0, 1, 2, 3, 6, 7, 6, 7, 8, 9}; err != nil || !slices.Equal(values, expected) {
		t.Errorf("export has %v (error %v), expected %v", values, err, expected)
	}
}

func TestAdapterWithRandomizedBaseModelIsNotTrainable(t *testing.T) {
	for initialization, isTrainable := range map[string]bool{`true`: true, `"pissa"`: true, `"pissa_niter_2"`: false} {
		directory := createDirectory(t, map[string]string{"adapter_config.json": `{"init_lora_weights": ` + initialization + `}`, "adapter_model.safetensors": ""})
		for _, path := range []string{directory, filepath.Join(directory, "adapter_model.safetensors")} {
			if err := CheckTrainable(path); (err == nil) != isTrainable {
				t.Errorf("init_lora_weights %s: CheckTrainable(%q) returned %v", initialization, path, err)
			}
		}
	}
}

func TestCausalMaskIsNotAnOmittedBias(t *testing.T) {
	createModel := func(name string, shape []int) string {
		var encoded bytes.Buffer
		if err := safetensors.Write(&encoded, []genesis.Tensor{{Name: name, Shape: shape}}, make([]float32, 4)); err != nil {
			t.Fatal(err)
		}
		return createDirectory(t, map[string]string{"model.safetensors": encoded.String()})
	}
	adapterDirectory := createModel("base_model.model.transformer.h.0.attn.c_attn.lora_A.weight", []int{2, 2})
	for _, test := range []struct {
		name     string
		shape    []int
		expected string
	}{
		{"h.0.attn.bias", []int{1, 1, 2, 2}, ""},
		{"h.0.attn.c_attn.bias", []int{4}, "h.0.attn.c_attn.bias"},
	} {
		name := findOmittedBias(filepath.Join(adapterDirectory, "model.safetensors"), createModel(test.name, test.shape))
		if name != test.expected {
			t.Errorf("base tensor %q of shape %v: omitted bias %q, expected %q", test.name, test.shape, name, test.expected)
		}
	}
}

func FuzzShardIndexAndHeaders(f *testing.F) {
	f.Add(`{"weight_map": {"a": "model-1.safetensors"}}`, `{"model.layer.bias": {"shape": [4]}}`, `{"base.layer.lora_A.weight": {}}`)
	f.Add(`{"weight_map": {"a": "../outside"}}`, `{"__metadata__": {"shape": "text"}}`, `null`)
	f.Fuzz(func(t *testing.T, index, baseHeader, adapterHeader string) {
		const lengthField = "12345678"
		directory := createDirectory(t, map[string]string{
			shardIndexName: index, "model-00001-of-00002.safetensors": lengthField + baseHeader, "adapter": lengthField + adapterHeader,
		})
		if names, _ := listWeightFiles(directory); slices.ContainsFunc(names, func(name string) bool { return !filepath.IsLocal(name) }) {
			t.Fatalf("the weight files are %q, expected names within the directory", names)
		}
		if name := findOmittedBias(filepath.Join(directory, "adapter"), directory); name != "" && !strings.HasSuffix(name, ".bias") {
			t.Fatalf("the omitted tensor is %q, expected a bias", name)
		}
	})
}
