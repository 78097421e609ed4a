package audit

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	testStripeCount = 4
	// subspaceSize is the number of dimensions in which generated gradients lie.
	subspaceSize = 500
)

// fixture is one full node and the model, which follows that node's verdicts.
type fixture struct {
	testing.TB
	config               *genesis.Config
	layout               codec.Layout
	auditStripes         availability.StripeSet
	fileSystem           *memoryfs.FS
	auditor              *Auditor
	state                *model.State
	tables               map[uint64]certificate.Table
	round, rollbackRound uint64
	random               *rand.Rand
	maxHistorySamples    int
}

func newFixture(t testing.TB, labCount int) *fixture {
	return newSizedFixture(t, labCount, 20_480, testStripeCount)
}

func newSizedFixture(t testing.TB, labCount, parameterCount, stripeCount int, weights ...int) *fixture {
	f := &fixture{
		TB: t, auditStripes: 0b11, fileSystem: memoryfs.New(), tables: map[uint64]certificate.Table{},
		random: rand.New(rand.NewPCG(1, 1)),
	}
	f.config = testnetwork.New(labCount, labCount, func(file *genesis.File) {
		file.Settings.Stripes, file.Model.Tensors = stripeCount, []genesis.Tensor{{Name: "weight", Shape: []int{parameterCount}}}
		for lab := range weights {
			file.Members[lab].Weight = &weights[lab]
		}
	}).Config
	f.layout = availability.GetCodecLayout(f.config, 1)
	var err error
	f.state, err = model.NewState(genesis.ProtocolVersion, f.config.Model.Tensors, combineVectors(100, f.generateNoise(), 0, nil))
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
	f.reopenAuditor()
}

// reopenAuditor models the end of the process.
func (f *fixture) reopenAuditor() {
	var err error
	f.auditor, err = Open(Options{
		FS: f.fileSystem, Directory: "audit", Secret: [32]byte{7}, GetTable: f.getTable, MaxHistorySamples: f.maxHistorySamples,
	})
	f.requireNoError(err)
}

func (f *fixture) getTable(round uint64) (certificate.Table, error) {
	if f.tables[round] == nil {
		return nil, store.ErrNotFound
	}
	return f.tables[round], nil
}

func (f *fixture) generateNoise() []float32 {
	values := make([]float32, f.layout.GetParameterCount())
	for index := range values {
		values[index] = float32(f.random.NormFloat64()) / 100
	}
	return values
}

// generateUpdates returns one independent update per lab. Like gradients, they share a subspace.
func (f *fixture) generateUpdates() [][]float32 {
	updates := make([][]float32, len(f.config.Members))
	for lab := range updates {
		var coordinates [subspaceSize]float32
		for index := range coordinates {
			coordinates[index] = float32(f.random.NormFloat64()) / 100
		}
		basis := rand.NewPCG(2, 2)
		for range f.layout.GetParameterCount() {
			// Each value is one coordinate times a fixed factor whose variance is 1.
			choice := basis.Uint64()
			updates[lab] = append(updates[lab], coordinates[choice%subspaceSize]*float32(int16(choice>>48))/19_000)
		}
	}
	return updates
}

// generateGaussianUpdates returns one update per lab. They share no subspace, so they have no signal.
func (f *fixture) generateGaussianUpdates() (updates [][]float32) {
	for range f.config.Members {
		updates = append(updates, f.generateNoise())
	}
	return updates
}

// combineVectors returns firstFactor times first plus secondFactor times second, which may be nil.
func combineVectors(firstFactor float32, first []float32, secondFactor float32, second []float32) []float32 {
	sum := slices.Clone(first)
	for index := range sum {
		if sum[index] *= firstFactor; second != nil {
			sum[index] += secondFactor * second[index]
		}
	}
	return sum
}

func sumVectors(vectors [][]float32) (sum []float32) {
	for _, vector := range vectors {
		sum = combineVectors(1, vector, 1, sum)
	}
	return sum
}

func (f *fixture) addNoise(update []float32, level float32) []float32 {
	return combineVectors(1, update, level, f.generateNoise())
}

// replaceStripe returns update with one stripe of source.
func replaceStripe(update []float32, stripe int, source []float32) []float32 {
	update = slices.Clone(update)
	for start := stripe * codec.BlockSize; start < len(update); start += testStripeCount * codec.BlockSize {
		copy(update[start:], source[start:start+codec.BlockSize])
	}
	return update
}

// encodeUpdate returns the header and the pieces of an update of the open round.
func (f *fixture) encodeUpdate(participant int, update []float32) (certificate.Header, [][]byte) {
	pieces, err := f.layout.Encode(update)
	f.requireNoError(err)
	var terms []fingerprint.Fingerprint
	for stripe, piece := range pieces {
		terms = append(terms, fingerprint.ComputePiece(f.layout, stripe, piece))
	}
	payloadHash := fingerprint.Sum(terms).Embed(signing.Hash{})
	return certificate.Header{Participant: genesis.Participant(participant), Round: f.round, PayloadHash: payloadHash}, pieces
}

// roundUpdate returns the values that the other labs can read of update.
func (f *fixture) roundUpdate(update []float32) []float32 {
	_, pieces := f.encodeUpdate(0, update)
	values, err := f.layout.Decode(pieces)
	f.requireNoError(err)
	return values
}

// testRound collects the verdicts of a Round by participant.
type testRound struct {
	*Round
	fixture    *fixture
	pieces     map[int][][]byte
	endorsed   map[int]availability.StripeSet
	isApproved map[int]bool
	refusals   map[int]Refusal
	// isProvisional marks the refusals that an endorsement withdraws, as in consensus.Round.DeferRefusal.
	isProvisional map[int]bool
	// allowsWithdrawal enables that withdrawal. Otherwise refusals also retains every provisional refusal.
	allowsWithdrawal bool
}

func (f *fixture) openRound() *testRound {
	f.round++
	round := f.auditor.OpenRound(RoundOptions{Config: f.config, Round: f.round, Base: f.state, AuditStripes: f.auditStripes, RollbackRound: f.rollbackRound})
	return &testRound{round, f, map[int][][]byte{}, map[int]availability.StripeSet{}, map[int]bool{}, map[int]Refusal{}, map[int]bool{}, false}
}

func (r *testRound) recordVerdicts(verdicts []Verdict) {
	for _, verdict := range verdicts {
		participant := int(verdict.Header.Participant)
		r.endorsed[participant] |= verdict.Stripes
		if r.allowsWithdrawal && verdict.Stripes != 0 && r.isProvisional[participant] {
			delete(r.refusals, participant)
		}
		if verdict.IsApproved {
			r.isApproved[participant] = true
		} else if verdict.Refusal != nil {
			r.refusals[participant], r.isProvisional[participant] = *verdict.Refusal, verdict.IsProvisional
		}
	}
}

// publishUpdate delivers all pieces of update, from several goroutines.
func (r *testRound) publishUpdate(participant int, update []float32) {
	header, pieces := r.fixture.encodeUpdate(participant, update)
	verdicts := make([][]Verdict, len(pieces))
	parallel.ForEach(len(pieces), func(stripe int) { verdicts[stripe] = r.AddPiece(header, stripe, pieces[stripe]) })
	r.pieces[participant] = pieces
	r.recordVerdicts(slices.Concat(verdicts...))
}

// auditRound audits updates, of which nil ones are absent, in random order.
func (f *fixture) auditRound(updates [][]float32) *testRound {
	round := f.openRound()
	for _, participant := range f.random.Perm(len(updates)) {
		if updates[participant] != nil {
			round.publishUpdate(participant, updates[participant])
		}
	}
	round.recordVerdicts(round.Flush())
	if len(round.isApproved)+len(round.refusals) != len(round.pieces) {
		f.Fatalf("round %d: %d updates have %d approvals and %d refusals",
			f.round, len(round.pieces), len(round.isApproved), len(round.refusals))
	}
	return round
}

// applyRound certifies and aggregates the approved updates.
func (f *fixture) applyRound(round *testRound) {
	table, results := make(certificate.Table, len(f.config.Members)), make([][]byte, f.layout.StripeCount)
	for _, e := range round.approved {
		table[e.header.Participant] = certificate.Value{Kind: certificate.Accept, PayloadHash: e.header.PayloadHash}
	}
	for stripe := range results {
		var pieces []model.Piece
		for participant := range round.isApproved {
			pieces = append(pieces, model.Piece{Participant: genesis.Participant(participant), ReaderAt: bytes.NewReader(round.pieces[participant][stripe])})
		}
		var err error
		results[stripe], err = model.NewRules(f.config, 1, len(results)).AggregateStripe(stripe, pieces, "")
		f.requireNoError(err)
	}
	f.requireNoError(f.state.Apply(results, model.NewStep(f.config, table)))
	f.tables[f.round] = table
}

// runRound completes a round, and requires that exactly the expected labs are refused.
func (f *fixture) runRound(updates [][]float32, expected map[int]Reason) *testRound {
	f.Helper()
	round := f.auditRound(updates)
	f.applyRound(round)
	f.requireNoError(round.Close(f.tables[f.round]))
	f.requireRefusals(round, expected)
	return round
}

// runHonestRounds returns the updates of count rounds.
func (f *fixture) runHonestRounds(count int) [][][]float32 {
	f.Helper()
	return f.runRounds(count, f.generateUpdates)
}

// runRounds requires that no update of count rounds is refused, and returns the updates.
func (f *fixture) runRounds(count int, generateUpdates func() [][]float32) (rounds [][][]float32) {
	f.Helper()
	for range count {
		rounds = append(rounds, generateUpdates())
		f.runRound(rounds[len(rounds)-1], nil)
	}
	return rounds
}

func (f *fixture) requireRefusals(round *testRound, expected map[int]Reason) {
	f.Helper()
	if !maps.EqualFunc(round.refusals, expected, func(refusal Refusal, reason Reason) bool { return refusal.Reason == reason }) {
		f.Fatalf("round %d: refusals are %v, expected %v", round.number, round.refusals, expected)
	}
}
