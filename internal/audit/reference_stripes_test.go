package audit

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// auditAsSubstitute delivers the audit stripes of all updates, and after Flush extraStripes of lab 0. It then delivers the
// reference stripes piece by piece, and returns them. See journal/bugs/bug-substitute-refuses-uneven-update.md.
func (f *fixture) auditAsSubstitute(updates [][]float32, extraStripes availability.StripeSet) (_ *testRound, fetched availability.StripeSet) {
	round := f.openRound()
	deliverPieces := func(lab int, stripes availability.StripeSet) {
		header, pieces := f.encodeUpdate(lab, updates[lab])
		for stripe := range stripes.All() {
			round.recordVerdicts(round.AddPiece(header, stripe, pieces[stripe]))
			round.recordVerdicts(round.FlushPieces(false))
		}
	}
	for lab := range updates {
		deliverPieces(lab, f.auditStripes)
	}
	round.recordVerdicts(round.Flush())
	deliverPieces(0, extraStripes)
	for stripes := round.FindReferenceStripes(); stripes&^fetched != 0; stripes = round.FindReferenceStripes() {
		fetched |= stripes
		for lab := range updates {
			deliverPieces(lab, stripes)
		}
	}
	return round, fetched
}

func (r *testRound) requireEndorsedAfterTimeout(lab int, expected availability.StripeSet) {
	r.fixture.Helper()
	r.recordVerdicts(r.FlushPieces(true))
	r.fixture.requireRefusals(r, nil)
	if r.endorsed[lab] != expected {
		r.fixture.Errorf("the endorsed stripes of lab %d are %b, expected %b", lab, r.endorsed[lab], expected)
	}
}

func TestSubstituteHolderEndorsesADeviationThatOtherLabsShare(t *testing.T) {
	for name := range shapeCases {
		t.Run(name, func(t *testing.T) {
			f := newSizedFixture(t, 7, 1<<17, testStripeCount)
			f.config.Settings.Audit.BehaviorChecks = name != "weight decay in one stripe of one lab"
			constant := f.generateNoise()
			f.runRounds(3, func() [][]float32 { return f.generateShapedUpdates(name, constant) })
			round, _ := f.auditAsSubstitute(f.generateShapedUpdates(name, constant), 1<<3)
			round.requireEndorsedAfterTimeout(0, f.auditStripes.With(3))
		})
	}
}

// Stripes 2 and 3 are small in all updates. They lower the median of lab 0 only, whose audit pieces then deviate.
func TestExtraStripesThatShiftTheMedianCauseNoRefusal(t *testing.T) {
	f := newFixture(t, 7)
	updates := f.generateGaussianUpdates()
	for lab, update := range updates {
		scaled := combineVectors(0.05, update, 0, nil)
		updates[lab] = replaceStripe(replaceStripe(update, 2, scaled), 3, scaled)
	}
	round, _ := f.auditAsSubstitute(updates, 0b1100)
	round.requireEndorsedAfterTimeout(0, 0b1111)
}

func TestSubstituteHolderRefusesADeviationOfAtMostAThirdOfTheWeight(t *testing.T) {
	for unevenCount, expected := range []map[int]Reason{nil, {0: ReasonNormTooLarge}, {0: ReasonNormTooLarge, 1: ReasonNormTooLarge}, nil} {
		f := newFixture(t, 7)
		updates := f.generateGaussianUpdates()
		for lab, update := range updates[:unevenCount] {
			updates[lab] = replaceStripe(update, 3, combineVectors(10, update, 0, nil))
		}
		// No FlushPieces is final, so the refusals need no timeout.
		round, fetched := f.auditAsSubstitute(updates, 0b1100)
		f.requireRefusals(round, expected)
		if round.endorsed[0].Contains(3) != (expected == nil) {
			t.Errorf("unevenCount %d: the endorsed stripes of lab 0 are %b", unevenCount, round.endorsed[0])
		}
		if expectedStripes := availability.StripeSet(min(unevenCount, 1) << 3); fetched != expectedStripes {
			t.Errorf("unevenCount %d: the reference stripes are %b, expected %b", unevenCount, fetched, expectedStripes)
		}
	}
}

// All updates have the same large stripe 3. FlushPieces(true) is the call of package chunkstore after 3 s without a chunk.
// See journal/bugs/bug-late-reference-stripe-refuses-update.md.
func TestSubstituteHolderEndorsesASharedDeviationAfterALateReferenceStripe(t *testing.T) {
	checkAudit := func(t *testing.T, isAfterTimeout bool) {
		f := newFixture(t, 7)
		updates, round := f.generateGaussianUpdates(), f.openRound()
		round.allowsWithdrawal = isAfterTimeout
		deliverPieces := func(lab int, stripes availability.StripeSet) {
			header, pieces := f.encodeUpdate(lab, updates[lab])
			for stripe := range stripes.All() {
				round.recordVerdicts(round.AddPiece(header, stripe, pieces[stripe]))
				round.recordVerdicts(round.FlushPieces(false))
			}
		}
		for lab, update := range updates {
			updates[lab] = replaceStripe(update, 3, combineVectors(10, update, 0, nil))
			deliverPieces(lab, f.auditStripes)
		}
		round.recordVerdicts(round.Flush())
		deliverPieces(0, 0b1100)
		stripes := round.FindReferenceStripes()
		round.recordVerdicts(round.FlushPieces(isAfterTimeout))
		for lab := range updates {
			deliverPieces(lab, stripes)
		}
		round.requireEndorsedAfterTimeout(0, 0b1111)
	}
	t.Run("before the timeout", func(t *testing.T) { checkAudit(t, false) })
	t.Run("after the timeout", func(t *testing.T) { checkAudit(t, true) })
}

// Stripe 3 of all updates nearly repeats, and the node is a substitute holder of it for lab 0 in two rounds.
// See journal/bugs/bug-substitute-refuses-repeating-stripe.md.
func TestSubstituteHolderEndorsesASharedRepetitionInItsSecondRound(t *testing.T) {
	checkAudit := func(t *testing.T, firstAuditStripes availability.StripeSet) {
		f := newFixture(t, 7)
		constant := f.generateNoise()
		generateUpdates := func() [][]float32 {
			updates := f.generateGaussianUpdates()
			for lab, update := range updates {
				updates[lab] = replaceStripe(update, 3, combineVectors(0.1, update, 1, constant))
			}
			return updates
		}
		for _, f.auditStripes = range []availability.StripeSet{firstAuditStripes, 0b0011} {
			updates := generateUpdates()
			round, fetched := f.auditAsSubstitute(updates, 0b1000&^f.auditStripes)
			t.Logf("round %d: the reference stripes are %b", f.round, fetched)
			round.requireEndorsedAfterTimeout(0, 0b1011)
			for lab, update := range updates {
				_, round.pieces[lab] = f.encodeUpdate(lab, update)
			}
			f.applyRound(round)
			f.requireNoError(round.Close(f.tables[f.round]))
		}
	}
	t.Run("with earlier pieces of all labs", func(t *testing.T) { checkAudit(t, 0b1011) })
	t.Run("with an earlier piece of lab 0 only", func(t *testing.T) { checkAudit(t, 0b0011) })
}

// runSubstituteRound completes a round in which the node is a substitute holder of stripe 3 for lab 0.
func (f *fixture) runSubstituteRound(updates [][]float32, expected map[int]Reason) {
	f.Helper()
	round, _ := f.auditAsSubstitute(updates, 0b1000)
	f.requireRefusals(round, expected)
	if round.endorsed[0].Contains(3) != (expected == nil) {
		f.Fatalf("round %d: the endorsed stripes of lab 0 are %b", f.round, round.endorsed[0])
	}
	for lab, update := range updates {
		_, round.pieces[lab] = f.encodeUpdate(lab, update)
	}
	f.applyRound(round)
	f.requireNoError(round.Close(f.tables[f.round]))
}

// Stripe 3 of all updates repeats after round 1. The node has the other labs' pieces of it from round 1 only.
func TestSubstituteHolderEndorsesASharedRepetitionWithOutdatedPiecesOfOtherLabs(t *testing.T) {
	f := newFixture(t, 7)
	f.runRounds(1, f.generateGaussianUpdates)
	f.round += pieceHistoryLength
	constant := f.generateNoise()
	for range 3 {
		updates := f.generateGaussianUpdates()
		for lab, update := range updates {
			updates[lab] = replaceStripe(update, 3, combineVectors(0.1, update, 1, constant))
		}
		f.runSubstituteRound(updates, nil)
	}
}

// The reference stripe of round 2 gives the node the other labs' earlier pieces.
func TestSubstituteHolderRefusesARepetitionOfOneLabFromItsThirdRoundOn(t *testing.T) {
	f := newFixture(t, 7)
	constant := f.generateNoise()
	for index := range 8 {
		updates := f.generateGaussianUpdates()
		updates[0] = replaceStripe(updates[0], 3, constant)
		var expected map[int]Reason
		if index >= 2 {
			expected = map[int]Reason{0: ReasonPartialReplay}
		}
		f.runSubstituteRound(updates, expected)
	}
}

// Labs 0 and 1 are the attackers, and the piece of honest lab 2 is pending too.
func TestWithheldReferenceStripeYieldsNoEndorsement(t *testing.T) {
	f := newFixture(t, 7)
	updates, round := f.generateGaussianUpdates(), f.openRound()
	updates[0] = replaceStripe(updates[0], 3, combineVectors(10, updates[0], 0, nil))
	for lab, update := range updates {
		header, pieces := f.encodeUpdate(lab, update)
		if lab == 1 || lab == 2 {
			pieces = pieces[:3]
		}
		for stripe, piece := range pieces {
			round.recordVerdicts(round.AddPiece(header, stripe, piece))
		}
	}
	round.recordVerdicts(round.Flush())
	if verdicts := round.FlushPieces(true); len(verdicts) != 1 || verdicts[0].Refusal == nil || !verdicts[0].Encode().IsProvisional {
		t.Errorf("the verdicts after the timeout are %+v, expected one provisional refusal", verdicts)
	}
	round.publishUpdate(2, updates[2])
	if verdicts := round.FlushPieces(false); len(verdicts) != 1 || verdicts[0].Refusal == nil || verdicts[0].IsProvisional {
		t.Errorf("the verdicts with the pieces of all honest labs are %+v, expected one final refusal", verdicts)
	}
	if round.endorsed[0].Contains(3) {
		t.Error("stripe 3 of lab 0 is endorsed")
	}
}
