package modelstore

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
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
		held.file = &downloadFile{store: s}
		held.Storage = held.file
	}
	return held
}

// close deletes the blob's file once no job uses it.
func (h *heldBlob) close() {
	h.users.Wait()
	if h.file != nil && h.file.file != nil {
		h.file.file.Close()
	}
}

func (h *heldBlob) newReader() io.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(h, 0, h.Layout.Size), aggregation.ChunkBytes)
}

// retryFailedWrite returns an error while the blob's file refuses a chunk that it has refused before.
func (h *heldBlob) retryFailedWrite() error {
	if h.file == nil {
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

// downloadFile is a blob.Storage in a file without a name, which the first write creates.
type downloadFile struct {
	store *Store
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
	fileSystem, name := d.store.options.FS, fmt.Sprintf("%s/download-%s.tmp", directory, rand.Text())
	file, err := fileSystem.OpenFile(name, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	d.file = file
	return fileSystem.RemoveAll(name)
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
