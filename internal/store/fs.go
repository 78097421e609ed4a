// Package store is the node's disk layer: a file system interface that tests
// can crash, a checksummed append log, and the archive of certified rounds.
package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
)

var (
	// ErrCorrupt reports damage to data that had been synced.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrUnreadable reports stored data that the disk fails to read. Unlike ErrCorrupt, it may be temporary.
	ErrUnreadable = errors.New("stored data is unreadable")
	// ErrLocked reports that another process holds the directory lock.
	ErrLocked = errors.New("data directory is in use by another process")
)

// FS is a file system rooted at one directory. Names are slash-separated and
// relative to the root, which is ".". A missing file gives an error that
// matches fs.ErrNotExist. Implementations are safe for concurrent use.
//
// File contents are durable after File.Sync. The creation, renaming or removal
// of a name is durable after SyncDirectory of its parent.
type FS interface {
	// OpenFile opens a file. flag combines os.O_RDONLY or os.O_RDWR with
	// os.O_CREATE, os.O_EXCL and os.O_TRUNC.
	OpenFile(name string, flag int) (File, error)
	// Rename atomically replaces the file newName with the file oldName.
	Rename(oldName, newName string) error
	// Link makes newName, which must not exist, another name of the file oldName.
	Link(oldName, newName string) error
	// RemoveAll removes a file or a directory tree; a missing name is no error.
	// Open files stay readable.
	RemoveAll(name string) error
	// MkdirAll durably creates a directory and its missing parents.
	MkdirAll(name string) error
	// ReadDir returns the sorted base names of a directory's entries.
	ReadDir(name string) ([]string, error)
	// SyncDirectory makes the directory's entries durable.
	SyncDirectory(name string) error
	// Lock takes the exclusive lock of the root or fails with ErrLocked. Close
	// or process exit releases it.
	Lock() (io.Closer, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}

// HasFile reports whether name may exist. Only fs.ErrNotExist proves that it does not.
func HasFile(fileSystem FS, name string) bool {
	file, err := fileSystem.OpenFile(name, os.O_RDONLY)
	if err == nil {
		file.Close()
	}
	return !errors.Is(err, fs.ErrNotExist)
}

// maxFileBytes is far above the size of any file that a node reads whole.
const maxFileBytes = 32 << 20

// ReadFile returns the contents of a file, which the caller must verify. An unreadable block is returned as zeros. A file of
// over maxFileBytes is damaged, and is returned as an empty one.
func ReadFile(fileSystem FS, name string) ([]byte, error) {
	data, _, err := readAvailableBlocks(fileSystem, name)
	return data, err
}

// ReadWholeFile is ReadFile for a file that no peer can replace. An unreadable block gives ErrUnreadable.
func ReadWholeFile(fileSystem FS, name string) ([]byte, error) {
	data, isComplete, err := readAvailableBlocks(fileSystem, name)
	if err == nil && !isComplete {
		return nil, fmt.Errorf("read %s: %w", name, ErrUnreadable)
	}
	return data, err
}

// readAvailableBlocks is ReadFile that also reports whether every block was readable.
func readAvailableBlocks(fileSystem FS, name string) (data []byte, isComplete bool, err error) {
	file, err := fileSystem.OpenFile(name, os.O_RDONLY)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, false, err
	}
	if size > maxFileBytes {
		return nil, true, nil
	}
	data, blocks := make([]byte, size), &zeroingFile{File: file}
	if _, err := io.ReadFull(io.NewSectionReader(blocks, 0, size), data); err != nil {
		return nil, false, fmt.Errorf("read %s: %w", name, err)
	}
	return data, blocks.readError == nil, nil
}

// WriteFileAtomic durably replaces a file: after a crash it has either its old
// contents or the concatenation of segments. The parent directory must exist.
// Calls for one name must not overlap, because they share the temporary file name+".tmp".
func WriteFileAtomic(fileSystem FS, name string, segments ...[]byte) error {
	return CopyFileAtomic(fileSystem, name, ConcatReader(segments...))
}

// ConcatReader returns the concatenation of segments. io.Copy writes each with one call.
func ConcatReader(segments ...[]byte) io.Reader {
	readers := make([]io.Reader, len(segments))
	for index, segment := range segments {
		readers[index] = bytes.NewReader(segment)
	}
	if len(readers) == 1 {
		return readers[0] // A MultiReader allocates a buffer.
	}
	return io.MultiReader(readers...)
}

// CopyFileAtomic is WriteFileAtomic for a stream. After an error of contents the file is unchanged.
func CopyFileAtomic(fileSystem FS, name string, contents io.Reader) error {
	return WriteFilesAtomic(fileSystem, []string{name}, func(files []File) error {
		_, err := io.Copy(io.NewOffsetWriter(files[0], 0), contents)
		return err
	})
}

// WriteFilesAtomic replaces each of names, as WriteFileAtomic does, with what fill writes. If fill fails, none is replaced.
func WriteFilesAtomic(fileSystem FS, names []string, fill func([]File) error) (err error) {
	var files []File
	for _, name := range names {
		var file File
		if file, err = fileSystem.OpenFile(name+".tmp", os.O_RDWR|os.O_CREATE|os.O_TRUNC); err != nil {
			break
		}
		files = append(files, file)
	}
	if err == nil {
		err = fill(files)
	}
	for _, file := range files {
		if err == nil {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		err = fmt.Errorf("write %s: %w", names[0], err)
		for _, name := range names[:len(files)] {
			err = errors.Join(err, fileSystem.RemoveAll(name+".tmp"))
		}
		return err
	}
	for _, name := range names {
		if err := renameDurably(fileSystem, name+".tmp", name); err != nil {
			return err
		}
	}
	return nil
}

// LinkFileAtomic durably replaces name with a hard link to source, a synced file in the same directory. Calls for one name must not overlap.
func LinkFileAtomic(fileSystem FS, source, name string) error {
	// The temporary name differs from that of WriteFileAtomic, which would truncate source through it.
	temporaryName := name + ".link.tmp"
	err := fileSystem.Link(source, temporaryName)
	if err == nil {
		err = renameDurably(fileSystem, temporaryName, name)
	}
	// rename(2) leaves both names if they already had the same file.
	return errors.Join(err, fileSystem.RemoveAll(temporaryName))
}

// renameDurably renames a file within its directory.
func renameDurably(fileSystem FS, oldName, newName string) error {
	if err := fileSystem.Rename(oldName, newName); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(path.Dir(newName))
}
