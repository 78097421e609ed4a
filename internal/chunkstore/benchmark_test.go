package chunkstore

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/internal/update"
)

// BenchmarkDataPath reports the seconds per GB that one goroutine takes for each use of pieces of the target size, with a file
// in TMPDIR that an earlier round has allocated.
func BenchmarkDataPath(b *testing.B) {
	const labCount = 1200
	f := &fixture{t: b}
	fileSystem, err := store.NewOSFS(b.TempDir())
	f.require(err)
	chunks := New(Options{FS: fileSystem, Directory: "payloads", Notify: func() {}, SendSegments: func(context.Context, genesis.Participant, []byte) error { return nil }})
	format := update.Format{Geometry: newGeometry(40_000_000/64, 1)}
	format.ChunksPerPiece, format.ChunkCount, format.SegmentsPerChunk, format.SegmentCount = 1, 1, 1, 1
	format.ChunkBytes, format.SegmentBytes = format.GetPieceSize(0), format.GetPieceSize(0)
	piece, random := make([]byte, format.GetPieceSize(0)), rand.New(rand.NewPCG(1, 1))
	for index := range piece {
		piece[index] = byte(1 + random.IntN(255))
	}
	runRound := func(durations map[string]time.Duration) {
		format.Round++
		f.Round, err = chunks.OpenRound(format, endorser{})
		f.require(err)
		measure := func(use string, run func()) {
			startTime := time.Now()
			run()
			durations[use] += time.Since(startTime)
		}
		var headers []certificate.Header
		for participant := range genesis.Participant(labCount) {
			payload, err := format.Seal(participant, update.SealKey{1}, [][]byte{piece})
			f.require(err)
			f.Execute(&dispersal.Jobs{Expected: []update.ID{payload.ID}, Keys: []dispersal.Key{{ID: payload.ID, Reveal: payload.Reveal}}})
			message := append(binary.BigEndian.AppendUint64(transport.NewBuffer(len(piece))[:0], format.Round), payload.Frames[0]...)
			measure("receive", func() { _, err = chunks.ReceiveSegments(1, message) })
			f.require(err)
			headers = append(headers, certificate.Header{Participant: participant, PayloadHash: payload.PayloadHash, Claims: certificate.Claims{ValueDigest: payload.ValueDigest}})
		}
		for _, header := range headers {
			id := update.ID{Participant: header.Participant, PayloadHash: header.PayloadHash}
			measure("serve", func() { transport.ReleaseBuffer(f.encodeSegments([]update.SegmentID{{ID: id}})) })
		}
		for _, header := range headers {
			measure("audit", func() {
				if verdicts := f.auditPieces(&dispersal.Audit{Header: header, Stripes: 1}); len(verdicts) != 1 || verdicts[0].Refusal != nil {
					b.Fatalf("the verdicts are %+v, expected an endorsement", verdicts)
				}
			})
		}
		f.require(f.Close(true))
	}
	runRound(map[string]time.Duration{})
	durations := map[string]time.Duration{}
	for b.Loop() {
		runRound(durations)
	}
	for use, duration := range durations {
		b.ReportMetric(duration.Seconds()/(float64(b.N*labCount*len(piece))/1e9), use+"-s/GB")
	}
}
