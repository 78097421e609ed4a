package model

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/signing"
)

// A checkpoint file is a State with the names of its tensors, so that it can
// found a run. Integers are little-endian.
//
//	| "JHCP" | version u32 | description length u32 | description (JSON) | checkpoint |
const (
	checkpointFileMagic      = safetensors.CheckpointFileMagic + "\x01\x00\x00\x00"
	checkpointFilePrefix     = len(checkpointFileMagic) + 4
	maxCheckpointDescription = safetensors.MaxHeaderSize
)

type checkpointDescription struct {
	ModelHash signing.Hash     `json:"model_hash"`
	Tensors   []genesis.Tensor `json:"tensors"`
}

// WriteCheckpointFile writes checkpoint, the encoding of a State whose parameter vector consists of tensors.
func WriteCheckpointFile(writer io.Writer, tensors []genesis.Tensor, modelHash signing.Hash, checkpoint io.Reader) error {
	description, err := json.Marshal(checkpointDescription{ModelHash: modelHash, Tensors: tensors})
	if err != nil {
		return err
	}
	prefix := binary.LittleEndian.AppendUint32([]byte(checkpointFileMagic), uint32(len(description)))
	if _, err := writer.Write(append(prefix, description...)); err != nil {
		return err
	}
	_, err = io.CopyBuffer(writer, checkpoint, make([]byte, CheckpointChunkSize))
	return err
}

// ReadInitialState reads the model of round 0 of a genesis file with the given
// protocol version from safetensors, with zero momentum, or from a checkpoint file.
// For safetensors, tensors is as in safetensors.Read. It returns the tensors that it used.
func ReadInitialState(reader io.Reader, version int, tensors []genesis.Tensor) ([]genesis.Tensor, *State, error) {
	buffered := bufio.NewReader(reader)
	prefix, _ := buffered.Peek(checkpointFilePrefix)
	if len(prefix) == checkpointFilePrefix && bytes.HasPrefix(prefix, []byte(checkpointFileMagic)) {
		tensors, state, err := ReadCheckpointFile(buffered, version)
		if err == nil && version > state.version && !genesis.RuleInitialFormat.AppliesTo(version) {
			state.migrate()
		}
		return tensors, state, err
	}
	if version > 1 && version <= genesis.ProtocolVersion {
		var state *State
		tensors, err := safetensors.ReadInto(buffered, tensors, func(tensors []genesis.Tensor) func(int, []float32) {
			state = allocateState(genesis.GetFormatVersion(version), codec.NewLayout(tensors, 1))
			return state.setWeights
		})
		return tensors, state, err
	}
	tensors, weights, err := safetensors.Read(buffered, tensors)
	if err != nil {
		return nil, nil, err
	}
	state, err := NewState(version, tensors, weights)
	return tensors, state, err
}

func readDescriptionLength(reader io.Reader) (uint32, error) {
	var prefix [checkpointFilePrefix]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return 0, fmt.Errorf("read the start of the checkpoint file: %w", err)
	}
	if !bytes.HasPrefix(prefix[:], []byte(checkpointFileMagic)) {
		return 0, errors.New("not a checkpoint file, such as model export --checkpoint writes")
	}
	return binary.LittleEndian.Uint32(prefix[len(checkpointFileMagic):]), nil
}

// SkipCheckpointDescription advances reader from the start of a checkpoint file to its checkpoint.
func SkipCheckpointDescription(reader io.Reader) error {
	length, err := readDescriptionLength(reader)
	if err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, reader, int64(length)); err != nil {
		return fmt.Errorf("checkpoint file description of %d bytes: %w", length, err)
	}
	return nil
}

// ReadCheckpointFile reads what WriteCheckpointFile wrote, under a protocol version up to version.
func ReadCheckpointFile(reader io.Reader, version int) ([]genesis.Tensor, *State, error) {
	length, err := readDescriptionLength(reader)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(reader, int64(min(length, maxCheckpointDescription))))
	var description checkpointDescription
	if err == nil {
		err = json.Unmarshal(encoded, &description)
	}
	shape := genesis.Model{Tensors: description.Tensors}
	if err == nil {
		err = shape.Validate()
	}
	if err != nil {
		return nil, nil, fmt.Errorf("checkpoint file description of %d bytes: %w", length, err)
	}
	// Memory grows with the input, not with the size that the description claims. Version 1 is the larger layout.
	checkpoint, err := io.ReadAll(io.LimitReader(reader, newCheckpointBlob(1, shape.ParameterCount()).Size+1))
	if err != nil {
		return nil, nil, err
	}
	state, err := LoadCheckpoint(checkpoint, description.Tensors)
	if err == nil {
		err = validateInitialState(state, description.ModelHash, version)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("checkpoint file: %w", err)
	}
	return description.Tensors, state, nil
}

// validateInitialState refuses values from which a step could compute NaN, whose bits depend on the CPU.
func validateInitialState(state *State, expectedHash signing.Hash, version int) error {
	if state.GetHash() != expectedHash {
		return errors.New("the contents do not have the recorded model_hash")
	}
	if state.version > version {
		return fmt.Errorf("format version is %d, expected at most protocol_version %d", state.version, version)
	}
	if state.version == 1 {
		return nil
	}
	const maxMomentum = 1 << 21
	weights, momenta := state.getSection(weightsSection), state.getSection(momentumSection)
	for index := range state.GetParameterCount() {
		weight, momentum := getFloat32(weights, index), getFloat32(momenta, index)
		if isValid := codec.IsFinite(weight) && max(momentum, -momentum) < maxMomentum; !isValid {
			return fmt.Errorf("parameter %d has weight %v and momentum %v, expected a finite weight and a momentum below %d in magnitude",
				index, weight, momentum, maxMomentum)
		}
	}
	return nil
}

// ExportWeights writes the weights in checkpoint, the encoding of a State, as float32 safetensors.
func ExportWeights(writer io.Writer, tensors []genesis.Tensor, checkpoint io.Reader) error {
	header, count := make([]byte, checkpointHeaderSize), genesis.Model{Tensors: tensors}.ParameterCount()
	if _, err := io.ReadFull(checkpoint, header); err != nil {
		return err
	}
	if bytes.HasPrefix(header, makeCheckpointPrefix(1, count)) {
		data, err := io.ReadAll(io.MultiReader(bytes.NewReader(header), checkpoint))
		if err != nil {
			return err
		}
		state, err := LoadCheckpoint(data, tensors)
		if err != nil {
			return err
		}
		return safetensors.Write(writer, tensors, state.GetWeights())
	}
	if _, err := writer.Write(safetensors.EncodeHeader(tensors, safetensors.UpdateMetadata{})); err != nil {
		return err
	}
	_, err := io.CopyBuffer(writer, io.LimitReader(checkpoint, 4*int64(count)), make([]byte, CheckpointChunkSize))
	return err
}
