package model

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// makeHeader returns the length field and the header of a float32 safetensors
// file whose data section is the parameter vector.
func makeHeader(tensors []genesis.Tensor, stepCount int) []byte {
	header := safetensorsHeader{}
	var position int64
	for _, tensor := range tensors {
		end := position + 4*int64(tensor.ElementCount())
		header[tensor.Name] = tensorInfo{DType: "F32", Shape: tensor.Shape, DataOffsets: [2]int64{position, end}, kind: tensor.Kind}
		position = end
	}
	return header.encode(stepCount)
}

// WriteSafetensors writes a parameter vector as float32 safetensors.
func WriteSafetensors(writer io.Writer, tensors []genesis.Tensor, values []float32) error {
	return WriteUpdate(writer, tensors, values, 0)
}

// WriteUpdate is WriteSafetensors for a pseudo-gradient of stepCount optimizer steps. A stepCount of 0 is omitted.
func WriteUpdate(writer io.Writer, tensors []genesis.Tensor, values []float32, stepCount int) error {
	if count := (genesis.Model{Tensors: tensors}).ParameterCount(); len(values) != count {
		return fmt.Errorf("parameter vector has %d values, the tensors have %d", len(values), count)
	}
	if _, err := writer.Write(makeHeader(tensors, stepCount)); err != nil {
		return err
	}
	encoded := make([]byte, 4*streamValues)
	for chunk := range slices.Chunk(values, streamValues) {
		for index, value := range chunk {
			putFloat32(encoded, index, value)
		}
		if _, err := writer.Write(encoded[:4*len(chunk)]); err != nil {
			return err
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
		return WriteSafetensors(writer, tensors, state.GetWeights())
	}
	if _, err := writer.Write(makeHeader(tensors, 0)); err != nil {
		return err
	}
	_, err := io.CopyBuffer(writer, io.LimitReader(checkpoint, 4*int64(count)), make([]byte, CheckpointChunkSize))
	return err
}
