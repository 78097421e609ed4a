package model

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/testing/reference"
)

var defaultStep = Step{ProtocolVersion: genesis.ProtocolVersion, Rate: 0.7, Momentum: 0.9, Roster: newEqualRoster(4)}

func newEqualRoster(memberCount int) Roster { return slices.Repeat(Roster{1}, memberCount) }

func newEqualRules(layout codec.Layout, memberCount int) Rules {
	layout.HasStepCount, layout.ScoredCount = true, memberCount
	return Rules{Layout: layout, ProtocolVersion: genesis.ProtocolVersion, Roster: newEqualRoster(memberCount)}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// generateValues returns a bell-shaped vector that is identical on every GOARCH.
func generateValues(random *rand.Rand, count int, deviation float32) []float32 {
	values := make([]float32, count)
	for index := range values {
		sum := random.Int32N(1<<16) + random.Int32N(1<<16) + random.Int32N(1<<16) - 3<<15
		values[index] = float32(sum) / (1 << 15) * deviation
	}
	return values
}

// generateRawUpdate returns valid pieces that no encoder would produce, with
// scale codes from lowCode to highCode, many extreme planes and arbitrary trailers.
func generateRawUpdate(random *rand.Rand, layout codec.Layout, lowCode, highCode int) (pieces [][]byte) {
	generatePlane := func() uint64 {
		return []uint64{0, math.MaxUint64, random.Uint64(), random.Uint64() & random.Uint64()}[random.IntN(4)]
	}
	cursor := layout.NewBlockCursor()
	for stripe := range layout.StripeCount {
		piece := make([]byte, layout.GetPieceSize(stripe))
		for index := range piece[layout.LocateExtension(stripe, 0):] {
			piece[len(piece)-1-index] = byte(generatePlane())
		}
		var block codec.Block
		for index := range layout.GetBlockCount(stripe) {
			block = codec.Block{Plane0: generatePlane(), Plane1: generatePlane(), Plane2: generatePlane()}
			if cursor.GetSpan(layout.GetGlobalBlock(stripe, index)).Kind == genesis.Trained {
				block.ScaleCode = uint8(lowCode + random.IntN(highCode-lowCode+1))
			}
			layout.SetBlock(piece, index, block)
		}
		typicalNorms := []codec.NormKey{0, block.GetNormKey(), block.GetNormKey() / 2, codec.NormKey(random.Uint32()) >> random.IntN(6)}
		layout.WriteTrailer(stripe, piece, codec.Trailer{
			Scores: generateScores(random, layout.ScoredCount), StepCount: random.Uint32(), TypicalNorm: typicalNorms[random.IntN(len(typicalNorms))],
		})
		pieces = append(pieces, piece)
	}
	return pieces
}

// generateScores returns none, arbitrary ones, or ones on which the labs agree that every fourth member harms.
func generateScores(random *rand.Rand, memberCount int) []byte {
	scores, kind := make([]byte, codec.ScoreKindCount*memberCount), random.IntN(8)
	for index := range scores {
		if kind == 1 {
			scores[index] = byte(random.Uint32())
		} else if kind > 1 && random.IntN(10) > 0 {
			scores[index] = byte([]int{100, 136, 140, 144}[index/codec.ScoreKindCount%4] + random.IntN(8))
		}
	}
	return scores
}

func generateTensors(random *rand.Rand) (tensors []genesis.Tensor) {
	kinds := []genesis.TensorKind{genesis.Trained, genesis.Trained, genesis.Trained, genesis.Averaged, genesis.Frozen}
	for range 1 + random.IntN(6) {
		tensors = append(tensors, genesis.Tensor{Shape: []int{1 + random.IntN(2<<random.IntN(11))}, Kind: kinds[random.IntN(len(kinds))]})
	}
	return tensors
}

func newVectorState(weights []float32) *State {
	return must(NewState(2, []genesis.Tensor{{Shape: []int{len(weights)}}}, weights))
}

// aggregateUpdates takes updates by participant. Those of absent labs are nil.
func aggregateUpdates(rules Rules, updates [][][]byte) [][]byte {
	return aggregateWithStandings(rules, updates, "")
}

func aggregateWithStandings(rules Rules, updates [][][]byte, standings certificate.Standings) (results [][]byte) {
	for stripe := range rules.Layout.StripeCount {
		var pieces []Piece
		for participant, update := range updates {
			if update != nil {
				pieces = append(pieces, Piece{genesis.Participant(participant), bytes.NewReader(update[stripe])})
			}
		}
		rand.New(rand.NewPCG(uint64(stripe), uint64(runtime.GOMAXPROCS(0)))).Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
		results = append(results, must(rules.AggregateStripe(stripe, pieces, standings)))
	}
	return results
}

func newReferenceRound(rules Rules, step Step, updates [][][]byte) reference.Round {
	round := reference.Round{Number: rules.Round, StripeCount: rules.Layout.StripeCount, Weights: rules.Roster, InactiveWeight: rules.InactiveWeight, Settings: genesis.Settings{
		ProtocolVersion: rules.ProtocolVersion, UpdateBits: int(rules.Layout.Width), ResultBits: rules.ResultBits, ScaledStep: rules.ScaledStep, FragmentCount: rules.FragmentCount,
		OuterRate: step.Rate, OuterMomentum: step.Momentum, Audit: genesis.AuditSettings{BehaviorChecks: !rules.IgnoresScores},
	}}
	for participant, pieces := range updates {
		if pieces != nil {
			round.Updates = append(round.Updates, reference.Update{Participant: participant, Pieces: pieces})
		}
	}
	return round
}

func applyVectors(t *testing.T, state *State, step Step, vectors ...[]float32) {
	t.Helper()
	var updates [][][]byte
	rules := newEqualRules(state.layout, len(step.Roster))
	for _, vector := range vectors {
		updates = append(updates, must(rules.Layout.Encode(vector)))
	}
	if err := state.Apply(aggregateUpdates(rules, updates), step); err != nil {
		t.Fatal(err)
	}
}

func computeDistance(a, b []float32) float64 {
	var sum float64
	for index := range a {
		sum += math.Pow(float64(a[index]-b[index]), 2)
	}
	return math.Sqrt(sum)
}

func TestMatchesReference(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		tensors := generateTensors(random)
		layout := codec.NewLayout(tensors, 1+random.IntN(5))
		weights := generateValues(random, layout.GetParameterCount(), []float32{1e-39, 0.02, 30, 1e38}[seed%4])
		state, expected := must(NewState(2, tensors, weights)), reference.New(tensors, weights)
		var standings certificate.Standings
		memberCount := 4 + random.IntN([]int{3, 12, 90}[random.IntN(3)])
		for round := range 6 {
			if random.IntN(6) == 0 {
				layout.StripeCount = 1 + random.IntN(64)
			}
			lowCode := []int{0, 255, random.IntN(256), random.IntN(256)}[random.IntN(4)]
			highCode := min(255, lowCode+[]int{0, 2, 20, 255}[random.IntN(4)])
			memberCount += random.IntN(2)
			rules := newEqualRules(layout, memberCount)
			rules.Layout.Width, rules.ScaledStep = codec.Width(1+random.IntN(3)), random.IntN(2) == 0
			rules.IgnoresScores, rules.ResultBits = random.IntN(10) == 0, []int{4, 2}[(int(seed)+round)%2]
			rules.Round, rules.FragmentCount = 1000*seed+uint64(round), []int{1, 1, 3, 7, genesis.MaxFragmentCount}[seed%5]
			maxWeight := []int{1, 3, 20, genesis.MaxWeight}[random.IntN(4)]
			for participant := range min(round, 1) * (memberCount - 1) {
				rules.Roster[participant] = random.IntN(maxWeight+1) >> random.IntN(2)
			}
			updates, absentShare := make([][][]byte, len(rules.Roster)), 0.8*random.Float64()
			for participant, weight := range rules.Roster {
				if weight > 0 && random.Float64() > absentShare {
					updates[participant] = generateRawUpdate(random, rules.Layout, lowCode, highCode)
				} else if seed%3 == 0 && participant%4 != 0 && participant < memberCount-1 {
					rules.InactiveWeight += weight
				}
			}
			step := Step{ProtocolVersion: rules.ProtocolVersion, Rate: 2 * random.Float64(), Momentum: 0.99 * random.Float64(), Roster: rules.Roster, ResultBits: rules.ResultBits}
			results, expectedResults := aggregateWithStandings(rules, updates, standings), expected.Apply(newReferenceRound(rules, step, updates))
			if !slices.EqualFunc(results, expectedResults, bytes.Equal) {
				t.Fatalf("seed %d, round %d: results differ from the reference", seed, round)
			}
			if err := state.Apply(results, step); err != nil || state.GetHash() != expected.GetHash() {
				t.Fatalf("seed %d, round %d: model hash differs from the reference (error %v)", seed, round, err)
			}
			if next := must(rules.ReadStandings(bytes.NewReader(slices.Concat(results...)))); next.IsPresent {
				standings = next.Value
			}
			for participant := range memberCount {
				actual := standings.Get(genesis.Participant(participant))
				if expected := expected.GetStanding(participant); expected != (reference.Standing{Reputation: int64(actual.Reputation), Harm: int64(actual.Harm)}) {
					t.Fatalf("seed %d, round %d: standing is %+v, expected %+v", seed, round, actual, expected)
				}
			}
		}
	}
}

// A holder computes early results before its audit has validated the pieces.
func TestAggregateOfMalformedPiecesDoesNotPanic(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 1))
		rules := newEqualRules(codec.NewLayout(generateTensors(random), 1+random.IntN(3)), 4+random.IntN(6))
		rules.Layout.Width, rules.ResultBits = codec.Width(1+random.IntN(3)), 2+2*random.IntN(2)
		updates, malformedShare := make([][][]byte, len(rules.Roster)), random.Float64()
		for participant := range updates {
			rules.Roster[participant] = 1 + random.IntN([]int{1, genesis.MaxWeight}[seed%2])
			lowCode := random.IntN(256)
			updates[participant] = generateRawUpdate(random, rules.Layout, lowCode, min(lowCode+random.IntN(20), 255))
			for _, piece := range updates[participant] {
				if random.Float64() > malformedShare {
					continue
				}
				// The last two bytes are the piece's norm key, which the audit compares with its blocks.
				start := []int{0, len(piece) - 2, len(piece) - 4}[random.IntN(3)]
				andMask, orMask := []byte{0, 255}[random.IntN(2)], []byte{0, 0, 255}[random.IntN(3)]
				for index := start; index < len(piece); index++ {
					piece[index] = byte(random.Uint32())&andMask | orMask
				}
			}
		}
		aggregateUpdates(rules, updates)
	}
}

func TestSumsDoNotOverflowAtMaxUpdateCount(t *testing.T) {
	tensors := []genesis.Tensor{{Shape: []int{8 * codec.BlockSize}}}
	rules := newEqualRules(codec.NewLayout(tensors, 1), MaxUpdateCount)
	piece := make([]byte, rules.Layout.GetPieceSize(0))
	for lane, code := range []uint8{1, 7, 15, 119, 127, 248, 254, 255} {
		// One level is 7 and the others are 1, which maximizes coefficient * level.
		rules.Layout.SetBlock(piece, lane, codec.Block{ScaleCode: code, Plane0: 1, Plane1: 1, Plane2: math.MaxUint64})
	}
	rules.Roster = slices.Repeat(Roster{genesis.MaxWeight}, MaxUpdateCount)
	updates := slices.Repeat([][][]byte{{piece}}, MaxUpdateCount)
	round := newReferenceRound(rules, Step{}, updates)
	if !bytes.Equal(aggregateUpdates(rules, updates)[0], reference.New(tensors, make([]float32, 512)).Apply(round)[0]) {
		t.Error("result differs from the reference")
	}
	if _, err := rules.AggregateStripe(0, make([]Piece, MaxUpdateCount+1), ""); err == nil {
		t.Error("expected an error above MaxUpdateCount")
	}
}

// The expected hash is a constant, so the test also compares compilers: run it with GOARCH=386, and where
// Go fuses multiplications and additions: with GOAMD64=v3 and -tags purego, or GOARCH=arm64 and -exec qemu-aarch64.
func TestHashIsIndependentOfOrderThreadsAndArchitecture(t *testing.T) {
	const expectedHash = "2d9350b13071c40bebb7ad4d6887f23f59b5dc35432b3c887fdbb17ebb12af77"
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	tensors := []genesis.Tensor{
		{Shape: []int{100}, Kind: genesis.Averaged}, {Shape: []int{9}, Kind: genesis.Frozen}, {Shape: []int{300_001}},
	}
	rules := newEqualRules(codec.NewLayout(tensors, 3), 7)
	layout, step := rules.Layout, Step{ProtocolVersion: genesis.ProtocolVersion, Rate: 0.7, Momentum: 0.9, Roster: newEqualRoster(7)}
	for _, threadCount := range []int{1, 2, 7} {
		runtime.GOMAXPROCS(threadCount)
		random := rand.New(rand.NewPCG(1, 2))
		weights := generateValues(random, layout.GetParameterCount(), 0.125)
		state, expected := must(NewState(2, tensors, weights)), reference.New(tensors, weights)
		var standings certificate.Standings
		for range 2 {
			var updates [][][]byte
			for index := range 6 {
				encoder := codec.NewEncoder(layout)
				encoder.Scores = generateScores(random, layout.ScoredCount)
				must(0, encoder.EncodeRange(0, generateValues(random, layout.GetParameterCount(), float32(index)/1024)))
				updates = append(updates, must(encoder.Finish()))
			}
			expectedResults := expected.Apply(newReferenceRound(rules, step, updates))
			results := aggregateWithStandings(rules, updates, standings)
			standings = must(rules.ReadStandings(bytes.NewReader(slices.Concat(results...)))).Value
			if err := state.Apply(results, step); err != nil || !slices.EqualFunc(results, expectedResults, bytes.Equal) {
				t.Fatalf("%d threads: results differ from the reference (error %v)", threadCount, err)
			}
		}
		if state.GetHash().String() != expectedHash || state.GetHash() != expected.GetHash() {
			t.Errorf("%d threads: hash is %s, expected %s; the reference gives %x",
				threadCount, state.GetHash(), expectedHash, expected.GetHash())
		}
	}
}

func TestStepFollowsFloatNesterovAtEveryMagnitude(t *testing.T) {
	for _, test := range []struct{ weightDeviation, updateDeviation float32 }{{0.02, 1e-5}, {0.02, 1e-3}, {1, 0.5}, {800, 0.05}} {
		random := rand.New(rand.NewPCG(3, 4))
		initial := generateValues(random, 4096, test.weightDeviation)
		state, expected, momentum := newVectorState(initial), slices.Clone(initial), make([]float32, len(initial))
		for range 20 {
			update := generateValues(random, len(initial), test.updateDeviation)
			applyVectors(t, state, defaultStep, update, update, update)
			for index, gradient := range must(state.layout.Decode(must(state.layout.Encode(update)))) {
				momentum[index] = 0.9*momentum[index] + gradient
				expected[index] -= 0.7 * (gradient + 0.9*momentum[index])
			}
		}
		if ratio := computeDistance(state.GetWeights(), expected) / computeDistance(initial, expected); ratio > 0.01 {
			t.Errorf("%+v: error is %.4f of the distance moved, expected at most 0.01", test, ratio)
		}
	}
}

func TestMomentumDecaysToZero(t *testing.T) {
	update, zeros := generateValues(rand.New(rand.NewPCG(7, 8)), 64, 1e-3), make([]float32, 64)
	state := newVectorState(zeros)
	applyVectors(t, state, defaultStep, update, update, update)
	for range 400 {
		applyVectors(t, state, defaultStep, zeros, zeros, zeros)
	}
	momentum := make([]float32, len(zeros))
	if state.decodeRange(momentumSection, 0, momentum); !slices.Equal(momentum, zeros) {
		t.Errorf("momentum is %v, expected zeros", momentum)
	}
}

func TestInvalidResultsLeaveStateUnchanged(t *testing.T) {
	random, rules := rand.New(rand.NewPCG(9, 10)), newEqualRules(codec.NewVectorLayout(500, 2), 4)
	state, update := newVectorState(generateValues(random, 500, 1)), generateRawUpdate(random, rules.Layout, 100, 120)
	updates := slices.Repeat([][][]byte{update}, 4)
	three, four := aggregateUpdates(rules, updates[:3]), aggregateUpdates(rules, updates)
	before := state.Clone()
	for message, results := range map[string][][]byte{
		"0 stripes":        nil,
		"has 10 bytes":     {three[0], three[1][:10]},
		"format version 1": {three[0], append([]byte{1}, three[1][1:]...)},
		"has 4 updates":    {three[0], four[1]},
	} {
		if err := state.Apply(results, defaultStep); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("error is %v, expected %q", err, message)
		}
	}
	if !bytes.Equal(state.GetCheckpoint(), before.GetCheckpoint()) {
		t.Error("a refused Apply changed the state")
	}
	if _, err := rules.AggregateStripe(0, slices.Repeat([]Piece{{0, bytes.NewReader(update[0][:100])}}, 3), ""); !errors.Is(err, io.EOF) {
		t.Errorf("error for a short piece is %v, expected io.EOF", err)
	}
}

func TestCheckpointVerifiesByChunkAndLoads(t *testing.T) {
	tensors := []genesis.Tensor{{Shape: []int{100_000}}}
	for version := 1; version <= genesis.ProtocolVersion; version++ {
		config := &genesis.Config{Settings: genesis.Settings{ProtocolVersion: version}, Model: genesis.Model{Tensors: tensors}}
		state := must(NewState(version, tensors, generateValues(rand.New(rand.NewPCG(11, 12)), 100_000, 20)))
		blob, downloaded := GetCheckpointBlob(config, 0, config.Fragment(0)), []byte{}
		for index := range blob.GetChunkCount() {
			start, end := blob.GetChunkRange(index)
			downloaded = append(downloaded, state.GetCheckpoint()[start:end]...)
			leaf := blob.HashChunk(index, downloaded[start:])
			if err := merkle.VerifyProof(state.GetHash(), leaf, index, blob.GetChunkCount(), state.GetTree().Prove(index)); err != nil {
				t.Fatal(err)
			}
		}
		if loaded := must(LoadCheckpoint(downloaded, tensors)); loaded.GetHash() != state.GetHash() {
			t.Error("loaded checkpoint has another hash")
		}
		if _, err := LoadCheckpoint(downloaded[:len(downloaded)-1], tensors); err == nil {
			t.Error("expected an error for a truncated checkpoint")
		}
		if _, err := LoadCheckpoint(downloaded, []genesis.Tensor{{Shape: []int{99_999}}}); err == nil {
			t.Error("expected an error for another parameter count")
		}
	}
}

func FuzzCheckpointAndResult(f *testing.F) {
	tensors := []genesis.Tensor{{Shape: []int{70}}, {Shape: []int{8}, Kind: genesis.Averaged}}
	layout, initial := codec.NewLayout(tensors, 1), must(NewState(2, tensors, make([]float32, 78)))
	rules := newEqualRules(layout, 4)
	update := generateRawUpdate(rand.New(rand.NewPCG(13, 14)), rules.Layout, 0, 255)
	f.Add(initial.GetCheckpoint(), aggregateUpdates(rules, slices.Repeat([][][]byte{update}, 3))[0], genesis.ProtocolVersion)
	for version := 1; version < genesis.ProtocolVersion; version++ {
		result := aggregateUpdates(Rules{Layout: layout, ProtocolVersion: version, Roster: rules.Roster}, nil)[0]
		f.Add(must(NewState(version, tensors, make([]float32, 78))).GetCheckpoint(), result, version)
	}
	f.Fuzz(func(t *testing.T, checkpoint, result []byte, version int) {
		if sketches, err := rules.ReadSketches(bytes.NewReader(result)); err == nil {
			scorer := NewScorer(ScoredRound{sketches, update}, ScoredRound{sketches, update}, ComputeAnomalies(sketches, slices.Repeat([]Signatures{must(rules.ReadSignatures(bytes.NewReader(result)))}, 2)))
			gradient := slices.Repeat([]float32{1}, scorer.CountProbeValues())
			must(scorer.ComputeScores(0, Probe{gradient, gradient}))
			must(rules.ReadStandings(bytes.NewReader(result)))
		}
		step := Step{ProtocolVersion: version, Rate: 2, Momentum: 0.99, Roster: newEqualRoster(4)}
		state, err := LoadCheckpoint(slices.Clone(checkpoint), tensors)
		if err != nil || state.version > 1 && validateValues(state.data[checkpointHeaderSize:], 0, state.GetParameterCount()) != nil || state.Apply([][]byte{result}, step) != nil {
			return
		}
		if index := codec.FindNonFinite(state.GetWeights()); index >= 0 {
			t.Fatalf("weight %d is %v", index, state.GetWeights()[index])
		}
	})
}
