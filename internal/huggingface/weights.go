package huggingface

import (
	"cmp"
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

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

// layerTensorPattern matches a tensor of a numbered layer or of a multi-token prediction module. It may be a copy of
// the embedding that training leaves behind.
var layerTensorPattern = regexp.MustCompile(`\.\d+\.|(^|\.)mtp[._]`)

// embeddingPattern matches the names that Transformers ties. Other tensors may only start with equal values.
var embeddingPattern = regexp.MustCompile(`(^|\.)((lm_head|embed_(tokens|in|out)|wte|(word_)?embeddings|shared)\.weight|predictions\.(decoder\.)?(weight|bias))$`)

// OpenModel is safetensors.OpenFiles with the tied embeddings as aliases. A network would advance their copies independently.
// It keeps the copies in networkTensors, since a network that an earlier release founded has them.
func OpenModel(paths []string, networkTensors []genesis.Tensor) (*safetensors.Files, error) {
	files, err := safetensors.OpenFiles(paths...)
	if err != nil {
		return nil, err
	}
	config := readConfigBeside(paths[0], "config.json")
	isTied := func(name string, shape []int) bool { return isTiedEmbedding(config, name, shape) }
	if err := cmp.Or(files.TieCopies(isTied, networkTensors), tieOmittedHead(files, config)); err != nil {
		files.Close()
		return nil, err
	}
	return files, nil
}

var causalModelPattern = regexp.MustCompile(`^\[\w+(ForCausalLM|LMHeadModel)\]$`)

// tieOmittedHead declares the tied output layer that save_pretrained has omitted, unless custom code may name it otherwise.
func tieOmittedHead(files *safetensors.Files, config map[string]any) error {
	if !causalModelPattern.MatchString(fmt.Sprint(config["architectures"])) || config["auto_map"] != nil || config["tie_word_embeddings"] == false {
		return nil
	}
	// With other names of the embedding, as in GPT-NeoX, that of the output layer depends on the version of Transformers.
	const head = "lm_head.weight"
	for _, embedding := range []string{"model.embed_tokens.weight", "transformer.wte.weight"} {
		if files.HasTensor(embedding) && !files.HasTensor(head) {
			return files.DeclareAlias(head, embedding)
		}
	}
	return nil
}

// CheckTrainable returns an error if the weights at path are not the parameters that a lab would train, or if
// each lab would train them on another base model.
func CheckTrainable(path string) error {
	if name, err := safetensors.FindWeightFile(path); err == nil {
		path = filepath.Join(path, name)
	}
	config := readConfigBeside(path, "adapter_config.json")
	if filepath.Base(path) != "adapter_model.safetensors" {
		return nil
	}
	if initialization, _ := config["init_lora_weights"].(string); strings.HasPrefix(initialization, "pissa_niter_") {
		return fmt.Errorf(`%s has init_lora_weights %q, whose randomized SVD gives each lab another base model; create the adapter with "pissa"`, path, initialization)
	}
	if config["peft_type"] == "P_TUNING" || config["prefix_projection"] == true {
		return fmt.Errorf("%s holds the output of the adapter's prompt encoder instead of its parameters; write those with jinhollow.save_model", path)
	}
	if config["save_only_topk_weights"] == true {
		return fmt.Errorf("%s holds only the largest of the adapter's logits; create the adapter without save_only_topk_weights", path)
	}
	if bias, _ := config["bias"].(string); bias != "" && bias != "none" {
		const remedy = `create the adapter with bias "none", or a LoRA adapter with "all"`
		baseName, _ := config[baseModelKey].(string)
		baseDirectory := findBaseDirectory(baseName)
		if name := findOmittedBias(path, baseDirectory); name != "" {
			return fmt.Errorf("%s lacks tensor %q, which bias %q trains but PEFT does not save; %s", path, name, bias, remedy)
		}
		peftType, _ := config["peft_type"].(string)
		if savesBiases := bias == "all" && slices.Contains([]string{"LORA", "ADALORA", "BOFT"}, peftType); baseDirectory == "" && !savesBiases {
			return fmt.Errorf("%s has bias %q, whose trained biases PEFT does not save, and base model %q, which may have some, has no local safetensors files; download it, or %s", path, bias, baseName, remedy)
		}
	}
	return nil
}

// findBaseDirectory returns a directory with the weights of name, a path or a repository in the Hub's local cache, or "".
func findBaseDirectory(name string) string {
	homeDirectory, _ := os.UserHomeDir()
	cacheHome := cmp.Or(os.Getenv("XDG_CACHE_HOME"), filepath.Join(homeDirectory, ".cache"))
	hubHome := cmp.Or(os.Getenv("HF_HOME"), filepath.Join(cacheHome, "huggingface"))
	hubCache := cmp.Or(os.Getenv("HF_HUB_CACHE"), filepath.Join(hubHome, "hub"))
	snapshots, _ := filepath.Glob(filepath.Join(hubCache, "models--"+strings.ReplaceAll(name, "/", "--"), "snapshots", "*"))
	for _, directory := range append([]string{name}, snapshots...) {
		entries, _ := os.ReadDir(directory)
		if slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return weightPattern.MatchString(entry.Name()) }) {
			return directory
		}
	}
	return ""
}

// findOmittedBias returns the name of an adapted module's bias that the base model has and the adapter lacks, or "".
func findOmittedBias(adapterPath, baseDirectory string) string {
	adapterNames := "." + strings.Join(slices.Collect(maps.Keys(readHeader(adapterPath))), "\n.")
	entries, _ := os.ReadDir(baseDirectory)
	for _, entry := range entries {
		if !weightPattern.MatchString(entry.Name()) {
			continue
		}
		header := readHeader(filepath.Join(baseDirectory, entry.Name()))
		for _, name := range slices.Sorted(maps.Keys(header)) {
			if shape, _ := header[name].Shape.([]any); len(shape) != 1 { // A causal mask, such as GPT-2's attn.bias, has rank 4.
				continue
			}
			module, isBias := strings.CutSuffix(name, ".bias")
			if strings.Count(module, ".") > 1 { // A model without a head lacks the first component.
				_, module, _ = strings.Cut(module, ".")
			}
			hasTensor := func(prefix string) bool { return strings.Contains(adapterNames, "."+module+"."+prefix) }
			if isBias && hasTensor("") && !hasTensor("bias") && !hasTensor("base_layer.bias") {
				return name
			}
		}
	}
	return ""
}

// headerEntry describes a tensor, or is __metadata__, whose values are strings.
type headerEntry struct{ Shape any }

// readHeader returns the entries of a safetensors header, or nil if path has no valid one.
func readHeader(path string) map[string]headerEntry {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	var header map[string]headerEntry
	if json.NewDecoder(io.NewSectionReader(file, 8, safetensors.MaxHeaderSize)).Decode(&header) != nil {
		return nil
	}
	return header
}

// readConfigBeside reads a configuration of the directory that is or contains path. It returns nil if there is no valid one.
func readConfigBeside(path, name string) map[string]any {
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		path = filepath.Dir(path)
	}
	config, _ := readConfig(filepath.Join(path, name))
	return config
}

// isTiedEmbedding reports whether config ties the tensor to those of equal content.
func isTiedEmbedding(config map[string]any, name string, shape []int) bool {
	textConfig, _ := config["text_config"].(map[string]any)
	getValue := func(key string) any {
		if value, found := config[key]; found {
			return value
		}
		return textConfig[key]
	}
	if len(shape) == 0 || getValue("vocab_size") != json.Number(strconv.Itoa(shape[0])) || layerTensorPattern.MatchString(name) {
		return false
	}
	// The two halves of a composite model each have their own embedding, even if they start from one checkpoint.
	if config["decoder"] != nil || getValue("share_encoder_decoder_embeddings") == false || !embeddingPattern.MatchString(name) {
		return false
	}
	// Transformers 4 omits the key if it is true. An encoder and a decoder share their embedding in any case.
	return getValue("tie_word_embeddings") != false || (getValue("is_encoder_decoder") == true && !strings.Contains(name, "lm_head"))
}
