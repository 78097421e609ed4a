package model

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

func FuzzReadInitialState(f *testing.F) {
	tensors := []genesis.Tensor{{Name: "bias", Shape: []int{3}}}
	state, err := NewState(2, tensors, []float32{1, 2, 3})
	var file bytes.Buffer
	if err == nil {
		err = WriteCheckpointFile(&file, tensors, state.GetHash(), bytes.NewReader(state.GetCheckpoint()))
	}
	if err != nil {
		f.Fatal(err)
	}
	if _, read, err := ReadInitialState(bytes.NewReader(file.Bytes()), 2, nil); err != nil || read.GetHash() != state.GetHash() {
		f.Fatalf("the checkpoint file does not round-trip (error: %v)", err)
	}
	f.Add(file.Bytes())
	f.Add(file.Bytes()[:file.Len()-1])
	f.Add(append(bytes.Clone(file.Bytes()[:file.Len()-1]), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, read, err := ReadInitialState(bytes.NewReader(data), 2, nil)
		claimsHash := bytes.HasPrefix(data, []byte(checkpointFileMagic)) && bytes.Contains(data, []byte(state.GetHash().String()))
		if err == nil && claimsHash && read.GetHash() != state.GetHash() {
			t.Fatal("an altered checkpoint file is accepted")
		}
	})
}

func TestExportWeightsRoundTrips(t *testing.T) {
	tensors := []genesis.Tensor{{Name: "w", Shape: []int{70_001}}}
	weights := generateValues(rand.New(rand.NewPCG(2, 2)), 70_001, 0.02)
	weights[100], weights[70_000] = -1e4, 792.25
	for version := 1; version <= genesis.ProtocolVersion; version++ {
		state := must(NewState(version, tensors, weights))
		var file bytes.Buffer
		if err := ExportWeights(&file, tensors, bytes.NewReader(state.GetCheckpoint())); err != nil {
			t.Fatal(err)
		}
		_, exported, err := safetensors.Read(&file, tensors)
		if err != nil || !slices.Equal(exported, state.GetWeights()) || exported[100] != -1e4 || exported[70_000] != 792.25 {
			t.Fatalf("version %d: exported weights differ from State.Weights (error %v)", version, err)
		}
		if version > 1 && !slices.Equal(exported, weights) {
			t.Error("model 0 differs from the initial weights")
		}
	}
}
