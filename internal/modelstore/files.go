package modelstore

import (
	"cmp"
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

// Kind is the type of a stored file, and the prefix of its name. No file changes once it has its name, so names of the same
// contents are hard links.
type Kind string

const (
	// Checkpoint is the model.State of one fragment of a model that is stored whole. Retention thins these.
	Checkpoint Kind = "checkpoint"
	// Pinned is a Checkpoint that is kept until it is unpinned.
	Pinned Kind = "pinned"
	// Latest is the model.State of the fragment that a round has stepped, until the fragment's next round.
	Latest Kind = "latest"
	// Aggregate is the concatenated stripe results of a round.
	Aggregate Kind = "aggregate"
	// download is a fragment that is arriving, as a blob.Storage. Unlike the others it changes, and its name has a suffix.
	download Kind = "download"
)

// checkpointKinds are the kinds of file that hold whole models.
var checkpointKinds = []Kind{Checkpoint, Pinned}

type fileID struct {
	kind  Kind
	round uint64
	// fragment is 0 for an Aggregate.
	fragment uint8
}

func newAggregateID(round uint64) fileID { return fileID{kind: Aggregate, round: round} }

// String returns the name of the file in the data directory.
func (id fileID) String() string {
	if id.fragment == 0 {
		return fmt.Sprintf("%s/%s-%d", directory, id.kind, id.round)
	}
	return fmt.Sprintf("%s/%s-%d.%d", directory, id.kind, id.round, id.fragment)
}

// parseFileID inverts fileID.String, for a name without its directory.
func parseFileID(name string) (id fileID, isValid bool) {
	kind, numbers, _ := strings.Cut(name, "-")
	roundText, fragmentText, _ := strings.Cut(numbers, ".")
	round, _ := strconv.ParseUint(roundText, 10, 64)
	fragment, _ := strconv.ParseUint(fragmentText, 10, 8)
	id = fileID{Kind(kind), round, uint8(fragment)}
	return id, id.String() == directory+"/"+name
}

// FormatName returns the name in the data directory of an aggregate, or of fragment 0.
func FormatName(kind Kind, round uint64) string { return FormatFragmentName(kind, round, 0) }

// FormatFragmentName returns the name of a fragment's file in the data directory.
func FormatFragmentName(kind Kind, round uint64, fragment int) string {
	return fileID{kind, round, uint8(fragment)}.String()
}

// Files is the directory of fragments and aggregates. It is safe for concurrent use.
type Files struct {
	fileSystem store.FS
	// writeSlots admits one writer per kind, so that a pin never delays an aggregate.
	writeSlots map[Kind]chan struct{}
	// removedPins holds the rounds for which removePinIf has followed the last allowPin. The write slot of Pinned guards it.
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
	for _, kind := range []Kind{Checkpoint, Pinned, Latest, Aggregate} {
		files.writeSlots[kind] = make(chan struct{}, 1)
	}
	return files, err
}

// listFiles returns the files of any of kinds, in ascending order of their rounds.
func (f *Files) listFiles(kinds ...Kind) ([]fileID, error) {
	names, err := f.fileSystem.ReadDir(directory)
	var ids []fileID
	for _, name := range names {
		if id, isValid := parseFileID(name); isValid && slices.Contains(kinds, id.kind) {
			ids = append(ids, id)
		}
	}
	slices.SortStableFunc(ids, func(a, b fileID) int { return cmp.Compare(a.round, b.round) })
	return ids, err
}

// List returns the rounds that have any file of kind, in ascending order.
func (f *Files) List(kind Kind) ([]uint64, error) { return f.listRounds(1, kind) }

// listRounds returns, in ascending order, the rounds that have files of any of kinds for at least fragmentCount fragments.
func (f *Files) listRounds(fragmentCount int, kinds ...Kind) (rounds []uint64, _ error) {
	ids, err := f.listFiles(kinds...)
	fragments := map[uint8]bool{}
	for index, id := range ids {
		fragments[id.fragment] = true
		if index+1 == len(ids) || ids[index+1].round != id.round {
			if len(fragments) >= fragmentCount {
				rounds = append(rounds, id.round)
			}
			clear(fragments)
		}
	}
	return rounds, err
}

// runWrite calls write with the write slot of kind.
func (f *Files) runWrite(kind Kind, round uint64, write func() error) error {
	defer f.acquireWriteSlot(kind)()
	if kind == Pinned && f.removedPins[round] {
		return newRemovedPinError(round)
	}
	if err := write(); err != nil {
		return fmt.Errorf("store %s of round %d: %w", kind, round, err)
	}
	return nil
}

// Write durably stores the concatenation of segments as an aggregate, or as fragment 0.
func (f *Files) Write(kind Kind, round uint64, segments ...[]byte) error {
	return f.copy(fileID{kind, round, 0}, store.ConcatReader(segments...))
}

// copy durably stores contents.
func (f *Files) copy(id fileID, contents io.Reader) error {
	return f.runWrite(id.kind, id.round, func() error { return store.CopyFileAtomic(f.fileSystem, id.String(), contents) })
}

// link durably makes id a name of the file source.
func (f *Files) link(source string, id fileID) error {
	return f.runWrite(id.kind, id.round, func() error { return store.LinkFileAtomic(f.fileSystem, source, id.String()) })
}

func (f *Files) acquireWriteSlot(kind Kind) (release func()) {
	f.writeSlots[kind] <- struct{}{}
	return func() { <-f.writeSlots[kind] }
}

func (f *Files) allowPin(round uint64) {
	defer f.acquireWriteSlot(Pinned)()
	delete(f.removedPins, round)
}

// open opens a file for reading. It stays readable after its removal.
func (f *Files) open(id fileID) (store.File, error) {
	return f.fileSystem.OpenFile(id.String(), os.O_RDONLY)
}

// exists reports whether a file may be stored.
func (f *Files) exists(id fileID) bool { return store.HasFile(f.fileSystem, id.String()) }

// isListed reports whether a file is known to be stored. Unlike exists, it is false after an error.
func (f *Files) isListed(id fileID) bool {
	ids, _ := f.listFiles(id.kind)
	return slices.Contains(ids, id)
}
