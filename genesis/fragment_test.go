package genesis_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func generateModel(random *rand.Rand) (model genesis.Model) {
	kinds := []genesis.TensorKind{genesis.Trained, genesis.Trained, genesis.Trained, genesis.Averaged, genesis.Frozen, genesis.Local}
	for index := range 1 + random.IntN(40) {
		tensor := genesis.Tensor{Name: fmt.Sprint(index), Kind: kinds[random.IntN(len(kinds))]}
		for range random.IntN(4) {
			tensor.Shape = append(tensor.Shape, 1+random.IntN(1<<random.IntN(6)))
		}
		model.Tensors = append(model.Tensors, tensor)
	}
	return model
}

func TestPartitionCoversEveryParameterOnce(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		model, fragmentCount := generateModel(random), 1+random.IntN(9)
		var starts []int
		coverCounts := []int{}
		for _, tensor := range model.Tensors {
			starts, coverCounts = append(starts, len(coverCounts)), append(coverCounts, make([]int, tensor.ElementCount())...)
		}
		for _, fragment := range model.Partition(fragmentCount) {
			for index, slice := range fragment.Slices {
				sliced, whole := fragment.Tensors[index], model.Tensors[slice.TensorIndex]
				rowSize := whole.ElementCount() / max(whole.RowCount(), 1)
				isInOrder := index == 0 || slice.TensorIndex > fragment.Slices[index-1].TensorIndex
				if !isInOrder || sliced.Name != whole.Name || sliced.Kind != whole.Kind || sliced.ElementCount() != slice.RowCount*rowSize ||
					slice.Start != starts[slice.TensorIndex]+slice.FirstRow*rowSize {
					t.Fatalf("seed %d: slice %+v of %+v is %+v", seed, slice, whole, sliced)
				}
				for offset := range sliced.ElementCount() {
					coverCounts[slice.Start+offset]++
				}
			}
		}
		if index := slices.IndexFunc(coverCounts, func(count int) bool { return count != 1 }); index >= 0 {
			t.Fatalf("seed %d: parameter %d is in %d fragments", seed, index, coverCounts[index])
		}
		if tensors := model.Partition(1)[0].Tensors; !reflect.DeepEqual(tensors, model.Tensors) {
			t.Fatalf("seed %d: the only fragment has the tensors %v, expected %v", seed, tensors, model.Tensors)
		}
	}
}

func TestPartitionOfAnExampleIsFixed(t *testing.T) {
	model := genesis.Model{Tensors: []genesis.Tensor{
		{Name: "bias", Shape: []int{3}}, {Name: "embedding", Shape: []int{11, 10}}, {Name: "scale"}, {Name: "norm", Shape: []int{4}},
		{Name: "table", Shape: []int{1, 500}, Kind: genesis.Frozen}, {Name: "head", Shape: []int{11, 10}, Kind: genesis.Alias, Target: "embedding"},
	}}
	var actual [][]genesis.TensorSlice
	for _, fragment := range model.Partition(3) {
		actual = append(actual, fragment.Slices)
	}
	// The fields are the tensor's index, the first row, the row count and the first parameter.
	const expected = "[[{0 1 1 1} {1 0 4 3} {3 3 1 117} {4 0 1 118}] [{0 2 1 2} {1 4 4 43} {3 0 1 114}] [{0 0 1 0} {1 8 3 83} {2 0 1 113} {3 1 2 115}]]"
	if fmt.Sprint(actual) != expected {
		t.Errorf("the slices are %v, expected %s", actual, expected)
	}
}

func TestFragmentsOfATransformerAreNearlyEqual(t *testing.T) {
	model := genesis.Model{Tensors: []genesis.Tensor{{Shape: []int{128256, 4096}}, {Shape: []int{128256, 4096}}}}
	for range 32 {
		for _, shape := range [][]int{{4096, 4096}, {1024, 4096}, {1024, 4096}, {4096, 4096}, {14336, 4096}, {14336, 4096}, {4096, 14336}, {4096}, {4096}} {
			model.Tensors = append(model.Tensors, genesis.Tensor{Shape: shape})
		}
	}
	for fragmentCount := 2; fragmentCount <= genesis.MaxFragmentCount; fragmentCount += 1 + fragmentCount/8 {
		for index, fragment := range model.Partition(fragmentCount) {
			if ratio := float64(fragment.ParameterCount()*fragmentCount) / float64(model.ParameterCount()); ratio > 1+1.0/32 {
				t.Errorf("fragment %d of %d has %.3f times the mean size", index, fragmentCount, ratio)
			}
		}
	}
}

func TestFragmentSettingsAreValidated(t *testing.T) {
	config := testnetwork.New(4, 4, func(file *genesis.File) { file.Settings.FragmentCount = 4 }).Config
	for expected, edit := range map[string]func(*genesis.File){
		"fragment_count is 257, expected 1 to 256":   func(file *genesis.File) { file.Settings.FragmentCount = 257 },
		"result_bits is 3, expected 2 or 4":          func(file *genesis.File) { file.Settings.ResultBits = 3 },
		"need protocol_version = 5":                  func(file *genesis.File) { file.Settings.ProtocolVersion = 4 },
		"expected 96 with fragment_count = 3":        func(file *genesis.File) { file.Settings.FragmentCount = 3 },
		"expected none with fragment_count = 1":      func(file *genesis.File) { file.Settings.FragmentCount = 1 },
		"the fragment hashes give the model hash":    func(file *genesis.File) { file.Model.InitialHash = signing.Hash{1} },
		"initial_format is 1":                        func(file *genesis.File) { file.Model.InitialFormat = 1 },
		"fragment 3 of 4 has no trained values":      func(file *genesis.File) { file.Model.Tensors = []genesis.Tensor{{Name: "a", Shape: []int{3, 64}}} },
		"fragment 0 of 4 has 8589934593 parameters,": func(file *genesis.File) { file.Model.Tensors = []genesis.Tensor{{Name: "a", Shape: []int{4<<33 + 1}}} },
	} {
		file := genesis.File{Settings: config.Settings, Model: config.Model, Members: config.Members}
		edit(&file)
		if _, err := file.Build(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
	if _, err := config.Preview("[settings]\nfragment_count = 2"); err == nil || !strings.Contains(err.Error(), "fragment_count is fixed at 4") {
		t.Errorf("a vote on fragment_count gave the error %v", err)
	}
}

func FuzzFragmentHashesJSON(f *testing.F) {
	f.Add(fmt.Sprintf(`["%064x", "%064x"]`, 1, 2))
	f.Add(`["01", null]`)
	f.Fuzz(func(t *testing.T, text string) {
		var hashes, decoded genesis.FragmentHashes
		if json.Unmarshal([]byte(text), &hashes) != nil {
			return
		}
		if encoded, _ := json.Marshal(hashes); json.Unmarshal(encoded, &decoded) != nil || decoded != hashes {
			t.Fatalf("%s decodes to %x, expected %x", encoded, decoded, hashes)
		}
	})
}
