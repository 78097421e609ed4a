package audit

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	labCount = 10
	// The model is a vocabulary, three matrices and an averaged tensor.
	vocabularySize, matrixSize, averagedSize = 100_000, 2048, 48
	trainedSize                              = vocabularySize + 3*matrixSize
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fixture is one full node. The tables follow its verdicts.
type fixture struct {
	config       *genesis.Config
	auditStripes availability.StripeSet
	fileSystem   *memoryfs.FS
	auditor      *Auditor
	tables       []certificate.Table
	baseHash     signing.Hash
	random       *rand.Rand
	isUnapplied  bool
}

func newFixture(edits ...func(*genesis.File)) *fixture {
	f := &fixture{auditStripes: 0b11, fileSystem: memoryfs.New(), tables: []certificate.Table{nil}, random: rand.New(rand.NewPCG(1, 1))}
	f.config = testnetwork.New(labCount, labCount, func(file *genesis.File) {
		file.Settings.Stripes, file.Model.Tensors = 4, nil
		for index, size := range []int{vocabularySize, matrixSize, matrixSize, matrixSize, averagedSize} {
			file.Model.Tensors = append(file.Model.Tensors, genesis.Tensor{Name: fmt.Sprint("tensor", index), Shape: []int{size}})
		}
		file.Model.Tensors[4].Kind = genesis.Averaged
		for _, edit := range edits {
			edit(file)
		}
	}).Config
	f.restart()
	return f
}

func (f *fixture) restart() {
	f.fileSystem = f.fileSystem.CrashClone(nil)
	f.auditor = must(Open(Options{
		FS: f.fileSystem, Directory: "audit", GetTable: func(round uint64) (certificate.Table, error) { return f.tables[round], nil },
		IsUnapplied: func(uint64, genesis.Participant, fingerprint.Fingerprint) bool { return f.isUnapplied },
	}))
}

func (f *fixture) generateUpdates() (updates [][]float32) {
	for range labCount {
		updates = append(updates, f.addNoise(make([]float32, trainedSize+averagedSize), 1, 1))
	}
	return updates
}

// addNoise returns factor times values, plus noise of that multiple of a generated update's norm.
func (f *fixture) addNoise(values []float32, factor, noise float32) []float32 {
	values = slices.Clone(values)
	for index := range values {
		values[index] = factor*values[index] + noise*1e-3*float32(f.random.NormFloat64())
	}
	return values
}

func (f *fixture) openRound() *Round {
	return f.auditor.OpenRound(RoundOptions{Config: f.config, Round: uint64(len(f.tables)), BaseHash: f.baseHash, AuditStripes: f.auditStripes})
}

func (f *fixture) encodeUpdate(lab int, values []float32) (certificate.Header, [][]byte) {
	layout := availability.GetCodecLayout(f.config)
	pieces, round := must(layout.Encode(values)), uint64(len(f.tables))
	payload := must(update.Format{Geometry: update.NewGeometry(layout), Round: round}.Seal(genesis.Participant(lab), update.SealKey{}, pieces))
	claims := certificate.Claims{ValueDigest: payload.ValueDigest, IsRepeat: f.isUnapplied}
	return certificate.Header{Participant: genesis.Participant(lab), Round: round, BaseModelHash: f.baseHash, PayloadHash: payload.PayloadHash, Claims: claims}, pieces
}

// auditUpdates returns the reason of each refused lab, and leaves the base model unchanged. The updates arrive in a random order.
func (f *fixture) auditUpdates(updates [][]float32) map[int]Reason {
	round, table, reasons := f.openRound(), make(certificate.Table, labCount), map[int]Reason{}
	var verdicts []Verdict
	for _, lab := range f.random.Perm(len(updates)) {
		header, pieces := f.encodeUpdate(lab, updates[lab])
		for stripe := range f.auditStripes.All() {
			verdicts = append(verdicts, round.AddPiece(header, stripe, pieces[stripe])...)
		}
	}
	for _, verdict := range append(verdicts, round.Flush()...) {
		if verdict.Refusal != nil {
			reasons[int(verdict.Header.Participant)] = verdict.Refusal.Reason
		} else if verdict.IsApproved {
			table[verdict.Header.Participant] = certificate.Value{Kind: certificate.Accept, PayloadHash: verdict.Header.PayloadHash}
		}
	}
	if len(reasons)+len(table.Accepted()) != len(updates) {
		panic(fmt.Sprintf("%d updates are refused and %d approved, of %d", len(reasons), len(table.Accepted()), len(updates)))
	}
	f.tables = append(f.tables, table)
	must(0, round.Close(table))
	return reasons
}

// runRound is auditUpdates in a round that moves the model.
func (f *fixture) runRound(updates [][]float32) map[int]Reason {
	defer func() { f.baseHash[0]++ }()
	return f.auditUpdates(updates)
}

func TestRepeatsAreRefusedAndHonestUpdatesAreNot(t *testing.T) {
	// forge returns the update of one lab, given its honest one and two of the previous round.
	type forge = func(f *fixture, honest, own, other []float32) []float32
	for name, test := range map[string]struct {
		forge  forge
		reason Reason
	}{
		"exact replay":                {func(_ *fixture, _, own, _ []float32) []float32 { return own }, ReasonExactReplay},
		"rescaled replay":             {func(f *fixture, _, own, _ []float32) []float32 { return f.addNoise(own, 0.37, 0) }, ReasonReplay},
		"noisy replay":                {func(f *fixture, _, own, _ []float32) []float32 { return f.addNoise(own, 1, 0.1) }, ReasonReplay},
		"noisy replay of another lab": {func(f *fixture, _, _, other []float32) []float32 { return f.addNoise(other, 1, 0.1) }, ReasonReplay},
		"requantized replay": {func(f *fixture, _, own, _ []float32) []float32 {
			layout := codec.NewLayout(f.config.Model.Tensors, 1)
			layout.Width = 2
			return must(layout.Decode(must(layout.Encode(own))))
		}, ReasonReplay},
		"replay with new averaged values": {func(_ *fixture, honest, own, _ []float32) []float32 {
			return slices.Concat(own[:trainedSize], honest[trainedSize:])
		}, ReasonExactReplay},
		"zero": {func(f *fixture, honest, _, _ []float32) []float32 { return f.addNoise(honest, 0, 0) }, ReasonNormTooSmall},

		"a vocabulary that repeats": {func(_ *fixture, honest, own, _ []float32) []float32 {
			return slices.Concat(own[:vocabularySize], honest[vocabularySize:])
		}, 0},
		"a cosine of 0.9 to the previous update": {func(f *fixture, _, own, _ []float32) []float32 { return f.addNoise(own, 1, 0.48) }, 0},
		"1000 times the norm":                    {func(f *fixture, honest, _, _ []float32) []float32 { return f.addNoise(honest, 1000, 0) }, 0},
		"only averaged values": {func(_ *fixture, honest, _, _ []float32) []float32 {
			return slices.Concat(make([]float32, trainedSize), honest[trainedSize:])
		}, 0},
		"only one tensor": {func(_ *fixture, honest, _, _ []float32) []float32 {
			return slices.Concat(make([]float32, trainedSize-matrixSize), honest[trainedSize-matrixSize:])
		}, 0},
	} {
		for _, shape := range []struct{ updateBits, forgerCount int }{{3, 1}, {1, 3}} {
			f := newFixture(func(file *genesis.File) { file.Settings.UpdateBits = shape.updateBits })
			previous := f.generateUpdates()
			f.runRound(previous)
			f.restart()
			updates, expected := f.generateUpdates(), map[int]Reason{}
			for lab := range shape.forgerCount {
				if updates[lab] = test.forge(f, updates[lab], previous[lab], previous[labCount-1-lab]); test.reason != 0 {
					expected[lab] = test.reason
				}
			}
			if actual := f.runRound(updates); !maps.Equal(actual, expected) {
				t.Errorf("%s, %+v: the refusals are %v, expected %v", name, shape, actual, expected)
			}
		}
	}
}

func TestOneOfNearIdenticalUpdatesIsApprovedInAnyOrder(t *testing.T) {
	updates := newFixture().generateUpdates()
	var expected map[int]Reason
	for seed := range uint64(4) {
		f := newFixture()
		f.random = rand.New(rand.NewPCG(seed, 2))
		updates[1], updates[2], updates[3] = updates[0], f.addNoise(updates[0], 2, 0), f.addNoise(updates[0], 1, 0.1)
		actual := f.runRound(updates)
		if seed == 0 {
			expected = actual
		}
		if len(actual) != 3 || !maps.Equal(actual, expected) || slices.Max(slices.Collect(maps.Keys(actual))) > 3 || slices.Min(slices.Collect(maps.Values(actual))) != ReasonCopy {
			t.Errorf("seed %d: the refusals are %v, expected 3 copies among the labs 0 to 3, as in %v", seed, actual, expected)
		}
	}
}

// A fixed order of batches at a low learning rate, or a dominant penalty, makes all honest updates nearly repeat.
func TestBoundFollowsTheOtherLabs(t *testing.T) {
	f := newFixture()
	updates := f.generateUpdates()
	for round := range 3 {
		expected := map[int]Reason{}
		for lab := range updates {
			if lab == 0 && round == 2 {
				updates[lab], expected[lab] = f.addNoise(updates[lab], 1.1, 0), ReasonReplay
			} else {
				updates[lab] = f.addNoise(updates[lab], 1, 0.1)
			}
		}
		if actual := f.runRound(updates); !maps.Equal(actual, expected) {
			t.Errorf("round %d: the refusals are %v, expected %v", round+1, actual, expected)
		}
	}
}

func TestLabMayComputeAnUnappliedUpdateAgain(t *testing.T) {
	f := newFixture()
	first := f.generateUpdates()
	f.auditUpdates(first)
	updates := f.generateUpdates()
	updates[0], updates[1], updates[2] = f.addNoise(first[0], 1, 0.01), first[1], f.addNoise(first[3], 1, 0.01)
	if actual, expected := f.auditUpdates(updates), (map[int]Reason{1: ReasonExactReplay, 2: ReasonReplay}); !maps.Equal(actual, expected) {
		t.Errorf("the refusals are %v, expected %v", actual, expected)
	}
	f.isUnapplied = true
	if actual := f.auditUpdates(first); len(actual) > 0 {
		t.Errorf("the refusals of repeats are %v, expected none", actual)
	}
}

func TestExactReplaysOutlastTheHistory(t *testing.T) {
	for name, loseHistory := range map[string]func(*fixture){
		"expired":       func(f *fixture) { f.runRound(f.generateUpdates()); f.runRound(f.generateUpdates()) },
		"lost disk":     func(f *fixture) { f.fileSystem = memoryfs.New() },
		"other stripes": func(f *fixture) { f.auditStripes = 0b100 },
		"damaged file": func(f *fixture) {
			name := path.Join("audit", formatFileName(1))
			data := must(store.ReadFile(f.fileSystem, name))
			data[len(data)/2] ^= 1
			must(0, store.WriteFileAtomic(f.fileSystem, name, data))
		},
	} {
		f := newFixture(func(file *genesis.File) { file.Settings.Audit.SketchRounds = 2 })
		first := f.generateUpdates()
		clear(first[1][:trainedSize])
		f.runRound(first)
		loseHistory(f)
		f.restart()
		updates := f.generateUpdates()
		updates[0], updates[1], updates[2] = first[0], first[1], f.addNoise(first[2], 2, 0)
		if actual, expected := f.runRound(updates), (map[int]Reason{0: ReasonExactReplay, 1: ReasonExactReplay}); !maps.Equal(actual, expected) {
			t.Errorf("%s: the refusals are %v, expected %v", name, actual, expected)
		}
		if names := must(f.fileSystem.ReadDir("audit")); len(names) > 2 {
			t.Errorf("%s: the history has the files %v, expected at most 2", name, names)
		}
	}
}

func TestVerdictsOfSinglePiecesAndLateUpdates(t *testing.T) {
	f := newFixture()
	round, updates := f.openRound(), f.generateUpdates()
	requireVerdicts := func(actual []Verdict, expected ...string) {
		t.Helper()
		var texts []string
		for _, verdict := range actual {
			if texts = append(texts, fmt.Sprintf("%b %v", verdict.Stripes, verdict.IsApproved)); verdict.Refusal != nil {
				texts[len(texts)-1] = verdict.Refusal.Reason.String()
			}
		}
		if !slices.Equal(texts, expected) {
			t.Errorf("the verdicts are %q, expected %q", texts, expected)
		}
	}
	header, pieces := f.encodeUpdate(0, updates[0])
	requireVerdicts(round.AddPiece(header, 3, pieces[3]), "1000 false")
	requireVerdicts(round.AddPiece(header, 3, pieces[3]))
	requireVerdicts(round.AddPiece(header, 0, pieces[0]), "1 false")
	requireVerdicts(round.Flush())
	requireVerdicts(round.AddPiece(header, 1, pieces[1]), "10 false", "0 true")
	requireVerdicts(round.AddPiece(header, 2, pieces[2][1:]), "malformed")
	requireVerdicts(round.AddPiece(header, 2, pieces[2]))

	header, pieces = f.encodeUpdate(1, updates[0])
	round.AddPiece(header, 0, pieces[0])
	requireVerdicts(round.AddPiece(header, 1, pieces[1]), "10 false", "copy")
	header.BaseModelHash[31] ^= 1
	requireVerdicts(round.AddHeader(header), "stale_base")
	must(0, round.Close(make(certificate.Table, labCount)))
	header, _ = f.encodeUpdate(2, make([]float32, len(updates[0])))
	requireVerdicts(round.AddHeader(header))
}

func FuzzRoundSigns(f *testing.F) {
	record := &roundSigns{round: 3}
	record.addUpdate(7, signs{negative: [sampleWords]uint64{5}, nonzeroCount: 900})
	f.Add(record.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeRoundSigns(data); err == nil && len(decoded.encode()) != len(data) {
			t.Errorf("%x decodes to a record of %d bytes", data, len(decoded.encode()))
		}
	})
}

// BenchmarkRound600 audits one stripe of 600 updates of 40M parameters, against a full history.
func BenchmarkRound600(b *testing.B) {
	const updateCount = 600
	f := newFixture()
	f.config, f.auditStripes = testnetwork.New(updateCount, updateCount, func(file *genesis.File) {
		file.Model.Tensors = []genesis.Tensor{{Name: "weight", Shape: []int{40_000_000}}}
	}).Config, 1
	header, pieces := f.encodeUpdate(0, f.addNoise(make([]float32, 40_000_000), 1, 1))
	sampleID := f.openRound().sample.id
	for range f.config.Settings.Audit.SketchRounds {
		record := &roundSigns{sampleID: sampleID}
		for participant := range genesis.Participant(updateCount) {
			values := signs{nonzeroCount: sampleSize}
			for index := range values.negative {
				values.negative[index] = f.random.Uint64()
			}
			record.addUpdate(participant, values)
		}
		f.auditor.history.rounds = append(f.auditor.history.rounds, record)
	}
	for b.Loop() {
		round := f.openRound()
		for header.Participant = range genesis.Participant(updateCount) {
			round.AddPiece(header, 0, pieces[0])
		}
		if verdicts := round.Flush(); len(verdicts) != updateCount {
			b.Fatalf("the round has %d verdicts, expected %d", len(verdicts), updateCount)
		}
	}
}
