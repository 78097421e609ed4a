package node

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

func TestFailedWriteOfMeasurementsIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memoryfs.New()
		files := newAdvisoryFiles(fileSystem, slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go files.runWriter(ctx)
		fileSystem.SetWriteError(syscall.ENOSPC)
		files.queueWrite(measurementsFileName, []byte("old"))
		files.queueWrite(measurementsFileName, []byte("new"))
		synctest.Wait()
		if data, err := files.readFile(measurementsFileName); string(data) != "new" {
			t.Errorf("readFile returns %q and %v, expected the pending contents", data, err)
		}
		fileSystem.SetWriteError(nil)
		time.Sleep(2 * advisoryRetryInterval)
		if data, err := store.ReadFile(fileSystem, measurementsFileName); string(data) != "new" {
			t.Errorf("the file has %q with the error %v, expected the newest contents", data, err)
		}
	})
}
