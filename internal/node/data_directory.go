package node

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node/laterrosters"
	"github.com/jinhollow/jinhollow/internal/node/signerfiles"
	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
)

// A data directory holds:
//
//	links.json   the measured rates behind the publish advice (measurements.go)
//	timer        the time that was last left to the deadline (measurements.go)
//	lock         empty; locked by the running node (package store)
//	signer.json  whether the directory holds all that the key has signed (signer.go)
//	sessions     the newest processes of the other labs' keys (package signer)
//	published/   the own headers of recent rounds (headers.go)
//	headers/     all headers of recent rounds (headers.go)
//	recipe       the run's recipe (recipe.go)
//	addresses    signed address records (package addressbook)
//	proposals    pending changes and their approvals (package proposals)
//	later_rosters  the transitions after the node's removal (package laterrosters)
//	archive/     certificates, transitions and evidence, never pruned (package chain)
//	wal/         the events and own headers of the last two rounds (package wal)
//	payloads/    the pieces of the open round (package payload)
//	models/      checkpoints and aggregates (package modelstore)
//	audit/       sketches and digests of earlier updates (package audit)
//	explanations/  endorsements and refusals of recent rounds (package explain)

// IsDataDirectoryEntry reports whether the node owns the file or directory name at the top of its data directory.
func IsDataDirectoryEntry(name string) bool {
	return slices.Contains([]string{
		measurementsFileName, timerFileName, "lock", signerfiles.RecordName, "sessions", receiptDirectory, headerDirectory, recipeFileName,
		"addresses", "proposals", "archive", wal.Directory, payloadDirectory, "models", auditDirectory, "explanations", conflictFileName,
		diskProbeFileName, laterrosters.FileName, "history.json", "decision_times",
	}, name)
}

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
	return signerfiles.WriteRecord(fileSystem, signer.Record{NetworkID: config.NetworkID, Mode: signer.ModeFirstStart})
}

func importInitialModel(fileSystem store.FS, config *genesis.Config, reader io.Reader) error {
	_, state, err := model.ReadInitialState(reader, config.Settings.ProtocolVersion, config.Model.Tensors)
	if err != nil {
		return err
	}
	if state.GetHash() != config.Model.InitialHash {
		return fmt.Errorf("its hash is %s, but the genesis file has initial_hash %s", state.GetHash(), config.Model.InitialHash)
	}
	files, err := modelstore.OpenFiles(fileSystem)
	if err != nil {
		return err
	}
	return files.Write(modelstore.Checkpoint, 0, state.GetCheckpoint())
}
