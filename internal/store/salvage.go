package store

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"strings"
)

// retainedInfix follows a log's name in the names of its replaced files that had unreadable blocks.
const retainedInfix = ".unreadable-"

// SalvageLog is OpenLog for records that can be fetched again, and whose order does not matter. Instead of
// failing with ErrCorrupt or ErrUnreadable, it replaces the file by one with the intact records. replay then
// sees the first records a second time. A read error may be temporary, so a file with one is retained under
// another name, and later calls restore its records. The header of an empty file is left to the first Append.
func SalvageLog(fileSystem FS, name string, replay func(offset int64, record []byte) error) (*Log, error) {
	if err := fileSystem.MkdirAll(path.Dir(name)); err != nil {
		return nil, err
	}
	retainedNames, err := listRetainedFiles(fileSystem, name)
	if err != nil {
		return nil, err
	}
	isStored := map[string]bool{}
	replayStored := func(offset int64, record []byte) error {
		if len(retainedNames) > 0 {
			isStored[string(record)] = true
		}
		return replay(offset, record)
	}
	log, err := openLazyLog(fileSystem, name, unknownSyncedSize, replayStored)
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnreadable) {
		clear(isStored)
		if err = rewriteLog(fileSystem, name); err == nil {
			log, err = openLazyLog(fileSystem, name, unknownSyncedSize, replayStored)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, retainedName := range retainedNames {
		if err := log.restoreRecords(path.Join(path.Dir(name), retainedName), isStored, replayStored); err != nil {
			return nil, errors.Join(err, log.Close())
		}
	}
	return log, nil
}

// listRetainedFiles returns the base names of the retained files of the log name.
func listRetainedFiles(fileSystem FS, name string) ([]string, error) {
	names, err := fileSystem.ReadDir(path.Dir(name))
	prefix := path.Base(name) + retainedInfix
	return slices.DeleteFunc(names, func(other string) bool { return !strings.HasPrefix(other, prefix) }), err
}

// IsRetainedFile reports whether SalvageLog has retained the file name because of a read error.
func IsRetainedFile(name string) bool { return strings.Contains(name, retainedInfix) }

// rewriteLog replaces the file name by one with its intact records, and retains it if it has an unreadable block.
func rewriteLog(fileSystem FS, name string) error {
	temporaryName := name + ".tmp"
	data, isComplete, err := readAvailableBlocks(fileSystem, name)
	if err := errors.Join(err, fileSystem.RemoveAll(temporaryName)); err != nil {
		return err
	}
	log, err := OpenLog(fileSystem, temporaryName, nil)
	if err != nil {
		return err
	}
	for _, record := range listIntactRecords(data) {
		log.Append(record) // Sync returns the error.
	}
	if err := errors.Join(log.Sync(), log.Close()); err != nil {
		return err
	}
	if !isComplete {
		if err := RetainFile(fileSystem, name); err != nil {
			return err
		}
	}
	return renameDurably(fileSystem, temporaryName, name)
}

// restoreRecords appends and replays the records of a retained file that isStored lacks. It deletes the file once all of
// it has been read.
func (l *Log) restoreRecords(retainedName string, isStored map[string]bool, replay func(offset int64, record []byte) error) error {
	data, isComplete, err := readAvailableBlocks(l.fileSystem, retainedName)
	if err != nil {
		return err
	}
	for _, record := range listIntactRecords(data) {
		if isStored[string(record)] {
			continue
		}
		offset, err := l.Append(record)
		if err == nil {
			err = replay(offset, record)
		}
		if err != nil {
			return err
		}
	}
	if err := l.Sync(); err != nil || !isComplete {
		return err
	}
	return l.fileSystem.RemoveAll(retainedName)
}

// listIntactRecords reads a log file's contents. After an invalid frame it resumes at the next marker.
func listIntactRecords(data []byte) (records [][]byte) {
	if len(data) < logHeaderSize {
		return nil
	}
	salt, frames := data[8:][:saltSize], data[logHeaderSize:]
	for len(frames) > frameHeaderSize {
		body, isMarker, err := readFrame(bytes.NewReader(frames), int64(len(frames)))
		length := frameHeaderSize + len(body)
		if err != nil {
			if length = 1 + bytes.Index(frames[frameHeaderSize+1:], salt); length == 0 {
				break
			}
		} else if !isMarker {
			records = append(records, body)
		}
		frames = frames[length:]
	}
	return records
}
