package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/jinhollow/jinhollow/internal/durable"
)

// OSFS is the operating system's file system below one directory. Files and
// directories are private to their owner.
type OSFS struct{ root string }

// NewOSFS returns the file system rooted at directory, creating it if needed.
func NewOSFS(directory string) (*OSFS, error) {
	root, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := createDirectory(root); err != nil {
		return nil, err
	}
	return &OSFS{root: root}, nil
}

func (o *OSFS) resolvePath(name string) string {
	return filepath.Join(o.root, filepath.FromSlash(name))
}

// OpenFile implements FS.
func (o *OSFS) OpenFile(name string, flag int) (File, error) {
	file, err := os.OpenFile(o.resolvePath(name), flag, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Rename implements FS.
func (o *OSFS) Rename(oldName, newName string) error {
	return os.Rename(o.resolvePath(oldName), o.resolvePath(newName))
}

// Link implements FS.
func (o *OSFS) Link(oldName, newName string) error {
	return os.Link(o.resolvePath(oldName), o.resolvePath(newName))
}

// RemoveAll implements FS.
func (o *OSFS) RemoveAll(name string) error { return os.RemoveAll(o.resolvePath(name)) }

// MkdirAll implements FS.
func (o *OSFS) MkdirAll(name string) error { return createDirectory(o.resolvePath(name)) }

// ReadDir implements FS.
func (o *OSFS) ReadDir(name string) ([]string, error) {
	entries, err := os.ReadDir(o.resolvePath(name))
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// SyncDirectory implements FS.
func (o *OSFS) SyncDirectory(name string) error { return durable.SyncDirectory(o.resolvePath(name)) }

// lockFileName is an empty file in the root.
const lockFileName = "lock"

// Lock implements FS with flock(2) on the root directory and on a file in it. The first survives the deletion of the
// file. NFS and SMB send only the second to the server, so only that excludes a process on another host.
func (o *OSFS) Lock() (io.Closer, error) {
	directory, err := lockPath(o.root, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	file, err := lockPath(o.resolvePath(lockFileName), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, errors.Join(err, unlockFile(directory))
	}
	return directoryLock{directory, file}, nil
}

func lockPath(name string, flag int) (*os.File, error) {
	file, err := os.OpenFile(name, flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("lock %s: %w", name, err)
	}
	return file, nil
}

// unlockFile unlocks explicitly, because a child process holds a copy of the descriptor between its fork and its exec.
func unlockFile(file *os.File) error {
	return errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_UN), file.Close())
}

type directoryLock struct {
	*os.File // The directory.
	lockFile *os.File
}

func (l directoryLock) Close() error { return errors.Join(unlockFile(l.lockFile), unlockFile(l.File)) }

// createDirectory creates directory and its parents, and syncs each new entry.
func createDirectory(directory string) error {
	info, err := os.Stat(directory)
	if err == nil && !info.IsDir() {
		return &fs.PathError{Op: "mkdir", Path: directory, Err: syscall.ENOTDIR}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durable.SyncDirectory(parent)
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
