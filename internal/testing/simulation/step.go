package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// runningStep applies each range of the fragment once every part has arrived up to that range.
type runningStep struct {
	*aggregation.Step
	// arriving holds the parts that were incomplete at the start.
	arriving []arrivingPart
	// work is the CPU time of the whole step and its hash, of which scheduledWork ends at endTime.
	work, scheduledWork, endTime time.Duration
	// unwrittenBytes of the aggregate have not been written as they arrived.
	unwrittenBytes int
	result         genesis.FragmentHashes
}

type arrivingPart struct {
	blob     aggregation.Blob
	received lattice.Set[int]
	// The first prefixCount of chunkCount chunks have arrived.
	prefixCount, chunkCount int
}

func (e *modelExecutor) stepModel(job *aggregation.Step) {
	isMissing := func(part aggregation.Blob) bool { return !e.hasBlob(part) }
	if e.current == nil || e.current.Round+1 != job.Round || job.Round > e.storage.head.CertifiedRound && slices.ContainsFunc(job.Parts, isMissing) {
		e.fail("data plane: node %d applies the aggregate of round %d without all its parts and its base model", e.id, job.Round)
		return
	}
	work := getWorkTime(e.getFragmentSize(job.Round)/checkpointBytesPerParameter, stepParametersPerSecond)
	if job.Deferred != "" {
		work = 1
		e.deferredCounts[e.genesis.FragmentIndex(job.Round)]++
	}
	e.step = &runningStep{Step: job, work: work, unwrittenBytes: len(job.Parts) * e.getBlobSize(job.Parts[0]), result: e.applyAggregate(job.Parts)}
	for _, part := range job.Parts {
		if isMissing(part) {
			e.step.arriving = append(e.step.arriving, arrivingPart{blob: part, received: e.allocateBlob(part), chunkCount: e.countChunks(part)})
		}
	}
	e.current = nil
	e.advanceStep()
}

func (e *modelExecutor) advanceStep() {
	step := e.step
	if step == nil || e.pendingSwapCount > 0 {
		return
	}
	possibleWork := step.work
	for index := range step.arriving {
		part := &step.arriving[index]
		for part.prefixCount < part.chunkCount && part.received.Has(part.prefixCount) {
			part.prefixCount++
		}
		possibleWork = min(possibleWork, step.work*time.Duration(part.prefixCount)/time.Duration(part.chunkCount))
	}
	if possibleWork > step.scheduledWork && possibleWork < step.work {
		byteCount := int(float64(step.unwrittenBytes) * float64(possibleWork-step.scheduledWork) / float64(step.work-step.scheduledWork))
		e.host.WriteDisk(byteCount)
		step.unwrittenBytes -= byteCount
	}
	if possibleWork > step.scheduledWork {
		step.endTime, step.scheduledWork = e.Now()+e.computeOnAllCores(possibleWork-step.scheduledWork), possibleWork
	}
	if possibleWork < step.work {
		return
	}
	err := e.writeError
	if e.step = nil; err == nil {
		e.disk.aggregates[step.Round] = step.Parts
	}
	e.writeInSlices(step.unwrittenBytes, func() {
		e.host.After(max(step.endTime-e.Now(), 0), func() { e.reportModel(step.result, err) })
	})
}

// abortStep fails the Step that still needs chunks of released.
func (e *modelExecutor) abortStep(released aggregation.Blob) {
	if e.step != nil && !e.isComplete(released) && slices.ContainsFunc(e.step.arriving, func(part arrivingPart) bool { return part.blob == released }) {
		e.step = nil
		e.host.After(0, func() { e.reportModel("", errors.New("a part was released before it was complete")) })
	}
}
