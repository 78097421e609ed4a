package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/internal/store"
)

const measurementsFileName = "links.json"

// timerFileName holds the time that was last left to a full node's deadline.
const timerFileName = "timer"

// advisoryRetryInterval is the time after which a failed write of an advisory file is repeated.
const advisoryRetryInterval = 10 * time.Second

func (s *storage) LoadMeasurements() ([]byte, error) {
	return s.advisory.readFile(measurementsFileName)
}

func (s *storage) SaveMeasurements(data []byte) { s.advisory.queueWrite(measurementsFileName, data) }

func (s *storage) LoadTimer() ([]byte, error) { return s.advisory.readFile(timerFileName) }

func (s *storage) SaveTimer(data []byte) { s.advisory.queueWrite(timerFileName, data) }

// advisoryFiles writes the files on which no signature or acknowledgement depends, so that the event loop does not wait for their fsyncs.
type advisoryFiles struct {
	fileSystem store.FS
	logger     *slog.Logger
	wakeups    chan struct{}

	mutex sync.Mutex
	// pending holds the newest contents of each file that is not durable yet.
	pending map[string]*[]byte
}

func newAdvisoryFiles(fileSystem store.FS, logger *slog.Logger) *advisoryFiles {
	return &advisoryFiles{fileSystem: fileSystem, logger: logger, wakeups: make(chan struct{}, 1), pending: map[string]*[]byte{}}
}

func (a *advisoryFiles) copyPending() map[string]*[]byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return maps.Clone(a.pending)
}

// readFile returns the newest contents of the file name, or nil if it has none.
func (a *advisoryFiles) readFile(name string) ([]byte, error) {
	if data := a.copyPending()[name]; data != nil {
		return *data, nil
	}
	data, err := store.ReadFile(a.fileSystem, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

func (a *advisoryFiles) queueWrite(name string, data []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pending[name] = &data
	select {
	case a.wakeups <- struct{}{}:
	default:
	}
}

// runWriter calls writePending until ctx ends. The caller then calls it once more.
func (a *advisoryFiles) runWriter(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.wakeups:
		case <-retry:
		}
		if retry = nil; !a.writePending() {
			retry = time.After(advisoryRetryInterval)
		}
	}
}

// writePending reports whether all writes have succeeded.
func (a *advisoryFiles) writePending() bool {
	pending, isStored := a.copyPending(), true
	for _, name := range slices.Sorted(maps.Keys(pending)) {
		if err := store.WriteFileAtomic(a.fileSystem, name, *pending[name]); err != nil {
			a.logger.Warn("an advisory file is not stored", "name", name, "error", err)
			isStored = false
			continue
		}
		a.mutex.Lock()
		if a.pending[name] == pending[name] {
			delete(a.pending, name)
		}
		a.mutex.Unlock()
	}
	return isStored
}
