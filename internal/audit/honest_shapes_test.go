package audit

import (
	"math"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// shapeCases give honest updates whose pieces are not alike. Each edits a lab's independent noise, given a vector that all labs
// share and that is the same in every round.
var shapeCases = map[string]func(update, constant []float32, lab int) []float32{
	"a bias of one block": func(update, constant []float32, _ int) []float32 {
		copy(update[3*codec.BlockSize:], combineVectors(1000, constant[:codec.BlockSize], 0, nil))
		return update
	},
	"larger columns in one stripe": func(update, _ []float32, _ int) []float32 {
		return replaceStripe(update, 3, combineVectors(20, update, 0, nil))
	},
	"informative columns in one stripe": func(update, constant []float32, _ int) []float32 {
		return replaceStripe(update, 3, combineVectors(0.5, update, 1, constant))
	},
	"unused rows in one stripe": func(update, constant []float32, _ int) []float32 { return replaceStripe(update, 3, constant) },
	"weight decay in one stripe of one lab": func(update, constant []float32, lab int) []float32 {
		if lab > 0 {
			return update
		}
		// One block of that stripe is trained.
		decayed := combineVectors(0.001, constant, 0, nil)
		copy(decayed[3*codec.BlockSize:], combineVectors(10, update[:codec.BlockSize], 0, nil))
		return replaceStripe(update, 3, decayed)
	},
}

func (f *fixture) generateShapedUpdates(name string, constant []float32) [][]float32 {
	updates := f.generateGaussianUpdates()
	for lab, update := range updates {
		updates[lab] = shapeCases[name](update, constant, lab)
	}
	return updates
}

func (r *testRound) requireAllEndorsed() {
	r.fixture.Helper()
	for lab := range r.pieces {
		if r.endorsed[lab] != availability.GetAllStripes(testStripeCount) {
			r.fixture.Fatalf("round %d: the endorsed stripes of lab %d are %b, expected all", r.number, lab, r.endorsed[lab])
		}
	}
}

func TestUnevenHonestUpdatesAreEndorsed(t *testing.T) {
	for name := range shapeCases {
		t.Run(name, func(t *testing.T) {
			f := newSizedFixture(t, 7, 1<<17, testStripeCount)
			f.config.Settings.Audit.BehaviorChecks = name != "weight decay in one stripe of one lab"
			constant := f.generateNoise()
			for _, publisherCount := range []int{7, 7, 7, 1, 3, 7} {
				f.runRound(f.generateShapedUpdates(name, constant)[:publisherCount], nil).requireAllEndorsed()
			}
		})
	}
}

// A drawn holder, and the substitute of a failed one, get the stripe after their approvals, from one lab after the other.
func TestUnevenPiecesAfterTheApprovalWaitForThoseOfOtherLabs(t *testing.T) {
	f := newFixture(t, 7)
	updates, round := f.generateShapedUpdates("larger columns in one stripe", nil), f.openRound()
	for stripe := range testStripeCount {
		for lab, update := range updates {
			header, pieces := f.encodeUpdate(lab, update)
			round.pieces[lab] = pieces
			round.recordVerdicts(round.AddPiece(header, stripe, pieces[stripe]))
			if stripe == 1 && lab == len(updates)-1 {
				round.recordVerdicts(round.Flush())
			}
			round.recordVerdicts(round.FlushPieces(false))
		}
	}
	f.requireRefusals(round, nil)
	round.requireAllEndorsed()
}

func TestSubstituteHolderJudgesTheOnlyPieceOfAStripe(t *testing.T) {
	for name, expected := range map[string]map[int]Reason{"a bias of one block": nil, "larger columns in one stripe": {0: ReasonNormTooLarge}} {
		f := newFixture(t, 7)
		updates, round := f.generateGaussianUpdates(), f.openRound()
		updates[0] = shapeCases[name](updates[0], combineVectors(0.15, f.generateNoise(), 0, nil), 0)
		deliverPiece := func(lab, stripe int) {
			header, pieces := f.encodeUpdate(lab, updates[lab])
			round.recordVerdicts(round.AddPiece(header, stripe, pieces[stripe]))
		}
		for lab := range updates {
			deliverPiece(lab, 0)
			deliverPiece(lab, 1)
		}
		round.recordVerdicts(round.Flush())
		deliverPiece(0, 3)
		round.recordVerdicts(round.FlushPieces(false))
		f.requireRefusals(round, nil)
		round.recordVerdicts(round.FlushPieces(true))
		f.requireRefusals(round, expected)
		if round.endorsed[0].Contains(3) != (expected == nil) {
			t.Errorf("%s: the endorsed stripes are %b", name, round.endorsed[0])
		}
	}
}

func TestAttackersThatArriveFirstAreNotTheirOwnReference(t *testing.T) {
	f := newFixture(t, 10)
	updates, round := f.generateGaussianUpdates(), f.openRound()
	for lab, update := range updates {
		if lab < 3 {
			update = replaceStripe(update, 3, combineVectors(10, update, 0, nil))
		}
		round.publishUpdate(lab, update)
		round.recordVerdicts(round.FlushPieces(false))
	}
	round.recordVerdicts(round.Flush())
	f.requireRefusals(round, map[int]Reason{0: ReasonNormTooLarge, 1: ReasonNormTooLarge, 2: ReasonNormTooLarge})
	if (round.endorsed[0] | round.endorsed[1] | round.endorsed[2]).Contains(3) {
		t.Errorf("the poisoned stripe is among the endorsed ones: %b", round.endorsed)
	}
}

func TestUpdatesThatAPenaltyDominatesAreNoCopies(t *testing.T) {
	f := newFixture(t, 7)
	for range 4 {
		penalty, updates := f.generateNoise(), f.generateGaussianUpdates()
		for lab, update := range updates {
			// Only labs 0 and 1 have a cosine above identicalCosine.
			updates[lab] = combineVectors([]float32{0.0005, 0.1}[min(lab/2, 1)], update, 1, penalty)
		}
		updates[6] = updates[5]
		if round := f.auditRound(updates); len(round.refusals) != 1 || round.isApproved[5] == round.isApproved[6] {
			t.Errorf("refusals are %v, expected only that of one of the identical updates 5 and 6", round.refusals)
		}
	}
}

func TestCheckThatRefusesOverAThirdOfTheWeightIsWaived(t *testing.T) {
	for reason, forge := range map[Reason]func(f *fixture, update, previous []float32) []float32{
		ReasonNoSignal: func(f *fixture, _, _ []float32) []float32 { return f.generateNoise() },
		ReasonReplay:   func(f *fixture, _, previous []float32) []float32 { return f.addNoise(f.roundUpdate(previous), 0.1) },
	} {
		for count, isRefused := range map[int]bool{6: true, 7: false} {
			f, expected := newFixture(t, 20), map[int]Reason{}
			f.config.Settings.Audit.BehaviorChecks = reason == ReasonNoSignal
			last, updates := f.runHonestRounds(4)[3], f.generateUpdates()
			for lab := range count {
				if updates[lab] = forge(f, updates[lab], last[lab]); isRefused {
					expected[lab] = reason
				}
			}
			f.runRound(updates, expected)
		}
	}
}

func TestNearIdenticalUpdatesOfOverAThirdOfTheWeightAreNoCopies(t *testing.T) {
	for count, expectedCount := range map[int]int{3: 2, 4: 0} {
		f := newFixture(t, 10)
		updates := f.generateGaussianUpdates()
		for lab := 1; lab < count; lab++ {
			updates[lab] = f.addNoise(updates[0], 0.002)
		}
		if round := f.auditRound(updates); len(round.refusals) != expectedCount {
			t.Errorf("%d of 10 updates are near-identical, and the refusals are %v, expected %d", count, round.refusals, expectedCount)
		}
	}
}

func TestChecksThatTogetherPreventAStepAreWaived(t *testing.T) {
	for publisherCount, isRefused := range map[int]bool{10: true, 8: false} {
		f, expected := newFixture(t, 10), map[int]Reason{}
		f.config.Settings.Audit.BehaviorChecks = false
		last, updates := f.runHonestRounds(4)[3], f.generateUpdates()
		for lab := range 2 {
			updates[lab], updates[2+lab] = f.addNoise(f.roundUpdate(last[lab]), 0.1), replaceStripe(replaceStripe(updates[2+lab], 0, make([]float32, len(last[0]))), 1, make([]float32, len(last[0])))
			if isRefused {
				expected[lab], expected[2+lab] = ReasonReplay, ReasonNormTooSmall
			}
		}
		f.runRound(updates[:publisherCount], expected)
	}
}

func TestCarriedWorkIsNoReplayUntilTheModelMoves(t *testing.T) {
	for name, restart := range map[string]func(*fixture){
		"no restart": func(*fixture) {}, "restart": (*fixture).reopenAuditor, "power loss": (*fixture).restartAuditor,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			applied, carried := f.runHonestRounds(5)[4], f.generateUpdates()[:3]
			addWork := func(factor float32) {
				for lab, update := range f.generateUpdates()[:len(carried)] {
					carried[lab] = combineVectors(1, carried[lab], factor, update)
				}
			}
			for range 6 {
				addWork(1)
				f.runRound(carried, nil)
			}
			restart(f)
			addWork(0.1)
			updates := slices.Concat(carried, f.generateUpdates()[len(carried):])
			// Neither another lab's carried update nor an own applied one is exempt.
			updates[3], updates[4] = f.addNoise(carried[0], 0.3), f.addNoise(applied[4], 0.1)
			f.runRound(updates, map[int]Reason{3: ReasonReplay, 4: ReasonReplay})

			updates = f.generateUpdates()
			updates[0] = f.addNoise(carried[0], 0.1)
			f.runRound(updates, map[int]Reason{0: ReasonReplay})
		})
	}
}

// At a low learning rate the carried updates of two labs grow in proportion to the rounds, and become alike.
func TestWorkOfManyUnmovedRoundsIsApproved(t *testing.T) {
	f := newFixture(t, 10)
	f.runRounds(3, f.generateGaussianUpdates)
	gradient, carried := f.generateNoise(), make([][]float32, 2)
	for round := range 40 {
		updates := f.generateGaussianUpdates()
		for lab := range carried {
			carried[lab] = combineVectors(1, combineVectors(1, updates[lab], 1, gradient), 1, carried[lab])
		}
		if copy(updates, carried); round < 39 {
			updates = carried
		}
		f.runRound(updates, nil)
	}
}

func TestEpochsThatDifferLittleAreNoReplays(t *testing.T) {
	f := newFixture(t, 10)
	epoch := f.roundUpdate(f.generateUpdates()[0])
	f.runRounds(10, func() [][]float32 {
		updates := f.generateUpdates()
		updates[0] = combineVectors(1, epoch, 0.18, updates[0])
		return updates
	})
	updates := f.generateUpdates()
	updates[0] = f.addNoise(epoch, 0.18)
	f.runRound(updates, map[int]Reason{0: ReasonReplay})
}

// Lab 0 is needed for a step, so a refusal would leave the base model as it is, and repeat in every round.
func TestEpochsAreNoReplaysAfterAMissedRound(t *testing.T) {
	for name, publisherCount := range map[string]int{"unmoved round": 3, "moved round": 4} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4)
			epoch := f.roundUpdate(f.generateNoise())
			generateUpdates := func() [][]float32 {
				updates := f.generateGaussianUpdates()
				updates[0] = combineVectors(1, epoch, 0.3, updates[0])
				return updates
			}
			f.runRounds(5, generateUpdates)
			updates := generateUpdates()
			updates[0] = nil
			f.runRound(updates[:publisherCount], nil)
			updates[0] = f.addNoise(epoch, 0.05)
			updates[1], updates[2] = f.generateNoise(), f.generateNoise()
			f.runRound(updates[:3], map[int]Reason{0: ReasonReplay})
			f.runRound(generateUpdates()[:3], nil)
		})
	}
}

// Lab 0 trains few rows of an embedding, and none in stripe 3. The other labs have no weight decay.
func TestWeightDecayOfOneLabIsNoPartialReplay(t *testing.T) {
	f := newSizedFixture(t, 7, 1<<17, testStripeCount)
	var updates [][]float32
	for range 5 {
		updates = f.generateGaussianUpdates()
		for lab, update := range updates {
			updates[lab] = combineVectors(0.01, update, 0, nil)
		}
		decay := combineVectors(0.0001, f.state.GetWeights(), 0, nil)
		updates[0] = replaceStripe(combineVectors(1, decay, 1.5, updates[0]), 3, decay)
		f.runRound(updates, nil).requireAllEndorsed()
	}
	next := f.generateGaussianUpdates()
	for lab, update := range next {
		next[lab] = combineVectors(0.01, update, 0, nil)
	}
	next[0] = replaceStripe(next[0], 2, updates[0])
	f.runRound(next, map[int]Reason{0: ReasonPartialReplay})
}

// Only lab 0 has minPieceSampleBlocks nonzero blocks in every piece. The first block of stripe 3 is a bias.
func TestSparsePiecesCountInTheStripeReference(t *testing.T) {
	for _, biasPieceBlockCount := range []int{5, 30} {
		for biasLabCount, expected := range map[int]map[int]Reason{7: nil, 2: {0: ReasonNormTooLarge}} {
			f := newFixture(t, 7)
			updates := f.generateGaussianUpdates()
			for lab, update := range updates {
				blockCounts := [2]int{5, biasPieceBlockCount}
				if lab == 0 {
					blockCounts = [2]int{30, 30}
				}
				biasSource := slices.Clone(update)
				clear(update[blockCounts[0]*testStripeCount*codec.BlockSize:])
				clear(biasSource[blockCounts[1]*testStripeCount*codec.BlockSize:])
				if lab < biasLabCount {
					biasSource[3*codec.BlockSize] = 20
				}
				updates[lab] = replaceStripe(update, 3, biasSource)
			}
			f.runRound(updates, expected)
		}
	}
}

// generateVocabularyUpdates returns updates in which all but one of every stride blocks are absentRows, which nearly repeat. Lab 0 takes fewer steps,
// so its rows change less. The other blocks are combinations of gradients, and so share a subspace.
func (f *fixture) generateVocabularyUpdates(absentRows []float32, gradients [][]float32, stride int) [][]float32 {
	updates := f.generateGaussianUpdates()
	for lab, noise := range updates {
		var trained []float32
		for _, gradient := range gradients {
			trained = combineVectors(float32(f.random.NormFloat64()/math.Sqrt(float64(len(gradients)))), gradient, 1, trained)
		}
		updates[lab] = replaceTrainedBlocks(combineVectors(1, absentRows, []float32{0.001, 0.3}[min(lab, 1)], noise), trained, stride)
	}
	return updates
}

// replaceTrainedBlocks returns update with one of every stride blocks of source.
func replaceTrainedBlocks(update, source []float32, stride int) []float32 {
	update = slices.Clone(update)
	for start := 0; start+codec.BlockSize <= len(update); start += stride * codec.BlockSize {
		copy(update[start:], source[start:start+codec.BlockSize])
	}
	return update
}

func TestLabWithFewStepsAndALargeVocabularyIsApproved(t *testing.T) {
	const stride = 101
	f := newSizedFixture(t, 5, 1<<17, testStripeCount)
	absentRows, gradients := f.generateNoise(), make([][]float32, 16)
	for index := range gradients {
		gradients[index] = f.generateNoise()
	}
	previous := f.runRounds(5, func() [][]float32 { return f.generateVocabularyUpdates(absentRows, gradients, stride) })[4][0]
	replays := map[string][]float32{
		"rescaled":                    combineVectors(1.1, previous, 0, nil),
		"noise in all blocks":         f.addNoise(previous, 0.01),
		"noise in the trained blocks": replaceTrainedBlocks(previous, f.addNoise(previous, 0.5), stride),
	}
	updates := f.generateVocabularyUpdates(absentRows, gradients, stride)
	for name, replay := range replays {
		updates[0] = replay
		if refusals := f.auditRound(updates).refusals; len(refusals) != 1 || refusals[0].Reason != ReasonReplay {
			t.Errorf("%s: refusals are %v, expected only the replay of lab 0", name, refusals)
		}
	}
}

// Lab 0 trains two batches in turn, and then replays its last update. Rules that approve short epochs have paid these replays.
func TestReplaysAfterShortEpochsAreRefused(t *testing.T) {
	f := newFixture(t, 10)
	epoch, drift := f.generateUpdates(), f.generateUpdates()
	var lastUpdates [][]float32
	for range 24 {
		lastUpdates = f.generateUpdates()
		index, epochNumber := f.round%2, 1+f.round/2
		drift[index] = combineVectors(0.8, drift[index], 0.6, lastUpdates[0])
		epoch[index] = combineVectors(1, epoch[index], max(0.4/float32(epochNumber), 0.05), drift[index])
		lastUpdates[0] = epoch[index]
		// TestLabWithAFixedDataOrderAndShortEpochsIsApproved covers the verdicts on such honest updates.
		round := f.auditRound(lastUpdates)
		f.applyRound(round)
		f.requireNoError(round.Close(f.tables[f.round]))
	}
	updates := f.generateUpdates()
	for name, replay := range map[string][]float32{
		"rescaled":                combineVectors(1.1, lastUpdates[0], 0, nil),
		"noise of 0.01":           f.addNoise(lastUpdates[0], 0.01),
		"noise of 0.05":           f.addNoise(lastUpdates[0], 0.05),
		"share of another update": combineVectors(1, lastUpdates[0], 0.03, lastUpdates[1]),
		"share of the aggregate":  combineVectors(1, lastUpdates[0], 0.015, sumVectors(lastUpdates[1:])),
	} {
		updates[0] = replay
		if refusals := f.auditRound(updates).refusals; len(refusals) != 1 || refusals[0].Reason != ReasonReplay {
			t.Errorf("%s: refusals are %v, expected only the replay of lab 0", name, refusals)
		}
	}
}

// countLowRankRefusals audits honest updates that lie mostly in rank dimensions, like those of an MLP with one output.
// It returns the number of refusals by reason.
func countLowRankRefusals(t *testing.T, rank int) map[Reason]int {
	f, refusalCounts := newSizedFixture(t, 7, 4096, testStripeCount), map[Reason]int{}
	basis := make([][]float32, rank)
	for index := range basis {
		basis[index] = f.generateNoise()
	}
	for range 30 {
		updates := f.generateGaussianUpdates()
		for lab := range updates {
			for _, direction := range basis {
				updates[lab] = combineVectors(1, updates[lab], float32(f.random.NormFloat64()/math.Sqrt(float64(rank))), direction)
			}
		}
		round := f.auditRound(updates)
		f.applyRound(round)
		f.requireNoError(round.Close(f.tables[f.round]))
		for _, refusal := range round.refusals {
			refusalCounts[refusal.Reason]++
		}
	}
	return refusalCounts
}
