package audit

import (
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// generateBlockUpdate returns an update that is nonzero in one block of stripe, which the sample of a fixture of 2^23 parameters misses.
func (f *fixture) generateBlockUpdate(stripe int, factor float32) []float32 {
	update := make([]float32, f.layout.GetParameterCount())
	for index := range codec.BlockSize {
		update[stripe*codec.BlockSize+index] = factor * float32(f.random.NormFloat64())
	}
	return update
}

func TestUpdatesThatTheSampleMissesMeetTheExactChecks(t *testing.T) {
	f := newSizedFixture(t, 10, 1<<23, testStripeCount)
	updates, dense := make([][]float32, 10), combineVectors(0.01, f.generateNoise(), 0, nil)
	for lab := 4; lab < len(updates); lab++ {
		updates[lab] = append(dense[lab*100:len(dense):len(dense)], dense[:lab*100]...)
	}
	updates[0], updates[2], updates[3] = f.generateBlockUpdate(0, 0.01), f.generateBlockUpdate(0, 10), f.generateBlockUpdate(3, 0.01)
	updates[1] = updates[0]
	round := f.auditRound(updates)
	for _, e := range round.measured {
		if e.header.Participant < 4 && !e.isZero {
			t.Fatalf("the sample has the block of lab %d", e.header.Participant)
		}
	}
	expected := map[int]Reason{0: ReasonCopy, 3: ReasonNormTooSmall}
	if round.isApproved[0] {
		expected[1] = ReasonCopy
		delete(expected, 0)
	}
	f.requireRefusals(round, expected)
}

// publishWithFingerprint stands for a lab that has chosen its values so that they have the given fingerprint.
func (r *testRound) publishWithFingerprint(participant int, update []float32, value fingerprint.Fingerprint) {
	header, pieces := r.fixture.encodeUpdate(participant, update)
	header.PayloadHash, r.pieces[participant] = value.Embed(header.PayloadHash), pieces
	for stripe, piece := range pieces {
		r.recordVerdicts(r.AddPiece(header, stripe, piece))
	}
}

func TestChosenFingerprintOfZeroIsPaidOnce(t *testing.T) {
	f := newFixture(t, 4)
	update := f.generateNoise()
	for _, expected := range []map[int]Reason{nil, {0: ReasonExactReplay}} {
		round := f.openRound()
		round.publishWithFingerprint(0, update, fingerprint.Fingerprint{})
		round.publishUpdate(1, make([]float32, len(update)))
		round.recordVerdicts(round.Flush())
		f.requireRefusals(round, expected)
		f.applyRound(round)
	}
}

func TestChosenFingerprintDoesNotMakeAnotherUpdateACopy(t *testing.T) {
	f := newFixture(t, 4)
	round := f.openRound()
	for lab, update := range f.generateGaussianUpdates() {
		round.publishWithFingerprint(lab, update, fingerprint.Fingerprint{1})
	}
	round.recordVerdicts(round.Flush())
	f.requireRefusals(round, nil)
}

func newUntrainedFixture(t *testing.T, kind genesis.TensorKind) *fixture {
	f := newSizedFixture(t, 7, 2000, testStripeCount)
	f.config.Model.Tensors[0].Kind = kind
	f.layout = availability.GetCodecLayout(f.config, 1)
	var err error
	f.state, err = model.NewState(genesis.ProtocolVersion, f.config.Model.Tensors, f.generateNoise())
	f.requireNoError(err)
	return f
}

func TestAveragedValuesArePaidOnce(t *testing.T) {
	f := newUntrainedFixture(t, genesis.Averaged)
	first := f.runRounds(2, f.generateGaussianUpdates)[0]
	for _, restart := range []func(){func() {}, f.restartAuditor} {
		restart()
		updates := f.generateGaussianUpdates()
		updates[0], updates[1] = first[0], first[5]
		f.runRound(updates, map[int]Reason{0: ReasonExactReplay, 1: ReasonExactReplay})
	}
}

func TestZeroUpdateOfAveragedValuesIsRefused(t *testing.T) {
	f := newUntrainedFixture(t, genesis.Averaged)
	updates := f.generateGaussianUpdates()
	clear(updates[0])
	f.runRound(updates, map[int]Reason{0: ReasonNormTooSmall})

	// Where updates are sparse, an honest one may be zero on the audit stripes only.
	for lab := range updates {
		updates[lab] = f.generateBlockUpdate(0, 0.01)
	}
	updates[0] = f.generateBlockUpdate(3, 0.01)
	f.runRound(updates, nil)
}

func TestModelOfFrozenTensorsIsAudited(t *testing.T) {
	f := newUntrainedFixture(t, genesis.Frozen)
	f.runRounds(2, f.generateGaussianUpdates)
}

// Labs 0 and 1 waive their credit, and the updates of labs 0 and 2 are unapplied.
func TestRepeatIsApprovedOnlyIfItIsUnappliedAndWaivesItsCredit(t *testing.T) {
	f := newFixture(t, 10)
	updates := f.generateUpdates()[:3]
	f.runRound(updates, nil)
	f.auditor.isUnapplied = func(_ uint64, lab genesis.Participant, _ fingerprint.Fingerprint) bool { return lab != 1 }
	round := f.openRound()
	for lab, update := range updates {
		header, pieces := f.encodeUpdate(lab, update)
		header.IsRepeat = lab < 2
		for stripe, piece := range pieces {
			round.recordVerdicts(round.AddPiece(header, stripe, piece))
		}
	}
	round.recordVerdicts(round.Flush())
	if !round.isApproved[0] || round.refusals[1].Reason != ReasonExactReplay || round.refusals[2].Reason != ReasonExactReplay {
		t.Errorf("the approvals are %v and the refusals %v, expected exact_replay for labs 1 and 2 only", round.isApproved, round.refusals)
	}
}
