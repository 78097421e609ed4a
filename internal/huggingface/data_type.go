package huggingface

import (
	"bytes"
	"regexp"
	"slices"
)

var (
	// dataTypeKeys are those of Transformers 5 and 4.
	dataTypeKeys = []string{"dtype", "torch_dtype"}
	// narrowDataTypePattern also matches in the configurations of a composite model's parts.
	narrowDataTypePattern = regexp.MustCompile(`("(?:torch_)?dtype"\s*:\s*)(?:"(?:b?float16|float8_\w+)"|null)`)
)

// DeclareFloat32 returns the text of a config.json with which from_pretrained loads float32 weights without rounding.
// It edits the text, because decoding would reorder the keys.
func DeclareFloat32(text []byte) []byte {
	text = narrowDataTypePattern.ReplaceAll(text, []byte(`$1"float32"`))
	config, err := decodeConfig(text)
	if err != nil || config == nil || slices.ContainsFunc(dataTypeKeys, func(key string) bool { return config[key] != nil }) {
		return text
	}
	// Without the key Transformers takes the type of the first tensor, which may be an untrained one from the template.
	declaration := `{"dtype": "float32"`
	if len(config) > 0 {
		declaration += ","
	}
	return bytes.Replace(text, []byte("{"), []byte(declaration), 1)
}

func deleteDataTypes(config map[string]any) {
	for key, value := range config {
		if part, isObject := value.(map[string]any); isObject {
			deleteDataTypes(part)
		} else if slices.Contains(dataTypeKeys, key) {
			delete(config, key)
		}
	}
}
