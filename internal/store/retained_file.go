package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
)

// RetainFile renames a file that had a read error, which may be temporary, so that the next write of name does not replace it.
func RetainFile(fileSystem FS, name string) error {
	return renameDurably(fileSystem, name, name+retainedInfix+rand.Text())
}

// CheckRetainedFiles returns ErrUnreadable if name has a retained file, whose records may not have been restored.
func CheckRetainedFiles(fileSystem FS, name string) error {
	baseNames, err := listRetainedFiles(fileSystem, name)
	if err == nil && len(baseNames) > 0 {
		return fmt.Errorf("%w: %s", ErrUnreadable, strings.Join(baseNames, ", "))
	}
	return err
}

// RetainedFile is a file that RetainFile has renamed.
type RetainedFile struct {
	Name string
	// Data has zeros for unreadable blocks, unless IsComplete.
	Data       []byte
	IsComplete bool
}

// ReadRetainedFiles returns the retained files of name.
func ReadRetainedFiles(fileSystem FS, name string) (files []RetainedFile, err error) {
	baseNames, err := listRetainedFiles(fileSystem, name)
	for _, baseName := range baseNames {
		file := RetainedFile{Name: path.Join(path.Dir(name), baseName)}
		file.Data, file.IsComplete, _ = readAvailableBlocks(fileSystem, file.Name)
		files = append(files, file)
	}
	return files, err
}

// MergeFile passes the contents of name and of its retained files to merge, which must verify them, and replaces name by
// the result of encode. It retains name if that is unreadable, and deletes the retained files that it has read completely.
// It reports whether any remains. Calls for one name must not overlap.
func MergeFile(fileSystem FS, name string, merge func(data []byte), encode func() []byte) (isIncomplete bool, err error) {
	stored, err := ReadWholeFile(fileSystem, name)
	if errors.Is(err, ErrUnreadable) {
		err = RetainFile(fileSystem, name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return true, err
	}
	files, err := ReadRetainedFiles(fileSystem, name)
	if err != nil {
		return true, err
	}
	merge(stored)
	for _, file := range files {
		merge(file.Data)
	}
	if merged := encode(); len(files) > 0 || string(merged) != string(stored) {
		if err := WriteFileAtomic(fileSystem, name, merged); err != nil {
			return true, err
		}
	}
	for _, file := range files {
		if !file.IsComplete || fileSystem.RemoveAll(file.Name) != nil {
			isIncomplete = true
		}
	}
	return isIncomplete, nil
}
