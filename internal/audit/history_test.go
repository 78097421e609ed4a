package audit

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

func TestExactReplayIsRefusedFromTheTablesAlone(t *testing.T) {
	for name, loseHistory := range map[string]func(*fixture){
		"power loss":        func(*fixture) {},
		"lost disk":         func(f *fixture) { f.fileSystem = memoryfs.New() },
		"new audit stripes": func(f *fixture) { f.auditStripes = 0b1100 },
		"new stripe count": func(f *fixture) {
			f.config.Settings.Stripes = 7
			f.layout = availability.GetCodecLayout(f.config, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 7)
			accepted := f.generateUpdates()
			f.applyRound(f.auditRound(accepted)) // The node stops before it closes the round.
			loseHistory(f)
			f.restartAuditor()
			updates := f.generateUpdates()
			updates[0], updates[1] = accepted[0], accepted[5]
			f.runRound(updates, map[int]Reason{0: ReasonExactReplay, 1: ReasonExactReplay})
		})
	}
}

func TestMissingTableIsReadOnceItIsRepaired(t *testing.T) {
	f := newFixture(t, 7)
	accepted, table := f.runHonestRounds(1)[0], f.tables[1]
	delete(f.tables, 1)
	f.runHonestRounds(1)
	f.tables[1] = table
	f.runRound(append(accepted[:1], f.generateUpdates()[1:]...), map[int]Reason{0: ReasonExactReplay})
}

func TestNoisyReplaysAreRefusedAfterRestart(t *testing.T) {
	f := newFixture(t, 10)
	f.config.Settings.Audit.SketchRounds = 8
	f.round = segmentRounds - 2
	history := f.runRounds(segmentRounds+6, f.generateGaussianUpdates)
	var expectedNames []string
	for round := f.round - 8; round <= f.round; round++ {
		expectedNames = append(expectedNames, formatSampleFileName(round))
	}
	expectedNames = append(expectedNames, formatSegmentName(segmentRounds), formatSegmentName(2*segmentRounds), stateFileName)
	if names, _ := f.fileSystem.ReadDir("audit"); !slices.Equal(names, expectedNames) {
		t.Errorf("history files are %v, expected %v", names, expectedNames)
	}
	f.restartAuditor()

	last, updates := len(history)-1, f.generateGaussianUpdates()
	updates[2], updates[3] = f.addNoise(history[last-6][2], 1), f.addNoise(history[last][9], 0.3)
	updates[4] = f.addNoise(history[0][4], 0.3) // Its sketch has expired.
	updates[0], updates[1] = history[0][0], history[0][5]
	round := f.runRound(updates, map[int]Reason{0: ReasonExactReplay, 1: ReasonExactReplay, 2: ReasonReplay, 3: ReasonReplay})
	if refusal := round.refusals[3]; refusal.Other != 9 || refusal.OtherRound != f.round-1 {
		t.Errorf("refusal is %v, expected the source to be participant 9 in round %d", refusal, f.round-1)
	}
	if count := len(f.auditor.history.rounds); count > 9 {
		t.Errorf("history holds %d rounds, expected at most 9", count)
	}
}

func TestSamplesInMemoryAreBounded(t *testing.T) {
	var h history
	for round := range uint64(10) {
		h.rounds = append(h.rounds, roundRecord{round: round, sources: slices.Repeat([]source{{sample: sample{}}}, 601)})
		h.dropOldSamples(DefaultMaxHistorySamples)
	}
	if first := slices.IndexFunc(h.rounds, func(record roundRecord) bool { return record.hasSamples() }); first != 7 {
		t.Errorf("the oldest round with samples is %d, expected 7", first)
	}
}

func TestRoundAuditedAgainDoesNotMatchItself(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newFixture(t, 7)
		base := f.state.Clone()
		updates := f.runHonestRounds(3)[0]
		if isRestarted {
			f.restartAuditor()
		}
		f.state, f.round = base, 0
		f.runRound(updates, nil)
	}
}

func TestUpdatesAfterARollbackMayResembleEarlierOnes(t *testing.T) {
	f := newFixture(t, 7)
	base := f.state.Clone()
	first := f.runHonestRounds(3)[0]
	f.state, f.rollbackRound = base, 3
	f.restartAuditor()
	updates := f.generateUpdates()
	updates[0] = combineVectors(1, first[0], 0.5, updates[0])
	f.runRound(updates, nil)
}

func TestRollbackStillAppliesAfterALaterChangeAndARestart(t *testing.T) {
	f := newFixture(t, 7)
	base := f.state.Clone()
	undone := f.runHonestRounds(3)[1]
	f.state, f.rollbackRound, f.config.FirstRound = base, 3, 5
	f.runHonestRounds(1)
	f.restartAuditor()
	updates := f.generateUpdates()
	updates[0] = combineVectors(1, undone[0], 0.2, updates[0])
	f.runRound(updates, nil)
}

func TestRestartRestoresTheWholeHistory(t *testing.T) {
	f := newFixture(t, 10)
	f.auditor.history.exclusions = map[genesis.Participant]exclusion{3: {conflictRound: 1, minRounds: 3}}
	f.runHonestRounds(5)
	expected := f.auditor.history
	if f.reopenAuditor(); !reflect.DeepEqual(f.auditor.history, expected) {
		t.Error("the history differs after a restart")
	}
}

func TestLabWithAFixedDataOrderIsApprovedAfterARestart(t *testing.T) {
	f := newFixture(t, 10)
	f.runFixedEpochs(f.reopenAuditor)
}

// expireSamplesEarly leaves the samples of three rounds in memory, as with 600 labs.
func (f *fixture) expireSamplesEarly() {
	f.maxHistorySamples = 3 * (len(f.config.Members) + 1)
	f.reopenAuditor()
}

func TestLabWithAFixedDataOrderIsApprovedAfterItsSamplesExpire(t *testing.T) {
	f := newFixture(t, 10)
	f.expireSamplesEarly()
	f.runFixedEpochs(func() {})
	expected := f.auditor.history
	f.reopenAuditor()
	for index, record := range f.auditor.history.rounds {
		if record.hasSamples() != expected.rounds[index].hasSamples() {
			t.Errorf("round %d: hasSamples is %v after a restart, expected the opposite", record.round, record.hasSamples())
		}
	}
	f.runFixedEpochs(f.reopenAuditor)
}

func TestReplaysOfExpiredSamplesAreRefused(t *testing.T) {
	for name, editFile := range map[string]func(data []byte) []byte{
		"intact file":    func(data []byte) []byte { return data },
		"truncated file": func(data []byte) []byte { return data[:100] },
		"zeroed file":    func(data []byte) []byte { return make([]byte, len(data)) },
		"misplaced samples": func(data []byte) []byte {
			return slices.Concat(data[:1], data[1+(len(data)-5)/11:], data[1:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			f.expireSamplesEarly()
			f.config.Settings.Audit.BehaviorChecks = false
			history := f.runHonestRounds(7)
			fileName := "audit/" + formatSampleFileName(2)
			data, err := store.ReadFile(f.fileSystem, fileName)
			f.requireNoError(err)
			f.requireNoError(store.WriteFileAtomic(f.fileSystem, fileName, editFile(data)))
			for lab, noiseLevel := range []float32{0.1, 0.3, 0.7} {
				updates := f.generateUpdates()
				updates[lab] = f.addNoise(history[1][lab], noiseLevel)
				// Each term of a mixture has a signal, so the regression needs the samples of both.
				updates[3+lab] = combineVectors(1, history[0][3+lab], 0.6, history[1][6+lab])
				round := f.auditRound(updates)
				if len(round.refusals) != 2 || round.refusals[lab].Reason != ReasonReplay || round.refusals[3+lab].Reason.getCheck() != ReasonReplay {
					t.Errorf("noise %v: refusals are %v, expected the replay of lab %d and the mixture of lab %d", noiseLevel, round.refusals, lab, 3+lab)
				}
			}
		})
	}
}

// runFixedEpochs requires that lab 0 is approved, whose batches repeat every four rounds.
func (f *fixture) runFixedEpochs(beforeRound func()) {
	epoch := f.generateUpdates()[:4]
	f.runRounds(12, func() [][]float32 {
		beforeRound()
		updates := f.generateUpdates()
		updates[0] = combineVectors(1, epoch[f.round%4], 0.5, updates[0])
		return updates
	})
}

func TestRoundWhoseWriteFailedIsStoredWithTheNext(t *testing.T) {
	f := newFixture(t, 7)
	f.runHonestRounds(1)
	lost := f.generateUpdates()
	round := f.auditRound(lost)
	f.applyRound(round)
	f.requireNoError(f.auditor.sketchLog.segment.Close())
	if round.Close(f.tables[f.round]) == nil {
		t.Fatal("a write to a closed file succeeded")
	}
	_ = f.auditor.Close() // It reports the closed file.
	f.runHonestRounds(1)
	f.restartAuditor()
	updates := f.generateUpdates()
	updates[1] = f.addNoise(lost[2], 0.1)
	f.runRound(updates, map[int]Reason{1: ReasonReplay})
}

func TestDamagedSampleFilesAreIgnored(t *testing.T) {
	f := newFixture(t, 7)
	history := f.runHonestRounds(3)
	for _, name := range []string{"audit/" + formatSampleFileName(2), "audit/" + stateFileName} {
		data, err := store.ReadFile(f.fileSystem, name)
		f.requireNoError(err)
		data[40] ^= 1
		f.requireNoError(store.WriteFileAtomic(f.fileSystem, name, data))
	}
	f.reopenAuditor()
	if h := f.auditor.history; !h.rounds[0].hasSamples() || h.rounds[1].hasSamples() || !h.rounds[2].hasSamples() || h.momentum != nil {
		t.Error("expected the samples of rounds 1 and 3, and no state")
	}
	updates := f.generateUpdates()
	updates[1] = f.addNoise(history[1][1], 0.1)
	f.runRound(updates, map[int]Reason{1: ReasonReplay})
}

func TestCorruptSketchesAreDiscarded(t *testing.T) {
	f := newFixture(t, 7)
	f.round = segmentRounds - 3
	history := f.runHonestRounds(3) // The last round is in the second segment.
	name := "audit/" + formatSegmentName(1)
	data, err := store.ReadFile(f.fileSystem, name)
	f.requireNoError(err)
	data[40] ^= 1
	f.requireNoError(store.WriteFileAtomic(f.fileSystem, name, data))
	f.restartAuditor()
	updates := f.generateUpdates()
	updates[0], updates[1] = history[0][0], f.addNoise(history[2][1], 0.1)
	f.runRound(updates, map[int]Reason{0: ReasonExactReplay, 1: ReasonReplay})
}

func TestIntegerSetMatchesMap(t *testing.T) {
	random, set, expected := rand.New(rand.NewPCG(1, 2)), integerSet{}, map[uint64]bool{}
	for range 300 {
		values := make([]uint64, random.IntN(10))
		for index := range values {
			values[index] = random.Uint64N(4000)
			expected[values[index]] = true
		}
		set.addAll(values)
	}
	for value := range uint64(4000) {
		if set.contains(value) != expected[value] {
			t.Fatalf("contains(%d) is %v, expected %v", value, !expected[value], expected[value])
		}
	}
	if len(set.runs) > 11 {
		t.Errorf("the set has %d runs, expected a logarithmic number", len(set.runs))
	}
}

func FuzzHistoryRecords(f *testing.F) {
	f.Add(append([]byte{historyVersion}, make([]byte, 13)...))
	f.Add(encodeRoundRecord(roundRecord{round: 1, sources: []source{{participant: 3}}}))
	f.Add([]byte(encodeSamples(roundRecord{sources: []source{{sample: make(sample, 2)}}})))
	f.Add([]byte(encodeState(history{momentum: []sample{make(sample, 1)}, pieces: map[pieceKey][]earlierPiece{{}: {{}}}})))
	f.Add(encodePendingSample(pendingSample{samples: []sample{make(sample, 1)}, pieces: make([]pieceStatistics, 1)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if pending, err := decodePendingSample(data); err == nil && len(encodePendingSample(pending)) != len(data) {
			t.Errorf("the pending sample %x encodes to %x", data, encodePendingSample(pending))
		}
		if record := (roundRecord{sources: make([]source, 1)}); decodeSamples(data, &record) == nil && len(encodeSamples(record)) != len(data) {
			t.Errorf("the samples %x encode to %x", data, encodeSamples(record))
		}
		if state := (history{}); decodeState(data, &state) == nil && len(encodeState(state)) > len(data) {
			t.Errorf("the state %x encodes to %x", data, encodeState(state))
		}
		if record, err := decodeRoundRecord(data); err == nil && !slices.Equal(encodeRoundRecord(record), data) {
			t.Errorf("%x encodes to %x", data, encodeRoundRecord(record))
		}
	})
}
