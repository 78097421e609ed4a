package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	. "github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

const testLogName = "wal/1.log"

func must[T any](value T, err error) T {
	requireNoError(err)
	return value
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func openAndReplay(fileSystem FS) (log *Log, records [][]byte, err error) {
	log, err = OpenLog(fileSystem, testLogName, func(_ int64, record []byte) error {
		records = append(records, record)
		return nil
	})
	return log, records, err
}

func newFSWithLog(contents []byte) FS {
	fileSystem := memoryfs.New()
	requireNoError(fileSystem.MkdirAll("wal"))
	requireNoError(WriteFileAtomic(fileSystem, testLogName, contents))
	return fileSystem
}

// buildSyncedLog returns a log file, its records and the offset of each record's end.
func buildSyncedLog() (contents []byte, records [][]byte, ends []int) {
	fileSystem := memoryfs.New()
	log := must(OpenLog(fileSystem, testLogName, nil))
	for index, size := range []int{5, 0, 300, 1, 64, 17} {
		records = append(records, bytes.Repeat([]byte{byte(index)}, size))
		ends = append(ends, int(must(log.Append(records[index])))+size)
		if index%2 == 1 {
			requireNoError(log.Sync())
		}
	}
	return must(ReadFile(fileSystem, testLogName)), records, ends
}

func TestLogRecoversFromTruncationAtEveryOffset(t *testing.T) {
	contents, records, ends := buildSyncedLog()
	for size := range len(contents) + 1 {
		completeCount, _ := slices.BinarySearch(ends, size+1)
		fileSystem := newFSWithLog(contents[:size])
		log, _, err := openAndReplay(fileSystem)
		if err != nil {
			t.Fatalf("size %d: %v", size, err)
		}
		must(log.Append([]byte("next")))
		expected := append(slices.Clone(records[:completeCount]), []byte("next"))
		if _, actual, err := openAndReplay(fileSystem); err != nil || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("size %d: replayed %d records with error %v, expected %d", size, len(actual), err, len(expected))
		}
	}
}

func TestLogDetectsCorruptionAtEverySyncedOffset(t *testing.T) {
	contents, _, ends := buildSyncedLog()
	for offset := range ends[len(ends)-1] {
		damaged := slices.Clone(contents)
		damaged[offset] ^= 1 << (offset % 8)
		if _, _, err := openAndReplay(newFSWithLog(damaged)); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("offset %d: error is %v, expected ErrCorrupt", offset, err)
		}
	}
}

func TestLogFindsMarkerAcrossScanWindows(t *testing.T) {
	for size := ScanBufferSize - 40; size < ScanBufferSize+10; size++ {
		fileSystem := memoryfs.New()
		offset := must(AppendDurably(must(OpenLog(fileSystem, testLogName, nil)), make([]byte, size)))
		contents := must(ReadFile(fileSystem, testLogName))
		contents[offset] = 1
		if _, _, err := openAndReplay(newFSWithLog(contents)); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("record size %d: error is %v, expected ErrCorrupt", size, err)
		}
	}
}

func TestLogKeepsSyncedRecordsThroughPowerLoss(t *testing.T) {
	// Records contain another log's markers, as data from a peer may.
	foreignLog, _, _ := buildSyncedLog()
	for seed := range uint64(200) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), memoryfs.New()
		var appended [][]byte
		syncedCount := 0
		for range 5 {
			log, records, err := openAndReplay(fileSystem)
			if err != nil || len(records) < syncedCount || !slices.EqualFunc(records, appended[:len(records)], bytes.Equal) {
				t.Fatalf("seed %d: replayed %d records with error %v, expected a prefix of at least %d", seed, len(records), err, syncedCount)
			}
			appended, syncedCount = records, len(records)
			for range random.IntN(12) {
				record := fmt.Appendf(slices.Repeat(foreignLog, random.IntN(4)), "%d", random.Int())
				must(log.Append(record))
				if appended = append(appended, record); random.IntN(4) == 0 {
					requireNoError(log.Sync())
					syncedCount = len(appended)
				}
			}
			fileSystem = fileSystem.CrashClone(random)
		}
	}
}

func TestLogConcurrentCommitsAreDurableAndReadable(t *testing.T) {
	fileSystem := memoryfs.New()
	log := must(OpenLog(fileSystem, testLogName, nil))
	var group sync.WaitGroup
	for writer := range 16 {
		group.Go(func() {
			head, tail := []byte{byte(writer)}, bytes.Repeat([]byte{9}, writer*ScanBufferSize/8)
			offset, expected := must(AppendDurably(log, head, tail, head)), slices.Concat(head, tail, head)
			recovered := must(OpenLog(fileSystem.CrashClone(nil), testLogName, nil))
			if actual, err := recovered.ReadRecord(offset); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("record of writer %d is lost after Sync (error %v)", writer, err)
			}
		})
	}
	group.Wait()
}

func TestLogErrorIsPermanent(t *testing.T) {
	fileSystem := memoryfs.New()
	log := must(OpenLog(fileSystem, testLogName, nil))
	must(log.Append([]byte("record")))
	fileSystem.SetWriteError(syscall.ENOSPC)
	firstError := log.Sync()
	fileSystem.SetWriteError(nil)
	_, appendError := log.Append(nil)
	for _, err := range []error{firstError, appendError, log.Sync()} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("error is %v, expected ENOSPC", err)
		}
	}
}

func TestOpenLogWritesOnlyIfRecordsAreUnsynced(t *testing.T) {
	fileSystem := memoryfs.New()
	log := must(OpenLog(fileSystem, testLogName, nil))
	must(AppendDurably(log, []byte("synced")))
	fileSystem.SetWriteError(syscall.ENOSPC)
	if _, records, err := openAndReplay(fileSystem); err != nil || len(records) != 1 {
		t.Errorf("replayed %d records on a full disk with error %v, expected 1", len(records), err)
	}
	fileSystem.SetWriteError(nil)
	must(log.Append([]byte("unsynced")))
	must(OpenLog(fileSystem, testLogName, nil))
	if _, records, err := openAndReplay(fileSystem.CrashClone(nil)); err != nil || len(records) != 2 {
		t.Errorf("%d replayed records survive a power loss (error %v), expected 2", len(records), err)
	}
}

func TestFileSystemContract(t *testing.T) {
	for name, fileSystem := range map[string]FS{"memory": memoryfs.New(), "os": must(NewOSFS(t.TempDir() + "/new/data"))} {
		t.Run(name, func(t *testing.T) {
			requireNoError(fileSystem.MkdirAll("a/b"))
			requireNoError(WriteFileAtomic(fileSystem, "a/file", []byte("old contents")))
			requireNoError(WriteFileAtomic(fileSystem, "a/file", []byte("new")))
			if actual := must(ReadFile(fileSystem, "a/file")); string(actual) != "new" {
				t.Errorf("contents are %q, expected \"new\"", actual)
			}
			if names := must(fileSystem.ReadDir("a")); !slices.Equal(names, []string{"b", "file"}) {
				t.Errorf("entries are %v, expected [b file]", names)
			}
			requireNoError(fileSystem.RemoveAll("a"))
			if _, err := ReadFile(fileSystem, "a/file"); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("error is %v, expected fs.ErrNotExist", err)
			}
			lock := must(fileSystem.Lock())
			if _, err := fileSystem.Lock(); !errors.Is(err, ErrLocked) {
				t.Errorf("error of a second Lock is %v, expected ErrLocked", err)
			}
			requireNoError(lock.Close())
			requireNoError(must(fileSystem.Lock()).Close())
		})
	}
}

func TestWriteFileAtomicKeepsOldContentsOnFailure(t *testing.T) {
	fileSystem := memoryfs.New()
	requireNoError(WriteFileAtomic(fileSystem, "file", []byte("old")))
	fileSystem.SetWriteError(syscall.ENOSPC)
	if err := WriteFileAtomic(fileSystem, "file", []byte("new")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error is %v, expected ENOSPC", err)
	}
	if actual := must(ReadFile(fileSystem.CrashClone(nil), "file")); string(actual) != "old" {
		t.Errorf("contents are %q, expected \"old\"", actual)
	}
}

func FuzzOpenLog(f *testing.F) {
	contents, _, _ := buildSyncedLog()
	f.Add(contents)
	f.Fuzz(func(t *testing.T, contents []byte) {
		fileSystem := newFSWithLog(contents)
		_, first, err := openAndReplay(fileSystem)
		if err != nil {
			return
		}
		if _, second, err := openAndReplay(fileSystem); err != nil || !slices.EqualFunc(first, second, bytes.Equal) {
			t.Fatalf("second replay has %d records and error %v, expected %d", len(second), err, len(first))
		}
	})
}
