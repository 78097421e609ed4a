package node

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/datadir"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node/signerfiles"
	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
)

// InitDataDirectory prepares an empty directory for a key that has never signed
// in this network. initialModel (safetensors or a checkpoint file) and recipe may
// be nil; the node then fetches them from peers. fileSystem is rooted at the directory.
func InitDataDirectory(fileSystem store.FS, config *genesis.Config, initialModel io.Reader, recipe []byte) (err error) {
	lock, err := fileSystem.Lock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	names, err := fileSystem.ReadDir(".")
	if err != nil {
		return err
	}
	if slices.Contains(names, signerfiles.RecordName) || slices.Contains(names, wal.Directory) {
		return errors.New("the data directory is already initialized")
	}
	if err := datadir.Migrate(fileSystem, config.NetworkID); err != nil {
		return err
	}
	if recipe != nil {
		if err := checkRecipe(config, recipe); err != nil {
			return err
		}
		if err := store.WriteFileAtomic(fileSystem, recipeFileName, recipe); err != nil {
			return err
		}
	}
	if initialModel != nil {
		if err := importInitialModel(fileSystem, config, initialModel); err != nil {
			return fmt.Errorf("initial model: %w", err)
		}
	}
	return signerfiles.WriteRecord(fileSystem, signer.NewFirstRecord(config.NetworkID))
}

func importInitialModel(fileSystem store.FS, config *genesis.Config, reader io.Reader) error {
	files, err := modelstore.OpenFiles(fileSystem)
	if err != nil {
		return err
	}
	return files.ImportInitialModel(config, reader)
}
