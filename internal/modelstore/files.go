package modelstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/jinhollow/jinhollow/internal/store"
)

const directory = "models"

// Kind is the type of a stored file, and the prefix of its name.
type Kind string

const (
	// Checkpoint is a model.State. Retention thins these.
	Checkpoint Kind = "checkpoint"
	// Pinned is a model.State that is kept until it is unpinned.
	Pinned Kind = "pinned"
	// Aggregate is the concatenated stripe results of a round.
	Aggregate Kind = "aggregate"
)

// checkpointKinds are the kinds of file that hold a model.
var checkpointKinds = []Kind{Checkpoint, Pinned}

type fileID struct {
	kind  Kind
	round uint64
}

func (id fileID) String() string { return FormatName(id.kind, id.round) }

// Files is the directory of checkpoints and aggregates. It is safe for concurrent use.
type Files struct {
	fileSystem store.FS
	// writeSlots admits one writer per kind, so that a pin never delays an aggregate.
	writeSlots map[Kind]chan struct{}
	// removedPins holds the rounds for which removePin has followed the last allowPin. The write slot of Pinned guards it.
	removedPins map[uint64]bool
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
	files := &Files{fileSystem: fileSystem, writeSlots: map[Kind]chan struct{}{}, removedPins: map[uint64]bool{}}
	for _, kind := range []Kind{Checkpoint, Pinned, Aggregate} {
		files.writeSlots[kind] = make(chan struct{}, 1)
	}
	return files, err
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

// Write durably stores the concatenation of segments.
func (f *Files) Write(kind Kind, round uint64, segments ...[]byte) error {
	return f.Copy(kind, round, store.ConcatReader(segments...))
}

// Copy durably stores contents.
func (f *Files) Copy(kind Kind, round uint64, contents io.Reader) error {
	defer f.acquireWriteSlot(kind)()
	if kind == Pinned && f.removedPins[round] {
		return fmt.Errorf("the pin of round %d is %w: it was removed meanwhile", round, ErrUnavailable)
	}
	if err := store.CopyFileAtomic(f.fileSystem, FormatName(kind, round), contents); err != nil {
		return fmt.Errorf("store %s of round %d: %w", kind, round, err)
	}
	return nil
}

func (f *Files) acquireWriteSlot(kind Kind) (release func()) {
	f.writeSlots[kind] <- struct{}{}
	return func() { <-f.writeSlots[kind] }
}

// removePin deletes a pin, and makes Copy refuse it until allowPin.
func (f *Files) removePin(round uint64) error {
	defer f.acquireWriteSlot(Pinned)()
	err := f.Remove(Pinned, round)
	if err == nil {
		f.removedPins[round] = true
	}
	return err
}

func (f *Files) allowPin(round uint64) {
	defer f.acquireWriteSlot(Pinned)()
	delete(f.removedPins, round)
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
	return store.HasFile(f.fileSystem, FormatName(kind, round))
}

// isListed reports whether a file is known to be stored. Unlike Exists, it is false after an error.
func (f *Files) isListed(id fileID) bool {
	rounds, _ := f.List(id.kind)
	return slices.Contains(rounds, id.round)
}

// Remove deletes a file if it exists.
func (f *Files) Remove(kind Kind, round uint64) error {
	return f.fileSystem.RemoveAll(FormatName(kind, round))
}
