package safetensors

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// UpdateMetadata is what a trainer reports with a pseudo-gradient. Zero fields are omitted.
type UpdateMetadata struct {
	// StepCount is the number of its optimizer steps.
	StepCount int
	// Scores becomes codec.Trailer.Scores.
	Scores []byte
	// Report goes into the header that the node signs.
	Report certificate.Report
}

// EncodeHeader returns the length field and the header of a float32 safetensors
// file whose data section is the parameter vector.
func EncodeHeader(tensors []genesis.Tensor, metadata UpdateMetadata) []byte {
	return encodeHeader(tensors, "F32", 4, metadata)
}

// EncodeBfloat16Header is EncodeHeader for a vector of bfloat16 values, without metadata.
func EncodeBfloat16Header(tensors []genesis.Tensor) []byte {
	return encodeHeader(tensors, "BF16", 2, UpdateMetadata{})
}

func encodeHeader(tensors []genesis.Tensor, dataType string, valueBytes int64, metadata UpdateMetadata) []byte {
	header, declared := fileHeader{}, declarations{}
	var position int64
	for _, tensor := range tensors {
		if declared[tensor.Name] = tensor; !tensor.HasValues() {
			continue
		}
		end := position + valueBytes*int64(tensor.ElementCount())
		header[tensor.Name] = tensorInfo{DType: dataType, Shape: tensor.Shape, DataOffsets: [2]int64{position, end}}
		position = end
	}
	return header.encode(declared, metadata)
}

// Write writes a parameter vector as float32 safetensors.
func Write(writer io.Writer, tensors []genesis.Tensor, values []float32) error {
	return WriteUpdate(writer, tensors, values, UpdateMetadata{})
}

// WriteUpdate is Write for a pseudo-gradient.
func WriteUpdate(writer io.Writer, tensors []genesis.Tensor, values []float32, metadata UpdateMetadata) error {
	if count := (genesis.Model{Tensors: tensors}).ParameterCount(); len(values) != count {
		return fmt.Errorf("parameter vector has %d values, the tensors have %d", len(values), count)
	}
	if _, err := writer.Write(EncodeHeader(tensors, metadata)); err != nil {
		return err
	}
	encoded := make([]byte, 4*streamValues)
	for chunk := range slices.Chunk(values, streamValues) {
		for index, value := range chunk {
			binary.LittleEndian.PutUint32(encoded[4*index:], math.Float32bits(value))
		}
		if _, err := writer.Write(encoded[:4*len(chunk)]); err != nil {
			return err
		}
	}
	return nil
}
