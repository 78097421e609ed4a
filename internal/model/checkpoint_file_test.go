package model

import (
	"bytes"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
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
