package audit

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	testStripeCount = 4
	testDeviation   = 0.01
)

var testHomeStripes = []int{0, 1}

// fixture is one full node and the model, which follows that node's verdicts.
type fixture struct {
	testing.TB
	config      *genesis.Config
	layout      codec.Layout
	homeStripes []int
	fileSystem  *store.MemoryFS
	auditor     *Auditor
	state       *model.State
	round       uint64
	random      *rand.Rand
	cutCount    int
}

func newFixture(t testing.TB, labCount int, edits ...func(*genesis.AuditSettings)) *fixture {
	return newSizedFixture(t, labCount, codec.NewVectorLayout(8192, testStripeCount), edits...)
}

func newSizedFixture(t testing.TB, labCount int, layout codec.Layout, edits ...func(*genesis.AuditSettings)) *fixture {
	f := &fixture{
		TB: t, layout: layout, homeStripes: slices.Clone(testHomeStripes), fileSystem: store.NewMemoryFS(),
		random: rand.New(rand.NewPCG(1, 1)),
	}
	f.config = testnetwork.New(labCount, labCount, func(file *genesis.File) {
		file.Settings.Stripes, file.Model.Tensors = layout.StripeCount, []genesis.Tensor{{Name: "weight", Shape: []int{layout.ParameterCount()}}}
		for _, edit := range edits {
			edit(&file.Settings.Audit)
		}
	}).Config
	var err error
	f.state, err = model.NewState(genesis.ProtocolVersion, f.config.Model.Tensors, make([]float32, layout.ParameterCount()))
	f.requireNoError(err)
	f.restartAuditor()
	return f
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// restartAuditor models a power loss: unsynced writes are dropped.
func (f *fixture) restartAuditor() {
	f.fileSystem = f.fileSystem.CrashClone(nil)
	var err error
	f.auditor, err = Open(Options{FS: f.fileSystem, Directory: "audit", Secret: [32]byte{7}})
	f.requireNoError(err)
}

// generateUpdates returns independent Gaussian updates: one per lab, unless a count is given.
func (f *fixture) generateUpdates(count ...int) [][]float32 {
	updates := make([][]float32, append(count, len(f.config.Members))[0])
	for index := range updates {
		updates[index] = f.addNoise(make([]float32, f.layout.ParameterCount()), 1)
	}
	return updates
}

func (f *fixture) addNoise(update []float32, level float64) []float32 {
	update = slices.Clone(update)
	for index := range update {
		update[index] += float32(level * testDeviation * f.random.NormFloat64())
	}
	return update
}

func scaleVector(values []float32, factor float32) {
	for index := range values {
		values[index] *= factor
	}
}

func (f *fixture) encode(update []float32) [][]byte {
	pieces, err := f.layout.Encode(update)
	f.requireNoError(err)
	return pieces
}

// encodePool returns about size bytes of encoded groups.
func (f *fixture) encodePool(size int) []byte {
	layout := codec.NewVectorLayout(1<<20, 1)
	pieces, err := layout.Encode(f.addNoise(make([]float32, layout.ParameterCount()), 1))
	f.requireNoError(err)
	pool := bytes.Repeat(pieces[0], size/len(pieces[0]))
	for index := range len(pool) / codec.GroupBytes * codec.GroupBlocks {
		// Inverting all three planes at a position negates that value.
		block, signs := codec.GetBlock(pool, index), f.random.Uint64()
		codec.SetBlock(pool, index, codec.Block{ScaleCode: block.ScaleCode, Plane0: block.Plane0 ^ signs, Plane1: block.Plane1 ^ signs, Plane2: block.Plane2 ^ signs})
	}
	return pool
}

// cutPiece returns a new window of pool as a valid piece.
func (f *fixture) cutPiece(pool []byte, stripe int) []byte {
	size := f.layout.PieceSize(stripe)
	f.cutCount++
	piece := pool[f.cutCount*1_000_003%((len(pool)-size)/codec.GroupBytes)*codec.GroupBytes:][:size]
	if size < 1<<16 {
		piece = slices.Clone(piece) // Small windows overlap often, and the padding must not reach other pieces.
	}
	if usedCount := f.layout.BlockCount(stripe) % codec.GroupBlocks; usedCount != 0 {
		clear(piece[size-codec.GroupBytes:][usedCount:codec.GroupBlocks])
	}
	return piece
}

func (f *fixture) makeHeader(participant int) certificate.Header {
	return certificate.Header{Participant: genesis.Participant(participant), Round: f.round, BaseModelHash: signing.Hash{byte(f.round)}}
}

// testRound collects the verdicts of a Round by participant.
type testRound struct {
	*Round
	fixture  *fixture
	passed   map[int][]int
	refusals map[int]Refusal
}

func (f *fixture) openRound() *testRound {
	f.round++
	round := f.auditor.OpenRound(RoundOptions{Config: f.config, Round: f.round, Base: f.state, BaseHash: f.makeHeader(0).BaseModelHash, HomeStripes: 1<<len(f.homeStripes) - 1})
	return &testRound{round, f, map[int][]int{}, map[int]Refusal{}}
}

func (r *testRound) record(verdicts []Verdict) {
	for _, verdict := range verdicts {
		if participant := int(verdict.Header.Participant); verdict.Refusal != nil {
			r.refusals[participant] = *verdict.Refusal
		} else if verdict.IsApproved {
			r.passed[participant] = slices.AppendSeq(r.passed[participant], verdict.Stripes.All())
		}
	}
}

// publish delivers the home pieces of update, and returns all its pieces.
func (r *testRound) publish(participant int, update []float32) [][]byte {
	pieces := r.fixture.encode(update)
	for _, index := range r.fixture.homeStripes {
		r.record(r.AddPiece(r.fixture.makeHeader(participant), index, pieces[index]))
	}
	return pieces
}

// runRound audits updates in order, aggregates those that pass, and closes the round.
func (f *fixture) runRound(updates [][]float32) *testRound {
	round, table := f.openRound(), make(certificate.Table, len(f.config.Members))
	var encoded [][][]byte
	for participant, update := range updates {
		encoded = append(encoded, round.publish(participant, update))
		table[participant].Kind = certificate.Rejected
	}
	round.record(round.Flush())
	if len(round.passed)+len(round.refusals) != len(updates) {
		f.Fatalf("round %d: %d updates have %d passes and %d refusals", f.round, len(updates), len(round.passed), len(round.refusals))
	}
	results := make([][]byte, f.layout.StripeCount)
	for index := range results {
		var pieces []io.ReaderAt
		for participant := range round.passed {
			table[participant].Kind, pieces = certificate.Accept, append(pieces, bytes.NewReader(encoded[participant][index]))
		}
		var err error
		results[index], err = model.NewRules(f.config, len(results)).AggregateStripe(index, pieces)
		f.requireNoError(err)
	}
	f.requireNoError(f.state.Apply(results, model.NewStep(f.config, table)))
	f.requireNoError(round.Close(table))
	return round
}

func (f *fixture) requireRefusals(round *testRound, expected map[int]Reason) {
	f.Helper()
	if !maps.EqualFunc(round.refusals, expected, func(refusal Refusal, reason Reason) bool { return refusal.Reason == reason }) {
		f.Fatalf("round %d: refusals are %v, expected %v", round.number, round.refusals, expected)
	}
}
