package chunkstore

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// spareFileName is the chunk file of a finished round, which the next round overwrites. Overwriting
// cached pages takes a tenth of the CPU time of extending a file (journal/payload-storage.md).
const spareFileName = "spare"

// A chunk file of which a round uses less than 80% shrinks by 1/shrinkDivisor.
const shrinkDivisor = 16

// WriteBehindDelay is the longest time from a write to the start of an fsync. No audit precedes the closing, and the kernel keeps
// dirty pages for 30 s, so the first verdict would otherwise wait for the whole transfer to be written.
const WriteBehindDelay = 250 * time.Millisecond

const readRetryInterval = 5 * time.Second

// errReadableAgain is reported as a disk failure, after which the node opens the round again and so recovers the segments.
var errReadableAgain = errors.New("segments that were unreadable when the round opened are readable again")

// chunkFile is a round's segments, one update.Frame per fixed-size slot, in order of arrival.
//
// It has no checksum and no header. Recovery verifies every slot's proof, whose leaf covers the format version, the
// network and the round. That rejects torn, corrupt and left-over slots alike.
type chunkFile struct {
	store.File
	slotBytes int
	// slotCount counts the written slots, and writeCount the completed writes.
	slotCount, writeCount atomic.Int64
	// unreadableOffsets holds the slots that recoverSegments could not read.
	unreadableOffsets []int64

	// writeLock is held during each write. The kernel serializes them too, but with a thread for each that spins.
	writeLock     chan struct{}
	reservedCount int64
	// hasNewWrites says that a write has followed the start of the last fsync. It requires writeLock.
	hasNewWrites bool

	// syncLock guards the following fields. It is a channel, so that waiting for it lets virtual time pass in tests.
	syncLock    chan struct{}
	syncedCount int64
	syncError   error
}

// syncWrites makes the first writeCount writes durable. A failure is permanent, because the kernel may have dropped the pages.
func (r *Round) syncWrites(writeCount int64) error {
	f := r.file
	f.syncLock <- struct{}{}
	defer func() { <-f.syncLock }()
	if f.syncError == nil && f.syncedCount < writeCount {
		f.writeLock <- struct{}{}
		f.syncedCount, f.hasNewWrites = f.writeCount.Load(), false
		writtenSlotCount := f.slotCount.Load()
		<-f.writeLock
		if f.syncError = f.Sync(); f.syncError == nil {
			f.syncError = r.writeWatermark(writtenSlotCount)
		}
	}
	return f.syncError
}

// syncFileName makes the name of the chunk file durable in the background, before any later syncWrites returns.
func (r *Round) syncFileName() {
	f := r.file
	f.syncLock <- struct{}{}
	r.users.Go(func() {
		defer func() { <-f.syncLock }()
		f.syncError = r.store.FS.SyncDirectory(r.store.Directory)
		r.reportFailure(f.syncError)
	})
}

func (s *Store) getFileName(round uint64) string {
	return path.Join(s.Directory, strconv.FormatUint(round, 10))
}

// openFile opens the chunk file that an earlier process left for the round, or else reuses the spare one.
func (r *Round) openFile() error {
	s, name := r.store, r.store.getFileName(r.Round)
	if err := s.removeFilesBefore(r.Round); err != nil {
		return err
	}
	file, err := s.FS.OpenFile(name, os.O_RDWR)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		if err := s.FS.RemoveAll(s.getWatermarkName()); err != nil {
			return err
		}
		if err = s.FS.Rename(path.Join(s.Directory, spareFileName), name); err == nil || errors.Is(err, fs.ErrNotExist) {
			file, err = s.FS.OpenFile(name, os.O_RDWR|os.O_CREATE)
		}
	}
	if err != nil {
		return err
	}
	r.file = &chunkFile{
		File: file, slotBytes: r.GetFrameHeaderBytes() + r.SegmentBytes,
		writeLock: make(chan struct{}, 1), syncLock: make(chan struct{}, 1),
	}
	if !isNew {
		err = r.recoverSegments()
	}
	if err != nil {
		file.Close()
	}
	return err
}

func (s *Store) removeFilesBefore(round uint64) error {
	if err := s.FS.MkdirAll(s.Directory); err != nil {
		return err
	}
	names, err := s.FS.ReadDir(s.Directory)
	for _, name := range names {
		if number, parseError := strconv.ParseUint(name, 10, 64); parseError == nil && number < round {
			err = errors.Join(err, s.FS.RemoveAll(s.getFileName(number)))
		}
	}
	return err
}

// recoverSegments indexes the valid slots of the chunk file. Any other read treats an error as a disk failure, which leads
// here: a segment that is still unreadable then is fetched again, but its slot is kept, because the file may have the only copy.
func (r *Round) recoverSegments() error {
	size, err := r.file.Size()
	slotBytes := int64(r.file.slotBytes)
	// The earlier process may not have synced its writes.
	r.file.writeCount.Add(1)
	slotCount := (size + slotBytes - 1) / slotBytes
	watermark := r.readWatermark(slotCount)
	r.file.slotCount.Store(watermark) // No slot below it may be written again.
	parallel.ForEach(int(slotCount), func(slot int) {
		buffer, offset := getScratch(r.file.slotBytes), int64(slot)*slotBytes
		defer scratchPool.Put(buffer)
		count, diskError := r.file.ReadAt(*buffer, offset)
		hasReadError := diskError != nil && diskError != io.EOF
		if hasReadError {
			count, diskError = store.ZeroUnreadableBlocks(r.file).ReadAt(*buffer, offset)
		}
		var root signing.Hash
		frame, _, frameError := r.CutFrame((*buffer)[:count])
		if frameError == nil {
			root, frameError = r.VerifyFrame(frame)
		}
		if frameError == nil && int64(slot) >= watermark {
			_, diskError = r.file.WriteAt(frame, offset)
		}
		if frameError == nil {
			r.indexFrame(frame, root, offset)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if diskError != nil && diskError != io.EOF {
			err = diskError
		} else if frameError == nil || hasReadError {
			r.file.slotCount.Store(max(r.file.slotCount.Load(), int64(slot)+1))
		}
		if frameError != nil && hasReadError {
			r.file.unreadableOffsets = append(r.file.unreadableOffsets, offset)
		}
	})
	return err
}

// retryUnreadableSlots reports errReadableAgain once one of file.unreadableOffsets has a segment that the round still lacks.
func (r *Round) retryUnreadableSlots() {
	buffer := make([]byte, r.file.slotBytes)
	isReadable := func(offset int64) bool {
		if r.ctx.Err() != nil {
			return false
		}
		count, diskError := r.file.ReadAt(buffer, offset)
		frame, _, err := r.CutFrame(buffer[:count])
		if err == nil {
			_, err = r.VerifyFrame(frame)
		}
		if err == nil && !r.isIntact(frame) {
			r.reportFailure(errReadableAgain)
		}
		return diskError == nil || diskError == io.EOF
	}
	for offsets := r.file.unreadableOffsets; len(offsets) > 0; offsets = slices.DeleteFunc(offsets, isReadable) {
		select {
		case <-r.ctx.Done():
			return
		case <-time.After(readRetryInterval):
		}
	}
}

// getBatchSize returns the number of frames that share one write or one message.
func (f *chunkFile) getBatchSize() int {
	return min(max(maxBatchBytes/f.slotBytes, 1), maxFramesPerMessage)
}

// appendSlots writes data to the next count slots, and returns the offset of the first. An fsync starts within WriteBehindDelay.
func (r *Round) appendSlots(data []byte, count int) (offset int64, _ error) {
	f := r.file
	f.writeLock <- struct{}{}
	defer func() { <-f.writeLock }()
	offset = f.slotCount.Load() * int64(f.slotBytes)
	if _, err := f.WriteAt(data, offset); err != nil {
		return 0, err
	}
	f.slotCount.Add(int64(count))
	if writeCount := f.writeCount.Add(1); !f.hasNewWrites {
		f.hasNewWrites = true
		time.AfterFunc(WriteBehindDelay, func() {
			_ = r.runIfOpen(func() error { return r.reportFailure(r.syncWrites(writeCount)) })
		})
	}
	return offset, nil
}

// storeFrames writes verified frames to consecutive slots, with one write.
func (r *Round) storeFrames(frames []update.Frame, roots []signing.Hash) error {
	slotBytes := r.file.slotBytes
	data := []byte(frames[0])
	if len(frames) > 1 {
		buffer := getScratch(len(frames) * slotBytes)
		defer scratchPool.Put(buffer)
		data = *buffer
		for index, frame := range frames {
			slot := data[index*slotBytes:][:slotBytes]
			clear(slot[copy(slot, frame):])
		}
	}
	offset, err := r.appendSlots(data, len(frames))
	if err != nil {
		return r.reportFailure(err)
	}
	for index, frame := range frames {
		r.indexFrame(frame, roots[index], offset+int64(index*slotBytes))
	}
	return nil
}

func (r *Round) indexFrame(frame update.Frame, root signing.Hash, offset int64) {
	id, segment := frame.GetID(), newStoredSegment(frame, offset)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if p := r.getPayload(id.ID); p.segments[id.Index] == nil {
		p.segments[id.Index], p.root = segment, root
	}
}

// closeFile keeps the chunk file under its round's name, or with isObsolete makes it the spare one.
func (r *Round) closeFile(isObsolete bool) error {
	s := r.store
	if !isObsolete {
		return r.file.Close()
	}
	// The space that one round with many faults needed is freed over several rounds, because with drawn holders the
	// next one often needs it again.
	size, err := r.file.Size()
	if used := max(r.file.slotCount.Load(), r.file.reservedCount) * int64(r.file.slotBytes); err == nil && size > used+used/4 {
		err = r.file.Truncate(size - size/shrinkDivisor)
	}
	return errors.Join(err, r.file.Close(), s.FS.Rename(s.getFileName(r.Round), path.Join(s.Directory, spareFileName)))
}
