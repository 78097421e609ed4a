package model

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// makeHeader returns the length field and the header of a float32 safetensors
// file whose data section is the parameter vector.
func makeHeader(tensors []genesis.Tensor) []byte {
	header := safetensorsHeader{}
	var position int64
	for _, tensor := range tensors {
		end := position + 4*int64(tensor.ElementCount())
		header[tensor.Name] = tensorInfo{DType: "F32", Shape: tensor.Shape, DataOffsets: [2]int64{position, end}, kind: tensor.Kind}
		position = end
	}
	return header.encode()
}

// WriteSafetensors writes a parameter vector as float32 safetensors.
func WriteSafetensors(writer io.Writer, tensors []genesis.Tensor, values []float32) error {
	if count := (genesis.Model{Tensors: tensors}).ParameterCount(); len(values) != count {
		return fmt.Errorf("parameter vector has %d values, the tensors have %d", len(values), count)
	}
	return writeValues(writer, tensors, func(offset, count int) ([]float32, error) { return values[offset : offset+count], nil })
}

// ExportWeights streams the weights of a checkpoint as float32 safetensors.
// checkpoint is a stored file, or bytes.NewReader(state.Checkpoint()).
func ExportWeights(writer io.Writer, tensors []genesis.Tensor, checkpoint io.ReaderAt) error {
	weightsOffset := computeSections(genesis.Model{Tensors: tensors}.ParameterCount()).weightsOffset
	shifts, encoded := make([]byte, streamValues/codec.BlockSize), make([]byte, 4*streamValues)
	values := make([]float32, streamValues)
	return writeValues(writer, tensors, func(offset, count int) ([]float32, error) {
		blockCount := (count + codec.BlockSize - 1) / codec.BlockSize
		// The momentum follows both ranges, so a complete read has no error.
		_, err := checkpoint.ReadAt(shifts[:blockCount], shiftsOffset+int64(offset/codec.BlockSize))
		if err == nil {
			_, err = checkpoint.ReadAt(encoded[:blockCount*blockBytes], weightsOffset+4*int64(offset))
		}
		if err != nil {
			return nil, fmt.Errorf("read checkpoint at parameter %d: %w", offset, err)
		}
		for block, shift := range shifts[:blockCount] {
			decodeFixedPoint((*[blockBytes]byte)(encoded[block*blockBytes:]), shift, fractionBits, (*[codec.BlockSize]float32)(values[block*codec.BlockSize:]))
		}
		return values[:count], nil
	})
}

func writeValues(writer io.Writer, tensors []genesis.Tensor, getRange func(offset, count int) ([]float32, error)) error {
	if _, err := writer.Write(makeHeader(tensors)); err != nil {
		return err
	}
	parameterCount := genesis.Model{Tensors: tensors}.ParameterCount()
	encoded := make([]byte, 4*streamValues)
	for offset := 0; offset < parameterCount; offset += streamValues {
		values, err := getRange(offset, min(streamValues, parameterCount-offset))
		if err != nil {
			return err
		}
		for index, value := range values {
			binary.LittleEndian.PutUint32(encoded[4*index:4*index+4], math.Float32bits(value))
		}
		if _, err := writer.Write(encoded[:4*len(values)]); err != nil {
			return err
		}
	}
	return nil
}
