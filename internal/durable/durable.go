// Package durable writes files and directory entries so that they survive a power loss.
package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// CreateFile writes data to a new file, and syncs the file and its directory. It never overwrites a file, and leaves none after an error.
func CreateFile(path string, data []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close(), SyncDirectory(filepath.Dir(path))); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// SyncDirectory makes the creations, renames and deletions in directory durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
