package model

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// scoredNetwork aggregates rounds of equal labs.
type scoredNetwork struct {
	rules     Rules
	standings certificate.Standings
	results   [][]byte
	// signatures holds those of all rounds, newest first.
	signatures []Signatures
	// sketches are those of the last round.
	sketches Sketches
}

func newScoredNetwork(labCount, parameterCount, stripeCount int) *scoredNetwork {
	return &scoredNetwork{rules: newEqualRules(codec.NewVectorLayout(parameterCount, stripeCount), labCount)}
}

// runRound takes vectors by participant. getScores returns those of one lab.
func (n *scoredNetwork) runRound(vectors [][]float32, getScores func(lab int) []byte) ScoredRound {
	updates := make([][][]byte, len(vectors))
	for lab, vector := range vectors {
		encoder := codec.NewEncoder(n.rules.Layout)
		encoder.Scores = getScores(lab)
		must(0, encoder.EncodeRange(0, vector))
		updates[lab] = must(encoder.Finish())
	}
	n.rules.Round++
	n.results = aggregateWithStandings(n.rules, updates, n.standings)
	aggregate := bytes.NewReader(slices.Concat(n.results...))
	n.standings = must(n.rules.ReadStandings(aggregate)).Value
	n.signatures = slices.Insert(n.signatures, 0, must(n.rules.ReadSignatures(aggregate)))
	n.sketches = must(n.rules.ReadSketches(aggregate))
	return ScoredRound{n.sketches, updates[0]}
}

// ratios holds one lab's scores by kind, as multiples of the typical magnitude.
type ratios = [codec.ScoreKindCount]float64

// buildScores gives the last lastCount of labCount labs the scores in last, and the others those in others.
func buildScores(labCount, lastCount int, others, last ratios) []byte {
	encode := func(values ratios) (scores []byte) {
		for _, value := range values {
			scores = append(scores, byte(encodeScore(value)))
		}
		return scores
	}
	return slices.Concat(slices.Repeat(encode(others), labCount-lastCount), slices.Repeat(encode(last), lastCount))
}

// The honest labs' scores are noise around 0, and a third of the weight gives the last lab the worst scores, and all others the best.
func TestFalseScoresCostNoCreditWhereScoresAreNoise(t *testing.T) {
	const labCount, honestCount = 31, 21
	n, random := newScoredNetwork(labCount, 640, 1), rand.New(rand.NewPCG(1, 2))
	vectors := slices.Repeat([][]float32{generateValues(random, 640, 1e-3)}, labCount)
	for round := range 50 {
		n.runRound(vectors, func(lab int) (scores []byte) {
			if lab >= honestCount {
				return buildScores(labCount, 1, ratios{60, 60, 60, -60}, ratios{-60, 60, -60, 60})
			}
			for range labCount {
				noise := ratios{1.5 * random.NormFloat64(), 1.5 * random.NormFloat64(), 1.5 * random.NormFloat64(), -0.4}
				scores = append(scores, buildScores(1, 0, noise, noise)...)
			}
			return scores
		})
		if standing := n.standings.Get(labCount - 1); !standing.IsPaid() {
			t.Fatalf("round %d: the framed lab has the standing %+v", round, standing)
		}
	}
}

func TestStandingsFollowTheScores(t *testing.T) {
	typical, flipped, otherData, worst := ratios{1, 1, 1, -0.4}, ratios{-1, -1, -1}, ratios{1, -1, 0}, ratios{-60, 60, -60, 60}
	for name, test := range map[string]struct {
		// The last lastCount labs get the scores last from the first scorerCount labs, and give framing to the others.
		labCount, lastCount, scorerCount int
		last                             ratios
		isFraming                        bool
		hasWeight, isPaid                bool
	}{
		"a third flips its signs":           {10, 3, 7, flipped, true, false, false},
		"a third ascends and omits scores":  {10, 3, 7, ratios{-0.7, 1, 1}, false, false, false},
		"one lab of 100 flips its signs":    {100, 1, 99, flipped, true, false, false},
		"only the anomaly shows an attack":  {100, 1, 99, ratios{1, 1, 1, 1}, true, false, false},
		"only the response shows a flip":    {10, 3, 7, ratios{0, -1, -1}, true, false, false},
		"a third has other data":            {10, 3, 7, otherData, false, true, true},
		"a third is slightly harmful":       {10, 3, 7, ratios{-0.25, 0, 0}, false, false, true},
		"its effect is near 0":              {10, 1, 9, ratios{0, 1, 1}, false, true, true},
		"one lab takes few steps":           {10, 1, 9, ratios{0.1, 0.1}, false, true, true},
		"half of the labs score":            {10, 3, 5, flipped, false, false, false},
		"a third alone cannot lower scores": {10, 3, 3, worst, false, true, true},
		"nor can it with few other scorers": {10, 3, 1, typical, true, true, true},
	} {
		n, honestCount := newScoredNetwork(test.labCount, 640, 2), test.labCount-test.lastCount
		vectors := slices.Repeat([][]float32{generateValues(rand.New(rand.NewPCG(1, 2)), 640, 1e-3)}, test.labCount)
		for range 4 {
			n.runRound(vectors, func(lab int) []byte {
				if lab < test.scorerCount {
					return buildScores(test.labCount, test.lastCount, typical, test.last)
				} else if lab >= honestCount && test.isFraming {
					return buildScores(test.labCount, test.lastCount, worst, typical)
				}
				return nil
			})
		}
		last := n.standings.Get(genesis.Participant(test.labCount - 1))
		if hasWeight := last.Reputation == certificate.FullReputation; hasWeight != test.hasWeight || last.IsPaid() != test.isPaid || !hasWeight && last.Reputation > certificate.FullReputation/3 {
			t.Errorf("%s: the last lab has the standing %+v", name, last)
		}
		if list := n.standings.List(); len(list) > 0 && int(list[0].Participant) < honestCount {
			t.Errorf("%s: an honest lab has the standing %+v", name, list[0])
		}
		for range certificate.FullReputation/reputationRecovery + 8 {
			n.runRound(vectors, func(int) []byte { return nil })
		}
		if n.standings != "" {
			t.Errorf("%s: the standings %+v have not recovered", name, n.standings.List())
		}
	}
}

// The honest labs give each other the typical scores, and the faulty ones any, also of labs that no honest one has measured.
func TestFalseScoresMoveNoStandingAtAnyWeights(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 7))
		labCount := 4 + random.IntN(6)
		n := newScoredNetwork(labCount, 64, 1)
		for lab := range n.rules.Roster {
			n.rules.Roster[lab] = 1 + random.IntN(3)
		}
		n.rules.Roster[0] *= 1 + random.IntN(12)
		honestCount, faultyWeight := labCount, n.rules.getThresholds().MaxFaultyWeight()
		for weighted.Sum(n.rules.Roster[honestCount-1:]) <= faultyWeight && (honestCount == labCount || random.IntN(3) > 0) {
			honestCount--
		}
		vectors := slices.Repeat([][]float32{generateValues(random, 64, 1e-3)}, labCount)
		for range 4 {
			n.runRound(vectors, func(lab int) []byte {
				scores := buildScores(honestCount, 0, ratios{1, 1, 1, -0.4}, ratios{})
				if lab >= honestCount {
					scores = make([]byte, codec.ScoreKindCount*labCount)
					for index := range scores {
						scores[index] = []byte{0, 1, math.MaxUint8}[random.IntN(3)]
					}
				}
				return scores
			})
			if list := n.standings.List(); len(list) > 0 && int(list[0].Participant) < honestCount {
				t.Fatalf("seed %d: with the weights %v, of which %d are honest, a standing is %+v", seed, n.rules.Roster, honestCount, list[0])
			}
		}
	}
}

func TestStandingsChangeEquallyPerCycleAtAnyFragmentCount(t *testing.T) {
	typical, vectors := ratios{1, 1, 1, -0.6}, slices.Repeat([][]float32{generateValues(rand.New(rand.NewPCG(1, 2)), 64, 1e-3)}, 4)
	for name, scores := range map[string]ratios{
		"small shortfall of the response": {1, 1, -0.2, -0.6}, "negative response": {1, 1, -0.5, -0.6}, "negative effect": {-0.3, 1, 1, -0.6}, "flip": {-1, -1, -1, -0.6},
	} {
		var expected []uint8
		for _, fragmentCount := range []int{1, 3, 8, 32, 100, genesis.MaxFragmentCount} {
			n := newScoredNetwork(4, 64, 1)
			n.rules.FragmentCount, n.rules.Round = fragmentCount, uint64(fragmentCount-1)
			var harms []uint8
			for _, last := range []ratios{scores, scores, scores, typical} {
				for range fragmentCount {
					n.runRound(vectors, func(int) []byte { return buildScores(4, 1, typical, last) })
				}
				harms = append(harms, n.standings.Get(3).Harm)
			}
			if fragmentCount == 1 {
				expected = harms
			}
			if !slices.Equal(harms, expected) || harms[0] == 0 {
				t.Errorf("%s: with %d fragments the cycles end with the harms %v, expected %v", name, fragmentCount, harms, expected)
			}
			n.standings = certificate.NewStandings([]certificate.Standing{{Participant: 3, Reputation: 100}})
			for range fragmentCount {
				n.runRound(vectors, func(int) []byte { return nil })
			}
			if reputation := n.standings.Get(3).Reputation; reputation != 100+reputationRecovery {
				t.Errorf("with %d fragments the reputation 100 recovers to %d in a cycle, expected %d", fragmentCount, reputation, 100+reputationRecovery)
			}
		}
	}
}

// Each fragment has the same chance of an anomaly, so their number per cycle grows with the fragments.
func TestChanceAnomaliesCostNoCreditWithManyFragments(t *testing.T) {
	vectors := slices.Repeat([][]float32{generateValues(rand.New(rand.NewPCG(1, 2)), 64, 1e-3)}, 4)
	for _, fragmentCount := range []int{1, 16, genesis.MaxFragmentCount} {
		n := newScoredNetwork(4, 64, 1)
		n.rules.FragmentCount = fragmentCount
		for round := range 1000 {
			last := ratios{1, 1, 1, []float64{1, -0.6}[min(round%20, 1)]}
			if n.runRound(vectors, func(int) []byte { return buildScores(4, 1, ratios{1, 1, 1, -0.6}, last) }); !n.standings.Get(3).IsPaid() {
				t.Fatalf("with %d fragments round %d has the standing %+v", fragmentCount, round+1, n.standings.Get(3))
			}
		}
		n.runRound(vectors, func(int) []byte { return buildScores(4, 1, ratios{1, 1, 1, -0.6}, ratios{1, 1, 1, maxAnomaly}) })
		if standing := n.standings.Get(3); standing.IsPaid() {
			t.Errorf("with %d fragments an exact repetition leaves the standing %+v, expected no credit", fragmentCount, standing)
		}
	}
}

// Otherwise a lab would earn credit for one forged update after each pause.
func TestHarmDoesNotRecoverWhileALabHasNoUpdateToScore(t *testing.T) {
	n := newScoredNetwork(4, 640, 1)
	vectors := slices.Repeat([][]float32{generateValues(rand.New(rand.NewPCG(1, 2)), 640, 1e-3)}, 4)
	typical := ratios{1, 1, 1, -0.6}
	n.runRound(vectors, func(int) []byte { return buildScores(4, 1, typical, ratios{1, 1, 1, maxAnomaly}) })
	for range 20 {
		n.runRound(vectors[:3], func(int) []byte {
			return append(buildScores(3, 0, typical, typical), make([]byte, codec.ScoreKindCount)...)
		})
	}
	for round := range 4 {
		if standing := n.standings.Get(3); standing.IsPaid() {
			t.Fatalf("after %d ordinary updates the lab has the standing %+v, expected no credit", round, standing)
		}
		n.runRound(vectors, func(int) []byte { return buildScores(4, 0, typical, typical) })
	}
	if standing := n.standings.Get(3); !standing.IsPaid() {
		t.Errorf("after 4 ordinary updates the lab has the standing %+v, expected credit", standing)
	}
}

func TestScoresOfARoundReweightItsOwnStep(t *testing.T) {
	n, vectors := newScoredNetwork(4, weightedParameterCount, 3), generateLabVectors(1e-3, 1e-3, 1e-3, 1e-3)
	n.runRound(vectors, func(int) []byte { return buildScores(4, 1, ratios{1, 1}, ratios{-60, 0}) })
	state := newVectorState(make([]float32, weightedParameterCount))
	must(0, state.Apply(n.results, newPlainStep(4)))
	for lab, expected := range []float64{1.0 / 3, 1.0 / 3, 1.0 / 3, 0} {
		if share := -computeProjection(state.GetWeights(), vectors[lab]); math.Abs(share-expected) > 0.03 {
			t.Errorf("lab %d has the share %.3f in the step, expected %.3f", lab, share, expected)
		}
	}
}

// The model is larger than a sample, and each update is a multiple of the gradient plus noise.
func TestScorerMeasuresEffectsThroughSketches(t *testing.T) {
	const parameterCount = 600_000
	random, n := rand.New(rand.NewPCG(3, 4)), newScoredNetwork(7, parameterCount, 5)
	ownData := generateValues(random, parameterCount, 9e-4)
	runRound := func(gradient []float32, factors ...float32) ScoredRound {
		var vectors [][]float32
		for lab, factor := range factors {
			vector := generateValues(random, parameterCount, 1e-3)
			if lab == 5 {
				for index, value := range ownData {
					vector[index] = 0.45*vector[index] + value
				}
			}
			for index, value := range gradient {
				vector[index] += factor * value
			}
			vectors = append(vectors, vector)
		}
		return n.runRound(vectors, func(int) []byte { return nil })
	}
	// Lab 5 opposes the gradient in both rounds, as with other data, and lab 6 only in the second.
	gradient := generateValues(random, parameterCount, 4e-4)
	previous := runRound(gradient, 0.5, 1, 1, 1, 1, -1, 1)
	current := runRound(gradient, 1, 1, 1, 1, 0.5, -1, -1)
	if slices.Equal(previous.blocks, current.blocks) {
		t.Error("two rounds have the same sample")
	}
	scorer := NewScorer(current, previous, ComputeAnomalies(current.Sketches, n.signatures))
	sampled := sampleValues(scorer, gradient)
	scores := must(scorer.ComputeScores(0, Probe{sampled, sampled}))
	for lab, expected := range map[int][2]float64{1: {1, 1}, 4: {0.5, 0.5}, 5: {1, -1}, 6: {-1, -1}} {
		for kind := range expected {
			if actual := *Score(scores[codec.ScoreKindCount*lab+kind]).toRatio(); math.Abs(actual-expected[kind]) > 0.15 {
				t.Errorf("score %d of lab %d is %.2f, expected %.1f", kind, lab, actual, expected[kind])
			}
		}
	}
	// The own update has turned towards the gradient, and those of the labs 4 and 6 away from it.
	withoutProbe := must(scorer.ComputeScores(0, Probe{}))
	getResponse := func(lab int) int { return Score(withoutProbe[codec.ScoreKindCount*lab+int(codec.Response)]).decode() }
	if getResponse(6) > 3*getResponse(4) || getResponse(4) > -2*max(getResponse(5), -getResponse(5)) || withoutProbe[codec.ScoreKindCount+int(codec.Effect)] != 0 {
		t.Errorf("without a probe the scores are %v, expected no effects, and responses that are negative for lab 4 and far more so for lab 6", withoutProbe)
	}
	if scores[0] != 0 {
		t.Errorf("the lab has given itself the score %d", scores[0])
	}
	for _, invalid := range [][]float32{sampled[1:], append(slices.Clone(sampled[1:]), float32(math.NaN()))} {
		if _, err := scorer.ComputeScores(0, Probe{sampled, invalid}); err == nil {
			t.Error("expected an error for a short or non-finite probe")
		}
	}
}

// One measurement is noisy, and the scorer has no earlier score of a lab that was absent.
func TestFirstEffectAfterAnAbsenceIsAveragedWithTheTypicalOne(t *testing.T) {
	const parameterCount, returningLab = 6400, 4
	random, n := rand.New(rand.NewPCG(3, 4)), newScoredNetwork(5, parameterCount, 1)
	gradient := generateValues(random, parameterCount, 1e-3)
	vectors := slices.Repeat([][]float32{gradient}, returningLab)
	previous := n.runRound(vectors, func(int) []byte { return nil })
	scorer := NewScorer(n.runRound(append(vectors, negateValues(gradient)), func(int) []byte { return nil }), previous, Anomalies{profiles: map[int]profile{returningLab: {}}})
	sampled := sampleValues(scorer, gradient)
	scores := must(scorer.ComputeScores(0, Probe{sampled, sampled}))
	if effect, expected := *Score(scores[codec.ScoreKindCount*returningLab+int(codec.Effect)]).toRatio(), 2*scoreMemory-1; math.Abs(effect-expected) > 0.1 {
		t.Errorf("the effect of lab %d is %.2f, expected %.1f", returningLab, effect, expected)
	}
}

func TestAllowanceDoesNotDependOnTheWeight(t *testing.T) {
	for _, weight := range []int{1, 3} {
		scorer := Scorer{current: ScoredRound{Sketches: Sketches{roster: Roster{weight, 1, 1, 1, 1}}}, anomalies: Anomalies{profiles: map[int]profile{0: {}, 1: {}}}}
		measurements := []measurement{{values: ratios{-1}, steadyCost: 1}, {participant: 1, values: ratios{0.1}}}
		scorer.addAllowances(measurements, make([]byte, 5*codec.ScoreKindCount))
		if effect := measurements[0].values[codec.Effect]; effect != -1 {
			t.Errorf("with the weight %d the effect is %.2f, expected -1", weight, effect)
		}
	}
}

// A useless first update must not have the median effect, because the first steps of an attack do lasting damage.
func TestFirstEffectIsRaisedToAtMostZero(t *testing.T) {
	const parameterCount, opposedLab, uselessLab = 6400, 5, 6
	random, n := rand.New(rand.NewPCG(3, 4)), newScoredNetwork(7, parameterCount, 1)
	gradient := generateValues(random, parameterCount, 1e-3)
	vectors := append(slices.Repeat([][]float32{gradient}, opposedLab), negateValues(gradient), generateValues(random, parameterCount, 1e-3))
	scorer := NewScorer(n.runRound(vectors, func(int) []byte { return nil }), ScoredRound{}, Anomalies{})
	sampled := sampleValues(scorer, gradient)
	scores := must(scorer.ComputeScores(0, Probe{sampled, sampled}))
	for lab, expected := range map[int]float64{1: 1, opposedLab: 0, uselessLab: 0} {
		if effect := *Score(scores[codec.ScoreKindCount*lab+int(codec.Effect)]).toRatio(); math.Abs(effect-expected) > 0.1 {
			t.Errorf("the effect of lab %d is %.2f, expected %.0f", lab, effect, expected)
		}
	}
}

func negateValues(values []float32) (negated []float32) {
	for _, value := range values {
		negated = append(negated, -value)
	}
	return negated
}

// sampleValues returns those of values that a Probe of scorer has.
func sampleValues(scorer *Scorer, values []float32) (sampled []float32) {
	for _, span := range scorer.ListSpans() {
		sampled = append(sampled, values[span.Start:span.End]...)
	}
	return sampled
}

func TestFaultyLabsWithValuesNearZeroDoNotSetTheTypicalMagnitude(t *testing.T) {
	// Lab 0 scores. The labs 1 to 3 have under a third of the weight, and the effect of lab 4 is small by chance.
	scorer := Scorer{current: ScoredRound{Sketches: Sketches{roster: Roster{2, 1, 1, 1, 2, 1, 1, 1, 1}}}}
	var measurements []measurement
	for index, effect := range []float64{0.001, 0.001, 0.001, 0.01, 1, -1, 1, 1} {
		measurements = append(measurements, measurement{participant: 1 + index, values: ratios{effect}})
	}
	if _, magnitude := scorer.findTypical(measurements, codec.Effect); magnitude != 0.5 {
		t.Errorf("the typical magnitude is %v, expected 0.5", magnitude)
	}
}

// See journal/bugs/bug-heavy-lab-costs-light-labs-credit.md.
// Only lab 0 measures a negative response of the last lab.
func TestResponseThatOneHeavyLabMeasuresCostsNoCredit(t *testing.T) {
	const labCount = 6
	n, typical := newScoredNetwork(labCount, 640, 1), ratios{1, 1, 1, -0.4}
	n.rules.Roster[0] = 10
	vectors := slices.Repeat([][]float32{generateValues(rand.New(rand.NewPCG(1, 2)), 640, 1e-3)}, labCount)
	for range 6 {
		n.runRound(vectors, func(lab int) []byte {
			if lab == 0 {
				return buildScores(labCount, 1, typical, ratios{1, 1, -1.3, -0.4})
			}
			return buildScores(labCount, 1, typical, typical)
		})
	}
	if standing := n.standings.Get(labCount - 1); standing.Harm > 0 {
		t.Errorf("the last lab has the standing %+v, expected no harm", standing)
	}
}

// See journal/bugs/bug-heavy-lab-costs-light-labs-credit.md.
func TestFlipThatAllLabsMeasureIsHarmfulBesideAHeavyLab(t *testing.T) {
	const labCount = 6
	n, typical := newScoredNetwork(labCount, 640, 1), ratios{1, 1, 1, -0.4}
	n.rules.Roster[0] = 10
	vectors := slices.Repeat([][]float32{generateValues(rand.New(rand.NewPCG(1, 2)), 640, 1e-3)}, labCount)
	for range 6 {
		n.runRound(vectors, func(int) []byte { return buildScores(labCount, 1, typical, ratios{1, 1, -1, -0.4}) })
	}
	if standing := n.standings.Get(labCount - 1); standing.Harm < 128 {
		t.Errorf("the last lab has the standing %+v, expected a harm of at least 128", standing)
	}
}

// See journal/bugs/bug-flips-vouch-beside-heavy-lab.md.
func TestFlipsThatVouchForEachOtherAreHarmfulBesideAHeavyLab(t *testing.T) {
	knownbug.ExpectFailure(t, "expected a harm", func(t *testing.T) {
		const labCount, flipperCount = 6, 4
		n, typical := newScoredNetwork(labCount, 640, 1), ratios{1, 1, 1, -0.4}
		n.rules.Roster[0] = 20
		vectors := slices.Repeat([][]float32{generateValues(rand.New(rand.NewPCG(1, 2)), 640, 1e-3)}, labCount)
		for range 6 {
			n.runRound(vectors, func(lab int) []byte {
				if lab >= labCount-flipperCount {
					return buildScores(labCount, flipperCount, typical, typical)
				}
				return buildScores(labCount, flipperCount, typical, ratios{1, 1, -1, -0.4})
			})
		}
		if standing := n.standings.Get(labCount - 1); standing.Harm < 128 {
			t.Errorf("the last lab has the standing %+v, expected a harm of at least 128", standing)
		}
	})
}
