package audit

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/store"
)

func TestIndependentUpdatesPass(t *testing.T) {
	f := newFixture(t, 24)
	for range 30 {
		f.requireRefusals(f.runRound(f.generateUpdates()), nil)
	}
}

func TestFirstRoundUsesItsOwnMedianNorm(t *testing.T) {
	f := newFixture(t, 10)
	updates := f.generateUpdates()
	for _, update := range updates[:3] {
		scaleVector(update, 20)
	}
	scaleVector(updates[3], 0)
	f.requireRefusals(f.runRound(updates), map[int]Reason{0: ReasonNormTooLarge, 1: ReasonNormTooLarge, 2: ReasonNormTooLarge, 3: ReasonNormTooSmall})
}

func TestReplaysAreRefusedAfterRestart(t *testing.T) {
	f := newFixture(t, 10, func(settings *genesis.AuditSettings) { settings.SketchRounds = 8 })
	var history [][][]float32
	for range 2*segmentRounds + 4 {
		history = append(history, f.generateUpdates())
		f.runRound(history[len(history)-1])
	}
	names, _ := f.fileSystem.ReadDir("audit")
	if len(names) != 3 {
		t.Errorf("history files are %v, expected the digests and two segments", names)
	}
	f.restartAuditor()

	last := len(history) - 1
	updates := f.generateUpdates()
	updates[0], updates[1] = history[0][0], history[0][5]
	updates[2], updates[3] = f.addNoise(history[last-6][2], 0.3), f.addNoise(history[last][9], 0.3)
	updates[4] = f.addNoise(history[0][4], 0.3) // Its sketch has expired.
	round := f.runRound(updates)
	f.requireRefusals(round, map[int]Reason{0: ReasonExactReplay, 1: ReasonExactReplay, 2: ReasonReplay, 3: ReasonReplay})
	if refusal := round.refusals[3]; refusal.Other != 9 || refusal.OtherRound != uint64(last+1) {
		t.Errorf("refusal is %v, expected the source to be participant 9 in round %d", refusal, last+1)
	}
	if count := len(f.auditor.history.rounds); count > 9 {
		t.Errorf("history holds %d rounds, expected at most 9", count)
	}
}

func TestAggregateReplayIsRefused(t *testing.T) {
	f := newFixture(t, 10)
	f.runRound(f.generateUpdates())
	previous := f.generateUpdates()
	f.runRound(previous)
	updates := f.generateUpdates()
	clear(updates[6])
	for _, update := range previous {
		vector(updates[6]).addScaled(0.3, update)
	}
	f.requireRefusals(f.runRound(updates), map[int]Reason{6: ReasonAggregateReplay})
}

// The first updates of a transformer are much alike, and an opposed update must not make them look like copies.
func TestSimilarHonestUpdatesAreNotCopies(t *testing.T) {
	for _, publisherCount := range []int{2, 4} {
		f := newFixture(t, 4)
		shared, updates := f.generateUpdates()[0], [][]float32{}
		for range 4 {
			updates = append(updates, f.addNoise(shared, 0.2))
		}
		scaleVector(updates[3], -1)
		f.requireRefusals(f.runRound(updates[:publisherCount]), nil)
	}
}

func TestTakeoverPieceIsAudited(t *testing.T) {
	const takeoverStripe = 3
	f := newFixture(t, 10)
	f.runRound(f.generateUpdates())
	updates := f.generateUpdates()
	// Lab 1 opposes the momentum in one stripe, at a normal norm; lab 2 scales that stripe.
	for block := takeoverStripe; block < f.layout.TotalBlockCount(); block += testStripeCount {
		poison := vector(updates[1]).getBlock(block)
		f.state.DecodeMomentum(block, poison)
		scaleVector(poison[:], -3)
		scaleVector(vector(updates[2]).getBlock(block)[:], 10)
	}
	round := f.openRound()
	for participant, update := range updates {
		round.publish(participant, update)
	}
	round.record(round.Flush())
	f.requireRefusals(round, nil)
	for participant, update := range updates[:3] {
		round.record(round.AddPiece(f.makeHeader(participant), takeoverStripe, f.encode(update)[takeoverStripe]))
	}
	f.requireRefusals(round, map[int]Reason{1: ReasonUnevenStripe, 2: ReasonNormTooLarge})
	if !slices.Contains(round.passed[0], takeoverStripe) {
		t.Errorf("stripes %v of the honest update passed, expected stripe %d among them", round.passed[0], takeoverStripe)
	}
}

func TestRoundAuditedAgainDoesNotMatchItself(t *testing.T) {
	f := newFixture(t, 7)
	base, updates := f.state.Clone(), f.generateUpdates()
	f.runRound(updates)
	f.restartAuditor()
	f.state, f.round = base, 0
	f.requireRefusals(f.runRound(updates), nil)
}

func TestCorruptHistoryIsDiscarded(t *testing.T) {
	f := newFixture(t, 7)
	first := f.generateUpdates()
	f.runRound(first)
	f.runRound(f.generateUpdates())
	data, err := store.ReadFile(f.fileSystem, "audit/"+digestLogName)
	f.requireNoError(err)
	data[40] ^= 1
	f.requireNoError(store.WriteFileAtomic(f.fileSystem, "audit/"+digestLogName, data))
	f.restartAuditor()
	updates := f.generateUpdates()
	updates[0] = first[0]
	f.requireRefusals(f.runRound(updates), map[int]Reason{0: ReasonReplay})
}

func TestDigestSetMatchesMap(t *testing.T) {
	random, set, expected := rand.New(rand.NewPCG(1, 2)), digestSet{}, map[uint64]bool{}
	for range 300 {
		digests := make([]uint64, random.IntN(10))
		for index := range digests {
			digests[index] = random.Uint64N(4000)
			expected[digests[index]] = true
		}
		set.add(digests)
	}
	for digest := range uint64(4000) {
		if set.contains(digest) != expected[digest] {
			t.Fatalf("contains(%d) is %v, expected %v", digest, !expected[digest], expected[digest])
		}
	}
	if len(set.runs) > 11 {
		t.Errorf("the set has %d runs, expected a logarithmic number", len(set.runs))
	}
}

func TestEveryReasonHasTexts(t *testing.T) {
	for reason := ReasonUnavailable; reason.isKnown(); reason++ {
		if text := (Refusal{Reason: reason, Value: 0.5}).String(); strings.Contains(text, "%!") || reason.Advice() == "" {
			t.Errorf("reason %d has text %q and advice %q", reason, text, reason.Advice())
		}
	}
}

func FuzzRefusal(f *testing.F) {
	f.Add(Refusal{ReasonCopy, 3, 0.97, 0.85, 12, 7}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var refusal Refusal
		if refusal.UnmarshalBinary(data) == nil && !slices.Equal(refusal.Encode(), data) {
			t.Errorf("%x decoded to %v, which encodes to %x", data, refusal, refusal.Encode())
		}
	})
}

func FuzzHistoryRecords(f *testing.F) {
	f.Add(append([]byte{historyVersion}, make([]byte, 13)...))
	f.Add(append([]byte{historyVersion}, make([]byte, 20)...))
	f.Fuzz(func(t *testing.T, record []byte) {
		var h history
		if h.replayDigests(record) == nil && (len(record)-14)%8 != 0 {
			t.Errorf("a digest record of %d bytes was accepted", len(record))
		}
		if h.replaySketches(record) == nil && len(h.rounds[0].participants) != len(h.rounds[0].sketches) {
			t.Errorf("%d participants have %d sketches", len(h.rounds[0].participants), len(h.rounds[0].sketches))
		}
	})
}

// BenchmarkRound600 times one full node's whole audit of a round of 600 updates, history included.
func BenchmarkRound600(b *testing.B) {
	for _, size := range []struct {
		name                                   string
		parameterCount, stripeCount, homeCount int
	}{{"10k-flood", 10_000, 1, 1}, {"10k-third", 10_000, 30, 10}, {"40M-third", 40_000_000, 30, 10}} {
		b.Run(size.name, func(b *testing.B) {
			f := newSizedFixture(b, 600, codec.NewVectorLayout(size.parameterCount, size.stripeCount))
			f.homeStripes = f.homeStripes[:0]
			for index := range size.homeCount {
				f.homeStripes = append(f.homeStripes, index)
			}
			f.runRound(f.generateUpdates(3)) // Sets the reference norms and the momentum.
			// Pieces are windows of a pool that is larger than the caches, at offsets that differ by lab and round.
			pool := f.encodePool(max(300<<20*size.parameterCount/40_000_000, 30<<20))
			table := make(certificate.Table, 600)
			runRound := func() {
				round := f.openRound()
				for participant := range table {
					table[participant].Kind = certificate.Accept
					for _, index := range f.homeStripes {
						round.record(round.AddPiece(f.makeHeader(participant), index, f.cutPiece(pool, index)))
					}
				}
				if f.requireNoError(round.Close(table)); len(round.passed) < len(table) {
					b.Fatalf("%d updates passed, and the refusals are %v", len(round.passed), round.refusals)
				}
			}
			for range crossLabRounds {
				runRound()
			}
			for b.Loop() {
				runRound()
			}
		})
	}
}
