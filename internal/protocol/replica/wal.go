package replica

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/update"
)

// countingWAL counts the durable records of a WAL, so that the signer notices if a later OpenWAL returns fewer.
type countingWAL struct {
	WAL
	recordCount, syncedCount int
	hasOwnHeader             bool
	// hasUnsyncedHeader says that no Sync has succeeded since AppendOwnHeader.
	hasUnsyncedHeader bool
}

func newCountingWAL(wal WAL, contents WALContents) *countingWAL {
	w := &countingWAL{WAL: wal, recordCount: len(contents.Records), hasOwnHeader: contents.OwnHeader != nil}
	w.markSynced()
	return w
}

func (w *countingWAL) AppendRecords(records [][]byte) error {
	w.recordCount += len(records)
	return w.WAL.AppendRecords(records)
}

func (w *countingWAL) AppendOwnHeader(header certificate.Header, reveal update.Reveal) error {
	w.hasOwnHeader, w.hasUnsyncedHeader = true, true
	return w.WAL.AppendOwnHeader(header, reveal)
}

func (w *countingWAL) Sync() error {
	err := w.WAL.Sync()
	if err == nil {
		w.markSynced()
	}
	return err
}

func (w *countingWAL) markSynced() {
	w.hasUnsyncedHeader = false
	if w.syncedCount = w.recordCount; w.hasOwnHeader {
		w.syncedCount++
	}
}

func (w *countingWAL) getSyncedCount() int { return w.syncedCount }
