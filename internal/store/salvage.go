package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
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
	if err := fileSystem.RemoveAll(temporaryName); err != nil {
		return err
	}
	log, err := OpenLog(fileSystem, temporaryName, nil)
	if err != nil {
		return err
	}
	isComplete, err := scanIntactRecords(fileSystem, name, func(record []byte) error {
		_, err := log.Append(record)
		return err
	})
	if err := errors.Join(err, log.Sync(), log.Close()); err != nil {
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
	isComplete, err := scanIntactRecords(l.fileSystem, retainedName, func(record []byte) error {
		if isStored[string(record)] {
			return nil
		}
		offset, err := l.Append(record)
		if err != nil {
			return err
		}
		return replay(offset, record)
	})
	if err != nil {
		return err
	}
	if err := l.Sync(); err != nil || !isComplete {
		return err
	}
	return l.fileSystem.RemoveAll(retainedName)
}

// scanIntactRecords passes the records of a log file to visit. After an invalid frame it resumes at the next marker. It reports
// whether every block was readable, and holds one record in memory.
func scanIntactRecords(fileSystem FS, name string, visit func(record []byte) error) (isComplete bool, _ error) {
	opened, err := fileSystem.OpenFile(name, os.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer opened.Close()
	size, err := opened.Size()
	if err != nil || size < logHeaderSize {
		return err == nil, err
	}
	file, header := &zeroingFile{File: opened}, make([]byte, logHeaderSize)
	if count, err := file.ReadAt(header, 0); count < len(header) {
		return false, err
	}
	for offset := int64(logHeaderSize); offset < size; {
		body, isMarker, err := readFrame(io.NewSectionReader(file, offset, size-offset), size-offset)
		if errors.Is(err, ErrCorrupt) {
			offset, err = findMarker(file, header[8:][:saltSize], offset+1, size)
		} else if offset += frameHeaderSize + int64(len(body)); err == nil && !isMarker {
			err = visit(body)
		}
		if err != nil {
			return false, err
		}
	}
	return file.readError == nil, nil
}

// findMarker returns the first offset from start on that has the length field and the salt of a marker, or size.
func findMarker(file io.ReaderAt, salt []byte, start, size int64) (int64, error) {
	const prefixSize = frameHeaderSize + saltSize
	lengthField, buffer := binary.LittleEndian.AppendUint32(nil, markerLength), make([]byte, scanBufferSize+prefixSize)
	for ; start < size; start += scanBufferSize {
		window := buffer[:min(int64(len(buffer)), size-start)]
		if count, err := file.ReadAt(window, start); count < len(window) {
			return 0, err
		}
		for index := 0; ; index++ {
			distance := bytes.Index(window[index:], lengthField)
			if index += distance; distance < 0 || index+prefixSize > len(window) {
				break
			}
			if bytes.HasPrefix(window[index+frameHeaderSize:], salt) {
				return start + int64(index), nil
			}
		}
	}
	return size, nil
}
