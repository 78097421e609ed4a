package safetensors

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

const (
	// MaxHeaderSize bounds the JSON header of an input with unknown tensors, as in the format's reference implementation.
	MaxHeaderSize = 100_000_000
	// minHeaderLimit is the least result of getHeaderLimit, and maxMetadataSize the part of it that no tensor needs.
	minHeaderLimit, maxMetadataSize = 4 << 20, 1 << 20
	// streamValues is the number of values that are read or written at a time. A 32nd of it is a multiple of both block sizes of package codec.
	streamValues = 1024 * codec.BlockSize * codec.RawBlockSize / 4
)

// ErrInvalid matches every error that the contents of a safetensors
// input cause, as opposed to an error of its reader.
var ErrInvalid = errors.New("invalid safetensors")

// ErrOtherTensors matches those of them that mean that the names or shapes are not the expected ones.
var ErrOtherTensors = errors.New("other tensors")

type mismatchError struct{ error }

func (e mismatchError) Unwrap() []error { return []error{e.error, ErrOtherTensors} }

func newFormatError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// getHeaderLimit bounds the JSON header of an input with tensors, which are nil if unknown. It allows for spaces and escaped names.
func getHeaderLimit(tensors []genesis.Tensor) uint64 {
	if tensors == nil {
		return MaxHeaderSize
	}
	size := maxMetadataSize
	for _, tensor := range tensors {
		size += 128 + 6*(len(tensor.Name)+len(tensor.Target)) + 16*len(tensor.Shape)
	}
	return uint64(max(size, minHeaderLimit))
}

// GetMaxSize returns the length of the longest valid input with tensors.
func GetMaxSize(tensors []genesis.Tensor) int64 {
	return 8 + int64(getHeaderLimit(tensors)) + 8*int64(genesis.Model{Tensors: tensors}.ParameterCount())
}

// Read reads a parameter vector, as EncodeUpdate reads its input, but skips the data of an alias or a local tensor.
// With nil tensors it takes the input's floating-point tensors and those that its metadata declares, sorted by name. It returns
// the tensors that it used.
func Read(reader io.Reader, tensors []genesis.Tensor) (_ []genesis.Tensor, weights []float32, err error) {
	tensors, err = ReadInto(reader, tensors, func(tensors []genesis.Tensor) (func(int, []float32) error, error) {
		weights = make([]float32, genesis.Model{Tensors: tensors}.ParameterCount())
		return func(offset int, values []float32) error {
			copy(weights[offset:], values)
			return nil
		}, nil
	})
	return tensors, weights, err
}

// ReadInto is Read into the function that allocate returns, which gets each range of the parameter vector once, concurrently.
func ReadInto(reader io.Reader, tensors []genesis.Tensor,
	allocate func([]genesis.Tensor) (store func(offset int, values []float32) error, err error),
) ([]genesis.Tensor, error) {
	stored, metadata, err := readHeader(reader, getHeaderLimit(tensors))
	if err == nil && tensors == nil {
		tensors, err = listTensors(stored, metadata)
	}
	if err != nil {
		return nil, err
	}
	ranges, err := newRangeReader(reader, stored, tensors)
	if err != nil {
		return nil, err
	}
	store, err := allocate(tensors)
	if err != nil {
		return nil, err
	}
	consume := func(offset int, values []float32) error {
		if index := codec.FindNonFinite(values); index >= 0 {
			return newFormatError("%s is %v, expected a finite value", DescribeElement(tensors, offset+index), values[index])
		}
		return store(offset, values)
	}
	parallel.ForEach(countDecoders(genesis.Model{Tensors: tensors}.ParameterCount()), func(int) {
		_ = ranges.consumeRanges(consume) // The call below returns the first error.
	})
	return tensors, ranges.consumeRanges(consume)
}

func listTensors(stored fileHeader, metadata map[string]string) ([]genesis.Tensor, error) {
	byName, err := decodeDeclarations(metadata)
	if err != nil {
		return nil, err
	}
	for name, info := range stored {
		if declared := byName[name]; declared.HasValues() && info.isFloat() {
			byName[name] = genesis.Tensor{Name: name, Shape: info.Shape, Kind: cmp.Or(declared.Kind, inferKind(name))}
		}
	}
	var tensors []genesis.Tensor
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		tensor := byName[name]
		if !tensor.HasValues() {
			tensor.Shape = append([]int{}, stored[tensor.Target].Shape...)
		} else if !stored[name].isFloat() {
			continue
		}
		tensors = append(tensors, tensor)
	}
	if err := (genesis.Model{Tensors: tensors}).Validate(); err != nil {
		return nil, newFormatError("%v", err)
	}
	return tensors, nil
}

// inferKind recognizes PyTorch's running statistics by name, so that any saved state_dict founds a network.
func inferKind(name string) genesis.TensorKind {
	if attribute := name[strings.LastIndex(name, ".")+1:]; attribute == "running_mean" || attribute == "running_var" {
		return genesis.Averaged
	}
	return genesis.Trained
}

// DescribeElement names the tensor and the element at an index of the parameter vector.
func DescribeElement(tensors []genesis.Tensor, index int) string {
	for ; index >= tensors[0].ElementCount(); tensors = tensors[1:] {
		index -= tensors[0].ElementCount()
	}
	return fmt.Sprintf("element %d of tensor %q", index, tensors[0].Name)
}

// readPart fills buffer with the named part of the input.
func readPart(reader io.Reader, buffer []byte, part string) error {
	_, err := io.ReadFull(reader, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return newFormatError("input ends inside %s", part)
	}
	return err
}

// matchTensors checks stored against the model, and returns each model tensor's index in tensors. Integer and
// boolean tensors outside the model, such as step counters and masks, are not trained and are allowed.
func matchTensors(stored fileHeader, tensors []genesis.Tensor) (map[string]int, error) {
	indexes := make(map[string]int, len(tensors))
	for index, tensor := range tensors {
		switch info, found := stored[tensor.Name]; {
		case !tensor.HasValues():
		case !found:
			return nil, mismatchError{newFormatError("tensor %q of shape %v is missing", tensor.Name, tensor.Shape)}
		case !slices.Equal(info.Shape, tensor.Shape):
			return nil, mismatchError{newFormatError("tensor %q has shape %v, expected %v", tensor.Name, info.Shape, tensor.Shape)}
		case !info.isFloat():
			return nil, newFormatError("tensor %q has dtype %v, expected F32, F16, BF16 or F64", tensor.Name, info.DType)
		}
		indexes[tensor.Name] = index
	}
	for _, name := range slices.Sorted(maps.Keys(stored)) {
		if _, found := indexes[name]; !found && stored[name].isFloat() {
			return nil, mismatchError{newFormatError("tensor %.200q is not part of the model", name)}
		}
	}
	return indexes, nil
}
