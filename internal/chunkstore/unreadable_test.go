package chunkstore

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/update"
)

func TestTemporaryReadErrorDuringRecoveryLosesNoChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, memoryfs.New(), 1, 10_000)
		f.require(f.StorePayload(f.payload))
		expected, format, options := f.ListStored()[f.payload.ID], f.Format, f.store.Options
		var isReadable atomic.Bool
		options.FS = disk.FailReads(f.disk, func(name string, _, _ int64) bool { return !isReadable.Load() && strings.HasPrefix(name, "payloads") })
		reopenRound := func() {
			f.require(f.Close(false))
			var err error
			f.Round, err = New(options).OpenRound(format, nil)
			f.require(err)
		}
		reopenRound()
		other, err := format.Seal(2, update.SealKey{2}, f.pieces)
		f.require(err)
		f.require(f.StorePayload(other))
		time.Sleep(time.Minute)
		f.require(f.TakeResults().Err)
		isReadable.Store(true)
		time.Sleep(time.Minute)
		if f.TakeResults().Err == nil {
			t.Error("Results.Err is nil after the outage, expected an error that reopens the round")
		}
		reopenRound()
		if actual := f.ListStored()[f.payload.ID]; actual != expected {
			t.Errorf("the stored chunks are %b, expected %b", actual, expected)
		}
	})
}
