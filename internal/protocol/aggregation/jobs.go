package aggregation

import (
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// Model identifies the model after a round.
type Model struct {
	Round uint64
	// Hash is the model hash of Fragments.
	Hash      signing.Hash
	Fragments genesis.FragmentHashes
}

// NewModel returns the model after round whose fragments have the given hashes.
func NewModel(round uint64, fragments genesis.FragmentHashes) Model {
	return Model{Round: round, Hash: fragments.ModelHash(), Fragments: fragments}
}

// GetCheckpoint returns the blob of one fragment of m.
func (m Model) GetCheckpoint(fragmentIndex int) Blob {
	return Blob{Kind: BlobCheckpoint, Index: uint8(fragmentIndex), Round: m.Round, Root: m.Fragments.Get(fragmentIndex)}
}

// Jobs is the work for the executor, which keeps in memory the node's model and every blob that was computed or
// downloaded and not yet released. The executor must take the Jobs of a Ready before the Machine gets its next input.
type Jobs struct {
	// Releases are the blobs to drop from memory.
	Releases []Blob
	// Finalized says that the result of the last Step or Load is certified, and so becomes the node's model. Its round
	// is earlier than the previous one while the node replaces a wrong model.
	Finalized   *Model
	Computation *Computation
	Fetches     []Fetch
	Step        *Step
	Load        *Load
	Retrievals  []Retrieval
}

// Computation aggregates the pieces that Table accepts into parts. Each goes to Machine.HandlePart as soon as it is in memory.
type Computation struct {
	Config *genesis.Config
	Round  uint64
	Table  certificate.Table
	// Standings are those of the previous round.
	Standings certificate.Standings
	// Indexes lists the parts in the order in which to compute them.
	Indexes []int
}

// Fetch calls Peer for one chunk of a blob and verifies it. Its result goes to Machine.HandleFetch.
type Fetch struct {
	Peer  genesis.Participant
	Blob  Blob
	Chunk int
	// Timeout ends the call.
	Timeout time.Duration

	download    *download
	requestedAt time.Duration
}

// Step stores the aggregate of Round durably and applies it to that round's fragment of the node's model, which is that
// of the previous round. Its result goes to Machine.HandleModel.
type Step struct {
	Round uint64
	// Parts of a certified round may still be downloading. The executor then applies them as their chunks arrive, and
	// fails if one is released before it is complete.
	Parts []Blob
	// Table is the decided table. It is nil unless the node has the round open.
	Table certificate.Table
	// Deferred, if set, is the certified result. The executor then only stores the aggregate, and applies it when it next
	// reads the fragment.
	Deferred genesis.FragmentHashes
}

// IsStepDeferred reports whether a node that knows the certificate of certifiedRound leaves the fragment of round on its disk.
// Reading and writing it would take several times as long as the download of the aggregate.
func IsStepDeferred(config *genesis.Config, round, certifiedRound uint64) bool {
	return config.Settings.GetFragmentCount() > 1 && round < certifiedRound
}

// Load makes Source, which may be of an earlier round, the durable model of Round. It first stores the downloaded fragments
// of Source durably, and fails with a *MissingFragmentsError if it lacks others. Its result goes to Machine.HandleModel.
type Load struct {
	Round  uint64
	Source Model
}

// MissingFragmentsError is the failure of a Load that has left the node's model as it was.
type MissingFragmentsError struct {
	// Indexes are those of the fragments of Load.Source that are neither stored nor downloaded.
	Indexes []int
	// Damaged are complete downloads of those fragments whose bytes have changed on the disk.
	Damaged []Blob
	// Resumed are downloads of those fragments that an earlier process has left, and that are now in the executor's memory.
	Resumed []ResumedDownload
}

// ResumedDownload is a blob of which the executor has some chunks.
type ResumedDownload struct {
	Blob   Blob
	Chunks []int
}

func (e *MissingFragmentsError) Error() string {
	return fmt.Sprintf("fragments %v of the checkpoint are not stored", e.Indexes)
}

// Retrieval is the outcome of Machine.Retrieve.
type Retrieval struct {
	Target Blob
	// Blobs holds the fragment's checkpoint or the parts of the aggregate. It is empty if no peer supplied them.
	Blobs []Blob
}

// JobHandler is the part of a Machine that the executor calls.
type JobHandler interface {
	HandlePart(now time.Duration, job *Computation, index int, root signing.Hash, err error)
	HandleFetch(now time.Duration, job Fetch, roots []signing.Hash, err error)
	HandleModel(now time.Duration, fragments genesis.FragmentHashes, standings certificate.Optional[certificate.Standings], err error)
	Retrieve(now time.Duration, target Blob)
}
