package chunkstore

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

func TestReservationNeverOverwritesAChunk(t *testing.T) {
	for _, isIdle := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, memoryfs.New(), 1, 3_000_000)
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

type copyOnWriteFile struct{ store.File }

func (copyOnWriteFile) IsCopyOnWrite() bool { return true }

func TestReservationWritesNothingOnACopyOnWriteFileSystem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, memoryfs.New(), 1, 3_000_000)
		f.file.File = copyOnWriteFile{f.file.File}
		f.Reserve(40)
		synctest.Wait()
		if size, _ := f.file.Size(); size != 0 {
			t.Errorf("the chunk file has %d bytes, expected 0", size)
		}
	})
}

func TestSpareFileShrinksOverSeveralRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memoryfs.New()
		var sizes []int
		for round := uint64(1); round <= 60; round++ {
			f := newFixture(t, disk, round, 100_000)
			if round == 1 {
				f.Reserve(100)
				synctest.Wait()
			}
			f.require(f.receive(f.payload.Frames...))
			f.require(f.Close(true))
			spare, err := store.ReadFile(disk, "payloads/"+spareFileName)
			f.require(err)
			sizes = append(sizes, len(spare))
		}
		if sizes[1] < sizes[0]*9/10 || sizes[len(sizes)-1] >= sizes[0]/20 {
			t.Errorf("the sizes after each round are %v, expected the second above 90%% of the first and the last below 5%%", sizes)
		}
	})
}
