package api

import (
	"strings"
	"time"
)

// The limits of the server. docs/internals/operations.md lists them.
const (
	maxHeaderBytes   = 16 << 10
	maxProposalBytes = 4 << 20
	maxLossBytes     = 4 << 10
	maxWait          = 10 * time.Minute
	// headerTimeout also bounds the whole of a request without the token.
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	// inspectionTimeout lets the status and the page answer while the node's event loop or disk is blocked.
	inspectionTimeout = time.Second
	// defaultStallTimeout bounds one read from or write to a client.
	defaultStallTimeout = 30 * time.Second

	// The server holds at most maxIdleConnections + maxRequests connections, and one temporary file per request.
	maxIdleConnections = 128
	maxRequests        = 64
	// minIdleTime protects a new connection until its goroutine has run.
	minIdleTime = 50 * time.Millisecond

	// A transfer loses its slot to a waiting request if progressBytes take longer than maxContendedStallTime.
	progressBytes         = 128 << 10
	maxContendedStallTime = 500 * time.Millisecond
	// maxContendedIdleTime is the same for maxRequests. It leaves a request the time to get a slot of its own pool.
	maxContendedIdleTime = 3 * maxContendedStallTime

	// A client's kernel reopens a full receive window in steps. Those grow with its buffer, which holds at most the bytes
	// sent so far. So a response gets the time of 1/windowStepDivisor of those bytes, within these bounds.
	minWindowStepBytes = 512 << 10
	windowStepDivisor  = 8
	maxWindowStepBytes = 2 << 20

	// minSpoolBytes is the least budget of the temporary files of uploads.
	minSpoolBytes = 256 << 20

	maxConcurrentUploads = 2
	requestBurst         = 50
)

// slotPools holds one pool per resource, so that no class of requests delays another.
type slotPools struct {
	// requests has a slot for every authorized request. When it is full, even one that waits for the node is aborted.
	requests *slotPool
	// uploads bounds the memory of updates being encoded.
	uploads *slotPool
	spools  *spoolBudget
	// currentModels and earlierModels bound the CPU time and disk reads of model downloads.
	currentModels, earlierModels *slotPool
	// documents bounds reads of the archive, and the memory and CPU of JSON responses.
	documents *slotPool
	// These requests run on the node's event loop, or call its peers.
	explanations, overviews, proposals *slotPool
}

func newSlotPools() slotPools {
	requests := newSlotPool(maxRequests, 0)
	requests.getStallTime, requests.maxStallTime = (*exchange).getIdleTime, maxContendedIdleTime
	requests.selectAborted = (*slotPool).selectFromLargestClass
	return slotPools{
		requests:      requests,
		uploads:       newSlotPool(maxConcurrentUploads, 0),
		spools:        &spoolBudget{byteCounts: map[*exchange]int64{}},
		currentModels: newSlotPool(4, 0),
		earlierModels: newSlotPool(2, 0),
		documents:     newSlotPool(4, 0),
		explanations:  newSlotPool(4, 100),
		overviews:     newSlotPool(2, 20),
		proposals:     newSlotPool(2, 20),
	}
}

// selectPool returns the pool in which the handler of a route starts, or nil.
func (p slotPools) selectPool(pattern string) *slotPool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(pattern, prefix) }
	switch {
	case hasPrefix("GET /v1/status"), hasPrefix("PUT /v1/rounds/"), hasPrefix("GET /v1/models/"), hasPrefix("GET /v1/checkpoints/"):
		return nil // The request is small, or its handler selects the pool.
	case hasPrefix("PUT /v1/pins/"):
		return p.earlierModels
	case strings.HasSuffix(pattern, "/explanation"):
		return p.explanations
	case hasPrefix("GET /page/overview"):
		return p.overviews
	case hasPrefix("POST "), hasPrefix("PUT "):
		return p.proposals
	}
	return p.documents
}
