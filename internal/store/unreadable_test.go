package store_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	. "github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestUnreadableBlockCostsOnlyItsRounds(t *testing.T) {
	const name, roundCount, blockBytes = "archive/decisions/000000000000.log", 100, 4096
	original := memoryfs.New()
	archive := must(OpenArchive(original))
	for round := uint64(1); round <= roundCount; round++ {
		requireNoError(archive.PutDecision(makeDecision(round, "")))
	}
	size := int64(len(must(ReadFile(original, name))))
	for badStart := int64(blockBytes); badStart < size; badStart += blockBytes {
		// A rename or truncation frees the block, and either changes the size.
		fileSystem, isFreed := original.Clone(), false
		archive := must(OpenArchive(disk.FailReads(fileSystem, func(readName string, start, end int64) bool {
			isFreed = isFreed || int64(len(must(ReadFile(fileSystem, name)))) != size
			return readName == name && start < badStart+blockBytes && end > badStart && !isFreed
		})))
		lostCount := int64(0)
		for round := uint64(1); round <= roundCount; round++ {
			if _, err := archive.GetDecision(round); err != nil {
				lostCount++
				requireNoError(archive.PutDecision(makeDecision(round, "")))
				must(archive.GetDecision(round))
			}
		}
		if maxCount := blockBytes*roundCount/size + 2; lostCount == 0 || lostCount > maxCount {
			t.Errorf("the block at offset %d costs %d rounds, expected 1 to %d", badStart, lostCount, maxCount)
		}
	}
}

func TestReadFileZeroesOnlyABlockThatFailsTwice(t *testing.T) {
	fileSystem, contents := memoryfs.New(), strings.Repeat("x", 10_000)
	requireNoError(WriteFileAtomic(fileSystem, "file", []byte(contents)))
	readCount := 0
	failFirstRead := disk.FailReads(fileSystem, func(string, int64, int64) bool { readCount++; return readCount == 1 })
	if string(must(ReadFile(failFirstRead, "file"))) != contents {
		t.Error("one failed read changes the contents")
	}
	failSecondBlock := disk.FailReads(fileSystem, func(_ string, start, end int64) bool { return start < 8192 && end > 4096 })
	if expected := contents[:4096] + strings.Repeat("\x00", 4096) + contents[8192:]; string(must(ReadFile(failSecondBlock, "file"))) != expected {
		t.Error("the contents are not the readable blocks with zeros between them")
	}
}

func TestArchiveWithAnEmptySegmentOpensOnAFullDisk(t *testing.T) {
	fileSystem := memoryfs.New()
	archive := must(OpenArchive(fileSystem))
	requireNoError(archive.PutDecision(makeDecision(127, "")))
	requireNoError(WriteFileAtomic(fileSystem, "archive/decisions/000000000001.log"))
	fileSystem.SetWriteError(syscall.ENOSPC)
	archive = must(OpenArchive(fileSystem))
	must(archive.GetDecision(127))
	fileSystem.SetWriteError(nil)
	requireNoError(archive.PutDecision(makeDecision(128, "")))
	must(must(OpenArchive(fileSystem.CrashClone(nil))).GetDecision(128))
}

func TestTemporaryReadErrorsLoseNoArchivedRound(t *testing.T) {
	const roundCount = 140
	original := memoryfs.New()
	archive := must(OpenArchive(original))
	for round := uint64(1); round <= roundCount; round++ {
		requireNoError(archive.PutDecision(makeDecision(round, "amendment")))
	}
	for seed := range uint64(40) {
		fileSystem, random := original.Clone(), rand.New(rand.NewPCG(seed, 0))
		for range 3 {
			// Reads fail from firstOffset on: all of them with an even seed, and otherwise half.
			firstOffset := 4096 * random.Int64N(3)
			failing, err := OpenArchive(disk.FailReads(fileSystem, func(_ string, _, end int64) bool {
				return end > firstOffset && (seed%2 == 0 || random.IntN(2) == 0)
			}))
			if err == nil {
				failing.GetDecision(1)
				failing.PutDecision(makeDecision(1+random.Uint64N(roundCount), "amendment"))
			} else if errors.Is(err, ErrCorrupt) {
				t.Fatalf("seed %d: a read error is reported as corruption: %v", seed, err)
			}
			fileSystem = fileSystem.CrashClone(nil)
		}
		archive := must(OpenArchive(fileSystem))
		for round := uint64(1); round <= roundCount; round++ {
			if _, err := archive.GetDecision(round); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		if count := len(archive.ListTransitions(roundCount + 1)); count != roundCount {
			t.Fatalf("seed %d: the archive has %d transitions, expected %d", seed, count, roundCount)
		}
		if names := must(fileSystem.ReadDir("archive/decisions")); len(names) != 2 {
			t.Fatalf("seed %d: the archive has the files %v, expected 2 segments", seed, names)
		}
	}
}

func TestUnreadableLogIsNotReportedAsCorrupt(t *testing.T) {
	fileSystem := memoryfs.New()
	log := must(OpenLog(fileSystem, "log", nil))
	must(log.Append([]byte("record")))
	requireNoError(log.Sync())
	_, err := OpenLog(disk.FailReads(fileSystem, func(string, int64, int64) bool { return true }), "log", nil)
	if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
		t.Errorf("the error is %v, expected EIO", err)
	}
}

func TestEvidenceIsRestoredAfterAReadErrorDuringTheOpen(t *testing.T) {
	fileSystem, isFailing := memoryfs.New(), true
	network := testnetwork.New(4, 4)
	signHeader := func(payloadByte byte) certificate.Header {
		return certificate.Header{Round: 1, PayloadHash: [32]byte{payloadByte}}.Sign(network.Config.NetworkID, network.Keys[0])
	}
	requireNoError(must(OpenArchive(fileSystem)).PutEvidence(certificate.NewHeaderEvidence(signHeader(1), signHeader(2))))
	archive := must(OpenArchive(disk.FailReads(fileSystem, func(string, int64, int64) bool { return isFailing })))
	for expectedCount := range 2 {
		if isIncomplete := archive.RetryUnreadableEvidence(); isIncomplete != isFailing || len(archive.ListEvidence()) != expectedCount {
			t.Errorf("isIncomplete is %t with %d records, expected %t with %d", isIncomplete, len(archive.ListEvidence()), isFailing, expectedCount)
		}
		isFailing = false
	}
}

func TestTemporaryReadErrorInTheTailLosesNoSyncedRecord(t *testing.T) {
	fileSystem, recordCount := memoryfs.New(), 0
	log := must(OpenLog(fileSystem, "log", nil))
	must(log.Append([]byte(strings.Repeat("x", 5000))))
	requireNoError(log.Sync())
	if _, err := OpenLog(disk.FailReads(fileSystem, func(_ string, _, end int64) bool { return end > 4096 }), "log", nil); !errors.Is(err, ErrUnreadable) {
		t.Errorf("the error is %v, expected ErrUnreadable", err)
	}
	must(OpenLog(fileSystem, "log", func(int64, []byte) error { recordCount++; return nil }))
	if recordCount != 1 {
		t.Errorf("the log has %d records after the read error, expected 1", recordCount)
	}
}

// The scan replays the records before a flipped bit. The rewrite then cannot read some of them.
func TestRewriteThatLosesScannedRecordsCausesNoConflict(t *testing.T) {
	const name, roundCount = "archive/decisions/000000000000.log", 100
	fileSystem := memoryfs.New()
	archive := must(OpenArchive(fileSystem))
	for round := uint64(1); round <= roundCount; round++ {
		requireNoError(archive.PutDecision(makeDecision(round, "")))
	}
	data := must(ReadFile(fileSystem, name))
	// A first rewrite removes the sync markers, so that an old offset is the start of a record after the second.
	data[len(data)*9/10] ^= 1
	requireNoError(WriteFileAtomic(fileSystem, name, data))
	must(OpenArchive(fileSystem))
	data = must(ReadFile(fileSystem, name))
	data[len(data)*3/4] ^= 1
	for failureMask := range 1 << 8 { // Bit i fails read i of the segment.
		clone, remainingMask := fileSystem.Clone(), 0
		archive := must(OpenArchive(disk.FailReads(clone, func(readName string, _, _ int64) bool {
			if readName != name {
				return IsRetainedFile(readName)
			}
			isFailure := remainingMask&1 == 1
			remainingMask >>= 1
			return isFailure
		})))
		requireNoError(WriteFileAtomic(clone, name, data))
		remainingMask = failureMask
		for round := uint64(1); round <= roundCount; round++ {
			if err := archive.PutDecision(makeDecision(round, "")); errors.Is(err, ErrConflict) {
				t.Fatalf("PutDecision with failureMask %b: %v", failureMask, err)
			}
		}
	}
}

// renameHookFS calls beforeRename before each Rename.
type renameHookFS struct {
	FS
	beforeRename func(newName string)
}

func (f renameHookFS) Rename(oldName, newName string) error {
	f.beforeRename(newName)
	return f.FS.Rename(oldName, newName)
}

// See journal/bugs/bug-reopen-races-with-salvage.md.
func TestReaderDuringReopenLosesNoArchivedRound(t *testing.T) {
	const name = "archive/decisions/000000000000.log"
	fileSystem := memoryfs.New()
	previous := must(OpenArchive(fileSystem))
	requireNoError(previous.PutDecision(makeDecision(1, "")))
	previous.DropIndexes()
	// The read error ends between the retention of the segment and its replacement.
	isFailing := true
	failing := disk.FailReads(fileSystem, func(string, int64, int64) bool { return isFailing })
	next := must(previous.Reopen(renameHookFS{failing, func(newName string) {
		if newName == name {
			isFailing = false
			previous.GetDecision(1)
		}
	}}))
	next.RetryUnreadableBlocks(1)
	if _, err := next.GetDecision(1); err != nil || isFailing {
		t.Errorf("the error is %v and isFailing is %t, expected nil and false", err, isFailing)
	}
}

func TestReopenCanBeRepeatedAfterAFailure(t *testing.T) {
	fileSystem := memoryfs.New()
	previous := must(OpenArchive(fileSystem))
	evidence := certificate.NewHeaderEvidence(certificate.Header{Round: 7}, certificate.Header{Round: 7, PayloadHash: [32]byte{1}})
	requireNoError(errors.Join(previous.PutDecision(makeDecision(1, "")), previous.PutEvidence(evidence), fileSystem.RemoveAll("archive/evidence.log")))
	fileSystem.SetWriteError(syscall.ENOSPC)
	if _, err := previous.Reopen(fileSystem); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the error is %v, expected ENOSPC", err)
	}
	must(previous.GetDecision(1))
	fileSystem.SetWriteError(nil)
	if count := len(must(previous.Reopen(fileSystem)).ListEvidence()); count != 1 {
		t.Errorf("the archive has %d proofs, expected 1", count)
	}
	requireNoError(previous.Close())
}
