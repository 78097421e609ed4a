// Package modelstore keeps a node's models: the current one in memory, and on
// disk the checkpoints and aggregates from which recent ones can be rebuilt.
package modelstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jinhollow/jinhollow/internal/store"
)

const directory = "models"

// Kind is the type of a stored file, and the prefix of its name.
type Kind string

// The files have no checksum, because certificates commit to their contents.
const (
	// Checkpoint is a model.State. Prune thins these.
	Checkpoint Kind = "checkpoint"
	// Pinned is a model.State that Prune keeps.
	Pinned Kind = "pinned"
	// Aggregate is the concatenated stripe results of a round.
	Aggregate Kind = "aggregate"
)

// Files is the directory of checkpoints and aggregates. It is safe for concurrent use.
type Files struct {
	fileSystem store.FS
	writeMutex sync.Mutex
}

// OpenFiles creates the directory if needed and deletes incomplete files.
func OpenFiles(fileSystem store.FS) (*Files, error) {
	if err := fileSystem.MkdirAll(directory); err != nil {
		return nil, err
	}
	names, err := fileSystem.ReadDir(directory)
	for _, name := range names {
		if strings.HasSuffix(name, ".tmp") {
			err = errors.Join(err, fileSystem.RemoveAll(directory+"/"+name))
		}
	}
	return &Files{fileSystem: fileSystem}, err
}

// FormatName returns the name of a file in the data directory.
func FormatName(kind Kind, round uint64) string {
	return fmt.Sprintf("%s/%s-%d", directory, kind, round)
}

// List returns the rounds that have a file of kind, in ascending order.
func (f *Files) List(kind Kind) ([]uint64, error) {
	names, err := f.fileSystem.ReadDir(directory)
	var rounds []uint64
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, string(kind)+"-")
		if round, err := strconv.ParseUint(suffix, 10, 64); hasPrefix && err == nil {
			rounds = append(rounds, round)
		}
	}
	slices.Sort(rounds)
	return rounds, err
}

// Write durably stores a file.
func (f *Files) Write(kind Kind, round uint64, data []byte) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if err := store.WriteFileAtomic(f.fileSystem, FormatName(kind, round), data); err != nil {
		return fmt.Errorf("store %s of round %d: %w", kind, round, err)
	}
	return nil
}

// Read returns the contents of a file, or an error that matches fs.ErrNotExist.
func (f *Files) Read(kind Kind, round uint64) ([]byte, error) {
	return store.ReadFile(f.fileSystem, FormatName(kind, round))
}

// Open opens a file for reading. It stays readable after its removal.
func (f *Files) Open(kind Kind, round uint64) (store.File, error) {
	return f.fileSystem.OpenFile(FormatName(kind, round), os.O_RDONLY)
}

// Exists reports whether a file is stored.
func (f *Files) Exists(kind Kind, round uint64) bool {
	file, err := f.Open(kind, round)
	if err == nil {
		file.Close()
	}
	return !errors.Is(err, fs.ErrNotExist)
}

// Remove deletes a file if it exists.
func (f *Files) Remove(kind Kind, round uint64) error {
	return f.fileSystem.RemoveAll(FormatName(kind, round))
}

// Prune deletes the files that no model from oldestRound on needs: all that
// precede the last checkpoint at or before oldestRound. It keeps the checkpoint
// of round 0 and pinned checkpoints.
func (f *Files) Prune(oldestRound uint64) error {
	checkpoints, checkpointsError := f.List(Checkpoint)
	aggregates, aggregatesError := f.List(Aggregate)
	if err := errors.Join(checkpointsError, aggregatesError); err != nil {
		return err
	}
	var base uint64
	for _, round := range checkpoints {
		if round <= oldestRound {
			base = round
		}
	}
	var err error
	for _, round := range checkpoints {
		if 0 < round && round < base {
			err = errors.Join(err, f.Remove(Checkpoint, round))
		}
	}
	for _, round := range aggregates {
		if round <= base {
			err = errors.Join(err, f.Remove(Aggregate, round))
		}
	}
	return err
}
