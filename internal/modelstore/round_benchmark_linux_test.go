// Under the race detector sync.Pool drops a random quarter of its items, so allocations say nothing about the product.
//go:build !race

package modelstore

import (
	"context"
	"crypto/sha256"
	"flag"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/update"
)

var fragmentParameters = flag.Int("fragment-parameters", 1<<25, "the size of the fragment of BenchmarkFragmentRound; 1e9 needs 18 GB in TMPDIR")

// fragmentRound is round 1 of a full node among 16, with 64 labs and a model of 8 fragments, of which the round touches one.
type fragmentRound struct {
	store *Store
	// directory is the root of the store's files.
	directory string
	job       *aggregation.Computation
	// parts is the aggregate. The node computes those in job.Indexes.
	parts []*blob.Buffer
	base  aggregation.Model
	// measure runs each phase.
	measure func(phase string, run func())
}

func newFragmentRound(tb testing.TB, parameterCount int) *fragmentRound {
	const fragmentCount, rowCount = 8, 1000
	r := &fragmentRound{directory: tb.TempDir()}
	var weights []float32
	r.store, r.job, weights = newBenchmarkStore(tb, r.directory, 64, 16, func(file *genesis.File) {
		file.Model.Tensors[0].Shape = []int{fragmentCount * rowCount, parameterCount / rowCount}
		file.Settings.FragmentCount, file.Settings.UpdateBits, file.Settings.ResultBits = fragmentCount, 1, 2
	})
	config, s := r.job.Config, r.store
	r.job.Indexes = availability.NewLayout(config).SortByRank(availability.NewLayout(config).GetPrimaryStripes(0), 0)
	r.parts = computeParts(s, r.job)
	// The copy has no untouched pages. A hash would map those to the zero page, and replacing that interrupts all cores.
	state := must(model.NewState(genesis.ProtocolVersion, config.Fragment(1).Tensors, weights)).Clone()
	r.base = aggregation.NewModel(0, config.InitialFragmentHashes().With(1, state.GetHash()))
	s.putResult(1, state)
	must(s.writeCurrentFragment(r.base.GetCheckpoint(1), fileID{Checkpoint, 0, 1}))
	return r
}

// run takes the fragment from a file that is not in the page cache, and replaces that file with the result.
func (r *fragmentRound) run() {
	s, id := r.store, fileID{Checkpoint, 0, 1}
	file := must(os.Open(filepath.Join(r.directory, id.String())))
	must(0, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	file.Close()
	s.current.take()
	r.measure("read", func() { must(0, s.holdFragment(s.ctx, r.base.GetCheckpoint(1), verifyAll)) })
	must(0, s.removeFiles(id))
	r.measure("stripes", func() { runComputation(s, r.job) })
	r.measure("step", func() {
		r.base = aggregation.NewModel(0, must(s.stepModel(r.base, &aggregation.Step{Round: 1}, r.parts)))
	})
	r.measure("write", func() { must(s.writeCurrentFragment(r.base.GetCheckpoint(1), id)) })
}

// BenchmarkFragmentRound reports the median seconds of each phase, and the CPU seconds. The decision precedes "step", and "stripes" too
// unless the node has guessed the table. "step" includes the hash and the aggregate's write.
func BenchmarkFragmentRound(b *testing.B) {
	r, samples := newFragmentRound(b, *fragmentParameters), map[string][]float64{}
	defer debug.SetGCPercent(debug.SetGCPercent(GetGCPercent(r.job.Config)))
	debug.FreeOSMemory()
	var maxBytes uint64
	r.measure = func(phase string, run func()) {
		startTime, startCPU := time.Now(), getCPUSeconds()
		pprof.Do(b.Context(), pprof.Labels("phase", phase), func(context.Context) { run() })
		samples[phase+"-s"] = append(samples[phase+"-s"], time.Since(startTime).Seconds())
		samples[phase+"-cpu-s"] = append(samples[phase+"-cpu-s"], getCPUSeconds()-startCPU)
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		maxBytes = max(maxBytes, stats.Sys-stats.HeapReleased)
	}
	for b.Loop() {
		r.run()
	}
	for unit, values := range samples {
		b.Logf("%s: %.2f", unit, values)
		b.ReportMetric(slices.Sorted(slices.Values(values))[len(values)/2], unit)
	}
	ownShare := float64(len(r.job.Indexes)) / float64(len(r.parts))
	pieceBytes := ownShare * float64(len(r.job.Table)) * float64(availability.GetCodecLayout(r.job.Config, 1).GetUpdateSize())
	reportRooflines(b, r.store.fragmentBuffer, int(pieceBytes))
	b.ReportMetric(ownShare, "own-stripe-share")
	b.ReportMetric(float64(maxBytes)/float64(r.job.Config.Model.ParameterCount()), "memory-B/parameter")
}

// reportRooflines times the work that each phase cannot avoid, and destroys fragment:
//
//	hash    SHA-256 of as many cached bytes as fragment has
//	memory  a read and a write of fragment
//	pieces  one copy of pieceBytes into the cache, with their CRC-32 and decryption, but no arithmetic
func reportRooflines(b *testing.B, fragment []byte, pieceBytes int) {
	const chunkBytes = 64 << 10
	reportRoofline := func(unit string, byteCount int, run func(chunk, buffer []byte)) {
		workerCount, startTime := runtime.GOMAXPROCS(0), time.Now()
		parallel.ForEach(workerCount, func(worker int) {
			buffer := make([]byte, chunkBytes)
			for index := worker; index < byteCount/chunkBytes; index += workerCount {
				run(fragment[index*chunkBytes:][:chunkBytes], buffer)
			}
		})
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
	cipher := update.NewCipher(update.Origin{}, update.SealKey{})
	reportRoofline("hash-roofline-s", len(fragment), func(_, buffer []byte) { sha256.Sum256(buffer) })
	reportRoofline("memory-roofline-s", len(fragment), func(chunk, _ []byte) { copy(chunk, chunk[64:]) })
	reportRoofline("pieces-roofline-s", pieceBytes, func(chunk, buffer []byte) {
		copy(buffer, chunk)
		crc32.ChecksumIEEE(buffer)
		cipher.XORKeyStream(buffer, buffer, 0, 0)
	})
}

func getCPUSeconds() float64 {
	var usage unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// The live heap at the start of a phase and all that the phase allocates bound its peak.
func TestRoundNeedsTwoBytesOfMemoryPerParameter(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // Each core has buffers that do not shrink with the model.
	r := newFragmentRound(t, 8_000_000)
	r.measure = func(phase string, run func()) {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		run()
		runtime.ReadMemStats(&after)
		if peak, limit := before.HeapAlloc+after.TotalAlloc-before.TotalAlloc, 2*uint64(r.job.Config.Model.ParameterCount()); peak > limit {
			t.Errorf("the phase %q may use %d bytes, expected at most %d", phase, peak, limit)
		}
	}
	r.run()
}
