package disk

import (
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/jinhollow/jinhollow/internal/store"
)

// Injector returns the error with which an operation that modifies the file name fails, or nil. It is called concurrently.
type Injector func(operation, name string) error

// Inject returns inner with injector consulted before each operation that modifies it.
func Inject(inner store.FS, injector Injector) store.FS { return injectedFS{inner, injector} }

// Countdown is an Injector that fails one chosen operation. Its zero value fails none.
type Countdown struct {
	remainingCount atomic.Int64
	failure        atomic.Pointer[fs.PathError]
	cause          atomic.Pointer[error]
}

// FailOperation makes the operation with the given index fail with cause. The next operation has index 0.
func (c *Countdown) FailOperation(index int, cause error) {
	c.failure.Store(nil)
	c.cause.Store(&cause)
	c.remainingCount.Store(int64(index) + 1)
}

// Cancel withdraws FailOperation, and returns the failure if it has happened.
func (c *Countdown) Cancel() *fs.PathError {
	c.remainingCount.Store(0)
	return c.failure.Load()
}

// CheckOperation is the Injector.
func (c *Countdown) CheckOperation(operation, name string) error {
	if c.remainingCount.Add(-1) != 0 {
		return nil
	}
	failure := &fs.PathError{Op: operation, Path: name, Err: *c.cause.Load()}
	c.failure.Store(failure)
	return failure
}

type injectedFS struct {
	store.FS
	injector Injector
}

func (i Injector) runOperation(operation, name string, run func() error) error {
	if err := i(operation, name); err != nil {
		return err
	}
	return run()
}

func (f injectedFS) OpenFile(name string, flag int) (store.File, error) {
	if flag&os.O_CREATE != 0 {
		if err := f.injector("open", name); err != nil {
			return nil, err
		}
	}
	file, err := f.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return injectedFile{file, f.injector, name}, nil
}

func (f injectedFS) Rename(oldName, newName string) error {
	return f.injector.runOperation("rename", newName, func() error { return f.FS.Rename(oldName, newName) })
}

func (f injectedFS) Link(oldName, newName string) error {
	return f.injector.runOperation("link", newName, func() error { return f.FS.Link(oldName, newName) })
}

func (f injectedFS) RemoveAll(name string) error {
	return f.injector.runOperation("remove", name, func() error { return f.FS.RemoveAll(name) })
}

func (f injectedFS) MkdirAll(name string) error {
	return f.injector.runOperation("mkdir", name, func() error { return f.FS.MkdirAll(name) })
}

func (f injectedFS) SyncDirectory(name string) error {
	return f.injector.runOperation("sync", name, func() error { return f.FS.SyncDirectory(name) })
}

type injectedFile struct {
	store.File
	injector Injector
	name     string
}

// WriteAt writes half of data if it fails, as a real short write may.
func (f injectedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.injector("write", f.name); err != nil {
		writtenCount, _ := f.File.WriteAt(data[:len(data)/2], offset)
		return writtenCount, err
	}
	return f.File.WriteAt(data, offset)
}

func (f injectedFile) Truncate(size int64) error {
	return f.injector.runOperation("truncate", f.name, func() error { return f.File.Truncate(size) })
}

func (f injectedFile) Sync() error { return f.injector.runOperation("sync", f.name, f.File.Sync) }
