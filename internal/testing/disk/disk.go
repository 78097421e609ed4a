// Package disk injects disk faults into a node's real data directory: slow
// fsync, a full disk, and the loss of unsynced writes.
package disk

import (
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jinhollow/jinhollow/internal/store"
)

// FS wraps a store.FS with a delay per fsync and a switch that fills the disk.
type FS struct {
	store.FS
	fsyncDelay time.Duration
	// onRefusal is not nil while the disk is full.
	onRefusal atomic.Pointer[func()]
}

// NewFS returns inner with fsyncDelay added to every fsync.
func NewFS(inner store.FS, fsyncDelay time.Duration) *FS {
	return &FS{FS: inner, fsyncDelay: fsyncDelay}
}

// Fill makes every later write and file creation call onRefusal and fail with ENOSPC.
func (f *FS) Fill(onRefusal func()) { f.onRefusal.Store(&onRefusal) }

func (f *FS) checkSpace(operation, name string) error {
	onRefusal := f.onRefusal.Load()
	if onRefusal == nil {
		return nil
	}
	(*onRefusal)()
	return &fs.PathError{Op: operation, Path: name, Err: syscall.ENOSPC}
}

// OpenFile implements store.FS.
func (f *FS) OpenFile(name string, flag int) (store.File, error) {
	if flag&os.O_CREATE != 0 {
		if err := f.checkSpace("open", name); err != nil {
			return nil, err
		}
	}
	file, err := f.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, fileSystem: f, name: name}, nil
}

// SyncDirectory implements store.FS.
func (f *FS) SyncDirectory(name string) error {
	time.Sleep(f.fsyncDelay)
	return f.FS.SyncDirectory(name)
}

type faultyFile struct {
	store.File
	fileSystem *FS
	name       string
}

// WriteAt writes half of data on a full disk, as a real short write may.
func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.fileSystem.checkSpace("write", f.name); err != nil {
		writtenCount, _ := f.File.WriteAt(data[:len(data)/2], offset)
		return writtenCount, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *faultyFile) Sync() error {
	time.Sleep(f.fileSystem.fsyncDelay)
	return f.File.Sync()
}
