package audit

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	labCount     = 5
	auditStripes = availability.StripeSet(0b11)
)

// fixture is one full node, whose approvals become the certified tables.
type fixture struct {
	*testing.T
	config  *genesis.Config
	auditor *Auditor
	tables  map[uint64]certificate.Table
	// round is the next one.
	round  uint64
	random *rand.Rand
}

type submission struct {
	header certificate.Header
	pieces [][]byte
}

func newFixture(t *testing.T, kind genesis.TensorKind, fragmentCount int) *fixture {
	f := &fixture{T: t, tables: map[uint64]certificate.Table{}, round: 1, random: rand.New(rand.NewPCG(1, 1))}
	f.config = testnetwork.New(labCount, labCount, func(file *genesis.File) {
		file.Settings.Stripes, file.Settings.FragmentCount = 4, fragmentCount
		file.Model.Tensors = []genesis.Tensor{{Name: "weight", Shape: []int{31, codec.BlockSize}, Kind: kind}}
	}).Config
	f.restartAuditor()
	return f
}

// restartAuditor keeps nothing but the tables. The updates of all labs but lab 1 are unapplied.
func (f *fixture) restartAuditor() {
	f.auditor = New(Options{
		IsUnapplied: func(_ uint64, lab genesis.Participant, _ fingerprint.Fingerprint) bool { return lab != 1 },
		GetTable: func(round uint64) (certificate.Table, error) {
			if f.tables[round] == nil {
				return nil, store.ErrNotFound
			}
			return f.tables[round], nil
		},
	})
}

func (f *fixture) generateUpdates() [][]float32 {
	updates := make([][]float32, labCount)
	for lab := range updates {
		for range f.config.Fragment(f.round).ParameterCount() {
			updates[lab] = append(updates[lab], float32(f.random.NormFloat64())/100)
		}
	}
	return updates
}

func (f *fixture) encodeUpdates(updates ...[]float32) (submissions []submission) {
	layout := availability.GetCodecLayout(f.config, f.round)
	for lab, values := range updates {
		pieces, err := layout.Encode(values)
		if err != nil {
			f.Fatal(err)
		}
		payload, err := update.Format{Geometry: update.NewGeometry(layout), Round: f.round}.Seal(genesis.Participant(lab), update.SealKey{}, pieces)
		if err != nil {
			f.Fatal(err)
		}
		header := certificate.Header{Participant: genesis.Participant(lab), Round: f.round, PayloadHash: payload.PayloadHash}
		header.ValueDigest = payload.ValueDigest
		submissions = append(submissions, submission{header, pieces})
	}
	return submissions
}

func (f *fixture) openRound() *Round {
	return f.auditor.OpenRound(RoundOptions{Config: f.config, Round: f.round, AuditStripes: auditStripes})
}

// runRound requires that the expected labs are refused, and that all others are endorsed in full and approved.
func (f *fixture) runRound(submissions []submission, expected map[int]Reason) {
	f.Helper()
	round, table, refusals := f.openRound(), make(certificate.Table, labCount), map[int]Reason{}
	for lab, s := range submissions {
		verdicts := round.AddHeader(s.header)
		for _, stripe := range f.random.Perm(len(s.pieces)) {
			verdicts = append(verdicts, round.AddPiece(s.header, stripe, s.pieces[stripe])...)
		}
		var endorsed availability.StripeSet
		for _, verdict := range verdicts {
			if endorsed |= verdict.Stripes; verdict.Refusal != nil {
				refusals[lab] = verdict.Refusal.Reason
			} else if verdict.IsApproved {
				table[lab] = certificate.Value{Kind: certificate.Accept, PayloadHash: s.header.PayloadHash}
			}
		}
		if refusals[lab] == 0 && (endorsed.Count() != len(s.pieces) || table[lab].Kind != certificate.Accept) {
			f.Fatalf("round %d: lab %d has the verdicts %+v, expected all endorsements and an approval", f.round, lab, verdicts)
		}
	}
	if !maps.Equal(refusals, expected) {
		f.Fatalf("round %d: refusals are %v, expected %v", f.round, refusals, expected)
	}
	f.tables[f.round] = table
	f.round++
}

func TestInvalidUpdatesAreRefused(t *testing.T) {
	for _, kind := range []genesis.TensorKind{genesis.Trained, genesis.Averaged} {
		f := newFixture(t, kind, 1)
		updates := f.generateUpdates()
		clear(updates[3])
		submissions := f.encodeUpdates(updates...)
		submissions[0].pieces[1] = submissions[0].pieces[1][1:]
		submissions[1].pieces = append(submissions[1].pieces, nil)
		submissions[2].header.BaseModelHash[0] = 1
		f.runRound(submissions, map[int]Reason{0: ReasonMalformed, 1: ReasonMalformed, 2: ReasonStaleBase, 3: ReasonNormTooSmall})
	}
}

func TestModelOfFrozenTensorsIsApproved(t *testing.T) {
	f := newFixture(t, genesis.Frozen, 1)
	for range 2 {
		f.runRound(f.encodeUpdates(f.generateUpdates()...), nil)
	}
}

// Each function returns one value of a lab's update from two random ones: the first is the same in all rounds, and the second is new.
func TestUpdatesOfAnyShapeAreApproved(t *testing.T) {
	for name, getValue := range map[string]func(lab, index int, round uint64, steady, fresh float32) float32{
		"fixed batch order": func(_, _ int, round uint64, steady, fresh float32) float32 {
			return steady*float32(1+round%2) + fresh/20
		},
		"large vocabulary": func(_, index int, _ uint64, steady, fresh float32) float32 {
			return []float32{fresh, steady}[min(index/codec.BlockSize, 1)]
		},
		"one trained block": func(_, index int, _ uint64, _, fresh float32) float32 {
			return []float32{fresh, 0}[min(index/codec.BlockSize, 1)]
		},
		"opposed minority": func(lab, index int, _ uint64, _, fresh float32) float32 {
			return fresh + float32(index%3-1)*[]float32{-0.02, 0.02}[min(lab, 1)]
		},
		"uneven norms": func(lab, index int, _ uint64, _, fresh float32) float32 {
			return fresh * []float32{1000, 0.001, 1}[(lab+index/codec.BlockSize)%3]
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, genesis.Trained, 1)
			steady := f.generateUpdates()
			for range 8 {
				updates := f.generateUpdates()
				for lab, values := range updates {
					for index, fresh := range values {
						values[index] = getValue(lab, index, f.round, steady[lab][index], fresh)
					}
				}
				f.runRound(f.encodeUpdates(updates...), nil)
			}
		})
	}
}

func TestVerdictsDependOnNoOtherUpdateOfTheRound(t *testing.T) {
	f := newFixture(t, genesis.Trained, 1)
	submissions := f.encodeUpdates(f.generateUpdates()...)
	own := submissions[0]
	expected := []Verdict{{Header: own.header, Stripes: 1 << 2}, {Header: own.header, Stripes: 1 << 1}, {Header: own.header, Stripes: 1, IsApproved: true}}
	for otherCount := range labCount {
		round := f.openRound()
		var verdicts []Verdict
		for _, stripe := range []int{2, 1, 1, 0, 0} {
			for _, other := range submissions[1:][:otherCount] {
				round.AddPiece(other.header, stripe, other.pieces[stripe])
			}
			verdicts = append(verdicts, round.AddPiece(own.header, stripe, own.pieces[stripe])...)
		}
		if !reflect.DeepEqual(verdicts, expected) {
			t.Errorf("beside %d other updates the verdicts are %+v, expected %+v", otherCount, verdicts, expected)
		}
	}
}

func TestExactReplayIsRefusedFromTheTablesAlone(t *testing.T) {
	for name, test := range map[string]struct {
		kind                       genesis.TensorKind
		fragmentCount, stripeCount int
	}{
		"trained values": {genesis.Trained, 1, 4}, "averaged values": {genesis.Averaged, 1, 4},
		"new stripe count": {genesis.Trained, 1, 7}, "fragments": {genesis.Trained, 4, 4},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.kind, test.fragmentCount)
			accepted := f.generateUpdates()
			f.runRound(f.encodeUpdates(accepted...), nil)
			f.config.Settings.Stripes = test.stripeCount
			for _, restart := range []func(){func() {}, f.restartAuditor} {
				for f.config.FragmentIndex(f.round) != f.config.FragmentIndex(1) {
					f.runRound(f.encodeUpdates(f.generateUpdates()...), nil)
				}
				restart()
				f.runRound(f.encodeUpdates(accepted[0], accepted[4], f.generateUpdates()[0]), map[int]Reason{0: ReasonExactReplay, 1: ReasonExactReplay})
			}
		})
	}
}

func TestMissingTableIsReadOnceItIsRepaired(t *testing.T) {
	f := newFixture(t, genesis.Trained, 1)
	accepted := f.generateUpdates()
	f.runRound(f.encodeUpdates(accepted...), nil)
	table := f.tables[1]
	delete(f.tables, 1)
	f.runRound(f.encodeUpdates(f.generateUpdates()...), nil)
	f.tables[1] = table
	f.runRound(f.encodeUpdates(accepted[0]), map[int]Reason{0: ReasonExactReplay})
}

// A lab can choose its values so that they have any fingerprint.
func TestChosenFingerprintRefusesOnlyLaterUpdatesWithIt(t *testing.T) {
	for _, value := range []fingerprint.Fingerprint{{}, {1}} {
		f := newFixture(t, genesis.Trained, 1)
		for _, expected := range []map[int]Reason{nil, {0: ReasonExactReplay, 1: ReasonExactReplay}} {
			submissions := f.encodeUpdates(f.generateUpdates()...)
			for lab := range 2 {
				submissions[lab].header.PayloadHash = value.Embed(submissions[lab].header.PayloadHash)
			}
			f.runRound(submissions, expected)
		}
	}
}

func TestRepeatIsApprovedOnlyIfItIsUnappliedAndWaivesItsCredit(t *testing.T) {
	f := newFixture(t, genesis.Trained, 1)
	updates := f.generateUpdates()[:3]
	f.runRound(f.encodeUpdates(updates...), nil)
	repeats := f.encodeUpdates(updates...)
	repeats[0].header.IsRepeat, repeats[1].header.IsRepeat = true, true
	f.runRound(repeats, map[int]Reason{1: ReasonExactReplay, 2: ReasonExactReplay})
}

// A payload hash of protocol version 1 has no fingerprint, and that release kept nothing else that identifies the values.
func TestUpdateOfVersion1IsAcceptedAtMostOnceMore(t *testing.T) {
	f := newFixture(t, genesis.Trained, 1)
	f.round = 2
	values := f.generateUpdates()[0]
	f.tables[1] = certificate.Table{{Kind: certificate.Accept, PayloadHash: signing.Sum(slices.Concat(f.encodeUpdates(values)[0].pieces...))}}
	f.runRound(f.encodeUpdates(values), nil)
	for range 2 {
		f.runRound(f.encodeUpdates(values, values), map[int]Reason{0: ReasonExactReplay, 1: ReasonExactReplay})
		f.restartAuditor()
	}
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
