package modelstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/store"
)

// heldBlob is a blob that the machine has not released, or that a job still uses.
type heldBlob struct {
	*blob.Buffer
	// file is nil for a blob in memory.
	file *downloadFile
	// users is incremented only on the goroutine that calls Execute, and before the release.
	users sync.WaitGroup
}

// startDownload returns an empty blob. That of a checkpoint is on the disk, so that a node never holds two models.
func (s *Store) startDownload(id aggregation.Blob) *heldBlob {
	held := &heldBlob{Buffer: blob.NewBuffer(s.history.getLayout(id), id.Root)}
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

func (h *heldBlob) newReader() io.Reader { return io.NewSectionReader(h, 0, h.Layout.Size) }

// downloadFile is a blob.Storage in a file without a name, which the first write creates.
type downloadFile struct {
	store *Store
	file  store.File
}

func (d *downloadFile) WriteAt(data []byte, offset int64) (count int, err error) {
	if d.file == nil {
		fileSystem, name := d.store.options.FS, fmt.Sprintf("%s/download-%s.tmp", directory, rand.Text())
		var file store.File
		if file, err = fileSystem.OpenFile(name, os.O_RDWR|os.O_CREATE); err == nil {
			d.file, err = file, fileSystem.RemoveAll(name)
		}
	}
	if err == nil {
		count, err = d.file.WriteAt(data, offset)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", errDownloadNotStored, err)
		d.store.options.ReportDiskFailure(err)
	}
	return count, err
}

func (d *downloadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return d.file.ReadAt(buffer, offset)
}

var errDownloadNotStored = errors.New("store a downloaded chunk")
