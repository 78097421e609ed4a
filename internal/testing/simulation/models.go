package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// blobFrameBytes is about the size of a request for a blob's chunk, and of the proof in the reply.
const blobFrameBytes = 64

var errNotStored = errors.New("the blob is not stored")

// modelExecutor executes the model jobs on hashes. A part's root is a hash of the accepted updates, and a fragment's hash
// one of its previous hash and the aggregate, so nodes agree exactly if they compute from the same inputs.
type modelExecutor struct {
	*node
	// current is the certified model in memory, or nil.
	current *aggregation.Model
	// receivedChunks holds the chunks of each blob in memory.
	receivedChunks map[aggregation.Blob]lattice.Set[int]
	// pendingSwapCount is the number of finalized fragments that are not yet replaced in memory by the next.
	pendingSwapCount int
	// deferredCounts holds, by fragment, the number of aggregates that its file lacks.
	deferredCounts [genesis.MaxFragmentCount]int
	// step is nil unless a Step waits for those or for chunks.
	step *runningStep
}

// newModelExecutor restores the newest certified model that the disk can rebuild.
func newModelExecutor(n *node) *modelExecutor {
	e := &modelExecutor{node: n, receivedChunks: map[aggregation.Blob]lattice.Set[int]{}}
	for round := range n.storage.head.CertifiedRound + 1 {
		fragments := n.disk.checkpoints[round]
		if parts := n.disk.aggregates[round]; parts != nil && e.current != nil && e.current.Round+1 == round {
			fragments = e.applyAggregate(parts)
		}
		if certified, _ := (modelHistory{n.storage}).GetModel(round); fragments == certified.GetFragmentHashes() {
			e.current = new(aggregation.NewModel(round, fragments))
		}
	}
	return e
}

func (e *modelExecutor) getPartialCheckpointRound() (round uint64) {
	if count := len(e.disk.partialFragments); count > 0 {
		round = e.disk.partialFragments[count-1].Round
	}
	for fragment := range e.disk.downloads {
		round = max(round, fragment.Round)
	}
	return round
}

// modelHistory implements aggregation.History.
type modelHistory struct{ *storage }

func (h modelHistory) GetModel(round uint64) (certificate.ModelStatement, error) {
	if round == 0 {
		return aggregation.GetInitialStatement(h.genesis), nil
	}
	certified, err := h.storage.GetModel(round)
	return certified.Statement, err
}

func (h modelHistory) GetBlobSize(blob aggregation.Blob) int64 {
	key := aggregation.Blob{Kind: blob.Kind, Index: blob.Index, Round: blob.Round}
	if h.blobSizes[key] == 0 {
		h.blobSizes[key] = modelstore.GetLayout(h.GetConfig(blob.Round), blob).Size
		if blob.Kind == aggregation.BlobCheckpoint && h.genesis.Settings.GetFragmentCount() > 1 {
			h.blobSizes[key] = checkpointBytesPerParameter * int64(h.genesis.Fragments()[blob.Index].ParameterCount())
		}
	}
	return h.blobSizes[key]
}

func (e *modelExecutor) getBlobSize(blob aggregation.Blob) int {
	return int(modelHistory{e.storage}.GetBlobSize(blob))
}

func (e *modelExecutor) countChunks(blob aggregation.Blob) int {
	return (e.getBlobSize(blob) + aggregation.ChunkBytes - 1) / aggregation.ChunkBytes
}

func (e *modelExecutor) allocateBlob(blob aggregation.Blob) lattice.Set[int] {
	if e.receivedChunks[blob] == nil {
		e.receivedChunks[blob] = lattice.NewSet[int](e.countChunks(blob))
	}
	return e.receivedChunks[blob]
}

func (e *modelExecutor) isComplete(blob aggregation.Blob) bool {
	return e.receivedChunks[blob] != nil && e.receivedChunks[blob].Count() == e.countChunks(blob)
}

func (e *modelExecutor) hasBlob(blob aggregation.Blob) bool {
	if blob.Kind == aggregation.BlobCheckpoint {
		return e.storesFragment(blob) || e.isComplete(blob)
	}
	return slices.Contains(e.disk.aggregates[blob.Round], blob) || e.isComplete(blob)
}

// storesFragment finds a fragment by its index and hash, because the models of different rounds share their files.
func (e *modelExecutor) storesFragment(fragment aggregation.Blob) bool {
	for _, fragments := range e.disk.checkpoints {
		if fragments.Get(int(fragment.Index)) == fragment.Root {
			return true
		}
	}
	return slices.ContainsFunc(e.disk.partialFragments, func(other aggregation.Blob) bool { return other.Root == fragment.Root })
}

func (e *modelExecutor) applyAggregate(parts []aggregation.Blob) genesis.FragmentHashes {
	index := e.genesis.FragmentIndex(parts[0].Round)
	base := e.current.Fragments.Get(index)
	return e.current.Fragments.With(index, signing.Sum(append(aggregation.EncodeManifest(parts), base[:]...)))
}

func (e *modelExecutor) execute(jobs *aggregation.Jobs) {
	if jobs.Finalized != nil {
		e.finalizeModel(jobs.Finalized)
	}
	if jobs.Computation != nil {
		e.computeParts(jobs.Computation)
	}
	for _, fetch := range jobs.Fetches {
		e.fetchChunk(fetch)
	}
	if jobs.Step != nil {
		e.stepModel(jobs.Step)
	}
	if jobs.Load != nil {
		e.loadCheckpoint(jobs.Load)
	}
	for _, blob := range jobs.Releases {
		e.abortStep(blob)
		delete(e.receivedChunks, blob)
		delete(e.disk.downloads, blob)
	}
}

// finalizeModel writes the round's fragment and reads the next one. A single fragment stays in memory, and is written only as a checkpoint.
func (e *modelExecutor) finalizeModel(model *aggregation.Model) {
	if e.current = model; e.writeError != nil {
		return
	}
	e.disk.partialFragments = nil
	clear(e.disk.downloads)
	isCheckpoint := model.Round%aggregation.GetCheckpointInterval(e.genesis) == 0
	if byteCount := e.getFragmentSize(model.Round); model.Fragments.Len() > 1 {
		var readTime time.Duration
		if e.deferredCounts[e.genesis.FragmentIndex(model.Round)] > 0 {
			byteCount = 0
		}
		for offset := range uint64(model.Fragments.Len()) {
			if round := model.Round + offset; isCheckpoint && e.deferredCounts[e.genesis.FragmentIndex(round)] > 0 {
				byteCount, readTime = byteCount+e.getFragmentSize(round), readTime+2*e.readFragment(round)
			}
		}
		if !aggregation.IsStepDeferred(e.genesis, model.Round+1, e.storage.head.CertifiedRound) {
			readTime += e.readFragment(model.Round + 1)
		}
		e.pendingSwapCount++
		e.writeInSlices(byteCount, func() { e.host.After(readTime, e.finishSwap) })
	} else if isCheckpoint {
		e.writeInSlices(byteCount, func() {})
	}
	if !isCheckpoint {
		return
	}
	e.disk.checkpoints[model.Round] = model.Fragments
	oldest := aggregation.GetOldestServedCheckpoint(e.genesis, model.Round)
	maps.DeleteFunc(e.disk.checkpoints, func(round uint64, _ genesis.FragmentHashes) bool { return round > 0 && round < oldest })
	maps.DeleteFunc(e.disk.aggregates, func(round uint64, _ []aggregation.Blob) bool { return round <= oldest })
}

// getFragmentSize returns the bytes of the checkpoint of the fragment that round carries.
func (e *modelExecutor) getFragmentSize(round uint64) int {
	return e.getBlobSize(aggregation.Blob{Kind: aggregation.BlobCheckpoint, Index: uint8(e.genesis.FragmentIndex(round)), Round: e.storage.head.CertifiedRound})
}

// readFragment returns the time to read the fragment that round carries, and to apply its deferred aggregates.
func (e *modelExecutor) readFragment(round uint64) time.Duration {
	size, deferredCount := e.getFragmentSize(round), machine.Take(&e.deferredCounts[e.genesis.FragmentIndex(round)])
	return getWorkTime(size, diskBytesPerSecond) + getWorkTime(deferredCount*size/checkpointBytesPerParameter, coreCount*stepParametersPerSecond)
}

func (e *modelExecutor) finishSwap() {
	e.pendingSwapCount--
	e.advanceStep()
}

// writeInSlices calls finish once byteCount bytes are durable. Other writes wait for at most one slice of them.
func (e *modelExecutor) writeInSlices(byteCount int, finish func()) {
	switch {
	case byteCount == 0:
		e.host.After(0, finish)
	case byteCount <= diskSliceBytes:
		e.host.After(e.host.WriteDisk(byteCount), finish)
	default:
		e.host.After(e.host.WriteDisk(diskSliceBytes)-e.host.FsyncDelay, func() { e.writeInSlices(byteCount-diskSliceBytes, finish) })
	}
}

func (e *modelExecutor) computeParts(job *aggregation.Computation) {
	var accepted signing.Message
	byteCounts := make([]int, len(job.Indexes))
	for _, participant := range job.Table.Accepted() {
		id := update.ID{Participant: participant, PayloadHash: job.Table[participant].PayloadHash}
		accepted = accepted.Hash(id.PayloadHash)
		for position, stripe := range job.Indexes {
			byteCounts[position] += e.chunks.requirePiece(id, stripe)
		}
	}
	if e.attacks != nil && e.attacks.StartAttack(job.Round, "wrong_model") != nil {
		accepted = append(accepted, 0)
	}
	digest := accepted.Digest()
	for position, index := range job.Indexes {
		root := signing.Sum(fmt.Append(digest[:], job.Round, index))
		part := aggregation.Blob{Kind: aggregation.BlobPart, Index: uint8(index), Round: job.Round, Root: root}
		e.host.After(e.computeOnAllCores(getWorkTime(byteCounts[position], aggregateBytesPerSecond[job.Config.Settings.UpdateBits])), func() {
			for chunk := range e.countChunks(part) {
				e.allocateBlob(part).Add(chunk)
			}
			e.replica.GetModels().HandlePart(e.Now(), job, index, root, nil)
		})
	}
}

func (e *modelExecutor) computeOnAllCores(work time.Duration) (delay time.Duration) {
	for range coreCount {
		delay = max(delay, e.host.Compute(work/coreCount))
	}
	return delay
}

func (e *modelExecutor) fetchChunk(fetch aggregation.Fetch) {
	received := e.allocateBlob(fetch.Blob)
	request := simnet.Packet{Channel: machine.ChannelBlob, Value: fetch, ValueBytes: blobFrameBytes}
	e.host.Call(fetch.Peer, request, fetch.Timeout, func(response simnet.Packet, err error) {
		if err == nil {
			received.Add(fetch.Chunk)
			if fetch.Blob.Kind == aggregation.BlobCheckpoint && (fetch.Chunk+1)%aggregation.DownloadSyncChunks == 0 && e.receivedChunks[fetch.Blob] != nil {
				e.disk.downloads[fetch.Blob] = slices.Clone(received)
				e.host.WriteDisk(aggregation.DownloadSyncChunks * aggregation.ChunkBytes)
			}
			e.lastTransferTimes[e.id] = e.Now()
			e.advanceStep()
		}
		roots, _ := response.Value.([]signing.Hash)
		e.replica.GetModels().HandleFetch(e.Now(), fetch, roots, err)
	})
}

func (e *modelExecutor) serveFetch(fetch aggregation.Fetch) (simnet.Packet, error) {
	blob := fetch.Blob
	// A wrong chunk fails its proof, which costs the caller the same as a refusal.
	if e.attacks != nil && e.attacks.IsLyingToJoiners() {
		return simnet.Packet{}, errNotStored
	}
	if blob.Kind != aggregation.BlobManifest {
		if !e.hasBlob(blob) {
			return simnet.Packet{}, errNotStored
		}
		return simnet.Packet{ValueBytes: blobFrameBytes + min(e.getBlobSize(blob)-fetch.Chunk*aggregation.ChunkBytes, aggregation.ChunkBytes)}, nil
	}
	parts := e.disk.aggregates[blob.Round]
	if parts == nil || aggregation.ComputeAggregateRoot(e.storage.GetConfig(blob.Round), parts) != blob.Root {
		return simnet.Packet{}, errNotStored
	}
	var roots []signing.Hash
	for _, part := range parts {
		roots = append(roots, part.Root)
	}
	return simnet.Packet{Value: roots, ValueBytes: e.getBlobSize(blob)}, nil
}

func (e *modelExecutor) reportModel(fragments genesis.FragmentHashes, err error) {
	e.replica.GetModels().HandleModel(e.Now(), fragments, certificate.Optional[certificate.Standings]{}, err)
}

func (e *modelExecutor) loadCheckpoint(load *aggregation.Load) {
	if err := e.writeError; err != nil {
		e.host.After(0, func() { e.reportModel("", err) })
		return
	}
	var missing aggregation.MissingFragmentsError
	byteCount := 0 // Each new or resumed fragment is read once, which takes as long as a write.
	for index := range load.Source.Fragments.Len() {
		switch fragment := load.Source.GetCheckpoint(index); {
		case e.storesFragment(fragment) || e.current != nil && e.current.Fragments.Get(index) == fragment.Root:
		case e.isComplete(fragment):
			e.disk.partialFragments, byteCount = append(e.disk.partialFragments, fragment), byteCount+e.getBlobSize(fragment)
		default:
			missing.Indexes = append(missing.Indexes, index)
			if synced := e.disk.downloads[fragment]; synced != nil && e.receivedChunks[fragment] == nil {
				e.receivedChunks[fragment] = slices.Clone(synced)
				missing.Resumed = append(missing.Resumed, aggregation.ResumedDownload{Blob: fragment, Chunks: slices.Collect(synced.All())})
				byteCount += e.getBlobSize(fragment)
			}
		}
	}
	if missing.Indexes != nil {
		e.writeInSlices(byteCount, func() { e.reportModel("", &missing) })
		return
	}
	e.disk.checkpoints[load.Round] = load.Source.Fragments
	e.writeInSlices(byteCount, func() { e.reportModel(load.Source.Fragments, nil) })
}
