// Package disk injects disk faults into a node's data directory: slow fsync, a full disk, the failure of one
// chosen operation, and the loss of unsynced writes.
package disk

import (
	"io/fs"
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
	f := &FS{fsyncDelay: fsyncDelay}
	f.FS = Inject(inner, f.checkOperation)
	return f
}

// Fill makes every later write and file creation call onRefusal and fail with ENOSPC.
func (f *FS) Fill(onRefusal func()) { f.onRefusal.Store(&onRefusal) }

func (f *FS) checkOperation(operation, name string) error {
	if operation == "sync" {
		time.Sleep(f.fsyncDelay)
	}
	onRefusal, needsSpace := f.onRefusal.Load(), operation == "open" || operation == "write"
	if onRefusal == nil || !needsSpace {
		return nil
	}
	(*onRefusal)()
	return &fs.PathError{Op: operation, Path: name, Err: syscall.ENOSPC}
}
