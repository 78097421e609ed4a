package matrix

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

// startRequest is the first request to Serve.
type startRequest struct {
	networkOptions
	// ModelPath names the initial model as safetensors. Each round overwrites it with the next model.
	ModelPath string `json:"model_path"`
	// SettingsText holds genesis settings as TOML.
	SettingsText     string `json:"settings"`
	Attack           string `json:"attack"`
	FirstAttackRound uint64 `json:"first_attack_round"`
}

// roundRequest holds the paths of one round's safetensors files. A file that is absent has the path "".
type roundRequest struct {
	// Updates and Gradients are indexed by lab. A gradient is that of the round's first step. With fragments, an update holds the
	// round's change of the whole model, and the server overwrites it with the weights from which its lab trains on.
	Updates   []string `json:"updates"`
	Gradients []string `json:"gradients"`
	// Direction is that of the attack, if it needs attack.Directions.
	Direction string `json:"direction"`
}

// fileDirections implements attack.Directions with the last roundRequest.Direction.
type fileDirections struct{ values []float32 }

func (d *fileDirections) FindGradient(trainer.Task) []float32 { return slices.Clone(d.values) }

func (d *fileDirections) FindSharpDirection(trainer.Task) []float32 { return slices.Clone(d.values) }

// Serve runs one network for trainers in another process, until requests ends. Requests and replies are
// JSON values, one per line. After the startRequest, each request is a roundRequest.
// The reply has one outcome per lab.
func Serve(ctx context.Context, requests io.Reader, replies io.Writer) error {
	decoder, encoder := json.NewDecoder(requests), json.NewEncoder(replies)
	decoder.DisallowUnknownFields()
	var start startRequest
	if err := decoder.Decode(&start); err != nil {
		return fmt.Errorf("decode the first request: %w", err)
	}
	directions := &fileDirections{}
	start.Directions = directions
	r, err := start.startRun()
	if err != nil {
		return err
	}
	for {
		var request roundRequest
		if err := decoder.Decode(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("decode the request of round %d: %w", r.round+1, err)
		}
		if directions.values, err = r.readOptionalVector(request.Direction); err != nil {
			return err
		}
		outcomes, err := r.runFiles(ctx, request, start.ModelPath)
		if err != nil {
			return err
		}
		if err := encoder.Encode(outcomes); err != nil {
			return err
		}
	}
}

func (s startRequest) startRun() (_ *run, err error) {
	options := Options{
		LabCount: s.LabCount, FullNodeCount: s.FullNodeCount, AttackerShare: float64(s.AttackerCount) / float64(s.LabCount), RoundCount: 1,
		IsWeighted: s.LabWeights != nil, Overstatement: 1,
	}
	isInvalid := func(weight int) bool { return weight < 1 || weight > genesis.MaxWeight }
	if options.IsWeighted && (len(s.LabWeights) != s.LabCount || slices.ContainsFunc(s.LabWeights, isInvalid)) {
		return nil, fmt.Errorf("lab_weights is %v, expected %d weights from 1 to %d", s.LabWeights, s.LabCount, genesis.MaxWeight)
	}
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if s.Tensors, s.Weights, err = readVector(s.ModelPath, nil); err != nil {
		return nil, err
	}
	if err := genesis.DecodeTOML([]byte(s.SettingsText), &s.Settings); err != nil {
		return nil, fmt.Errorf("decode the settings: %w", err)
	}
	return newRun(s.networkOptions, s.Attack, s.FirstAttackRound)
}

func (r *run) readOptionalVector(path string) (values []float32, err error) {
	if path != "" {
		_, values, err = readVector(path, r.options.Tensors)
	}
	return values, err
}

func (r *run) runFiles(ctx context.Context, request roundRequest, modelPath string) (outcomes []outcome, err error) {
	if len(request.Updates) != r.options.LabCount || len(request.Gradients) > r.options.LabCount {
		return nil, fmt.Errorf("round %d has %d updates and %d gradients, expected %d", r.round+1, len(request.Updates), len(request.Gradients), r.options.LabCount)
	}
	updates := make([][]float32, len(request.Updates))
	for lab, path := range request.Updates {
		if updates[lab], err = r.readOptionalVector(path); err != nil {
			return nil, err
		}
	}
	for lab, path := range request.Gradients {
		gradient, err := r.readOptionalVector(path)
		if err != nil {
			return nil, err
		}
		r.recordGradient(lab, gradient)
	}
	if outcomes, err = r.runRound(ctx, updates); err != nil {
		return nil, err
	}
	for lab, path := range request.Updates {
		if path != "" && len(r.fragments) > 1 {
			err = errors.Join(err, r.writeVector(path, r.getLocalWeights(lab)))
		}
	}
	return outcomes, errors.Join(err, r.writeVector(modelPath, r.getWeights()))
}

func (r *run) writeVector(path string, values []float32) error {
	var encoded bytes.Buffer
	if err := safetensors.Write(&encoded, r.options.Tensors, values); err != nil {
		return err
	}
	return os.WriteFile(path, encoded.Bytes(), 0o600)
}

func readVector(path string, tensors []genesis.Tensor) ([]genesis.Tensor, []float32, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	return safetensors.Read(file, tensors)
}
