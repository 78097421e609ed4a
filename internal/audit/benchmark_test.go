package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

// BenchmarkRound600 times one full node's whole audit of a round of 600 updates, with a full history.
func BenchmarkRound600(b *testing.B) {
	for _, size := range []struct {
		name                                                      string
		parameterCount, stripeCount, auditStripeCount, pieceCount int
	}{{"10k-flood", 10_000, 1, 1, 1}, {"40M-fixed", 40_000_000, 30, 10, 10}, {"40M-drawn", 40_000_000, 64, 1, 6}} {
		b.Run(size.name, func(b *testing.B) {
			f := newSizedFixture(b, 600, size.parameterCount, size.stripeCount)
			f.auditStripes = availability.GetAllStripes(size.auditStripeCount)
			_, pieces := f.encodeUpdate(0, f.generateNoise())
			table := slices.Repeat(certificate.Table{{Kind: certificate.Accept}}, 600)
			var auditTime, flushTime time.Duration
			measureTime := func(total *time.Duration, call func()) {
				start := time.Now()
				call()
				*total += time.Since(start)
			}
			runRound := func() {
				var round *testRound
				measureTime(&auditTime, func() { round = f.openRound() })
				for participant := range genesis.Participant(len(table)) {
					header := certificate.Header{Participant: participant, PayloadHash: signing.Sum(signing.Message(nil).Uint64(f.random.Uint64()))}
					for stripe, piece := range pieces[:size.pieceCount] {
						f.randomizeBlocks(piece, round.sampler.starts[stripe])
						measureTime(&auditTime, func() { round.AddPiece(header, stripe, piece) })
					}
				}
				measureTime(&flushTime, func() { round.recordVerdicts(round.Flush()) })
				measureTime(&auditTime, func() { f.requireNoError(round.Close(table)) })
				f.requireRefusals(round, nil)
				f.tables[f.round] = table
			}
			for range 4 {
				runRound()
			}
			// The oldest round has lost its samples, and stands for all older ones.
			rounds := f.auditor.history.rounds
			for range f.config.Settings.Audit.SketchRounds - len(rounds) {
				old := rounds[0]
				old.prefixes, old.sources = slices.Clone(old.prefixes), slices.Clone(old.sources)
				f.auditor.history.rounds = slices.Insert(f.auditor.history.rounds, 0, old)
			}
			auditTime, flushTime = 0, 0
			for b.Loop() {
				runRound()
			}
			b.ReportMetric(float64(auditTime+flushTime)/float64(b.N), "ns/op")
			b.ReportMetric(flushTime.Seconds()*1000/float64(b.N), "flush-ms/op")
		})
	}
}

// randomizeBlocks gives the values of some blocks random signs, which keeps the piece's norm.
func (f *fixture) randomizeBlocks(piece []byte, indexes []int) {
	for _, index := range indexes {
		block, signs := f.layout.GetBlock(piece, index), f.random.Uint64()
		block.Plane0 ^= signs
		block.Plane1 ^= signs
		block.Plane2 ^= signs
		f.layout.SetBlock(piece, index, block)
	}
}
