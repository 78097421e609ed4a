package model

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/signing"
)

// A checkpoint file is the whole model as one State with the names of its tensors, so that it can found a run with any
// fragment_count. Only its model_hash depends on the fragments. Integers are little-endian.
//
//	| "JHCP" | version u32 | description length u32 | description (JSON) | checkpoint |
const (
	checkpointFileMagic      = safetensors.CheckpointFileMagic + "\x01\x00\x00\x00"
	checkpointFilePrefix     = len(checkpointFileMagic) + 4
	maxCheckpointDescription = safetensors.MaxHeaderSize
)

type checkpointDescription struct {
	ModelHash signing.Hash `json:"model_hash"`
	// FragmentCount is omitted if it is 1.
	FragmentCount int              `json:"fragment_count,omitempty"`
	Tensors       []genesis.Tensor `json:"tensors"`
}

// NewCheckpointFile returns the file of checkpoint, the result of JoinFragments for a model that consists of tensors.
func NewCheckpointFile(tensors []genesis.Tensor, hashes genesis.FragmentHashes, checkpoint *io.SectionReader) (*io.SectionReader, error) {
	description, err := json.Marshal(checkpointDescription{ModelHash: hashes.ModelHash(), FragmentCount: hashes.Listed().Len(), Tensors: tensors})
	prefix := binary.LittleEndian.AppendUint32([]byte(checkpointFileMagic), uint32(len(description)))
	return prependBytes(append(prefix, description...), checkpoint), err
}

// readDescription advances reader from the start of a checkpoint file to its checkpoint. The result has a FragmentCount.
func readDescription(reader io.Reader) (description checkpointDescription, _ error) {
	var prefix [checkpointFilePrefix]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return description, fmt.Errorf("read the start of the checkpoint file: %w", err)
	}
	if !bytes.HasPrefix(prefix[:], []byte(checkpointFileMagic)) {
		return description, errors.New("not a checkpoint file, such as model export --checkpoint writes")
	}
	length := binary.LittleEndian.Uint32(prefix[len(checkpointFileMagic):])
	encoded, err := io.ReadAll(io.LimitReader(reader, int64(min(length, maxCheckpointDescription))))
	if err == nil {
		description.FragmentCount = 1
		err = json.Unmarshal(encoded, &description)
	}
	if err == nil {
		err = checkPartition(description.Tensors, description.FragmentCount)
	}
	if err != nil {
		return description, fmt.Errorf("checkpoint file description of %d bytes: %w", length, err)
	}
	return description, nil
}

// NewWeightsFile returns the weights in checkpoint, the encoding of a State, as float32 safetensors. It converts format version 1 in memory.
func NewWeightsFile(tensors []genesis.Tensor, checkpoint *io.SectionReader) (*io.SectionReader, error) {
	count := genesis.Model{Tensors: tensors}.ParameterCount()
	if checkpoint.Size() != newCheckpointBlob(2, count).Size {
		data := make([]byte, checkpoint.Size())
		if err := readFullAt(checkpoint, data, 0); err != nil {
			return nil, err
		}
		state, err := LoadCheckpoint(data, tensors)
		if err != nil {
			return nil, err
		}
		state.migrate()
		checkpoint = state.NewReader()
	}
	return prependBytes(safetensors.EncodeHeader(tensors, safetensors.UpdateMetadata{}), io.NewSectionReader(checkpoint, checkpointHeaderSize, 4*int64(count))), nil
}
