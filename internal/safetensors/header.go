// Package safetensors reads and writes parameter vectors as safetensors files, in constant memory, and opens models that
// consist of several such files.
package safetensors

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
)

const (
	metadataKey = "__metadata__"
	// stepsKey is the metadata entry of an update that holds its number of optimizer steps.
	stepsKey = "steps"
	// scoresKey holds its codec.Trailer.Scores, in base64.
	scoresKey     = "scores"
	maxDimensions = 64
	// maxStoredElements keeps the sizes of a header's tensors from overflowing.
	maxStoredElements = 1 << 40
)

// fileHeader holds the tensors of a safetensors file by name.
type fileHeader map[string]tensorInfo

type tensorInfo struct {
	DType       string   `json:"dtype"`
	Shape       []int    `json:"shape"`
	DataOffsets [2]int64 `json:"data_offsets"`
}

func (t tensorInfo) getByteCount() int64 { return t.DataOffsets[1] - t.DataOffsets[0] }

// isFloat reports whether the tensor holds at least one floating-point value.
func (t tensorInfo) isFloat() bool { return dataTypes[t.DType].decode != nil && t.getByteCount() > 0 }

// readHeader returns the tensors and the metadata, and checks that the tensors' data is contiguous.
func readHeader(reader io.Reader, maxLength uint64) (_ fileHeader, metadata map[string]string, _ error) {
	var lengthField [8]byte
	if err := readPart(reader, lengthField[:], "the header length"); err != nil {
		return nil, nil, err
	}
	length := binary.LittleEndian.Uint64(lengthField[:])
	if length > maxLength {
		return nil, nil, newFormatError("header length is %d, expected at most %d; the input starts with %q",
			length, maxLength, lengthField)
	}
	encoded := make([]byte, length)
	if err := readPart(reader, encoded, "the header"); err != nil {
		return nil, nil, err
	}
	header, metadata, err := decodeHeader(encoded)
	if err != nil {
		return nil, nil, newFormatError("header: %.300v", err)
	}
	return header, metadata, header.validate()
}

func decodeHeader(encoded []byte) (_ fileHeader, metadata map[string]string, _ error) {
	var entries map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &entries); err != nil {
		return nil, nil, err
	}
	if entry, found := entries[metadataKey]; found {
		if err := json.Unmarshal(entry, &metadata); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", metadataKey, err)
		}
		delete(entries, metadataKey)
	}
	header := fileHeader{}
	for name, entry := range entries {
		var info tensorInfo
		if err := json.Unmarshal(entry, &info); err != nil {
			return nil, nil, fmt.Errorf("tensor %.200q: %w", name, err)
		}
		if _, found := dataTypes[info.DType]; !found {
			return nil, nil, fmt.Errorf("tensor %.200q has the unknown dtype %.20q; convert it to F32", name, info.DType)
		}
		header[name] = info
	}
	return header, metadata, nil
}

func (h fileHeader) validate() error {
	var position int64
	for _, name := range h.listNamesByOffset() {
		info, elementCount := h[name], int64(1)
		if len(info.Shape) > maxDimensions {
			return newFormatError("tensor %.200q has %d dimensions, expected at most %d", name, len(info.Shape), maxDimensions)
		}
		for _, dimension := range info.Shape {
			if dimension < 0 || int64(dimension) > maxStoredElements/max(elementCount, 1) {
				return newFormatError("tensor %.200q has shape %v, expected 0 to %d elements", name, info.Shape, int64(maxStoredElements))
			}
			elementCount *= int64(dimension)
		}
		expected := [2]int64{position, position + elementCount*int64(dataTypes[info.DType].bitCount)/8}
		if info.DataOffsets != expected {
			return newFormatError("tensor %.200q has data_offsets %v, expected %v", name, info.DataOffsets, expected)
		}
		position = expected[1]
	}
	return nil
}

func (h fileHeader) listNamesByOffset() []string {
	return slices.SortedFunc(maps.Keys(h), func(a, b string) int {
		first, second := h[a].DataOffsets, h[b].DataOffsets
		return cmp.Or(slices.Compare(first[:], second[:]), cmp.Compare(a, b))
	})
}

// encode returns the length field and the header.
func (h fileHeader) encode(declared declarations, update UpdateMetadata) []byte {
	// Hugging Face loaders require the format key.
	metadata := map[string]string{"format": "pt"}
	if update.StepCount > 0 {
		metadata[stepsKey] = strconv.Itoa(update.StepCount)
	}
	if len(update.Scores) > 0 {
		metadata[scoresKey] = base64.StdEncoding.EncodeToString(update.Scores)
	}
	addReport(metadata, update.Report)
	entries := map[string]any{metadataKey: metadata}
	declared.addToMetadata(metadata)
	for _, name := range h.listNamesByOffset() {
		info := h[name]
		info.Shape = append([]int{}, info.Shape...) // The shape of a scalar is [], not null.
		entries[name] = info
	}
	encoded := marshalJSON(entries)
	encoded = append(encoded, "       "[:-len(encoded)&7]...)
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(encoded))), encoded...)
}

func marshalJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("safetensors: marshal header: %v", err))
	}
	return encoded
}
