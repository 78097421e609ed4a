package audit

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/signing"
)

// tableHistory derives the fingerprint of each accept from its round and participant. A lost round has no table.
type tableHistory struct {
	labCount, readCount int
	lostRound           uint64
}

// getFingerprint gives participant 0 close values, as a lab can choose them.
func getFingerprint(round uint64, participant int) fingerprint.Fingerprint {
	value := rand.NewPCG(round, uint64(participant)).Uint64()
	if participant == 0 {
		value = round
	}
	return fingerprint.Fingerprint(binary.LittleEndian.AppendUint64(nil, value))
}

func (h *tableHistory) getTable(round uint64) (certificate.Table, error) {
	if h.readCount++; round == h.lostRound {
		return nil, store.ErrLost
	}
	table := make(certificate.Table, h.labCount)
	for participant := range table {
		var payloadHash signing.Hash
		value := getFingerprint(round, participant)
		copy(payloadHash[len(payloadHash)-fingerprint.Size:], value[:])
		table[participant] = certificate.Value{Kind: certificate.Accept, PayloadHash: payloadHash}
	}
	return table, nil
}

func (h *tableHistory) openIndex(t *testing.T, fileSystem store.FS) *acceptedFingerprints {
	auditor := New(Options{GetTable: h.getTable, FS: fileSystem})
	t.Cleanup(auditor.Close)
	return &auditor.acceptedFingerprints
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func damageIndexFile(t *testing.T, random *rand.Rand, fileSystem store.FS) {
	baseNames, _ := fileSystem.ReadDir(indexDirectory)
	if len(baseNames) == 0 {
		return
	}
	name := indexDirectory + "/" + baseNames[random.IntN(len(baseNames))]
	file, err := fileSystem.OpenFile(name, os.O_RDWR)
	requireNoError(t, err)
	size, _ := file.Size()
	switch offset := random.Int64N(size + 1); random.IntN(4) {
	case 0:
		err = file.Truncate(offset)
	case 1:
		_, err = file.WriteAt(make([]byte, pageBytes), offset-offset%pageBytes)
	case 2:
		_, err = file.WriteAt([]byte("damage"), offset)
	default:
		err = fileSystem.RemoveAll(name)
	}
	requireNoError(t, errors.Join(err, file.Close()))
}

func TestReplayIndexMatchesTheTablesUnderFaults(t *testing.T) {
	for seed := range uint64(8) {
		random, history, fileSystem := rand.New(rand.NewPCG(seed, 0)), &tableHistory{labCount: 7}, memoryfs.New()
		index := history.openIndex(t, fileSystem)
		for round := uint64(2); round < 6000; round += uint64(1 + random.IntN(20)) {
			fileSystem.SetWriteError(nil)
			switch history.lostRound = 0; random.IntN(30) {
			case 0:
				fileSystem = fileSystem.CrashClone(random)
				index = history.openIndex(t, fileSystem)
			case 1:
				damageIndexFile(t, random, fileSystem)
			case 2:
				fileSystem.SetWriteError(syscall.ENOSPC)
			case 3:
				history.lostRound = round - 1
			case 4:
				round -= min(round-2, random.Uint64N(150))
			}
			if random.IntN(4) > 0 {
				index.prepare(t.Context(), round)
			}
			for range 20 {
				// A third of the queries are for the last rounds, or for those that follow.
				other := []uint64{1 + random.Uint64N(round), 1 + random.Uint64N(round), round - 1 + random.Uint64N(3)}[random.IntN(3)]
				actual := index.contains(round, getFingerprint(other, random.IntN(history.labCount)))
				if actual != (other < round) && other != history.lostRound {
					t.Fatalf("seed %d: in round %d the index gives %t for an accept of round %d", seed, round, actual, other)
				}
			}
			if history.lostRound != 0 {
				round++ // The next round reads the repaired table.
			}
		}
	}
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// In memory, the fingerprints of these rounds would take 8 MB.
func TestReplayIndexOf100000RoundsNeedsLittleMemoryAndNoScan(t *testing.T) {
	const lastRound, maxHeapBytes = 100_000, 256 << 10
	fileSystem, err := store.NewOSFS(t.TempDir())
	requireNoError(t, err)
	history, initialBytes := &tableHistory{labCount: 10}, measureLiveHeap()
	index := history.openIndex(t, unsyncedFS{fileSystem})
	for round := uint64(1); round <= lastRound; round += 7 {
		index.prepare(t.Context(), round)
		index.contains(round, getFingerprint(round, 1))
	}
	if heapBytes := measureLiveHeap() - initialBytes; heapBytes > maxHeapBytes || len(index.files) > 10 {
		t.Errorf("the index has %d bytes and %d files, expected at most %d and 10", heapBytes, len(index.files), maxHeapBytes)
	}
	history.readCount = 0
	if !history.openIndex(t, fileSystem).contains(lastRound, getFingerprint(5, 3)) || history.readCount > memoryRoundCount+14 {
		t.Errorf("a restart lacks an accept of round 5, or reads %d tables, expected at most %d", history.readCount, memoryRoundCount+14)
	}
}

// unsyncedFS omits the fsyncs, which would take most of a test's time.
type unsyncedFS struct{ store.FS }

type unsyncedFile struct{ store.File }

func (unsyncedFS) SyncDirectory(string) error { return nil }

func (u unsyncedFS) OpenFile(name string, flag int) (store.File, error) {
	file, err := u.FS.OpenFile(name, flag)
	return unsyncedFile{file}, err
}

func (unsyncedFile) Sync() error { return nil }

func FuzzFingerprintFile(f *testing.F) {
	f.Add("1-128-0", []byte{})
	f.Add("1-128-600", make([]byte, pageBytes))
	f.Add("1-18446744073709551615-0", []byte{})
	f.Add("1-5-9223372036854775807", []byte("short"))
	f.Fuzz(func(t *testing.T, baseName string, data []byte) {
		fileSystem, history := memoryfs.New(), &tableHistory{labCount: 2}
		file := parseFingerprintFile(baseName)
		if file == nil {
			return
		}
		requireNoError(t, errors.Join(fileSystem.MkdirAll(indexDirectory), store.WriteFileAtomic(fileSystem, string(file.name), data)))
		if !history.openIndex(t, fileSystem).contains(200, getFingerprint(1, 1)) {
			t.Error("the file hides an accept of round 1")
		}
	})
}
