package disk

import (
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/internal/store"
)

// SyncTimer wraps a store.FS, and measures the time during which at least one fsync runs.
type SyncTimer struct {
	store.FS
	mutex        sync.Mutex
	runningCount int
	lastChange   time.Time
	total        time.Duration
}

// GetTotal returns the time so far, with that of the running fsyncs.
func (t *SyncTimer) GetTotal() time.Duration { return t.addRunning(0) }

func (t *SyncTimer) addRunning(count int) (total time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if t.runningCount > 0 {
		t.total += now.Sub(t.lastChange)
	}
	t.runningCount, t.lastChange = t.runningCount+count, now
	return t.total
}

func (t *SyncTimer) timeSync(run func() error) error {
	t.addRunning(1)
	defer t.addRunning(-1)
	return run()
}

// SyncDirectory implements store.FS.
func (t *SyncTimer) SyncDirectory(name string) error {
	return t.timeSync(func() error { return t.FS.SyncDirectory(name) })
}

// OpenFile implements store.FS.
func (t *SyncTimer) OpenFile(name string, flag int) (store.File, error) {
	file, err := t.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return timedFile{file, t}, nil
}

type timedFile struct {
	store.File
	timer *SyncTimer
}

func (f timedFile) Sync() error { return f.timer.timeSync(f.File.Sync) }
