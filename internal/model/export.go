package model

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/signing"
)

// CertifiedModel is what a checkpoint file must hold. Its methods read the file once, and their output is invalid if they fail.
type CertifiedModel struct {
	Tensors []genesis.Tensor
	Hash    signing.Hash
}

// CopyCheckpointFile copies file to output.
func (c CertifiedModel) CopyCheckpointFile(output io.Writer, file io.Reader) error {
	file = io.TeeReader(file, output)
	description, err := c.readDescription(file)
	if err != nil {
		return err
	}
	return verifyCheckpoint(file, description)
}

// CopyWeights writes the weights in file to output, as NewWeightsFile encodes them. The model hash also covers the momentum, so
// weights alone cannot be verified.
func (c CertifiedModel) CopyWeights(output io.Writer, file io.Reader) error {
	description, err := c.readDescription(file)
	if err != nil {
		return err
	}
	count, header := genesis.Model{Tensors: c.Tensors}.ParameterCount(), make([]byte, checkpointHeaderSize)
	if _, err := io.ReadFull(file, header); err != nil {
		return fmt.Errorf("read the checkpoint's header: %w", err)
	}
	if bytes.HasPrefix(header, makeCheckpointPrefix(1, count)) {
		return copyVersion1Weights(output, io.MultiReader(bytes.NewReader(header), file), description)
	}
	if _, err := output.Write(safetensors.EncodeHeader(c.Tensors, safetensors.UpdateMetadata{})); err != nil {
		return err
	}
	weights := io.TeeReader(io.LimitReader(file, 4*int64(count)), output)
	return verifyCheckpoint(io.MultiReader(bytes.NewReader(header), weights, file), description)
}

func (c CertifiedModel) readDescription(file io.Reader) (checkpointDescription, error) {
	description, err := readDescription(file)
	switch {
	case err != nil:
	case description.ModelHash != c.Hash:
		err = fmt.Errorf("the checkpoint has model hash %s, but %s is certified", description.ModelHash, c.Hash)
	case !reflect.DeepEqual(description.Tensors, c.Tensors):
		err = errors.New("the checkpoint describes other tensors than the genesis file")
	}
	return description, err
}

// verifyCheckpoint accepts any values that have the hash in description, since a diverged model can be certified.
func verifyCheckpoint(checkpoint io.Reader, description checkpointDescription) error {
	_, err := ImportOptions{ProtocolVersion: genesis.ProtocolVersion, acceptsAnyValue: true}.importCheckpoint(checkpoint, description)
	return err
}

func copyVersion1Weights(output io.Writer, checkpoint io.Reader, description checkpointDescription) error {
	var data bytes.Buffer
	if err := verifyCheckpoint(io.TeeReader(checkpoint, &data), description); err != nil {
		return err
	}
	weights, err := NewWeightsFile(description.Tensors, io.NewSectionReader(bytes.NewReader(data.Bytes()), 0, int64(data.Len())))
	if err == nil {
		_, err = io.Copy(output, weights)
	}
	return err
}
