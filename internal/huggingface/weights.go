package huggingface

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
)

// layerTensorPattern matches a tensor of a numbered layer or of a multi-token prediction module. It may be a copy of
// the embedding that training leaves behind.
var layerTensorPattern = regexp.MustCompile(`\.\d+\.|(^|\.)mtp[._]`)

// OpenModel is model.OpenFiles without the copies of tied embeddings, which a network would advance independently.
// It keeps the copies in networkTensors, since a network that an earlier release founded has them.
func OpenModel(paths []string, networkTensors []genesis.Tensor) (*model.Files, error) {
	files, err := model.OpenFiles(paths...)
	if err != nil {
		return nil, err
	}
	directory := paths[0]
	if info, err := os.Stat(directory); err == nil && !info.IsDir() {
		directory = filepath.Dir(directory)
	}
	// A file that is no Transformers configuration ties nothing.
	config, _ := readConfig(filepath.Join(directory, "config.json"))
	isTied := func(name string, shape []int) bool { return isTiedEmbedding(config, name, shape) }
	if err := files.OmitCopies(isTied, networkTensors); err != nil {
		files.Close()
		return nil, err
	}
	return files, nil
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
	// Transformers 4 omits the key if it is true. An encoder and a decoder share their embedding in any case.
	return getValue("tie_word_embeddings") != false || (getValue("is_encoder_decoder") == true && !strings.Contains(name, "lm_head"))
}
