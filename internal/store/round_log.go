package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	segmentRounds     = 128
	segmentNameFormat = "%012d.log"
	roundPrefixSize   = 8
	// maxConcurrentReads bounds the file descriptors and the disk bandwidth of readers.
	maxConcurrentReads = 4
)

var errArchiveClosed = errors.New("archive is closed")

// roundLog stores one record per round, in one Log per segmentRounds rounds. A record starts
// with its round as a little-endian u64. A segment is scanned when it is first used, and again
// when a read fails; a scan drops damaged records. Readers hold no lock that a writer needs,
// except to scan the writer's own segment.
type roundLog struct {
	fileSystem FS
	directory  string
	lastRound  atomic.Uint64
	readSlots  chan struct{}

	writeMutex   sync.Mutex // taken before segment.mutex
	writeSegment *segment

	mutex    sync.Mutex // taken last
	segments map[uint64]*segment
	err      error // the first write error, or errArchiveClosed
}

// segmentIndex holds the offset of each round's record, or 0. It is immutable.
type segmentIndex [segmentRounds]int64

type segment struct {
	name  string
	index atomic.Pointer[segmentIndex] // nil before the scan

	mutex sync.Mutex // held to scan or append
	log   *Log       // nil unless this is the writeSegment
}

// openRoundLog returns a roundLog that can be closed even if the error is not nil.
func openRoundLog(fileSystem FS, directory string) (*roundLog, error) {
	r := &roundLog{
		fileSystem: fileSystem, directory: directory,
		readSlots: make(chan struct{}, maxConcurrentReads), segments: map[uint64]*segment{},
	}
	if err := fileSystem.MkdirAll(directory); err != nil {
		return r, err
	}
	names, err := fileSystem.ReadDir(directory)
	for _, name := range slices.Backward(names) {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err != nil {
			continue
		}
		if _, err := r.getIndex(r.getSegment(number*segmentRounds), nil); err != nil || r.lastRound.Load() > 0 {
			return r, err
		}
	}
	return r, err
}

func (r *roundLog) getSegment(round uint64) *segment {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	number := round / segmentRounds
	if r.segments[number] == nil {
		r.segments[number] = &segment{name: r.directory + "/" + fmt.Sprintf(segmentNameFormat, number)}
	}
	return r.segments[number]
}

func (r *roundLog) listSegments() []*segment {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.segments))
}

// recordError keeps the first error that is not nil, and returns it.
func (r *roundLog) recordError(err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = err
	}
	return r.err
}

// getIndex returns the index of s. It scans s if the index is absent or is staleIndex.
func (r *roundLog) getIndex(s *segment, staleIndex *segmentIndex) (*segmentIndex, error) {
	if index := s.index.Load(); index != nil && index != staleIndex {
		return index, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The previous holder of the mutex may have scanned s.
	if index := s.index.Load(); index != nil && index != staleIndex {
		return index, nil
	}
	index, err := r.scanSegment(s)
	return index, errors.Join(err, s.closeLog())
}

// scanSegment opens s.log and replaces s.index. The caller holds s.mutex.
func (r *roundLog) scanSegment(s *segment) (_ *segmentIndex, err error) {
	// After a failed fsync the file may hold a record that is not durable.
	if err := r.recordError(s.closeLog()); err != nil {
		return nil, err
	}
	index, lastRound, lastOffset := new(segmentIndex), uint64(0), int64(0)
	s.log, err = SalvageLog(r.fileSystem, s.name, func(offset int64, record []byte) error {
		if offset <= lastOffset { // The file has been replaced, and may lack records of the first replay.
			clear(index[:])
		}
		lastOffset = offset
		if len(record) >= roundPrefixSize {
			round := binary.LittleEndian.Uint64(record)
			index[round%segmentRounds], lastRound = offset, max(lastRound, round)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	r.publishIndex(s, index, lastRound)
	return index, nil
}

func (r *roundLog) publishIndex(s *segment, index *segmentIndex, round uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.index.Store(index)
	r.lastRound.Store(max(r.lastRound.Load(), round))
}

// closeLog requires s.mutex.
func (s *segment) closeLog() error {
	log := s.log
	if s.log = nil; log == nil {
		return nil
	}
	return log.Close()
}

func (s *segment) release() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closeLog()
}

// dropIncompleteIndex reports whether a retained file may hold more records of the segment of round. If so, the next access scans it.
func (r *roundLog) dropIncompleteIndex(round uint64) bool {
	s := r.getSegment(round)
	if names, err := listRetainedFiles(r.fileSystem, s.name); err == nil && len(names) == 0 {
		return false
	}
	s.index.Store(nil)
	return true
}

func (r *roundLog) hasRecord(round uint64) (bool, error) {
	index, err := r.getIndex(r.getSegment(round), nil)
	return err == nil && index[round%segmentRounds] != 0, err
}

func (r *roundLog) getRecord(round uint64) (record []byte, err error) {
	if round == 0 || round > r.lastRound.Load() {
		return nil, fmt.Errorf("round %d is %w", round, ErrNotFound)
	}
	r.readSlots <- struct{}{}
	defer func() { <-r.readSlots }()
	s := r.getSegment(round)
	var index *segmentIndex
	for range 2 {
		if index, err = r.getIndex(s, index); err != nil {
			return nil, err
		}
		offset := index[round%segmentRounds]
		if offset == 0 {
			break
		}
		record, err = readLogRecord(r.fileSystem, s.name, offset)
		if len(record) >= roundPrefixSize && binary.LittleEndian.Uint64(record) == round {
			return record[roundPrefixSize:], nil
		}
		if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("round %d is %w", round, ErrLost)
}

// roundRecord is an argument of putRecords. If its round has a record, that one must satisfy isEquivalent.
type roundRecord struct {
	round        uint64
	data         []byte
	isEquivalent func(stored []byte) bool
}

// putRecords durably stores each of records unless its round has one. Consecutive records of a segment share an fsync.
func (r *roundLog) putRecords(records ...roundRecord) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	for len(records) > 0 {
		count := 1
		for count < len(records) && records[count].round/segmentRounds == records[0].round/segmentRounds {
			count++
		}
		if err := r.putInSegment(records[:count]); err != nil {
			return err
		}
		records = records[count:]
	}
	return nil
}

// putInSegment requires r.writeMutex.
func (r *roundLog) putInSegment(records []roundRecord) error {
	previous, s := r.writeSegment, r.getSegment(records[0].round)
	if r.writeSegment = s; previous != nil && previous != s {
		if err := previous.release(); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, err := s.index.Load(), error(nil)
	if s.log == nil || index == nil {
		if index, err = r.scanSegment(s); err != nil {
			return err
		}
	}
	var missing []roundRecord
	for _, record := range records {
		if err := r.compareStored(s, index[record.round%segmentRounds], record); errors.Is(err, ErrNotFound) {
			missing = append(missing, record)
		} else if err != nil {
			return err
		}
	}
	if missing == nil {
		return nil
	}
	index, lastRound := new(*index), uint64(0)
	for _, record := range missing {
		if index[record.round%segmentRounds], err = s.log.Append(binary.LittleEndian.AppendUint64(nil, record.round), record.data); err != nil {
			return r.recordError(err)
		}
		lastRound = max(lastRound, record.round)
	}
	if err := s.log.Sync(); err != nil {
		return r.recordError(err)
	}
	r.publishIndex(s, index, lastRound)
	return nil
}

// compareStored returns ErrNotFound unless an intact record of the same round is at offset. It requires s.mutex.
func (r *roundLog) compareStored(s *segment, offset int64, record roundRecord) error {
	if offset == 0 {
		return ErrNotFound
	}
	stored, err := s.log.ReadRecord(offset)
	switch {
	// Another round means that offset refers to a replaced file.
	case errors.Is(err, ErrCorrupt), err == nil && (len(stored) < roundPrefixSize || binary.LittleEndian.Uint64(stored) != record.round):
		return ErrNotFound
	case err == nil && !record.isEquivalent(stored[roundPrefixSize:]):
		return fmt.Errorf("%s: round %d %w", r.directory, record.round, ErrConflict)
	}
	return err
}

func (r *roundLog) closeSegments() (err error) {
	r.recordError(errArchiveClosed)
	for _, s := range r.listSegments() {
		err = errors.Join(err, s.release())
	}
	return err
}
