package disk

import (
	"io/fs"
	"syscall"

	"github.com/jinhollow/jinhollow/internal/store"
)

// FailReads returns inner with EIO for each read of the bytes from start to end for which isUnreadable holds.
// isUnreadable is called concurrently.
func FailReads(inner store.FS, isUnreadable func(name string, start, end int64) bool) store.FS {
	return unreadableFS{inner, isUnreadable}
}

type unreadableFS struct {
	store.FS
	isUnreadable func(name string, start, end int64) bool
}

func (f unreadableFS) OpenFile(name string, flag int) (store.File, error) {
	file, err := f.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return unreadableFile{file, f, name}, nil
}

type unreadableFile struct {
	store.File
	fileSystem unreadableFS
	name       string
}

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fileSystem.isUnreadable(f.name, offset, offset+int64(len(buffer))) {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	return f.File.ReadAt(buffer, offset)
}
