package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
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

// modelExecutor executes the model jobs on hashes. A part's root is a hash of the accepted updates, and a model's hash
// one of the previous model and the aggregate, so nodes agree exactly if they compute from the same inputs.
type modelExecutor struct {
	*node
	// current is the certified model in memory, or nil.
	current *aggregation.Model
	// receivedChunks holds the chunks of each blob in memory.
	receivedChunks map[aggregation.Blob]lattice.Set[int]
}

// newModelExecutor restores the newest certified model that the disk can rebuild.
func newModelExecutor(n *node) *modelExecutor {
	e := &modelExecutor{node: n, receivedChunks: map[aggregation.Blob]lattice.Set[int]{}}
	for round := range n.storage.head.CertifiedRound + 1 {
		hash := n.disk.checkpoints[round]
		if parts := n.disk.aggregates[round]; parts != nil && e.current != nil && e.current.Round+1 == round {
			hash = e.applyAggregate(parts)
		}
		if certified, _ := (modelHistory{n.storage}).GetModel(round); hash == certified.ModelHash {
			e.current = &aggregation.Model{Round: round, Hash: hash}
		}
	}
	return e
}

// modelHistory implements aggregation.History.
type modelHistory struct{ *storage }

func (h modelHistory) GetModel(round uint64) (certificate.ModelStatement, error) {
	if round == 0 {
		return certificate.ModelStatement{ModelHash: h.genesis.Model.InitialHash}, nil
	}
	certified, err := h.storage.GetModel(round)
	return certified.Statement, err
}

func (h modelHistory) GetBlobSize(blob aggregation.Blob) int64 {
	key := aggregation.Blob{Kind: blob.Kind, Index: blob.Index, Round: blob.Round}
	if h.blobSizes[key] == 0 {
		h.blobSizes[key] = modelstore.GetLayout(h.GetConfig(blob.Round), blob).Size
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

func (e *modelExecutor) hasBlob(blob aggregation.Blob) bool {
	isInMemory := e.receivedChunks[blob] != nil && e.receivedChunks[blob].Count() == e.countChunks(blob)
	isCheckpoint := blob.Kind == aggregation.BlobCheckpoint && e.disk.checkpoints[blob.Round] == blob.Root
	return isCheckpoint || slices.Contains(e.disk.aggregates[blob.Round], blob) || isInMemory
}

func (e *modelExecutor) applyAggregate(parts []aggregation.Blob) signing.Hash {
	return signing.Sum(append(aggregation.EncodeManifest(parts), e.current.Hash[:]...))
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
		delete(e.receivedChunks, blob)
	}
}

func (e *modelExecutor) finalizeModel(model *aggregation.Model) {
	if e.current = model; model.Round%aggregation.CheckpointInterval != 0 || e.writeError != nil {
		return
	}
	e.disk.checkpoints[model.Round] = model.Hash
	e.host.WriteDisk(e.getBlobSize(aggregation.Blob{Kind: aggregation.BlobCheckpoint, Round: model.Round}))
	oldest := aggregation.GetOldestServedCheckpoint(model.Round)
	maps.DeleteFunc(e.disk.checkpoints, func(round uint64, _ signing.Hash) bool { return round > 0 && round < oldest })
	maps.DeleteFunc(e.disk.aggregates, func(round uint64, _ []aggregation.Blob) bool { return round <= oldest })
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
		e.host.After(e.computeOnAllCores(getWorkTime(byteCounts[position], aggregateBytesPerSecond)), func() {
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
			e.lastTransferTimes[e.id] = e.Now()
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

func (e *modelExecutor) stepModel(step *aggregation.Step) {
	isMissing := func(part aggregation.Blob) bool { return !e.hasBlob(part) }
	if e.current == nil || e.current.Round+1 != step.Round || slices.ContainsFunc(step.Parts, isMissing) {
		e.fail("data plane: node %d applies the aggregate of round %d without all its parts and its base model", e.id, step.Round)
		return
	}
	hash, err := e.applyAggregate(step.Parts), e.writeError
	if e.current = nil; err == nil {
		e.disk.aggregates[step.Round] = step.Parts
	}
	writeTime := e.host.WriteDisk(len(step.Parts) * e.getBlobSize(step.Parts[0]))
	stepTime := e.computeOnAllCores(getWorkTime(e.genesis.Model.ParameterCount(), stepParametersPerSecond))
	e.host.After(max(writeTime, stepTime), func() {
		e.replica.GetModels().HandleModel(e.Now(), hash, certificate.Optional[certificate.Standings]{}, err)
	})
}

func (e *modelExecutor) loadCheckpoint(load *aggregation.Load) {
	var delay time.Duration
	err := e.writeError
	if !e.hasBlob(load.Checkpoint) {
		err = errNotStored
	}
	if err == nil {
		e.disk.checkpoints[load.Round], delay = load.Checkpoint.Root, e.host.WriteDisk(e.getBlobSize(load.Checkpoint))
	}
	e.host.After(delay, func() {
		e.replica.GetModels().HandleModel(e.Now(), load.Checkpoint.Root, certificate.Optional[certificate.Standings]{}, err)
	})
}
