package modelstore

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/store"
)

// ImportInitialModel stores safetensors or a checkpoint file as the model of round 0, if it has the hash in config.
func (f *Files) ImportInitialModel(config *genesis.Config, file io.Reader) error {
	return f.importModel(Checkpoint, config, 0, file, model.ImportInitialModel, func(hashes genesis.FragmentHashes) error {
		if hashes != config.InitialFragmentHashes() {
			return fmt.Errorf("its hash is %s, but the genesis file has initial_hash %s", hashes.ModelHash(), config.Model.InitialHash)
		}
		return nil
	})
}

// importModel durably stores the fragments that read cuts from file, unless check refuses their hashes. A crash may leave some
// of them. An error that the disk has not caused is a sourceError.
func (f *Files) importModel(kind Kind, config *genesis.Config, round uint64, file io.Reader,
	read func(io.Reader, model.ImportOptions) (model.ImportedModel, error), check func(genesis.FragmentHashes) error,
) error {
	names := make([]string, config.Settings.GetFragmentCount())
	for index := range names {
		names[index] = FormatFragmentName(kind, round, index)
	}
	fill := func(files []store.File) error {
		var writeError atomic.Pointer[error]
		zeros := make([]byte, model.CheckpointChunkSize)
		options := model.ImportOptions{ProtocolVersion: config.Settings.ProtocolVersion}
		// The file of a larger model could fill the disk before its hash is known.
		options.CountFragments = func(tensors []genesis.Tensor, _ int) (int, error) {
			if count, expected := (genesis.Model{Tensors: tensors}).ParameterCount(), config.Model.ParameterCount(); count != expected {
				return 0, fmt.Errorf("it has %d parameters, expected %d", count, expected)
			}
			return len(names), nil
		}
		options.Tensors, options.Write = config.Model.Tensors, func(fragment int, chunk []byte, offset int64) error {
			if bytes.Equal(chunk, zeros[:min(len(chunk), len(zeros))]) {
				chunk, offset = chunk[len(chunk)-1:], offset+int64(len(chunk)-1) // The rest is a hole: a new run has no momentum.
			}
			_, err := files[fragment].WriteAt(chunk, offset)
			if err != nil {
				writeError.Store(&err)
			}
			return err
		}
		imported, err := read(file, options)
		if err == nil {
			err = check(imported.Hashes)
		}
		if failure := writeError.Load(); failure != nil {
			return *failure
		} else if err != nil {
			return sourceError{err}
		}
		return nil
	}
	return f.runWrite(kind, round, func() error { return store.WriteFilesAtomic(f.fileSystem, names, fill) })
}
