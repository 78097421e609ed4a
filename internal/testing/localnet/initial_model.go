package localnet

import (
	"bytes"
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/huggingface"
	"github.com/jinhollow/jinhollow/internal/input"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/worker"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

// initialModel is what the genesis file commits to. A model file and a synthetic model are streamed.
type initialModel struct {
	genesis.Model
	recipe []byte
	// newReader returns the weights as safetensors, until release.
	newReader func() io.Reader
	files     *safetensors.Files
	// weights is nil if the model is too large for the recomputation.
	weights []float32
}

// buildInitialModel needs a call of release, also after an error.
func buildInitialModel(s *scenario.Scenario) (initial initialModel, err error) {
	if err := initial.openWeights(s); err != nil {
		return initial, err
	}
	if s.Model.Recipe != "" {
		if initial.recipe, err = input.ReadFile(s.Model.Recipe, genesis.MaxRecipeBytes); err != nil {
			return initial, err
		}
	}
	options := model.NewImportOptions(s.Genesis)
	options.Tensors = initial.Tensors // A recipe's are not in the order of their names.
	imported, err := model.ImportInitialModel(initial.newReader(), options)
	if err == nil {
		initial.Model, err = imported.Describe(s.Genesis.ProtocolVersion, initial.recipe)
	}
	if err == nil && initial.ParameterCount() <= recomputedParameterLimit {
		_, initial.weights, err = safetensors.Read(initial.newReader(), initial.Tensors)
	}
	if err != nil && initial.files != nil {
		err = fmt.Errorf("model.file %s: %w", s.Model.InitialModel, err)
	}
	return initial, err
}

func (m *initialModel) openWeights(s *scenario.Scenario) (err error) {
	if s.Model.InitialModel != "" {
		if m.files, err = huggingface.OpenModel([]string{s.Model.InitialModel}, nil); err != nil {
			return fmt.Errorf("model.file: %w", err)
		}
		m.newReader = m.files.NewReader
		return nil
	}
	recipe := worker.BuildRecipe(s)
	if err := recipe.Validate(); err != nil {
		return err
	}
	if m.Tensors, m.recipe = recipe.ListTensors(), recipe.Encode(); recipe.Kind == trainer.KindSynthetic {
		header := safetensors.EncodeHeader(m.Tensors, safetensors.UpdateMetadata{})
		m.newReader = func() io.Reader {
			return io.MultiReader(bytes.NewReader(header), io.LimitReader(zeroReader{}, 4*int64(recipe.ParameterCount)))
		}
		return nil
	}
	var encoded bytes.Buffer
	m.newReader = func() io.Reader { return bytes.NewReader(encoded.Bytes()) }
	return safetensors.Write(&encoded, m.Tensors, recipe.BuildInitialWeights())
}

func (m *initialModel) release() {
	if m.newReader = nil; m.files != nil {
		m.files.Close()
	}
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}
