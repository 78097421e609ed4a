package audit

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/jinhollow/jinhollow/internal/store"
)

const (
	// pendingLogName has one record per pendingSample.
	pendingLogName = "pending.log"
	// maxPendingLogBytes is the size from which the log is deleted. Creating one in every round would cost two more fsyncs.
	maxPendingLogBytes = 1 << 20
)

// pendingLog is the write-ahead log of the history, because a node that restarts after a decision does not audit its round
// again. Auditor.mutex guards it.
type pendingLog struct {
	options Options
	log     *store.Log // Nil until a record is appended.
	// unsaved holds the records that are not durable yet. A failed save may store one twice, which insertSample ignores.
	unsaved [][]byte
	// samples are those of one round.
	samples []pendingSample
}

func (p *pendingLog) openLog(replay func(_ int64, record []byte) error) (err error) {
	p.log, err = store.SalvageLog(p.options.FS, path.Join(p.options.Directory, pendingLogName), replay)
	return err
}

// loadLastRound adds the stored samples of the newest round. It requires a closed log.
func (p *pendingLog) loadLastRound() error {
	if names, _ := p.options.FS.ReadDir(p.options.Directory); !slices.Contains(names, pendingLogName) {
		return nil
	}
	err := p.openLog(func(_ int64, record []byte) error {
		if len(record) == 0 || record[0] != sampleRecordVersion {
			return nil // Release 0.4.0 also stored digests here.
		}
		pending, err := decodePendingSample(record)
		if err == nil {
			p.insertSample(pending)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("read the pending audit samples: %w", err)
	}
	return closeLog(&p.log)
}

// saveRecords stores p.unsaved durably.
func (p *pendingLog) saveRecords() (err error) {
	if len(p.unsaved) == 0 {
		return nil
	}
	if p.log == nil {
		if err := p.openLog(func(int64, []byte) error { return nil }); err != nil {
			return err
		}
	}
	for _, record := range p.unsaved {
		if _, err := p.log.Append(record); err != nil {
			return err
		}
	}
	if err = p.log.Sync(); err == nil {
		p.unsaved = nil
	}
	return err
}

// removeLargeLog requires that the sketches are durable.
func (p *pendingLog) removeLargeLog() error {
	if p.unsaved = nil; p.log == nil || p.log.Size() < maxPendingLogBytes {
		return nil
	}
	return errors.Join(closeLog(&p.log), p.options.FS.RemoveAll(path.Join(p.options.Directory, pendingLogName)))
}

// SaveDigests makes the samples of the measured updates durable. The caller releases no approval before it has returned.
func (r *Round) SaveDigests() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil
	}
	r.auditor.mutex.Lock()
	defer r.auditor.mutex.Unlock()
	r.addPendingSamples()
	return r.auditor.pendingLog.saveRecords()
}
