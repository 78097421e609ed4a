package store

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path"
	"sync"
)

// A log file is a header followed by frames. Integers are little-endian.
//
//	header:  | "JHLG" | version u32 | salt [8] | CRC-32C u32 |
//	record:  | length u32 | CRC-32C u32 | length bytes       |
//	marker:  | 0xffffffff | CRC-32C u32 | salt | synced u64  |
//
// A frame's checksum covers its length field and its body. Sync appends a
// marker after each fsync, stating that the first `synced` bytes are durable.
// A power loss may persist unsynced sectors in any order, so a valid record
// after an invalid frame proves nothing. A marker does: an invalid frame below
// any marker's `synced` is corruption, and any other is a torn tail. The random
// salt keeps record contents, which come from peers, from imitating a marker.
const (
	logMagic        = "JHLG"
	logVersion      = 1
	saltSize        = 8
	logHeaderSize   = 20
	frameHeaderSize = 8
	markerLength    = math.MaxUint32
	markerBodySize  = saltSize + 8
	scanBufferSize  = 64 << 10

	// MaxRecordSize is the largest record that a Log accepts, and so the most that a damaged length allocates.
	MaxRecordSize = 32 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Log is a checksummed append-only file with group commit. It is safe for
// concurrent use. After a failed write or fsync the state of the file is
// unknown, so every later Append and Sync returns that first error.
type Log struct {
	fileSystem FS
	name       string
	file       File
	salt       [saltSize]byte
	// maxSyncedSize is an upper bound on the bytes that were synced before the log was opened.
	maxSyncedSize int64

	syncMutex sync.Mutex // serializes fsync calls; taken before mutex

	mutex      sync.Mutex
	size       int64 // end of the last frame, or 0 while the file has no header
	recordsEnd int64 // end of the last record
	syncedSize int64
	buffer     []byte
	err        error
}

// OpenLog opens or creates a log, and its directory, and passes each record to
// replay in order. replay may be nil and may keep record; offset is what Append
// returned. A torn tail is truncated, and damage to synced data gives
// ErrCorrupt. An unreadable block gives ErrUnreadable, because it may hide a marker. The replayed records are durable once OpenLog returns.
func OpenLog(fileSystem FS, name string, replay func(offset int64, record []byte) error) (*Log, error) {
	return ReopenLog(fileSystem, name, unknownSyncedSize, replay)
}

// ReopenLog is OpenLog with the GetSyncedSize of the file's last Log. It truncates an unreadable tail from syncedSize on,
// which a failed fsync can leave.
func ReopenLog(fileSystem FS, name string, syncedSize int64, replay func(offset int64, record []byte) error) (*Log, error) {
	log, err := openLazyLog(fileSystem, name, syncedSize, replay)
	if err != nil {
		return nil, err
	}
	if err := log.writeHeader(); err != nil {
		log.Close()
		return nil, fmt.Errorf("open log %s: %w", name, err)
	}
	return log, nil
}

const unknownSyncedSize = math.MaxInt64

// openLazyLog is OpenLog, but leaves the header of an empty log to the first Append, so that it needs no free space.
func openLazyLog(fileSystem FS, name string, maxSyncedSize int64, replay func(offset int64, record []byte) error) (*Log, error) {
	if err := fileSystem.MkdirAll(path.Dir(name)); err != nil {
		return nil, err
	}
	file, err := fileSystem.OpenFile(name, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	log := &Log{fileSystem: fileSystem, name: name, file: file, maxSyncedSize: maxSyncedSize}
	if err := log.recoverFile(replay); err != nil {
		file.Close()
		return nil, fmt.Errorf("open log %s: %w", name, err)
	}
	return log, nil
}

func (l *Log) recoverFile(replay func(offset int64, record []byte) error) error {
	fileSize, err := l.file.Size()
	// The header is synced before any frame is written, so a file that is no
	// longer than a header has no records and may be initialized again.
	if err != nil || fileSize <= logHeaderSize {
		return err
	}
	if err := l.replayFrames(fileSize, replay); err != nil {
		return err
	}
	if l.size == fileSize && l.recordsEnd <= l.syncedSize {
		return nil // Nothing is written, so a full disk does not prevent reading.
	}
	// Records above the last marker may be in the page cache only. After a failed
	// fsync Linux marks their pages clean, so they are written again first.
	start := max(l.syncedSize, logHeaderSize)
	if _, err := io.Copy(io.NewOffsetWriter(l.file, start), io.NewSectionReader(l.file, start, l.size-start)); err != nil {
		return err
	}
	return l.syncFileAndDirectory()
}

// writeHeader durably writes the header, unless the file has one.
func (l *Log) writeHeader() error {
	if l.size > 0 {
		return nil
	}
	rand.Read(l.salt[:])
	header := append(binary.LittleEndian.AppendUint32([]byte(logMagic), logVersion), l.salt[:]...)
	header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoliTable))
	if _, err := l.file.WriteAt(header, 0); err != nil {
		return err
	}
	l.size = logHeaderSize
	return l.syncFileAndDirectory()
}

func (l *Log) syncFileAndDirectory() error {
	l.syncedSize = l.size
	if err := l.file.Sync(); err != nil {
		return err
	}
	return l.fileSystem.SyncDirectory(path.Dir(l.name))
}

func (l *Log) replayFrames(fileSize int64, replay func(offset int64, record []byte) error) error {
	file := &zeroingFile{File: l.file}
	reader := bufio.NewReaderSize(io.NewSectionReader(file, 0, fileSize), scanBufferSize)
	var header [logHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return err
	}
	if string(header[:4]) != logMagic || crc32.Checksum(header[:16], castagnoliTable) != binary.LittleEndian.Uint32(header[16:]) {
		return fmt.Errorf("invalid file header: %w", file.getDamageError())
	}
	if version := binary.LittleEndian.Uint32(header[4:]); version != logVersion {
		return fmt.Errorf("log format version is %d, expected %d", version, logVersion)
	}
	copy(l.salt[:], header[8:])
	for l.size = logHeaderSize; l.size < fileSize; {
		body, isMarker, err := readFrame(reader, fileSize-l.size)
		if errors.Is(err, ErrCorrupt) {
			return l.truncateTornTail(file, fileSize)
		}
		if err == nil && !isMarker && replay != nil {
			err = replay(l.size+frameHeaderSize, body)
		}
		if err != nil {
			return err
		}
		if isMarker {
			l.syncedSize = int64(min(binary.LittleEndian.Uint64(body[saltSize:]), uint64(l.size)))
		}
		if l.size += frameHeaderSize + int64(len(body)); !isMarker {
			l.recordsEnd = l.size
		}
	}
	return nil
}

// readFrame reads one frame of at most available bytes. An incomplete frame or
// a checksum mismatch gives ErrCorrupt.
func readFrame(reader io.Reader, available int64) (body []byte, isMarker bool, err error) {
	var header [frameHeaderSize]byte
	if available < frameHeaderSize {
		return nil, false, ErrCorrupt
	}
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, false, err
	}
	length := int64(binary.LittleEndian.Uint32(header[:]))
	if isMarker = length == markerLength; isMarker {
		length = markerBodySize
	}
	if length > min(available-frameHeaderSize, MaxRecordSize) {
		return nil, false, ErrCorrupt
	}
	body = make([]byte, length)
	if _, err := io.ReadFull(reader, body); err != nil {
		return nil, false, err
	}
	if computeChecksum(header[:4], body) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, false, ErrCorrupt
	}
	return body, isMarker, nil
}

func computeChecksum(lengthField []byte, parts ...[]byte) uint32 {
	checksum := crc32.Checksum(lengthField, castagnoliTable)
	for _, part := range parts {
		checksum = crc32.Update(checksum, castagnoliTable, part)
	}
	return checksum
}

// truncateTornTail drops everything from the invalid frame at l.size, unless a
// later marker states that this frame had been synced.
func (l *Log) truncateTornTail(file *zeroingFile, fileSize int64) error {
	const markerSize = frameHeaderSize + markerBodySize
	buffer := make([]byte, scanBufferSize+markerSize)
	for offset := l.size; offset < fileSize; offset += scanBufferSize {
		window := buffer[:min(int64(len(buffer)), fileSize-offset)]
		if count, err := file.ReadAt(window, offset); count < len(window) {
			return err
		}
		for len(window) >= markerSize {
			index := bytes.Index(window[frameHeaderSize:], l.salt[:])
			if index < 0 {
				break
			}
			body, isMarker, err := readFrame(bytes.NewReader(window[index:]), int64(len(window)-index))
			if err == nil && isMarker && binary.LittleEndian.Uint64(body[saltSize:]) > uint64(l.size) {
				return fmt.Errorf("invalid frame at synced offset %d: %w", l.size, file.getDamageError())
			}
			window = window[index+1:]
		}
	}
	if file.readError != nil && l.size < l.maxSyncedSize {
		return file.getDamageError()
	}
	return l.file.Truncate(l.size)
}

// Append writes one record, the concatenation of parts, and returns the file
// offset of its first byte. The record is durable after the next Sync.
func (l *Log) Append(parts ...[]byte) (offset int64, err error) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if length > MaxRecordSize {
		return 0, fmt.Errorf("append to log %s: record has %d bytes, limit is %d", l.name, length, MaxRecordSize)
	}
	header := makeFrameHeader(uint32(length), parts...)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil {
		if err := l.writeHeader(); err != nil {
			l.err = fmt.Errorf("append to log %s: %w", l.name, err)
		}
	}
	offset = l.size + frameHeaderSize
	l.writeFrame(header, parts...)
	l.recordsEnd = l.size
	return offset, l.err
}

func makeFrameHeader(length uint32, parts ...[]byte) []byte {
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeaderSize), length)
	return binary.LittleEndian.AppendUint32(header, computeChecksum(header, parts...))
}

// writeFrame joins small parts into one write and writes large ones without a
// copy. The caller holds l.mutex and checks l.err.
func (l *Log) writeFrame(header []byte, parts ...[]byte) {
	l.buffer = append(l.buffer[:0], header...)
	for _, part := range parts {
		if len(part) < scanBufferSize {
			l.buffer = append(l.buffer, part...)
			continue
		}
		l.writeBytes(l.buffer)
		l.writeBytes(part)
		l.buffer = l.buffer[:0]
	}
	l.writeBytes(l.buffer)
}

func (l *Log) writeBytes(data []byte) {
	if l.err != nil || len(data) == 0 {
		return
	}
	if _, err := l.file.WriteAt(data, l.size); err != nil {
		l.err = fmt.Errorf("append to log %s: %w", l.name, err)
		return
	}
	l.size += int64(len(data))
}

// Sync makes every record appended before the call durable. Concurrent calls
// share one fsync, appends proceed during it, and a call with nothing to sync
// makes no system call.
func (l *Log) Sync() error {
	l.mutex.Lock()
	requiredSize := l.recordsEnd
	l.mutex.Unlock()

	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil || l.syncedSize >= requiredSize {
		return l.err
	}
	size := l.size
	l.mutex.Unlock()
	err := l.file.Sync()
	l.mutex.Lock()
	if err != nil {
		l.err = fmt.Errorf("sync log %s: %w", l.name, err)
		return l.err
	}
	l.syncedSize = size
	body := binary.LittleEndian.AppendUint64(l.salt[:saltSize:saltSize], uint64(size))
	l.writeFrame(makeFrameHeader(markerLength, body), body)
	return l.err
}

// ReadRecord returns the record at an offset from Append or replay, after
// verifying its checksum.
func (l *Log) ReadRecord(offset int64) ([]byte, error) {
	return readRecordAt(l.file, l.name, offset, l.Size())
}

// readLogRecord is ReadRecord for a log that need not be open.
func readLogRecord(fileSystem FS, name string, offset int64) ([]byte, error) {
	file, err := fileSystem.OpenFile(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	return readRecordAt(file, name, offset, size)
}

func readRecordAt(file File, name string, offset, fileSize int64) ([]byte, error) {
	start := offset - frameHeaderSize
	record, _, err := readFrame(io.NewSectionReader(ZeroUnreadableBlocks(file), start, fileSize-start), fileSize-start)
	if err != nil {
		return nil, fmt.Errorf("read log %s at offset %d: %w", name, offset, err)
	}
	return record, nil
}

// ReadAt reads raw file bytes, without a checksum. The bytes of a record are
// contiguous from its offset.
func (l *Log) ReadAt(buffer []byte, offset int64) (int, error) { return l.file.ReadAt(buffer, offset) }

// Size returns the length of the file in bytes.
func (l *Log) Size() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.size
}

// GetSyncedSize returns a length that covers every record that OpenLog or Sync has reported as durable.
func (l *Log) GetSyncedSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.syncedSize
}

// Close closes the file without syncing it.
func (l *Log) Close() error { return l.file.Close() }
