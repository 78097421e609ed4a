package audit

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

func TestInvalidUpdatesAreRefusedAtOnce(t *testing.T) {
	f := newFixture(t, 4)
	round := f.openRound()
	header, _ := f.encodeUpdate(0, f.generateNoise())
	round.recordVerdicts(round.AddPiece(header, 1, make([]byte, 7)))
	header.Participant = 1
	round.recordVerdicts(round.AddPiece(header, testStripeCount, nil))
	header.Participant, header.BaseModelHash[0] = 2, 1
	round.recordVerdicts(round.AddHeader(header))
	f.requireRefusals(round, map[int]Reason{0: ReasonMalformed, 1: ReasonMalformed, 2: ReasonStaleBase})
}

func TestIndependentUpdatesPass(t *testing.T) { newFixture(t, 24).runHonestRounds(30) }

func TestAnyNormButZeroIsApproved(t *testing.T) {
	f := newFixture(t, 10)
	updates := f.generateGaussianUpdates()
	for lab, factor := range []float32{1000, 38, 38, 0, 0.001, 26} {
		updates[lab] = combineVectors(factor, updates[lab], 0, nil)
	}
	f.runRound(updates, map[int]Reason{3: ReasonNormTooSmall})
}

func TestAggregateReplayIsRefused(t *testing.T) {
	f := newFixture(t, 10)
	history, updates := f.runHonestRounds(2), f.generateUpdates()
	updates[5], updates[6] = combineVectors(0.3, sumVectors(history[0]), 0, nil), combineVectors(0.3, sumVectors(history[1]), 0, nil)
	// The newest aggregate is not one source, but a combination of two momenta.
	f.runRound(updates, map[int]Reason{5: ReasonAggregateReplay, 6: ReasonMixture})
}

// The first updates of a transformer are much alike, and an opposed update must not make them look like copies.
func TestSimilarHonestUpdatesAreNotCopies(t *testing.T) {
	for publisherCount, expected := range map[int]map[int]Reason{2: nil, 4: {3: ReasonOpposed}} {
		f := newFixture(t, 4)
		shared, updates := f.generateUpdates()[0], [][]float32{}
		for _, sign := range []float32{1, 1, 1, -1}[:publisherCount] {
			updates = append(updates, combineVectors(sign, shared, 0.2, f.generateNoise()))
		}
		f.runRound(updates, expected)
	}
}

func TestPieceAfterTheApprovalIsAudited(t *testing.T) {
	const lateStripe = 3
	f := newFixture(t, 10)
	last, updates := f.runHonestRounds(1)[0], f.generateUpdates()
	updates[1] = replaceStripe(updates[1], lateStripe, combineVectors(-0.3, sumVectors(last), 0, nil))
	updates[2] = replaceStripe(updates[2], lateStripe, combineVectors(10, updates[2], 0, nil))
	round := f.openRound()
	deliverStripe := func(stripe int) {
		for participant, update := range updates {
			header, pieces := f.encodeUpdate(participant, update)
			round.recordVerdicts(round.AddPiece(header, stripe, pieces[stripe]))
		}
	}
	for stripe := range f.auditStripes.All() {
		deliverStripe(stripe)
	}
	if round.recordVerdicts(round.Flush()); len(round.isApproved) != len(updates) {
		t.Fatalf("refusals by the audit stripes are %v, expected none", round.refusals)
	}
	deliverStripe(lateStripe)
	round.recordVerdicts(round.FlushPieces(false))
	f.requireRefusals(round, map[int]Reason{1: ReasonUnevenStripe, 2: ReasonNormTooLarge})
	if !round.endorsed[0].Contains(lateStripe) || (round.endorsed[1] | round.endorsed[2]).Contains(lateStripe) {
		t.Errorf("the endorsed stripes are %b, expected stripe %d for lab 0 and not for labs 1 and 2", round.endorsed, lateStripe)
	}
}

func TestOnlyApprovalsWaitForFlush(t *testing.T) {
	f := newFixture(t, 10)
	f.runHonestRounds(4)
	round, updates := f.openRound(), f.generateUpdates()
	withheld, _ := f.encodeUpdate(0, updates[0])
	round.AddHeader(withheld)
	round.publishUpdate(1, updates[1])
	if round.endorsed[1] != availability.GetAllStripes(testStripeCount) || round.isApproved[1] {
		t.Fatalf("before Flush, the endorsed stripes are %b and the approval is %v", round.endorsed[1], round.isApproved[1])
	}
	round.recordVerdicts(round.Flush())
	for participant := 2; participant < 9; participant++ {
		round.publishUpdate(participant, updates[participant])
	}
	round.publishUpdate(9, f.generateNoise())
	f.requireRefusals(round, map[int]Reason{9: ReasonNoSignal})
	if len(round.isApproved) != 8 {
		t.Errorf("the approved labs are %v, expected 1 to 8", round.isApproved)
	}
}

func TestChangeThatAllLabsShareRefusesNone(t *testing.T) {
	f := newFixture(t, 10)
	for _, factor := range []float32{0.001, 1, 1, 0.1, 0.01, 0, 0, 1, 30} {
		updates := f.generateUpdates()
		for lab, update := range updates {
			updates[lab] = combineVectors(factor, update, 0, nil)
		}
		f.runRound(updates, nil)
	}
	// All labs reverse their common direction, and then all publish noise.
	common := f.generateUpdates()[0]
	for _, factor := range []float32{3, 3, -3} {
		updates := f.generateUpdates()
		for lab, update := range updates {
			updates[lab] = combineVectors(1, update, factor, common)
		}
		f.runRound(updates, nil)
	}
	f.runRounds(3, f.generateGaussianUpdates)
}

func TestUnusualHonestLabsAreApproved(t *testing.T) {
	f := newFixture(t, 10)
	biases := f.generateUpdates()
	for range 8 {
		updates := f.generateUpdates()
		// Few steps, many steps, little data, and two labs that share a language.
		updates[0], updates[1] = combineVectors(1.0/16, updates[0], 0, nil), combineVectors(16, updates[1], 0, nil)
		updates[2] = combineVectors(0.3, updates[2], 1, biases[2])
		updates[3], updates[4] = combineVectors(0.3, updates[3], 1, biases[3]), combineVectors(0.3, updates[4], 1, biases[3])
		f.runRound(updates, nil)
	}
}

func TestLabsThatAllDifferOnlyByNoiseAreNoCopies(t *testing.T) {
	f := newFixture(t, 10)
	for range 7 {
		updates := f.generateUpdates()
		for lab, common := range slices.Repeat(updates[:1], len(updates)) {
			updates[lab] = f.addNoise(common, 0.3)
		}
		f.runRound(updates, nil)
	}
}

func TestUpdatesWithoutTrainingAreRefused(t *testing.T) {
	f := newFixture(t, 25)
	history := f.runHonestRounds(5)
	last, updates := history[4], f.generateUpdates()
	mixture := combineVectors(0.7, last[10], 0.7, history[2][11])
	updates[0], updates[1] = combineVectors(0, updates[0], 0, nil), combineVectors(50, updates[1], 0, nil)
	updates[2], updates[3] = f.generateNoise(), f.addNoise(history[0][3], 1)
	updates[4], updates[5] = f.addNoise(last[12], 0.3), mixture
	updates[6] = f.addNoise(combineVectors(0.7, last[13], 0.7, last[14]), 2)
	updates[7] = combineVectors(1, updates[7], -0.7, last[15])
	round := f.runRound(updates, map[int]Reason{
		0: ReasonNormTooSmall, 2: ReasonNoSignal, 3: ReasonNoSignal,
		4: ReasonReplay, 5: ReasonMixture, 6: ReasonNoSignal, 7: ReasonSubtraction,
	})
	if refusal := round.refusals[4]; refusal.Other != 12 || refusal.OtherRound != 5 {
		t.Errorf("refusal is %v, expected the source to be participant 12 in round 5", refusal)
	}
}

func TestSignFlipIsRefusedInTheFirstRound(t *testing.T) {
	f := newFixture(t, 4)
	common, updates := f.generateUpdates()[0], f.generateUpdates()
	for lab, update := range updates {
		updates[lab] = combineVectors(0.3, update, 1, common)
	}
	updates[3] = combineVectors(-1, updates[3], 0, nil)
	f.runRound(updates, map[int]Reason{3: ReasonOpposed})
}

func TestUpdateThatShrinksGrowingWeights(t *testing.T) {
	for name, test := range map[string]struct {
		// An update adds factor times the weights to independent values of a hundredth of their norm.
		majorityFactor, minorityFactor float32
		expected                       map[int]Reason
	}{
		"sign flip":                {-0.0008, 0.0008, map[int]Reason{0: ReasonOpposed, 1: ReasonOpposed, 2: ReasonOpposed}},
		"all labs shrink":          {0.0008, 0.0008, nil},
		"minority balances growth": {-0.0004, 0.0009, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSizedFixture(t, 10, 1<<16, testStripeCount)
			last, updates := f.runRounds(earlyRoundCount, f.generateGaussianUpdates)[earlyRoundCount-1], f.generateGaussianUpdates()
			common := f.generateNoise()
			for lab, update := range updates {
				factor, sign := test.majorityFactor, float32(1)
				if lab < 3 {
					factor, sign = test.minorityFactor, -1
				}
				// Each lab follows the momentum, which holds its previous update.
				update = combineVectors(1, combineVectors(1, update, 0.3, last[lab]), 0.1*sign, common)
				updates[lab] = combineVectors(1, update, factor, f.state.GetWeights())
			}
			f.runRound(updates, test.expected)
		})
	}
}

func TestSubtractionOfHalfAnUpdateIsRefused(t *testing.T) {
	f := newFixture(t, 25)
	last, updates := f.runHonestRounds(5)[4], f.generateUpdates()
	updates[0] = combineVectors(1, updates[0], -0.5, last[15])
	f.runRound(updates, map[int]Reason{0: ReasonSubtraction})
}

// The victim's updates resemble each other, so no single one explains much of the subtracted vector beyond the others.
func TestSubtractionOfAMeanOfUpdatesIsRefused(t *testing.T) {
	f := newFixture(t, 25)
	victimBias, victimUpdates := f.generateUpdates()[0], [][]float32{}
	f.runRounds(6, func() [][]float32 {
		updates := f.generateUpdates()
		updates[15] = combineVectors(0.7, updates[15], 0.7, victimBias)
		victimUpdates = append(victimUpdates, updates[15])
		return updates
	})
	updates := f.generateUpdates()
	// The sum of 4 updates has 3.2 times the norm of one.
	updates[0] = combineVectors(1, updates[0], -0.6/3.2, sumVectors(victimUpdates[2:]))
	f.runRound(updates, map[int]Reason{0: ReasonSubtraction})
}

func TestRefusedCopyOfTheSourceDoesNotHideASubtraction(t *testing.T) {
	f := newFixture(t, 25)
	victim, updates := f.runHonestRounds(5)[4][15], f.generateUpdates()
	updates[1] = f.addNoise(victim, 0.1)
	f.runRound(updates, map[int]Reason{1: ReasonReplay})
	updates = f.generateUpdates()
	updates[0] = combineVectors(1, updates[0], -0.5, victim)
	f.runRound(updates, map[int]Reason{0: ReasonSubtraction})
}

func TestAttackersSetNoBoundWhileHonestLabsAreAbsent(t *testing.T) {
	f := newFixture(t, 10)
	f.runHonestRounds(2)
	for _, factor := range []float32{0.001, -1} {
		updates := f.generateUpdates()[:4]
		for lab := 1; lab < len(updates); lab++ {
			updates[lab] = combineVectors(factor, updates[lab], factor, updates[0])
		}
		if round := f.auditRound(updates); !round.isApproved[0] {
			t.Errorf("3 of 10 labs with factor %v had the only honest one refused: %v", factor, round.refusals[0])
		}
	}
}

func TestSeedAndNotArrivalOrderChoosesAmongNearIdenticalUpdates(t *testing.T) {
	f := newFixture(t, 12)
	f.runHonestRounds(4)
	winCounts := map[int]int{}
	// The priorities depend on the network id. With uniform ones, some lab has fewer than minWinCount wins for one id in 1,400.
	const roundCount, minWinCount = 48, 6
	for range roundCount {
		updates := f.generateUpdates()
		updates[1], updates[2] = updates[0], f.addNoise(f.roundUpdate(updates[0]), 0.3)
		first := f.auditRound(updates)
		expected := map[int]Reason{0: ReasonCopy, 1: ReasonCopy, 2: ReasonCopy}
		winner := slices.Min(slices.Collect(maps.Keys(first.isApproved)))
		delete(expected, winner)
		winCounts[winner]++
		for lab, refusal := range first.refusals {
			if int(refusal.Other) != winner {
				t.Errorf("refusal of lab %d is %v, expected a copy of participant %d", lab, refusal, winner)
			}
		}
		for range 3 {
			f.round--
			f.requireRefusals(f.auditRound(updates), expected)
		}
	}
	if len(winCounts) != 3 || min(winCounts[0], winCounts[1], winCounts[2]) < minWinCount {
		t.Errorf("the labs were paid %v times, expected each of labs 0 to 2 in at least %d rounds", winCounts, minWinCount)
	}
}

func TestPoisonInOneStripeIsNeverEndorsed(t *testing.T) {
	for stripe := range testStripeCount {
		f := newFixture(t, 10)
		last, updates := f.runHonestRounds(1)[0], f.generateUpdates()
		updates[0] = replaceStripe(updates[0], stripe, combineVectors(-0.3, sumVectors(last), 0, nil))
		updates[1] = replaceStripe(updates[1], stripe, combineVectors(10, updates[1], 0, nil))
		updates[2] = replaceStripe(updates[2], stripe, last[2])
		round := f.runRound(updates, map[int]Reason{0: ReasonUnevenStripe, 1: ReasonNormTooLarge, 2: ReasonPartialReplay})
		if (round.endorsed[0] | round.endorsed[1] | round.endorsed[2]).Contains(stripe) {
			t.Errorf("poisoned stripe %d is among the endorsed ones: %b", stripe, round.endorsed)
		}
	}
}

// Only one block in 16 changes, as with adapters in a backbone that is not declared frozen.
func TestSampleFindsTheBlocksOfSparseUpdates(t *testing.T) {
	f := newSizedFixture(t, 16, 1<<18, testStripeCount)
	updates := f.generateUpdates()
	updates[0] = f.generateNoise()
	for _, update := range updates {
		clear(update[:len(update)*15/16])
	}
	f.runRound(updates, map[int]Reason{0: ReasonNoSignal})
}

// Three labs publish blocks of any magnitude, constant blocks and zero blocks.
func TestExtremeUpdatesRefuseNoOtherLab(t *testing.T) {
	for _, size := range []struct{ parameterCount, stripeCount int }{{100, 64}, {3000, 64}, {9000, 2}} {
		f := newSizedFixture(t, 10, size.parameterCount, size.stripeCount)
		for range 8 {
			updates := f.generateUpdates()
			for _, update := range updates[:3] {
				for block := range slices.Chunk(update, codec.BlockSize) {
					value := float32(math.Pow(10, 2-12*f.random.Float64())) * float32(f.random.IntN(3)-1)
					copy(block, slices.Repeat([]float32{value}, len(block)))
				}
			}
			round := f.auditRound(updates)
			f.applyRound(round)
			f.requireNoError(round.Close(f.tables[f.round]))
			maps.DeleteFunc(round.refusals, func(lab int, refusal Refusal) bool {
				return lab < 3 && new(Refusal).UnmarshalBinary(refusal.Encode()) == nil
			})
			f.requireRefusals(round, nil)
		}
	}
}
