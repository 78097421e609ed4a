package store

import (
	"bytes"
	"errors"
	"path"
)

// SalvageLog is OpenLog for records that can be fetched again. Instead of failing with ErrCorrupt, it
// replaces the file by one with the intact records. replay then sees the first records a second time. The
// header of an empty file is left to the first Append.
func SalvageLog(fileSystem FS, name string, replay func(offset int64, record []byte) error) (*Log, error) {
	log, err := openLazyLog(fileSystem, name, replay)
	if !errors.Is(err, ErrCorrupt) {
		return log, err
	}
	temporaryName := name + ".tmp"
	data, err := ReadFile(fileSystem, name)
	if err := errors.Join(err, fileSystem.RemoveAll(temporaryName)); err != nil {
		return nil, err
	}
	if log, err = OpenLog(fileSystem, temporaryName, nil); err != nil {
		return nil, err
	}
	for _, record := range listIntactRecords(data) {
		log.Append(record) // Sync returns the error.
	}
	if err := errors.Join(log.Sync(), log.Close()); err != nil {
		return nil, err
	}
	if err := errors.Join(fileSystem.Rename(temporaryName, name), fileSystem.SyncDirectory(path.Dir(name))); err != nil {
		return nil, err
	}
	return openLazyLog(fileSystem, name, replay)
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
