package chunkstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/update"
)

const stripeCount = 2

// endorser endorses every piece.
type endorser struct{}

func (endorser) AddHeader(certificate.Header) []audit.Verdict { return nil }
func (endorser) AddPiece(header certificate.Header, stripe int, _ []byte) []audit.Verdict {
	return []audit.Verdict{{Header: header, Stripes: 1 << stripe}}
}

type fixture struct {
	*Round
	t       testing.TB
	disk    *memoryfs.FS
	pieces  [][]byte
	payload *update.Payload
	sent    [][]byte
}

func newGeometry(parameterCount, stripeCount int) *update.Geometry {
	return update.NewGeometry(availability.GetCodecLayout(testnetwork.New(4, 4, func(file *genesis.File) {
		file.Model.Tensors[0].Shape, file.Settings.Stripes = []int{parameterCount}, stripeCount
	}).Config, 1))
}

func (f *fixture) require(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// newFixture opens a round that expects one payload and has its key.
func newFixture(t testing.TB, disk *memoryfs.FS, round uint64, parameterCount int) *fixture {
	f, format := &fixture{t: t, disk: disk}, update.Format{Geometry: newGeometry(parameterCount, stripeCount), Round: round}
	random := rand.NewChaCha8([32]byte{})
	for stripe := range stripeCount {
		f.pieces = append(f.pieces, make([]byte, format.GetPieceSize(stripe)))
		random.Read(f.pieces[stripe])
	}
	var err error
	f.payload, err = format.Seal(3, update.SealKey{1}, f.pieces)
	f.require(err)
	// Seal has added the value proofs.
	for index, frame := range f.payload.Frames {
		stripe, start, end := format.LocateSegment(index)
		if offset := max(start, len(f.pieces[stripe])-format.Layout.GetTrailerBytes()); offset < end {
			update.NewCipher(format.GetOrigin(3), update.SealKey{1}).XORKeyStream(f.pieces[stripe][offset:end], frame[len(frame)-(end-offset):], stripe, offset)
		}
	}
	send := func(_ context.Context, _ genesis.Participant, message []byte) error {
		f.sent = append(f.sent, message[roundPrefixBytes:])
		return nil
	}
	f.Round, err = New(Options{FS: disk, Directory: "payloads", SendSegments: send, Notify: func() {}}).OpenRound(format, endorser{})
	f.require(err)
	f.Execute(&dispersal.Jobs{Expected: []update.ID{f.payload.ID}, Keys: []dispersal.Key{{ID: f.payload.ID, Reveal: f.payload.Reveal}}})
	return f
}

func (f *fixture) receive(frames ...update.Frame) error {
	_, err := f.store.ReceiveSegments(1, append(binary.BigEndian.AppendUint64(nil, f.Format.Round), slices.Concat(frames...)...))
	return err
}

func (f *fixture) runAudit() Results {
	header := certificate.Header{Participant: f.payload.Participant, PayloadHash: f.payload.PayloadHash}
	header.ValueDigest = f.payload.ValueDigest
	f.Execute(&dispersal.Jobs{Audits: []dispersal.Audit{{Header: header, Stripes: availability.GetAllStripes(stripeCount)}}})
	synctest.Wait()
	return f.TakeResults()
}

func (f *fixture) readPiece(stripe, start, end int) ([]byte, error) {
	reader, err := f.store.OpenPiece(f.Format.Round, f.payload.Participant, f.payload.PayloadHash, stripe)
	if err != nil {
		return nil, err
	}
	data := make([]byte, end-start)
	_, err = reader.ReadAt(data, int64(start))
	return data, err
}

func TestEndorsedPiecesSurviveAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, memoryfs.New(), 1, 3_000_000)
		f.require(f.receive(f.payload.Frames...))
		if results := f.runAudit(); len(results.Verdicts) != stripeCount || results.Verdicts[0].Refusal != nil {
			t.Fatalf("the verdicts are %+v, expected %d endorsements", results.Verdicts, stripeCount)
		}
		restarted := newFixture(t, f.disk.CrashClone(nil), 1, 3_000_000)
		if key, ok := restarted.FindKey(f.payload.ID, update.SealKey{1}); !ok || key.Reveal != f.payload.Reveal {
			t.Error("the reveal cannot be rebuilt from the stored chunks")
		}
		random := rand.New(rand.NewPCG(1, 2))
		for range 200 {
			stripe := random.IntN(stripeCount)
			end := 1 + random.IntN(len(f.pieces[stripe]))
			start := random.IntN(end)
			if data, err := restarted.readPiece(stripe, start, end); err != nil || !bytes.Equal(data, f.pieces[stripe][start:end]) {
				t.Fatalf("bytes %d to %d of stripe %d differ; the error is %v", start, end, stripe, err)
			}
		}
		restarted.require(restarted.Close(true))
		next := newFixture(t, restarted.disk, 2, 3_000_000)
		next.require(next.Close(false))
		if stored := newFixture(t, restarted.disk, 2, 3_000_000).ListStored(); len(stored) != 0 {
			t.Errorf("round 2 recovers the chunks %v of round 1", stored)
		}
	})
}

func TestReceivedSegmentsAreSyncedBeforeTheirAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, memoryfs.New(), 1, 300_000)
		for index, frame := range f.payload.Frames {
			f.require(f.receive(frame))
			time.Sleep(WriteBehindDelay)
			synctest.Wait()
			if stored := newFixture(t, f.disk.CrashClone(nil), 1, 300_000).ListStored()[f.payload.ID]; stored.Count() != index+1 {
				t.Fatalf("the chunks %b are durable without an audit, expected %d", stored, index+1)
			}
		}
	})
}

func TestRestartAfterAFailedSyncEndorsesOnlyDurablePieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, memoryfs.New(), 1, 3_000_000)
		half := len(f.payload.Frames) / 2
		f.require(f.receive(f.payload.Frames[:half]...))
		f.runAudit()
		f.require(f.receive(f.payload.Frames[half:]...))
		f.disk.SetWriteError(syscall.EIO)
		if results := f.runAudit(); !errors.Is(results.Err, syscall.EIO) {
			t.Fatalf("the error is %v, expected EIO", results.Err)
		}
		f.disk.SetWriteError(nil)
		restarted := newFixture(t, f.disk, 1, 3_000_000)
		if results := restarted.runAudit(); len(results.Verdicts) != stripeCount {
			t.Fatalf("the verdicts are %+v, expected %d endorsements", results.Verdicts, stripeCount)
		}
		crashed := newFixture(t, f.disk.CrashClone(nil), 1, 3_000_000)
		for stripe, expected := range f.pieces {
			if actual, err := crashed.readPiece(stripe, 0, len(expected)); !bytes.Equal(actual, expected) {
				t.Errorf("the endorsed piece %d differs after a power loss, error %v", stripe, err)
			}
		}
		if watermark := restarted.readWatermark(1000); watermark != int64(len(f.payload.Frames)) {
			t.Errorf("the watermark is %d, expected %d, so that the next restart writes no slot again", watermark, len(f.payload.Frames))
		}
	})
}

func TestFullDiskStopsVerdicts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, memoryfs.New(), 1, 10_000)
		f.require(f.receive(f.payload.Frames[0]))
		f.disk.SetWriteError(syscall.ENOSPC)
		f.require(f.receive(f.payload.Frames[1]))
		f.disk.SetWriteError(nil)
		if results := f.runAudit(); !errors.Is(results.Err, syscall.ENOSPC) || len(results.Verdicts) > 0 {
			t.Errorf("the error is %v and the verdicts are %+v", results.Err, results.Verdicts)
		}
	})
}

func TestOpenRoundDeletesTheFilesOfEarlierRounds(t *testing.T) {
	f := newFixture(t, memoryfs.New(), 1, 10_000)
	f.require(f.Close(false))
	f.require(newFixture(t, f.disk, 3, 10_000).Close(false))
	if names, err := f.disk.ReadDir("payloads"); !slices.Equal(names, []string{"3"}) {
		t.Errorf("the directory holds %v, and the error is %v", names, err)
	}
}

func TestDamagedChunkIsNeverUsedAndCanBeStoredAgain(t *testing.T) {
	uses := map[string]func(f *fixture) (Results, bool){
		"aggregation": func(f *fixture) (Results, bool) {
			_, err := f.readPiece(0, 0, len(f.pieces[0]))
			return f.TakeResults(), !errors.Is(err, ErrDamaged)
		},
		"audit": func(f *fixture) (Results, bool) {
			results := f.runAudit()
			return results, len(results.Verdicts) != 1 || results.Audits[0].Stripes.Contains(0)
		},
		"upload": func(f *fixture) (Results, bool) {
			f.Execute(&dispersal.Jobs{Sends: []dispersal.Send{{Peer: 2, Segments: []update.SegmentID{f.payload.Frames[0].GetID()}}}})
			synctest.Wait()
			return f.TakeResults(), len(slices.Concat(f.sent...)) > 0
		},
	}
	for name, use := range uses {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, memoryfs.New(), 1, 100_000)
			f.require(f.receive(f.payload.Frames...))
			file, err := f.disk.OpenFile("payloads/1", os.O_RDWR)
			f.require(err)
			last := len(f.payload.Frames[0]) - 1
			_, err = file.WriteAt([]byte{f.payload.Frames[0][last] ^ 1}, int64(last))
			f.require(err)
			if results, isUsed := use(f); isUsed || !slices.Equal(results.Damaged, []update.ChunkID{{ID: f.payload.ID}}) {
				t.Fatalf("%s: the damaged chunk is used (%t), or not reported: %v", name, isUsed, results.Damaged)
			}
			f.require(f.receive(f.payload.Frames[0]))
			if _, isUsed := use(f); !isUsed {
				t.Errorf("%s: the chunk is not used after it was stored again", name)
			}
		})
	}
}

func TestOnlyValidChunksOfExpectedPayloadsAreWritten(t *testing.T) {
	f := newFixture(t, memoryfs.New(), 1, 10_000)
	other, err := f.Seal(3, update.SealKey{2}, f.pieces)
	f.require(err)
	f.require(f.receive(other.Frames[0]))
	if arrivals := f.TakeResults().Arrivals; len(arrivals) != 1 || arrivals[0].IsStored {
		t.Errorf("an unexpected chunk is reported as %+v", arrivals)
	}
	corrupt := slices.Clone(f.payload.Frames[0])
	corrupt[len(corrupt)-1] ^= 1
	if f.receive(corrupt) == nil || f.receive(slices.Repeat(f.payload.Frames[:1], maxFramesPerMessage+1)...) == nil {
		t.Error("a corrupt chunk, or a message of too many chunks, is no error")
	}
	for range 2 {
		f.require(f.receive(f.payload.Frames[0], f.payload.Frames[0]))
	}
	if count := f.file.slotCount.Load(); count != 1 {
		t.Errorf("%d slots are written, expected 1", count)
	}
}

func TestPieceWithAFalseFingerprintIsMalformed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, memoryfs.New(), 1, 10_000)
		f.require(f.receive(f.payload.Frames...))
		// Another key gives a plaintext that does not have the claimed fingerprint.
		f.Execute(&dispersal.Jobs{Keys: []dispersal.Key{{ID: f.payload.ID}}})
		verdicts := f.runAudit().Verdicts
		if len(verdicts) == 0 || slices.ContainsFunc(verdicts, func(verdict audit.Verdict) bool { return verdict.Refusal == nil }) {
			t.Errorf("the verdicts are %+v, expected refusals", verdicts)
		}
	})
}

func TestEverySegmentOfEveryValidModelFitsAPooledBuffer(t *testing.T) {
	const maxMessageBytes = update.MaxSegmentBytes + 1024
	for _, kind := range []genesis.TensorKind{genesis.Trained, genesis.Averaged} {
		for _, parameterCount := range []int{1 << 20, 1 << 30, genesis.MaxFragmentParameters} {
			for stripeCount := 1; stripeCount <= genesis.MaxStripes; stripeCount++ {
				layout := codec.NewLayout([]genesis.Tensor{{Shape: []int{parameterCount}, Kind: kind}}, stripeCount)
				if size := roundPrefixBytes + update.NewGeometry(layout).GetFrameSize(0); size > maxMessageBytes {
					t.Errorf("%d parameters in %d stripes give messages of %d bytes, expected at most %d", parameterCount, stripeCount, size, maxMessageBytes)
				}
			}
		}
	}
}

func TestChunkCountsOnlyWithAllItsSegments(t *testing.T) {
	f := newFixture(t, memoryfs.New(), 1, 50_000_000)
	for _, frame := range f.payload.Frames[1:] {
		f.require(f.receive(frame))
	}
	if stored := f.ListStored()[f.payload.ID]; f.SegmentsPerChunk != 2 || stored != f.GetAllChunks()&^1 {
		t.Errorf("with %d segments per chunk and without segment 0 the stored chunks are %#x", f.SegmentsPerChunk, stored)
	}
	f.require(f.receive(f.payload.Frames[0]))
	for stripe, expected := range f.pieces {
		if actual, err := f.readPiece(stripe, 0, len(expected)); !bytes.Equal(actual, expected) {
			t.Errorf("piece %d differs, and the error is %v", stripe, err)
		}
	}
}

func TestOwnPayloadSurvivesAPowerLoss(t *testing.T) {
	// The frames of the small payload share one write, and those of the large one do not.
	for _, parameterCount := range []int{10_000, 3_000_000} {
		f := newFixture(t, memoryfs.New(), 1, parameterCount)
		f.require(f.StorePayload(f.payload))
		if stored := newFixture(t, f.disk.CrashClone(nil), 1, parameterCount).ListStored()[f.payload.ID]; stored != f.GetAllChunks() {
			t.Errorf("%d parameters: the stored chunks are %b, expected %b", parameterCount, stored, f.GetAllChunks())
		}
	}
}

// Otherwise a lab could copy the digest of another lab's header, and have the table reject that update as a duplicate.
func TestPiecesWithoutTheValueDigestOfTheirHeaderAreMalformed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, memoryfs.New(), 1, 10_000)
		f.require(f.receive(f.payload.Frames...))
		f.payload.ValueDigest[0]++
		verdicts := f.runAudit().Verdicts
		isNotMalformed := func(verdict audit.Verdict) bool {
			return verdict.Refusal == nil || verdict.Refusal.Reason != audit.ReasonMalformed
		}
		if len(verdicts) != stripeCount || slices.ContainsFunc(verdicts, isNotMalformed) {
			t.Errorf("the verdicts are %+v, expected each piece to be malformed", verdicts)
		}
	})
}
