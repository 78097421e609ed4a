package model

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

// maxInitialMomentum excludes values from which a step could compute NaN, whose bits depend on the CPU.
const maxInitialMomentum = 1 << 21

// maxSplitterCallers is more goroutines than one reader can supply with values.
const maxSplitterCallers = 16

var errWrongModelHash = errors.New("the contents do not have the recorded model_hash")

// ImportOptions configures ImportInitialModel and ImportCheckpointFile.
type ImportOptions struct {
	// ProtocolVersion is that of the run.
	ProtocolVersion int
	// Tensors are those that safetensors must have. Nil selects the input's.
	Tensors []genesis.Tensor
	// CountFragments returns the fragment_count for the model's tensors. storedCount is that of a checkpoint file, or 0.
	// Nil keeps it, and selects 1 for safetensors.
	CountFragments func(tensors []genesis.Tensor, storedCount int) (int, error)
	// Write, which may be nil, receives the checkpoints of the fragments. They are invalid if the import fails.
	Write ChunkWriter

	// acceptsAnyValue omits validateValues.
	acceptsAnyValue bool
}

// ImportedModel identifies the fragments that an import has produced.
type ImportedModel struct {
	Tensors []genesis.Tensor
	Hashes  genesis.FragmentHashes
	// Format is the format version of their checkpoints.
	Format int
}

// ImportInitialModel cuts safetensors, with zero momentum, or a checkpoint file into fragments. It reads its input once,
// and holds a model in memory only if that has format version 1.
func ImportInitialModel(reader io.Reader, options ImportOptions) (ImportedModel, error) {
	buffered := bufio.NewReader(reader)
	if prefix, _ := buffered.Peek(checkpointFilePrefix); len(prefix) == checkpointFilePrefix && bytes.HasPrefix(prefix, []byte(checkpointFileMagic)) {
		return ImportCheckpointFile(buffered, options)
	}
	if options.ProtocolVersion > 1 && options.ProtocolVersion <= genesis.ProtocolVersion {
		return options.importSafetensors(buffered)
	}
	tensors, weights, err := safetensors.Read(buffered, options.Tensors)
	if err != nil {
		return ImportedModel{}, err
	}
	return ImportWeights(tensors, weights, options)
}

// ImportWeights is ImportInitialModel for a parameter vector in memory.
func ImportWeights(tensors []genesis.Tensor, weights []float32, options ImportOptions) (ImportedModel, error) {
	state, err := NewState(options.ProtocolVersion, tensors, weights)
	if err != nil {
		return ImportedModel{}, err
	}
	return options.importState(tensors, state)
}

// ImportCheckpointFile is ImportInitialModel for a checkpoint file only.
func ImportCheckpointFile(reader io.Reader, options ImportOptions) (ImportedModel, error) {
	description, err := readDescription(reader)
	if err != nil {
		return ImportedModel{}, err
	}
	imported, err := options.importCheckpoint(reader, description)
	if err != nil {
		return ImportedModel{}, fmt.Errorf("checkpoint file: %w", err)
	}
	return imported, nil
}

func checkPartition(tensors []genesis.Tensor, fragmentCount int) error {
	shape := genesis.Model{Tensors: tensors}
	if fragmentCount < 1 || fragmentCount > genesis.MaxFragmentCount {
		return fmt.Errorf("fragment_count is %d, expected 1 to %d", fragmentCount, genesis.MaxFragmentCount)
	}
	if err := shape.Validate(); err != nil {
		return err
	}
	return shape.CheckFragments(fragmentCount)
}

func (o ImportOptions) partitionModel(tensors []genesis.Tensor, storedCount int) (_ []genesis.Fragment, err error) {
	count := max(storedCount, 1)
	if o.CountFragments != nil {
		if count, err = o.CountFragments(tensors, storedCount); err != nil {
			return nil, err
		}
	}
	if err := checkPartition(tensors, count); err != nil {
		return nil, err
	}
	return genesis.Model{Tensors: tensors}.Partition(count), nil
}

func (o ImportOptions) importSafetensors(reader io.Reader) (ImportedModel, error) {
	var target *splitter
	tensors, err := safetensors.ReadInto(reader, o.Tensors, func(tensors []genesis.Tensor) (func(int, []float32) error, error) {
		fragments, err := o.partitionModel(tensors, 0)
		if err != nil {
			return nil, err
		}
		target = newSplitter(fragments, o.Write)
		return target.addWeights, nil
	})
	if err == nil {
		err = target.addZeroMomentum()
	}
	if err != nil {
		return ImportedModel{}, err
	}
	return ImportedModel{tensors, target.getHashes(), 2}, nil
}

// importState keeps format version 1 if the run can start from it.
func (o ImportOptions) importState(tensors []genesis.Tensor, state *State) (ImportedModel, error) {
	fragments, err := o.partitionModel(tensors, 0)
	if err != nil {
		return ImportedModel{}, err
	}
	if state.version == 1 && len(fragments) == 1 && (o.ProtocolVersion == 1 || genesis.RuleInitialFormat.AppliesTo(o.ProtocolVersion)) {
		if o.Write != nil {
			err = o.Write(0, state.data, 0)
		}
		return ImportedModel{tensors, genesis.NewFragmentHashes(state.GetHash()), 1}, err
	}
	state.migrate()
	target := newSplitter(fragments, o.Write)
	err = target.addValues(state.data[checkpointHeaderSize:], 0)
	return ImportedModel{tensors, target.getHashes(), 2}, err
}

func (o ImportOptions) importCheckpoint(reader io.Reader, description checkpointDescription) (ImportedModel, error) {
	shape := genesis.Model{Tensors: description.Tensors}
	header, count := make([]byte, checkpointHeaderSize), shape.ParameterCount()
	if _, err := io.ReadFull(reader, header); err != nil {
		return ImportedModel{}, fmt.Errorf("read the checkpoint's header: %w", err)
	}
	if bytes.HasPrefix(header, makeCheckpointPrefix(1, count)) {
		return o.importVersion1Checkpoint(io.MultiReader(bytes.NewReader(header), reader), description)
	}
	if expected := makeCheckpointHeader(2, count); !bytes.Equal(header, expected) {
		return ImportedModel{}, fmt.Errorf("checkpoint starts with %x, expected %x (format version 2, %d parameters)", header, expected, count)
	}
	if o.ProtocolVersion < 2 {
		return ImportedModel{}, fmt.Errorf("format version is 2, expected at most protocol_version %d", o.ProtocolVersion)
	}
	fragments, err := o.partitionModel(shape.Tensors, description.FragmentCount)
	if err != nil {
		return ImportedModel{}, err
	}
	// The last splitter has the fragments of the recorded hash.
	splitters := []*splitter{newSplitter(fragments, o.Write)}
	if len(fragments) != description.FragmentCount {
		splitters = append(splitters, newSplitter(shape.Partition(description.FragmentCount), nil))
	}
	err = o.splitValues(reader, count, splitters)
	if err == nil && splitters[len(splitters)-1].getHashes().ModelHash() != description.ModelHash {
		err = errWrongModelHash
	}
	return ImportedModel{shape.Tensors, splitters[0].getHashes(), 2}, err
}

// splitValues gives each of splitters the rest of reader, which must be valid weights and momenta of parameterCount parameters.
func (o ImportOptions) splitValues(reader io.Reader, parameterCount int, splitters []*splitter) error {
	size := 8 * int64(parameterCount)
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxSplitterCallers))
	for offset := int64(0); offset < size && ctx.Err() == nil; offset += CheckpointChunkSize {
		buffer := chunkPool.Get().(*[CheckpointChunkSize]byte)
		values := buffer[:min(CheckpointChunkSize, size-offset)]
		if _, err := io.ReadFull(reader, values); err != nil {
			return cmp.Or(group.Wait(), fmt.Errorf("read %d bytes of weights and momentum for %d parameters: %w", size, parameterCount, err))
		}
		group.Go(func() error {
			defer chunkPool.Put(buffer)
			var err error
			if !o.acceptsAnyValue {
				err = validateValues(values, int(offset/4), parameterCount)
			}
			for _, target := range splitters {
				if err == nil {
					err = target.addValues(values, offset)
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if count, _ := io.ReadFull(reader, make([]byte, 1)); count > 0 {
		return fmt.Errorf("data follows the %d bytes of weights and momentum", size)
	}
	return nil
}

// validateValues checks the values from index start on of the concatenated weights and momenta.
func validateValues(values []byte, start, parameterCount int) error {
	for index := range len(values) / 4 {
		value := getFloat32(values, index)
		if position := start + index; position < parameterCount && !codec.IsFinite(value) {
			return fmt.Errorf("parameter %d has weight %v, expected a finite weight", position, value)
		} else if isBounded := value < maxInitialMomentum && value > -maxInitialMomentum; position >= parameterCount && !isBounded {
			return fmt.Errorf("parameter %d has momentum %v, expected a momentum below %d in magnitude", position-parameterCount, value, maxInitialMomentum)
		}
	}
	return nil
}

func (o ImportOptions) importVersion1Checkpoint(reader io.Reader, description checkpointDescription) (ImportedModel, error) {
	// Memory grows with the input, not with the size that the description claims.
	size := newCheckpointBlob(1, genesis.Model{Tensors: description.Tensors}.ParameterCount()).Size
	checkpoint, err := io.ReadAll(io.LimitReader(reader, size+1))
	if err != nil {
		return ImportedModel{}, err
	}
	state, err := LoadCheckpoint(checkpoint, description.Tensors)
	if err != nil {
		return ImportedModel{}, err
	}
	if state.GetHash() != description.ModelHash {
		return ImportedModel{}, errWrongModelHash
	}
	return o.importState(description.Tensors, state)
}
