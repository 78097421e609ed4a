package modelstore

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// The benchmarks time the two jobs between a round's table and its model signature at the target size, with files in TMPDIR.
const (
	targetLabCount       = 600
	targetStripeCount    = 64
	stripeParameterCount = 40_000_000 / targetStripeCount
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newTargetStore is newBenchmarkStore for stripes of the target size.
func newTargetStore(b *testing.B, labCount, stripeCount int) (*Store, *aggregation.Computation, []float32) {
	return newBenchmarkStore(b, b.TempDir(), labCount, 4, func(file *genesis.File) {
		file.Model.Tensors[0].Shape, file.Settings.Stripes = []int{stripeCount * stripeParameterCount}, stripeCount
	})
}

// newBenchmarkStore returns a Store with the sealed updates of job, and weights for its fragment.
func newBenchmarkStore(b testing.TB, directory string, labCount, fullNodeCount int, edit func(*genesis.File)) (s *Store, job *aggregation.Computation, weights []float32) {
	config := testnetwork.New(labCount, fullNodeCount, edit).Config
	disk, layout, random := must(store.NewOSFS(directory)), availability.GetCodecLayout(config, 1), rand.New(rand.NewPCG(1, 1))
	weights = make([]float32, layout.GetParameterCount())
	for index := range weights {
		weights[index] = float32(1e-3 * random.NormFloat64())
	}
	chunks := chunkstore.New(chunkstore.Options{FS: disk, Directory: "payloads", Notify: func() {}})
	round := must(chunks.OpenRound(update.Format{Geometry: update.NewGeometry(layout), Round: 1}, nil))
	job = &aggregation.Computation{Config: config, Round: 1}
	pieces := must(layout.Encode(weights))
	for participant := range genesis.Participant(labCount) {
		for stripe, piece := range pieces {
			end := len(piece) - layout.GetTrailerBytes()
			pieces[stripe] = slices.Concat(piece[layout.GroupBytes():end], piece[:layout.GroupBytes()], piece[end:])
		}
		sealed := must(round.Seal(participant, update.SealKey{1}, pieces))
		must(sealed, round.StorePayload(sealed))
		round.Execute(&dispersal.Jobs{Keys: []dispersal.Key{{ID: sealed.ID, Reveal: sealed.Reveal}}})
		job.Table = append(job.Table, certificate.Value{Kind: certificate.Accept, PayloadHash: sealed.PayloadHash})
	}
	s, _, err := Open(Options{FS: disk, Chain: must(chain.Open(disk, config)), Pieces: chunks, Logger: slog.Default()})
	b.Cleanup(must(s, err).Close)
	return s, job, weights
}

// BenchmarkComputePrimaryStripes aggregates the 4 stripes that one of 600 full nodes holds.
func BenchmarkComputePrimaryStripes(b *testing.B) {
	s, job, _ := newTargetStore(b, targetLabCount, 4)
	b.SetBytes(int64(targetLabCount * availability.GetCodecLayout(job.Config, 1).GetUpdateSize()))
	job.Indexes = []int{0, 1, 2, 3}
	for b.Loop() {
		runComputation(s, job)
	}
}

func runComputation(s *Store, job *aggregation.Computation) {
	inputs := make(chan func(time.Duration, aggregation.JobHandler), len(job.Indexes))
	s.options.Post = func(input func(time.Duration, aggregation.JobHandler)) { inputs <- input }
	s.startComputation(job)
	for range job.Indexes {
		(<-inputs)(0, partChecker{})
	}
}

func computeParts(s *Store, job *aggregation.Computation) (parts []*blob.Buffer) {
	for index := range aggregation.GetPartCount(job.Config) {
		parts = append(parts, must(s.computePart(job, aggregation.Blob{Kind: aggregation.BlobPart, Index: uint8(index), Round: job.Round})))
	}
	return parts
}

// partChecker panics if a part has failed.
type partChecker struct{ aggregation.JobHandler }

func (partChecker) HandlePart(_ time.Duration, _ *aggregation.Computation, _ int, root signing.Hash, err error) {
	must(root, err)
}

// BenchmarkStepModel applies an aggregate, hashes the model and makes the aggregate durable.
func BenchmarkStepModel(b *testing.B) {
	s, job, weights := newTargetStore(b, 4, targetStripeCount)
	parts := computeParts(s, job)
	// The copy has no untouched pages, whose faults only round 1 would pay.
	state := must(model.NewState(genesis.ProtocolVersion, job.Config.Model.Tensors, weights)).Clone()
	s.current.put(0, state)
	hashes := genesis.NewFragmentHashes(state.GetHash())
	for b.Loop() {
		hashes = must(s.stepModel(aggregation.NewModel(0, hashes), &aggregation.Step{Round: 1}, parts))
	}
}
