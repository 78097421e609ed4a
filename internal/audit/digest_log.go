package audit

import (
	"bytes"
	"errors"
	"path"
	"slices"

	"github.com/jinhollow/jinhollow/internal/store"
)

// digestLog is a history log that is never pruned. Its file is created with its first record.
type digestLog struct {
	options Options
	name    string
	log     *store.Log // Nil until a record is appended.
	// unsaved holds the records that are not durable yet.
	unsaved [][]byte
}

func openDigestLog(options Options, name string, replay func(record []byte) error) (*store.Log, error) {
	return store.SalvageLog(options.FS, path.Join(options.Directory, name), func(_ int64, record []byte) error { return replay(record) })
}

// replayRecords passes each record to replay. One whose write has failed may be passed twice.
func (l *digestLog) replayRecords(replay func(record []byte) error) error {
	err := closeLog(&l.log)
	for _, record := range l.unsaved {
		err = errors.Join(err, replay(record))
	}
	if names, listError := l.options.FS.ReadDir(l.options.Directory); !slices.Contains(names, l.name) {
		return errors.Join(err, listError)
	}
	log, openError := openDigestLog(l.options, l.name, replay)
	return errors.Join(err, openError, closeLog(&log))
}

// openLog sets l.log, and removes from l.unsaved the records that failed saves have stored.
func (l *digestLog) openLog() (err error) {
	missing := l.unsaved
	l.log, err = openDigestLog(l.options, l.name, func(stored []byte) error {
		if len(missing) > 0 && bytes.Equal(stored, missing[0]) {
			missing = missing[1:]
		}
		return nil
	})
	if err == nil {
		l.unsaved = missing
	}
	return err
}

// saveRecords stores l.unsaved durably.
func (l *digestLog) saveRecords() (err error) {
	if len(l.unsaved) == 0 {
		return nil
	}
	if l.log == nil {
		if err := l.openLog(); err != nil {
			return err
		}
	}
	for _, record := range l.unsaved {
		if _, err := l.log.Append(record); err != nil {
			return err
		}
	}
	if err = l.log.Sync(); err == nil {
		l.unsaved = nil
	}
	return err
}
