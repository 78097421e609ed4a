package aggregation

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// Model identifies the model after a round.
type Model struct {
	Round uint64
	Hash  signing.Hash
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

// Step stores the aggregate of Round durably and applies it to the node's model, which is that of the previous round.
// Its result goes to Machine.HandleModel.
type Step struct {
	Round uint64
	Parts []Blob
	// Table is the decided table. It is nil if the round is certified.
	Table certificate.Table
}

// Load makes Checkpoint, which may be of an earlier round, the durable model of Round. It fails if Checkpoint was not
// downloaded and the node does not store it. Its result goes to Machine.HandleModel.
type Load struct {
	Round      uint64
	Checkpoint Blob
}

// Retrieval is the outcome of Machine.Retrieve.
type Retrieval struct {
	Target Blob
	// Blobs holds the checkpoint or the parts of the aggregate. It is empty if no peer supplied them.
	Blobs []Blob
}

// JobHandler is the part of a Machine that the executor calls.
type JobHandler interface {
	HandlePart(now time.Duration, job *Computation, index int, root signing.Hash, err error)
	HandleFetch(now time.Duration, job Fetch, roots []signing.Hash, err error)
	HandleModel(now time.Duration, hash signing.Hash, standings certificate.Optional[certificate.Standings], err error)
	Retrieve(now time.Duration, target Blob)
}
