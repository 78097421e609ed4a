package store_test

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	. "github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

func makeDecision(round uint64, amendment string) certificate.Decision {
	return certificate.Decision{
		Statement: certificate.DecisionStatement{Round: round},
		Table:     certificate.Table{{Kind: certificate.Rejected}},
		Amendment: amendment,
	}
}

func TestArchiveSurvivesPowerLoss(t *testing.T) {
	fileSystem := memoryfs.New()
	archive := must(OpenArchive(fileSystem))
	rounds := []uint64{900, 1, 127, 128, 5000, 400, 2}
	for _, round := range rounds {
		requireNoError(archive.PutDecision(makeDecision(round, map[uint64]string{900: "second", 127: "first"}[round])))
		requireNoError(archive.PutModel(certificate.Model{Statement: certificate.ModelStatement{Round: min(round, 900)}}))
	}
	for _, participant := range []genesis.Participant{3, 1, 3} {
		header := certificate.Header{Participant: participant, Round: 7}
		other := header
		other.PayloadHash[0] = 1
		requireNoError(archive.PutEvidence(certificate.NewHeaderEvidence(header, other)))
	}

	archive = must(OpenArchive(fileSystem.CrashClone(nil)))
	if archive.GetLastDecisionRound() != 5000 || archive.GetLastModelRound() != 900 {
		t.Errorf("last rounds are %d and %d, expected 5000 and 900", archive.GetLastDecisionRound(), archive.GetLastModelRound())
	}
	for _, round := range rounds {
		if decision := must(archive.GetDecision(round)); decision.Statement.Round != round || len(decision.Table) != 1 {
			t.Errorf("decision of round %d is %+v", round, decision)
		}
	}
	for _, round := range []uint64{0, 3, 5000, 1 << 63} {
		if _, err := archive.GetModel(round); !errors.Is(err, ErrNotFound) {
			t.Errorf("round %d: error is %v, expected ErrNotFound", round, err)
		}
	}
	if all := archive.ListTransitions(901); len(all) != 2 || all[0].Amendment != "first" || len(archive.ListTransitions(900)) != 1 {
		t.Errorf("transitions are %+v, expected those of rounds 127 and 900", all)
	}
	if evidence := archive.ListEvidence(); len(evidence) != 2 || evidence[0].Participant != 1 {
		t.Errorf("evidence is %+v, expected participants 1 and 3", evidence)
	}
	requireNoError(archive.Close())
}

func TestArchiveNeverReplacesADecision(t *testing.T) {
	archive, decision := must(OpenArchive(memoryfs.New())), makeDecision(1, "")
	requireNoError(archive.PutDecision(decision))
	decision.Certificate.Signatures = []certificate.Signature{{Signer: 2}}
	requireNoError(archive.PutDecision(decision))
	decision.Statement.TableRoot[0] = 1
	if err := archive.PutDecision(decision); !errors.Is(err, ErrConflict) {
		t.Errorf("error is %v, expected ErrConflict", err)
	}
	if stored := must(archive.GetDecision(1)); len(stored.Certificate.Signatures) != 0 || !stored.Statement.TableRoot.IsZero() {
		t.Errorf("decision is %+v, expected the first", stored)
	}
}

func TestArchiveDoesNotReportAFailedWrite(t *testing.T) {
	fileSystem := memoryfs.New()
	archive := must(OpenArchive(fileSystem))
	requireNoError(archive.PutDecision(makeDecision(1, "")))
	fileSystem.SetWriteError(syscall.ENOSPC)
	if err := archive.PutDecision(makeDecision(2, "")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error is %v, expected ENOSPC", err)
	}
	if _, err := archive.GetDecision(2); !errors.Is(err, ErrNotFound) || archive.GetLastDecisionRound() != 1 {
		t.Errorf("error is %v and the last round %d, expected ErrNotFound and 1", err, archive.GetLastDecisionRound())
	}
	must(archive.GetDecision(1))
}

// stalledFS blocks the opening of one file until resume is closed.
type stalledFS struct {
	FS
	name   string
	resume chan struct{}
}

func (s stalledFS) OpenFile(name string, flag int) (File, error) {
	if name == s.name {
		s.resume <- struct{}{}
		<-s.resume
	}
	return s.FS.OpenFile(name, flag)
}

func TestReadersOfOldRoundsDoNotDelayTheNextDecision(t *testing.T) {
	fileSystem := &stalledFS{FS: memoryfs.New(), resume: make(chan struct{})}
	archive := must(OpenArchive(fileSystem))
	for round := range uint64(8) {
		requireNoError(archive.PutDecision(makeDecision(1+round*SegmentRounds, "")))
	}
	fileSystem.name = "archive/decisions/000000000000.log"
	go archive.GetDecision(1)
	<-fileSystem.resume
	defer close(fileSystem.resume)
	stored := make(chan error, 1)
	go func() { stored <- archive.PutDecision(makeDecision(archive.GetLastDecisionRound()+1, "")) }()
	select {
	case err := <-stored:
		requireNoError(err)
	case <-time.After(30 * time.Second):
		t.Fatal("PutDecision waits for a reader of an old round")
	}
}

func TestSalvageKeepsAllButTheDamagedRecord(t *testing.T) {
	const name, roundCount = "archive/decisions/000000000000.log", 4
	fileSystem := memoryfs.New()
	archive := must(OpenArchive(fileSystem))
	for round := range uint64(roundCount) {
		requireNoError(archive.PutDecision(makeDecision(round+1, "")))
	}
	data := must(ReadFile(fileSystem, name))
	for offset := range data {
		damaged := slices.Clone(data)
		damaged[offset] ^= 0x10
		requireNoError(WriteFileAtomic(fileSystem, name, damaged))
		archive, lostCount := must(OpenArchive(fileSystem)), 0
		for round := range uint64(roundCount) {
			if decision, err := archive.GetDecision(round + 1); errors.Is(err, ErrNotFound) {
				lostCount++
			} else if decision.Statement != makeDecision(round+1, "").Statement {
				t.Fatalf("damage at offset %d: round %d is %+v, error %v", offset, round+1, decision, err)
			}
		}
		if lostCount > 1 {
			t.Fatalf("damage at offset %d loses %d rounds", offset, lostCount)
		}
	}
}

func FuzzSalvageLog(f *testing.F) {
	fileSystem := memoryfs.New()
	must(AppendDurably(must(OpenLog(fileSystem, "log", nil)), []byte("record")))
	f.Add(must(ReadFile(fileSystem, "log")))
	f.Fuzz(func(t *testing.T, data []byte) {
		fileSystem := memoryfs.New()
		must(0, WriteFileAtomic(fileSystem, "log", data))
		must(ScanIntactRecords(fileSystem, "log", func(record []byte) error {
			if !bytes.Contains(data, append(MakeFrameHeader(uint32(len(record)), record), record...)) {
				t.Fatalf("record %x has no valid frame", record)
			}
			return nil
		}))
	})
}

// The file has a damaged record, a gap that crosses a scan buffer's end at each offset of a marker, and 256 MiB of zeros.
func TestSalvageOfAnOversizedLogKeepsItsRecordsInLittleMemory(t *testing.T) {
	const markerBytes, maxAllocatedBytes = 24, 16 << 20
	for extraBytes := range markerBytes {
		fileSystem := must(NewOSFS(t.TempDir()))
		log := must(OpenLog(fileSystem, "log", nil))
		offset := must(AppendDurably(log, make([]byte, ScanBufferSize-markerBytes+extraBytes)))
		must(AppendDurably(log, []byte("intact")))
		file := must(fileSystem.OpenFile("log", os.O_RDWR))
		if must(file.WriteAt([]byte("damage"), offset)); extraBytes == 0 {
			must(0, file.Truncate(256<<20))
		}
		must(0, errors.Join(log.Close(), file.Close()))
		var before, after runtime.MemStats
		var records []string
		runtime.ReadMemStats(&before)
		must(SalvageLog(fileSystem, "log", func(_ int64, record []byte) error {
			records = append(records, string(record))
			return nil
		})).Close()
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes || !slices.Equal(records, []string{"intact"}) {
			t.Errorf("SalvageLog allocates %d bytes and gives the records %q, expected at most %d and the intact one", allocatedBytes, records, maxAllocatedBytes)
		}
	}
}
