package matrix

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

func TestServerDecidesAndAppliesARound(t *testing.T) {
	recipe, directory := trainer.Recipe{Kind: trainer.KindSynthetic, Seed: 1, ParameterCount: 4096}, t.TempDir()
	writeVector := func(name string, values []float32) string {
		var encoded bytes.Buffer
		path := filepath.Join(directory, name)
		if safetensors.Write(&encoded, recipe.ListTensors(), values) != nil || os.WriteFile(path, encoded.Bytes(), 0o600) != nil {
			t.Fatalf("could not write %s", path)
		}
		return path
	}
	modelPath, updatePaths := writeVector("model", recipe.BuildInitialWeights()), []string{"", writeVector("zero", make([]float32, 4096))}
	for lab := range genesis.Participant(3) {
		update, _ := trainer.NewSyntheticProducer(recipe, lab)(t.Context(), trainer.Task{Round: 1})
		updatePaths = append(updatePaths, writeVector(fmt.Sprint(lab), update))
	}
	round, _ := json.Marshal(roundRequest{Updates: updatePaths})
	requests := fmt.Sprintf(`{"model_path": %q, "labs": 5, "attack": "none", "audit": "full"} %s`, modelPath, round)
	var replies bytes.Buffer
	if err := Serve(t.Context(), strings.NewReader(requests), &replies); err != nil {
		t.Fatal(err)
	}
	if reply := replies.String(); strings.Count(reply, `"accepted":true`) != 3 || !strings.Contains(reply, `"norm_too_small":5`) {
		t.Errorf("the reply is %s, expected 3 accepted updates and 5 refusals of the zero one", reply)
	}
	if _, weights, err := readVector(modelPath, nil); err != nil || slices.Max(weights) == 0 {
		t.Errorf("the model did not move, and reading it gave %v", err)
	}
}
