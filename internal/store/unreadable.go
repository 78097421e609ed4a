package store

import (
	"errors"
	"fmt"
	"io"
	"syscall"
)

// diskBlockBytes is the unit in which the kernel fails to read a file.
const diskBlockBytes = 4096

// ZeroUnreadableBlocks returns file with zeros in place of the blocks that the disk fails to read twice. The caller's
// checksum then treats a bad sector like any other damage.
func ZeroUnreadableBlocks(file File) File { return &zeroingFile{File: file} }

// zeroingFile is not safe for concurrent use.
type zeroingFile struct {
	File
	// readError is the last error that was replaced by zeros.
	readError error
}

// getDamageError returns ErrUnreadable if a block was replaced by zeros, and ErrCorrupt otherwise.
func (f *zeroingFile) getDamageError() error {
	if f.readError != nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, f.readError)
	}
	return ErrCorrupt
}

// isMediumError includes EBADMSG, which file systems return for a checksum mismatch.
func isMediumError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

func (f *zeroingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if !isMediumError(err) {
		return count, err
	}
	size, err := f.Size()
	if err != nil {
		return 0, err
	}
	end := min(offset+int64(len(buffer)), size)
	for start := offset; start < end; {
		block := buffer[start-offset : min(start-start%diskBlockBytes+diskBlockBytes, end)-offset]
		if count, err := f.File.ReadAt(block, start); isMediumError(err) {
			clear(block)
			f.readError = err
		} else if count < len(block) {
			return int(start-offset) + count, err
		}
		start += int64(len(block))
	}
	if count = int(max(end-offset, 0)); count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}
