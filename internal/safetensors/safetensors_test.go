package safetensors

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	library "github.com/nlpodyssey/safetensors"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

var (
	smallTensors = []genesis.Tensor{{Name: "a", Shape: []int{1, 2}}, {Name: "b", Shape: []int{}}}
	smallLayout  = codec.NewVectorLayout(3, 2)
)

const smallHeader = `{"a":{"dtype":"F32","shape":[1,2],"data_offsets":[0,8]},"b":{"dtype":"F32","shape":[],"data_offsets":[8,12]}}`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func buildFile(header string, data any) []byte {
	return must(binary.Append(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...), binary.LittleEndian, data))
}

func TestEncodeUpdateAcceptsAnyTensorOrder(t *testing.T) {
	tensors := []genesis.Tensor{
		{Name: "z", Shape: []int{3}}, {Name: "m", Shape: []int{257, 300}},
		{Name: "s", Shape: []int{}}, {Name: "a", Shape: []int{70}},
	}
	layout := codec.NewVectorLayout(genesis.Model{Tensors: tensors}.ParameterCount(), 3)
	values, random := make([]float32, layout.GetParameterCount()), rand.New(rand.NewPCG(1, 1))
	for index := range values {
		values[index] = 0.01 * float32(random.NormFloat64())
	}
	var ownFile bytes.Buffer
	if err := Write(&ownFile, tensors, values); err != nil {
		t.Fatal(err)
	}
	// The library parses our output and writes it again sorted by name.
	views := map[string]library.TensorView{}
	for _, tensor := range must(library.Deserialize(ownFile.Bytes())).Tensors() {
		views[tensor.Name] = tensor.TensorView
	}
	sortedFile := must(library.Serialize(views, nil))
	for _, file := range [][]byte{ownFile.Bytes(), sortedFile} {
		pieces := must(EncodeUpdate(iotest.HalfReader(bytes.NewReader(file)), tensors, layout))
		if !reflect.DeepEqual(pieces, must(layout.Encode(values))) {
			t.Error("streamed pieces differ from Layout.Encode")
		}
		if _, actual, err := Read(bytes.NewReader(file), tensors); err != nil || !slices.Equal(actual, values) {
			t.Errorf("Read returned other values (error %v)", err)
		}
	}
	actual, _, err := Read(&ownFile, nil)
	if expected := []genesis.Tensor{tensors[3], tensors[1], tensors[2], tensors[0]}; err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("tensors are %v (error %v), expected %v", actual, err, expected)
	}
}

func TestReadsEveryFloatTypeAndSkipsIntegers(t *testing.T) {
	file := buildFile(`{"a":{"dtype":"F16","shape":[4],"data_offsets":[2,10]},"b":{"dtype":"BF16","shape":[1],"data_offsets":[0,2]},`+
		`"count":{"dtype":"I16","shape":[],"data_offsets":[10,12]},"d":{"dtype":"F64","shape":[],"data_offsets":[12,20]}}`,
		[]uint16{0xbfc0, 0x3c00, 0x8001, 0x7bff, 0x0400, 7, 0, 0, 0, 0x4000})
	_, actual, err := Read(bytes.NewReader(file), nil)
	if expected := []float32{1, -0x1p-24, 65504, 0x1p-14, -1.5, 2}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("values are %v (error %v), expected %v", actual, err, expected)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	valid := []float32{1, 2, 3}
	editHeader := func(pairs ...string) []byte {
		return buildFile(strings.NewReplacer(pairs...).Replace(smallHeader), valid)
	}
	for expected, file := range map[string][]byte{
		`tensor "a" has shape [2 1], expected [1 2]`: editHeader("[1,2]", "[2,1]"),
		`tensor "b" of shape [] is missing`:          editHeader(`"b"`, `"c"`),
		`tensor "c" is not part of the model`: editHeader(`"b"`,
			`"c":{"dtype":"F32","shape":[1],"data_offsets":[12,16]},"b"`),
		`tensor "a" has dtype I32, expected F32, F16, BF16 or F64`: editHeader("F32", "I32"),
		`tensor "b" has data_offsets [4 8], expected [8 12]`:       editHeader("[8,12]", "[4,8]"),
		`element 1 of tensor "a" is NaN`:                           buildFile(smallHeader, []float32{0, float32(math.NaN()), 0}),
		`element 0 of tensor "b" is -Inf`:                          buildFile(smallHeader, []float32{0, 0, float32(math.Inf(-1))}),
		`element 0 of tensor "b" is +Inf`: buildFile(strings.Replace(smallHeader, `"F32","shape":[],"data_offsets":[8,12]`,
			`"F16","shape":[],"data_offsets":[8,10]`, 1), []uint16{0, 0, 0, 0, 0x7c00}),
		`input ends inside tensor "b"`:                         buildFile(smallHeader, valid[:2]),
		`input continues after the last tensor`:                buildFile(smallHeader, []float32{1, 2, 3, 4}),
		`input ends inside the header length`:                  nil,
		`expected at most 4194304; the input starts with "PK\`: []byte("PK\x03\x04 a zip file"),
		`header: invalid character`:                            buildFile("not JSON", valid),
	} {
		_, updateError := EncodeUpdate(bytes.NewReader(file), smallTensors, smallLayout)
		_, _, weightsError := Read(bytes.NewReader(file), smallTensors)
		for _, err := range []error{updateError, weightsError} {
			if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected %q", err, expected)
			}
		}
	}
	_, err := EncodeUpdate(bytes.NewReader(buildFile(smallHeader, []float32{3e6, 0, 0})), smallTensors, smallLayout)
	if expected := `element 0 of tensor "a" is 3e+06`; !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
	if _, err := EncodeUpdate(iotest.ErrReader(io.ErrClosedPipe), smallTensors, smallLayout); err != io.ErrClosedPipe {
		t.Errorf("error is %v, expected the reader's error", err)
	}
}

func FuzzEncodeUpdate(f *testing.F) {
	f.Add(buildFile(smallHeader, []float32{1, 2, 3}))
	f.Fuzz(func(t *testing.T, file []byte) {
		pieces, err := EncodeUpdate(bytes.NewReader(file), smallTensors, smallLayout)
		if err == nil {
			must(smallLayout.Decode(pieces))
		} else if !errors.Is(err, ErrInvalid) {
			t.Fatalf("error %v does not match ErrInvalid", err)
		}
	})
}

func TestParallelEncodingEqualsSequentialEncoding(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	tensors := []genesis.Tensor{
		{Name: "a", Shape: []int{7, 3*streamValues/7 + 1}}, {Name: "b", Shape: []int{2*streamValues + 5}, Kind: genesis.Averaged},
		{Name: "c"}, {Name: "d", Shape: []int{streamValues + 1}, Kind: genesis.Frozen}, {Name: "e", Shape: []int{2*streamValues + 63}},
	}
	layout, random := codec.NewLayout(tensors, 5), rand.New(rand.NewPCG(1, 2))
	values := make([]float32, layout.GetParameterCount())
	for index := range values {
		values[index] = float32(random.NormFloat64() * math.Exp(float64(index/streamValues)-9))
	}
	encodeValues := func() ([][]byte, error) {
		var body bytes.Buffer
		_ = Write(&body, tensors, values)
		return EncodeUpdate(iotest.HalfReader(&body), tensors, layout)
	}
	expected, _ := layout.Encode(values)
	if actual, err := encodeValues(); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the pieces differ from those of the whole vector, error %v", err)
	}
	for _, index := range []int{0, 4 * streamValues, len(values) - 1} {
		previous := values[index]
		values[index] = float32(math.NaN())
		if _, err := encodeValues(); err == nil || !strings.Contains(err.Error(), DescribeElement(tensors, index)) {
			t.Errorf("the error is %v, expected it to name parameter %d", err, index)
		}
		values[index] = previous
	}
}

// See journal/bugs/bug-many-tensors-unpublishable.md.
func TestHeaderLimitGrowsWithTheTensors(t *testing.T) {
	var tensors []genesis.Tensor
	for index := range 50_000 {
		tensors = append(tensors, genesis.Tensor{Name: fmt.Sprintf("model.layers.0.mlp.experts.%05d.gate_proj.weight", index), Shape: []int{1}})
	}
	var file bytes.Buffer
	if err := Write(&file, tensors, slices.Repeat([]float32{1}, len(tensors))); err != nil || file.Len() < 5<<20 {
		t.Fatalf("the file has %d bytes and error %v, expected over 5 MiB", file.Len(), err)
	}
	_, _, foundingError := Read(bytes.NewReader(file.Bytes()), nil)
	_, updateError := EncodeUpdate(bytes.NewReader(file.Bytes()), tensors, codec.NewLayout(tensors, 1))
	if err := errors.Join(foundingError, updateError); err != nil {
		t.Error(err)
	}
}
