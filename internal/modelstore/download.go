package modelstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/store"
)

// heldBlob is a blob that the machine has not released, or that a job still uses.
type heldBlob struct {
	*blob.Buffer
	id aggregation.Blob
	// file is nil for a blob in memory.
	file *downloadFile
	// users is incremented only on the goroutine that calls Execute, and before the release.
	users sync.WaitGroup
}

// startDownload returns an empty blob. That of a checkpoint is on the disk, so that a node never holds two fragments.
func (s *Store) startDownload(id aggregation.Blob) *heldBlob {
	held := &heldBlob{Buffer: blob.NewBuffer(s.history.getLayout(id), id.Root), id: id}
	if id.Kind == aggregation.BlobCheckpoint {
		// The suffix separates the file from that of an earlier download which a job still uses.
		held.file = &downloadFile{store: s, name: fileID{download, id.Round, id.Index}.String() + "_" + rand.Text()}
		held.Storage = held.file
	}
	return held
}

// listInterruptedDownloads returns the files of an earlier process, by their names. It precedes the first download.
func (f *Files) listInterruptedDownloads() map[string]fileID {
	names, _ := f.fileSystem.ReadDir(directory)
	ids := map[string]fileID{}
	for _, name := range names {
		prefix, _, _ := strings.Cut(name, "_")
		if id, isValid := parseFileID(prefix); isValid && id.kind == download {
			ids[directory+"/"+name] = id
		}
	}
	return ids
}

// resumeDownloads returns the interrupted downloads of missing, and deletes all others. Only a task of runInOrder may call it.
func (s *Store) resumeDownloads(missing []aggregation.Blob) (resumed []*heldBlob) {
	for name, id := range machine.Take(&s.interruptedDownloads) {
		index := slices.IndexFunc(missing, func(b aggregation.Blob) bool { return b.Round == id.round && b.Index == id.fragment })
		var file store.File
		if index >= 0 {
			file, _ = s.options.FS.OpenFile(name, os.O_RDWR)
		}
		if file == nil {
			_ = s.options.FS.RemoveAll(name) // The next start tries again.
			continue
		}
		held := s.startDownload(missing[index])
		held.file.name, held.file.file = name, file
		held.Resume(s.ctx)
		resumed = append(resumed, held)
		missing = slices.Delete(missing, index, index+1)
	}
	return resumed
}

// close closes the blob's file once no job uses it, and keeps it for the next process.
func (h *heldBlob) close() {
	h.users.Wait()
	if h.file != nil && h.file.file != nil {
		h.file.file.Close()
	}
}

// discard is close for a blob that has a file, and deletes that.
func (h *heldBlob) discard() {
	h.close()
	_ = h.file.store.options.FS.RemoveAll(h.file.name) // The next start tries again.
}

// storeDownload durably stores a complete download as id, without a copy if the file system has hard links.
func (s *Store) storeDownload(id fileID, held *heldBlob) error {
	defer s.closeServedFile(id)
	if d := held.file; d != nil && !d.hasSyncFailed.Load() && d.file.Truncate(held.Layout.Size) == nil && d.sync() == nil && s.files.link(d.name, id) == nil {
		return nil
	}
	return s.files.copy(id, held.newReader())
}

// newReader returns the contents of a complete blob. Those of a file are verified again, and damage gives a sourceError.
func (h *heldBlob) newReader() io.Reader {
	data, tree := h.GetContents()
	if h.file == nil {
		return bytes.NewReader(data)
	}
	return &downloadReader{file: h.file, section: section{layout: h.Layout, tree: tree}}
}

type downloadReader struct {
	file *downloadFile
	section
	nextChunkIndex int
	// unread is the rest of the chunk in buffer.
	buffer, unread []byte
}

func (r *downloadReader) Read(buffer []byte) (int, error) {
	if index := r.nextChunkIndex; len(r.unread) == 0 {
		if index == r.layout.GetChunkCount() {
			return 0, io.EOF
		}
		start, end := r.layout.GetChunkRange(index)
		r.buffer = slices.Grow(r.buffer[:0], int(end-start))[:end-start]
		leaf, err := r.readChunk(r.file, index, r.buffer)
		if err == nil && leaf != r.tree.Leaves()[index] {
			err = fmt.Errorf("the disk has damaged chunk %d of %s", index, r.file.name)
		}
		if err != nil {
			return 0, sourceError{err}
		}
		r.unread, r.nextChunkIndex = r.buffer, index+1
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// WriteTo writes whole chunks, where io.Copy would write 32 KiB at a time.
func (r *downloadReader) WriteTo(writer io.Writer) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{writer}, struct{ io.Reader }{r}, make([]byte, aggregation.ChunkBytes))
}

// retryFailedWrite returns an error while the blob's file refuses a chunk that it has refused before.
func (h *heldBlob) retryFailedWrite() error {
	if h.getWriteError() == nil {
		return nil
	}
	failure := h.file.failure.Load()
	if failure == nil {
		return nil
	}
	_, err := h.file.WriteAt(failure.data, failure.offset)
	if err == nil {
		h.file.failure.CompareAndSwap(failure, nil)
	}
	return err
}

// getWriteError returns why the blob cannot be completed, or nil.
func (h *heldBlob) getWriteError() error {
	if h.file == nil {
		return nil
	}
	if failure := h.file.failure.Load(); failure != nil {
		if _, tree := h.GetContents(); tree == nil {
			return failure.err
		}
	}
	return nil
}

// downloadFile is a blob.Storage in a file, which the first write creates.
type downloadFile struct {
	store *Store
	name  string
	// hasSyncFailed says that the kernel may have dropped pages, which a later sync would not report.
	hasSyncFailed atomic.Bool
	// createMutex guards the assignment of file.
	createMutex sync.Mutex
	file        store.File
	failure     atomic.Pointer[failedWrite]
}

// failedWrite is a verified chunk that could not be stored.
type failedWrite struct {
	data   []byte
	offset int64
	err    error
}

func (d *downloadFile) createFile() error {
	d.createMutex.Lock()
	defer d.createMutex.Unlock()
	if d.file != nil {
		return nil
	}
	file, err := d.store.options.FS.OpenFile(d.name, os.O_RDWR|os.O_CREATE)
	if err == nil {
		d.file = file
	}
	return err
}

// sync follows a successful write.
func (d *downloadFile) sync() error {
	err := errors.Join(d.file.Sync(), d.store.options.FS.SyncDirectory(directory))
	if err != nil {
		d.hasSyncFailed.Store(true)
	}
	return err
}

func (d *downloadFile) WriteAt(data []byte, offset int64) (count int, err error) {
	if err = d.createFile(); err == nil {
		count, err = d.file.WriteAt(data, offset)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", errDownloadNotStored, err)
		d.failure.Store(&failedWrite{data: slices.Clone(data), offset: offset, err: err})
		d.store.options.ReportDiskFailure(err)
	}
	return count, err
}

func (d *downloadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := d.file.ReadAt(buffer, offset)
	if count < len(buffer) {
		return count, sourceError{fmt.Errorf("read a downloaded chunk: %w", err)}
	}
	return count, nil
}

var errDownloadNotStored = errors.New("store a downloaded chunk")
