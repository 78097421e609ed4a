package api

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
)

// spoolBudget bounds the temporary files of the uploads that found no free slot.
type spoolBudget struct {
	mutex      sync.Mutex
	byteCounts map[*exchange]int64
	totalBytes int64
}

// reserve adds byteCount to the share of e, and aborts the most stalled uploads until all shares fit into maxBytes.
func (b *spoolBudget) reserve(e *exchange, byteCount, maxBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.byteCounts[e] += byteCount
	for b.totalBytes += byteCount; b.totalBytes > maxBytes; {
		stalled := slices.MaxFunc(slices.Collect(maps.Keys(b.byteCounts)), func(x, y *exchange) int { return cmp.Compare(x.getStallTime(), y.getStallTime()) })
		stalled.abort()
		b.totalBytes -= b.byteCounts[stalled]
		delete(b.byteCounts, stalled)
	}
}

func (b *spoolBudget) release(e *exchange) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalBytes -= b.byteCounts[e]
	delete(b.byteCounts, e)
}

// receiveUpload calls consume with body, which has at most maxBodyBytes, while e holds a slot of p.uploads. Without a free
// slot it first stores body in a temporary file. So a partial upload never waits for a slot, and aborts no holder.
func (p slotPools) receiveUpload(e *exchange, body io.Reader, maxBodyBytes int64, consume func(io.Reader) error) error {
	defer e.leavePool() // The slot bounds the memory of encoding, which a held response does not need.
	if p.uploads.tryAcquire(e) {
		e.pool = p.uploads
		return consume(body)
	}
	// If there is no file, the body is read in the slot.
	if file, err := os.CreateTemp("", "jinhollow-upload-"); err == nil {
		if os.Remove(file.Name()) != nil { // Windows cannot remove an open file.
			defer os.Remove(file.Name())
		}
		defer file.Close()
		defer p.spools.release(e)
		body, err = spoolBody(file, body, func(byteCount int) {
			p.spools.reserve(e, int64(byteCount), max(minSpoolBytes, maxConcurrentUploads*maxBodyBytes))
		})
		if err != nil {
			return err
		}
	}
	if err := e.switchPool(p.uploads); err != nil {
		return err
	}
	return consume(body)
}

// spoolBody copies body to file until its end or a failed write, and returns a reader of the whole body.
func spoolBody(file *os.File, body io.Reader, reserveBytes func(byteCount int)) (io.Reader, error) {
	buffer := make([]byte, progressBytes)
	for size := int64(0); ; {
		count, readError := body.Read(buffer)
		if readError != nil && readError != io.EOF {
			return nil, convertReadError(readError)
		}
		reserveBytes(count)
		if _, err := file.Write(buffer[:count]); err != nil || readError == io.EOF {
			return io.MultiReader(io.NewSectionReader(file, 0, size), bytes.NewReader(buffer[:count]), body), nil
		}
		size += int64(count)
	}
}
