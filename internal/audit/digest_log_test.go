package audit

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

func TestFailedSavesStoreEachDigestRecordOnce(t *testing.T) {
	const recordCount = 30
	var countdown disk.Countdown
	log := digestLog{options: Options{FS: disk.Inject(memoryfs.New(), countdown.CheckOperation), Directory: "audit"}, name: digestLogName}
	for index := range recordCount {
		countdown.FailOperation(index, syscall.EIO)
		log.unsaved = append(log.unsaved, []byte{byte(index)})
		if log.saveRecords() != nil {
			closeLog(&log.log)
		}
	}
	countdown.Cancel()
	if err := log.saveRecords(); err != nil {
		t.Fatal(err)
	}
	storedCount := 0
	if err := log.replayRecords(func([]byte) error { storedCount++; return nil }); err != nil || storedCount != recordCount {
		t.Errorf("the log has %d records and the error %v, expected %d and none", storedCount, err, recordCount)
	}
}

func TestTemporaryReadErrorLosesNoDigestRecord(t *testing.T) {
	isFailing := false
	fileSystem := disk.FailReads(memoryfs.New(), func(string, int64, int64) bool { return isFailing })
	options := Options{FS: fileSystem, Directory: "audit", Logger: slog.New(slog.DiscardHandler)}
	log := digestLog{options: options, name: digestLogName, unsaved: [][]byte{{1}}}
	if err := log.saveRecords(); err != nil {
		t.Fatal(err)
	}
	storedCount := 0
	for _, isFailing = range []bool{true, false} {
		if err := log.replayRecords(func([]byte) error { storedCount++; return nil }); err != nil {
			t.Fatal(err)
		}
	}
	if storedCount != 1 {
		t.Errorf("the log has %d records after the read error, expected 1", storedCount)
	}
}

func TestTemporaryReadErrorAtTheStartLosesNoSketchOrSample(t *testing.T) {
	f, isFailing := newFixture(t, 7), true
	history := f.runHonestRounds(3)
	options := f.auditor.sampleFiles.options
	options.FS = disk.FailReads(f.fileSystem, func(string, int64, int64) bool { return isFailing })
	var err error
	f.auditor, err = Open(options)
	f.requireNoError(err)
	f.runHonestRounds(1)
	isFailing = false
	updates := f.generateUpdates()
	updates[1] = f.addNoise(history[1][1], 0.1)
	f.runRound(updates, map[int]Reason{1: ReasonReplay})
	for index, record := range f.auditor.history.rounds {
		if record.round != uint64(index+1) || !record.hasSamples() {
			t.Errorf("record %d has round %d and hasSamples %t, expected %d and true", index, record.round, record.hasSamples(), index+1)
		}
	}
}

func TestDigestsSurviveAPowerLossBeforeTheRoundCloses(t *testing.T) {
	const labCount = 7
	f := newFixture(t, labCount)
	for range 3 {
		round := f.auditRound(f.generateUpdates())
		f.requireNoError(round.SaveDigests())
		f.applyRound(round)
		f.tables[f.round][0] = certificate.Value{Kind: certificate.Rejected}
		f.restartAuditor()
	}
	f.openRound()
	if count, expected := len(f.auditor.signDigests.loadOtherWidths(f.layout.Width-1)), 3*(labCount-1); count != expected {
		t.Errorf("the history has %d sign digests, expected %d", count, expected)
	}
}
