package disk

import (
	"log/slog"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/internal/store"
)

const slowSyncDuration = 20 * time.Millisecond

// SyncTimer wraps a store.FS, and measures the time during which at least one fsync runs.
type SyncTimer struct {
	store.FS
	// Logger, unless nil, gets a line for each fsync of at least slowSyncDuration.
	Logger *slog.Logger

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

func (t *SyncTimer) timeSync(name string, run func() error) error {
	start := time.Now()
	t.addRunning(1)
	defer t.addRunning(-1)
	err := run()
	if duration := time.Since(start); t.Logger != nil && duration >= slowSyncDuration {
		t.Logger.Info("slow fsync", "name", name, "duration", duration)
	}
	return err
}

// SyncDirectory implements store.FS.
func (t *SyncTimer) SyncDirectory(name string) error {
	return t.timeSync(name, func() error { return t.FS.SyncDirectory(name) })
}

// OpenFile implements store.FS.
func (t *SyncTimer) OpenFile(name string, flag int) (store.File, error) {
	file, err := t.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return timedFile{file, name, t}, nil
}

type timedFile struct {
	store.File
	name  string
	timer *SyncTimer
}

func (f timedFile) Sync() error { return f.timer.timeSync(f.name, f.File.Sync) }
