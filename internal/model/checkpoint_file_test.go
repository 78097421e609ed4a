package model

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

var splitTensors = []genesis.Tensor{
	{Name: "bias", Shape: []int{3}}, {Name: "embedding", Shape: []int{301, 500}}, {Name: "head", Shape: []int{301, 500}, Kind: genesis.Alias, Target: "embedding"},
	{Name: "mean", Shape: []int{7}, Kind: genesis.Averaged}, {Name: "scale", Shape: []int{}}, {Name: "table", Shape: []int{9, 4000}, Kind: genesis.Frozen},
}

func readAll(reader io.Reader, err error) []byte { return must(io.ReadAll(must(reader, err))) }

// importFragments returns the checkpoints into which ImportInitialModel cuts file.
func importFragments(file []byte, fragmentCount int) (ImportedModel, []*io.SectionReader, error) {
	var mutex sync.Mutex
	checkpoints, options := make([][]byte, fragmentCount), NewImportOptions(genesis.Settings{ProtocolVersion: genesis.ProtocolVersion, FragmentCount: fragmentCount})
	options.Write = func(fragment int, chunk []byte, offset int64) error {
		mutex.Lock()
		defer mutex.Unlock()
		checkpoint := &checkpoints[fragment]
		*checkpoint = append(*checkpoint, make([]byte, max(int(offset)+len(chunk)-len(*checkpoint), 0))...)
		copy((*checkpoint)[offset:], chunk)
		return nil
	}
	imported, err := ImportInitialModel(bytes.NewReader(file), options)
	var readers []*io.SectionReader
	for _, checkpoint := range checkpoints {
		readers = append(readers, io.NewSectionReader(bytes.NewReader(checkpoint), 0, int64(len(checkpoint))))
	}
	return imported, readers, err
}

func TestFragmentsRoundTripThroughBothFileTypes(t *testing.T) {
	random, shape := rand.New(rand.NewPCG(3, 3)), genesis.Model{Tensors: splitTensors}
	whole := must(NewState(genesis.ProtocolVersion, splitTensors, generateValues(random, shape.ParameterCount(), 0.02)))
	weightsFile := readAll(NewWeightsFile(splitTensors, whole.NewReader()))
	trained := whole.Clone()
	for index, momentum := range generateValues(random, shape.ParameterCount(), 0.001) {
		putFloat32(trained.getSection(momentumSection), index, momentum)
	}
	// Each count imports the checkpoint file of the previous one.
	checkpointFile := readAll(NewCheckpointFile(splitTensors, genesis.NewFragmentHashes(trained.GetHash()), trained.NewReader()))
	for _, fragmentCount := range []int{1, 4, 4, 7, 1} {
		fragments := shape.Partition(fragmentCount)
		for expected, file := range map[*State][]byte{whole: weightsFile, trained: checkpointFile} {
			imported, checkpoints, err := importFragments(file, fragmentCount)
			if err != nil || !reflect.DeepEqual(imported.Tensors, splitTensors) {
				t.Fatalf("%d fragments: the import gives tensors %v and error %v", fragmentCount, imported.Tensors, err)
			}
			for index, fragment := range fragments {
				var weights []float32
				for tensor, slice := range fragment.Slices {
					weights = append(weights, whole.GetWeights()[slice.Start:][:fragment.Tensors[tensor].ElementCount()]...)
				}
				state := must(LoadCheckpoint(readAll(checkpoints[index], nil), fragment.Tensors))
				if state.GetHash() != imported.Hashes.Get(index) || !slices.Equal(state.GetWeights(), weights) {
					t.Errorf("fragment %d of %d has other weights or another hash than expected", index, fragmentCount)
				}
				checkpoints[index].Seek(0, io.SeekStart)
			}
			joined := JoinFragments(fragments, checkpoints)
			if err := iotest.TestReader(io.NewSectionReader(joined, 0, 2000), expected.GetCheckpoint()[:2000]); err != nil {
				t.Error(err)
			}
			if !bytes.Equal(readAll(NewWeightsFile(splitTensors, joined)), weightsFile) || !bytes.Equal(readAll(joined, nil), expected.GetCheckpoint()) {
				t.Errorf("%d fragments do not join to the imported model", fragmentCount)
			}
			if expected == trained {
				checkpointFile = readAll(NewCheckpointFile(splitTensors, imported.Hashes, joined))
			}
		}
		damaged := slices.Clone(checkpointFile)
		damaged[len(damaged)-4] ^= 1
		for _, file := range [][]byte{damaged, checkpointFile[:len(checkpointFile)-1], append(slices.Clone(checkpointFile), 0)} {
			if _, _, err := importFragments(file, 2); err == nil {
				t.Errorf("an altered checkpoint file of %d fragments is accepted", fragmentCount)
			}
		}
	}
}

func TestImportRefusesValuesThatCouldGiveNaN(t *testing.T) {
	tensors := []genesis.Tensor{{Name: "bias", Shape: []int{3}}}
	for _, test := range []struct {
		vector section
		value  float64
	}{{weightsSection, math.Inf(1)}, {weightsSection, math.NaN()}, {momentumSection, -maxInitialMomentum}, {momentumSection, math.NaN()}} {
		state := must(NewState(2, tensors, []float32{1, 2, 3}))
		putFloat32(state.getSection(test.vector), 2, float32(test.value))
		file := readAll(NewCheckpointFile(tensors, genesis.NewFragmentHashes(state.GetHash()), state.NewReader()))
		if _, _, err := importFragments(file, 1); !strings.Contains(fmt.Sprint(err), "parameter 2 has") {
			t.Errorf("%+v gives error %v, expected one that names parameter 2", test, err)
		}
	}
}

func TestImportHoldsNoModelInMemory(t *testing.T) {
	const parameterCount = 16 << 20
	tensors := []genesis.Tensor{{Name: "weight", Shape: []int{1 << 10, parameterCount >> 10}}}
	file := io.MultiReader(bytes.NewReader(safetensors.EncodeHeader(tensors, safetensors.UpdateMetadata{})), io.LimitReader(zeroReader{}, 4*parameterCount))
	options := NewImportOptions(genesis.Settings{ProtocolVersion: genesis.ProtocolVersion, FragmentCount: 8})
	measureLiveBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	startBytes := measureLiveBytes()
	options.Write = func(_ int, _ []byte, offset int64) error {
		if offset%(16*CheckpointChunkSize) == 0 && measureLiveBytes()-startBytes > parameterCount {
			return errors.New("the import holds over a byte per parameter")
		}
		return nil
	}
	if _, err := ImportInitialModel(file, options); err != nil {
		t.Error(err)
	}
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func FuzzImportInitialModel(f *testing.F) {
	tensors, options := []genesis.Tensor{{Name: "bias", Shape: []int{3}}}, ImportOptions{ProtocolVersion: 2}
	state := must(NewState(2, tensors, []float32{1, 2, 3}))
	file := readAll(NewCheckpointFile(tensors, genesis.NewFragmentHashes(state.GetHash()), state.NewReader()))
	if read, err := ImportInitialModel(bytes.NewReader(file), options); err != nil || read.Hashes.ModelHash() != state.GetHash() {
		f.Fatalf("the checkpoint file does not round-trip (error: %v)", err)
	}
	f.Add(file)
	f.Add(file[:len(file)-1])
	f.Add(append(bytes.Clone(file[:len(file)-1]), 1))
	f.Add(readAll(NewCheckpointFile(tensors, genesis.NewFragmentHashes(state.GetHash(), state.GetHash()), state.NewReader())))
	f.Fuzz(func(t *testing.T, data []byte) {
		read, err := ImportInitialModel(bytes.NewReader(data), options)
		claimsHash := bytes.HasPrefix(data, []byte(checkpointFileMagic)) && bytes.Contains(data, []byte(state.GetHash().String()))
		if err == nil && claimsHash && read.Hashes.ModelHash() != state.GetHash() {
			t.Fatal("an altered checkpoint file is accepted")
		}
	})
}

func TestWeightsFileRoundTrips(t *testing.T) {
	tensors := []genesis.Tensor{{Name: "w", Shape: []int{70_001}}}
	weights := generateValues(rand.New(rand.NewPCG(2, 2)), 70_001, 0.02)
	weights[100], weights[70_000] = -1e4, 792.25
	for version := 1; version <= genesis.ProtocolVersion; version++ {
		state := must(NewState(version, tensors, weights))
		_, exported, err := safetensors.Read(must(NewWeightsFile(tensors, state.NewReader())), tensors)
		if err != nil || !slices.Equal(exported, state.GetWeights()) || exported[100] != -1e4 || exported[70_000] != 792.25 {
			t.Fatalf("version %d: exported weights differ from State.Weights (error %v)", version, err)
		}
		if version > 1 && !slices.Equal(exported, weights) {
			t.Error("model 0 differs from the initial weights")
		}
	}
}

func BenchmarkImportBFloat16(b *testing.B) {
	const parameterCount = 1 << 28
	tensors := []genesis.Tensor{{Name: "weight", Shape: []int{1 << 14, parameterCount >> 14}}}
	options := NewImportOptions(genesis.Settings{ProtocolVersion: genesis.ProtocolVersion, FragmentCount: 8})
	for b.Loop() {
		file := io.MultiReader(bytes.NewReader(safetensors.EncodeBfloat16Header(tensors)), io.LimitReader(zeroReader{}, 2*parameterCount))
		if _, err := ImportInitialModel(file, options); err != nil {
			b.Fatal(err)
		}
	}
}
