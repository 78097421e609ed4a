package chunkstore

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/jinhollow/jinhollow/internal/store"
)

func TestReservationNeverOverwritesAChunk(t *testing.T) {
	for _, isIdle := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, store.NewMemoryFS(), 1, 3_000_000)
			if !isIdle {
				f.require(f.receive(f.payload.Frames[0]))
			}
			f.Reserve(40)
			synctest.Wait()
			if size, _ := f.file.Size(); isIdle != (size > int64(20*f.file.slotBytes)) {
				t.Errorf("idle %v: the chunk file has %d bytes", isIdle, size)
			}
			f.require(f.receive(f.payload.Frames...))
			f.runAudit()
			restarted := newFixture(t, f.disk.CrashClone(nil), 1, 3_000_000)
			for stripe, expected := range f.pieces {
				if actual, err := restarted.readPiece(stripe, 0, len(expected)); !bytes.Equal(actual, expected) {
					t.Errorf("idle %v: piece %d differs after a restart, error %v", isIdle, stripe, err)
				}
			}
		})
	}
}
