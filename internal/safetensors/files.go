package safetensors

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
)

// CheckpointFileMagic starts a checkpoint file of package model. No safetensors file starts with it.
const CheckpointFileMagic = "JHCP"

// Files is a model on disk: one or more safetensors shards, or one checkpoint file.
type Files struct {
	// Untrained lists the tensors whose values a network cannot carry. They are local.
	Untrained []UntrainedTensor

	files      []*os.File
	tensors    map[string]fileTensor
	checkpoint *os.File
	declared   declarations
}

// UntrainedTensor is a tensor that Files.NewReader omits. Reason continues the words "because it".
type UntrainedTensor struct{ Name, Reason string }

type fileTensor struct {
	tensorInfo
	file       *os.File
	dataOffset int64 // of the file's data section
}

func (t fileTensor) newReader() io.Reader {
	return io.NewSectionReader(t.file, t.dataOffset+t.DataOffsets[0], t.getByteCount())
}

// OpenFiles opens the model that paths hold together. A path is a safetensors file, a shard index, a Hugging Face
// directory or a checkpoint file.
func OpenFiles(paths ...string) (*Files, error) {
	files := &Files{tensors: map[string]fileTensor{}, declared: declarations{}}
	if err := files.addPaths(paths); err != nil {
		files.Close()
		return nil, err
	}
	decoder := new(tensorDecoder)
	for _, name := range slices.Sorted(maps.Keys(files.tensors)) {
		if reason := explainUntrained(decoder, name, files.tensors[name]); reason != "" {
			files.Untrained = append(files.Untrained, UntrainedTensor{name, reason})
			if files.declared[name].HasValues() {
				files.DeclareLocal(name)
			}
		}
	}
	return files, nil
}

// Close closes the files.
func (f *Files) Close() {
	for _, file := range f.files {
		file.Close()
	}
}

func (f *Files) addPaths(paths []string) error {
	var shardPaths, indexedNames []string
	for _, path := range paths {
		shards, names, err := listShards(path)
		if err != nil {
			return err
		}
		shardPaths, indexedNames = append(shardPaths, shards...), append(indexedNames, names...)
	}
	for _, path := range shardPaths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		f.files = append(f.files, file)
		if err := f.addFile(file); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	if f.checkpoint != nil && len(shardPaths) > 1 {
		return fmt.Errorf("%s is a checkpoint file, which cannot be combined with other files", f.checkpoint.Name())
	}
	for _, name := range indexedNames {
		if _, found := f.tensors[name]; !found {
			return fmt.Errorf("the shard index lists tensor %.200q, which is in no shard", name)
		}
	}
	var parameterCount int64
	for _, tensor := range f.selectTrained() {
		if tensor.isFloat() {
			parameterCount += 8 * tensor.getByteCount() / int64(dataTypes[tensor.DType].bitCount)
		}
	}
	return errors.Join(checkShardCount(shardPaths), genesis.CheckParameterCount(parameterCount))
}

func (f *Files) addFile(file *os.File) error {
	var magic [4]byte
	if _, err := file.ReadAt(magic[:], 0); err == nil && string(magic[:]) == CheckpointFileMagic {
		f.checkpoint = file
		return nil
	}
	header, metadata, err := readHeader(file, MaxHeaderSize)
	if err != nil {
		return err
	}
	declared, err := decodeDeclarations(metadata)
	if err != nil {
		return err
	}
	maps.Copy(f.declared, declared)
	dataOffset, offsetError := file.Seek(0, io.SeekCurrent)
	size, sizeError := file.Seek(0, io.SeekEnd)
	if err := errors.Join(offsetError, sizeError); err != nil {
		return err
	}
	expectedSize := dataOffset
	for _, name := range header.listNamesByOffset() {
		if other, found := f.tensors[name]; found {
			return fmt.Errorf("tensor %.200q is also in %s", name, other.file.Name())
		}
		f.tensors[name] = fileTensor{header[name], file, dataOffset}
		expectedSize += header[name].getByteCount()
	}
	if size != expectedSize {
		return newFormatError("the file has %d bytes, and its header describes %d", size, expectedSize)
	}
	return nil
}

// explainUntrained returns why tensor cannot be part of a model, or "" if it can.
func explainUntrained(decoder *tensorDecoder, name string, tensor fileTensor) string {
	switch {
	case tensor.getByteCount() == 0:
		return "has no elements"
	case !tensor.isFloat():
		return "has dtype " + tensor.DType
	case isInfiniteScalar(decoder, name, tensor):
		return "is an infinite scalar"
	case isCausalMask(name, tensor) || isAdditiveMask(decoder, name, tensor):
		return "is an attention mask"
	}
	return ""
}

// isInfiniteScalar recognizes an unset bound, such as that of a clamp. A read error recurs in NewReader.
func isInfiniteScalar(decoder *tensorDecoder, name string, tensor fileTensor) bool {
	isInfinite := false
	return len(tensor.Shape) == 0 && decoder.readTensor(tensor.newReader(), name, tensor.tensorInfo, func(_ int, values []float32) error {
		isInfinite = math.IsInf(float64(values[0]), 0)
		return nil
	}) == nil && isInfinite
}

// isCausalMask recognizes the triangular matrix of ones that the checkpoints of GPT-2 and its successors store.
func isCausalMask(name string, tensor fileTensor) bool {
	shape := tensor.Shape
	isSquare := len(shape) == 4 && shape[0] == 1 && shape[1] == 1 && shape[2] == shape[3]
	return isSquare && (strings.HasSuffix(name, ".attn.bias") || strings.HasSuffix(name, ".attention.bias"))
}

// maxMaskValue is above the values that masks use for minus infinity, such as -1e9.
const maxMaskValue = -1 << 20

var errNotMask = errors.New("not a mask")

// isAdditiveMask recognizes a tensor of only zeros and values up to maxMaskValue. A read error recurs in NewReader.
func isAdditiveMask(decoder *tensorDecoder, name string, tensor fileTensor) bool {
	hasMaskedValue := false
	err := decoder.readTensor(tensor.newReader(), name, tensor.tensorInfo, func(_ int, values []float32) error {
		for _, value := range values {
			if value <= maxMaskValue {
				hasMaskedValue = true
			} else if value != 0 {
				return errNotMask
			}
		}
		return nil
	})
	return err == nil && hasMaskedValue
}

// IsCheckpoint reports whether the model is a checkpoint file, which describes its tensors itself.
func (f *Files) IsCheckpoint() bool { return f.checkpoint != nil }

// NewReader returns the input of model.ImportInitialModel: the checkpoint file, or the shards as one safetensors file
// without the data of aliases and local tensors.
func (f *Files) NewReader() io.Reader {
	if f.IsCheckpoint() {
		return io.NewSectionReader(f.checkpoint, 0, math.MaxInt64)
	}
	return mergeTensors(f.selectTrained(), f.declared)
}

func (f *Files) selectTrained() map[string]fileTensor {
	tensors := maps.Clone(f.tensors)
	maps.DeleteFunc(tensors, func(name string, _ fileTensor) bool { return !f.declared[name].HasValues() })
	return tensors
}

// FillAliases returns f as one safetensors file in which each alias has the values of its target.
func (f *Files) FillAliases() io.Reader {
	tensors := maps.Clone(f.tensors)
	for name, tensor := range f.declared {
		if target, found := f.tensors[tensor.Target]; found {
			tensors[name] = target
		}
	}
	return mergeTensors(tensors, f.declared)
}

// ReplaceWeights returns f with the tensors of exported in place of the trained ones, while both are open. A stored
// tensor that either declares an alias gets the values of its target, also if exported has values for it.
func (f *Files) ReplaceWeights(exported *Files) (*Files, error) {
	merged := &Files{tensors: maps.Clone(f.tensors), declared: maps.Clone(f.declared)}
	for name, tensor := range exported.declared {
		_, hasValues := exported.tensors[name] // OpenFiles takes a trained tensor that looks like a mask for a local one.
		if tensor.Kind == genesis.Alias {
			delete(merged.declared, tensor.Target)
			merged.setAlias(name, tensor.Target)
		} else if !hasValues {
			merged.declared[name] = tensor
		}
	}
	trained := merged.selectTrained()
	for _, name := range slices.Sorted(maps.Keys(exported.tensors)) {
		if merged.declared[name].Kind == genesis.Alias {
			continue
		}
		tensor := exported.tensors[name]
		if original, found := trained[name]; !found || !slices.Equal(original.Shape, tensor.Shape) {
			return nil, fmt.Errorf("it has no tensor %q of shape %v, so it did not found the network", name, tensor.Shape)
		}
		if merged.tensors[name] = tensor; exported.declared[name].HasValues() {
			merged.declared[name] = exported.declared[name]
		}
		delete(trained, name)
	}
	if len(trained) > 0 {
		return nil, fmt.Errorf("its tensor %.200q is not in the network's model", slices.Sorted(maps.Keys(trained))[0])
	}
	for name := range merged.tensors {
		if target, found := merged.tensors[merged.declared[name].Target]; found {
			merged.tensors[name] = target
		}
	}
	return merged, nil
}

// mergeTensors returns one safetensors file. Wider dtypes come first, so that every tensor is aligned.
func mergeTensors(tensors map[string]fileTensor, declared declarations) io.Reader {
	names := slices.Sorted(maps.Keys(tensors))
	slices.SortStableFunc(names, func(a, b string) int {
		return dataTypes[tensors[b].DType].bitCount - dataTypes[tensors[a].DType].bitCount
	})
	header, readers := fileHeader{}, make([]io.Reader, 1)
	var position int64
	for _, name := range names {
		info := tensors[name].tensorInfo
		info.DataOffsets = [2]int64{position, position + info.getByteCount()}
		header[name], position = info, info.DataOffsets[1]
		readers = append(readers, tensors[name].newReader())
	}
	readers[0] = bytes.NewReader(header.encode(declared, UpdateMetadata{}))
	return io.MultiReader(readers...)
}
