package payload

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// ErrClosed reports that the round was closed.
var ErrClosed = errors.New("payload: round is closed")

// Auditor judges the pieces of one round. *audit.Round implements it.
type Auditor interface {
	AddHeader(certificate.Header) []audit.Verdict
	AddPiece(now time.Time, header certificate.Header, stripe int, piece []byte) []audit.Verdict
	MarkUnavailable(certificate.Header) []audit.Verdict
	Poll(now time.Time) []audit.Verdict
	Flush() []audit.Verdict
}

// RoundOptions configures a Round.
type RoundOptions struct {
	Config *genesis.Config
	Round  uint64
	// Audit is required on a full node. A light node leaves it unset.
	Audit Auditor
	// Notify tells the caller to call Poll. It must not block or call the Round.
	Notify func()
}

// Verdict is the outcome of auditing pieces of one update. An update can have several: a takeover
// endorses or refuses further stripes, and an endorsement may follow a refusal as unavailable.
type Verdict struct {
	Header certificate.Header
	// Stripes are the stripes to endorse. Their pieces are durable.
	Stripes availability.StripeSet
	// Refusal is nil for an endorsement.
	Refusal *audit.Refusal
}

// Progress is what consensus knows about each participant's update. *consensus.Round implements it.
type Progress interface {
	// IsResolved reports whether the update needs no further verdict.
	IsResolved(genesis.Participant) bool
	// IsJudgedByHalf reports whether half of the full nodes have endorsed or refused the update.
	IsJudgedByHalf(genesis.Participant) bool
	// EndorsedStripes returns the stripes that each creator endorsed. It is called once per takeover step.
	EndorsedStripes(genesis.Participant) []availability.StripeSet
}

// Output is what a Round produced since the previous Poll.
type Output struct {
	Verdicts []Verdict
	// Attestation, if not nil, is to be signed and gossiped as a note. It includes all earlier ones.
	Attestation []byte
	// Err is the first disk failure. After it the round produces no verdict.
	Err error
}

// update is the local state of one payload. Its fields require Round.mutex.
type update struct {
	key updateKey
	// header is nil if the payload is known only from the chunk file or the decision table.
	header *certificate.Header
	// locations is indexed by chunk. An entry is immutable once the chunk is stored.
	locations []chunkLocation

	stored   chunkSet
	needed   chunkSet
	inFlight chunkSet // requested from a peer that is not overdue
	writing  chunkSet // verified and being written
	relayed  chunkSet // needed only for neighbours
	isQueued bool     // in Round.downloads

	heldStripes    availability.StripeSet // to audit and endorse
	auditedStripes availability.StripeSet // passed to the audit queue
	isRefused      bool                   // the audit refused it
	isUnavailable  bool
	isAuditSkipped bool // the audit no longer waits for it
	isResolved     bool
	isAccepted     bool

	// starvedFor is the time without a chunk or a reliable source, while the link was idle.
	// sourcelessFor also counts part of the time that it was busy.
	starvedFor, sourcelessFor time.Duration
	// hasShortfall is true once half of the full nodes gave a verdict that did not resolve the update.
	// shortfallFor is the idle time since then, or since the last takeover step.
	hasShortfall  bool
	shortfallFor  time.Duration
	shortfallAge  time.Duration // the whole time since then
	isLagRecorded bool
	takeoverStep  int
	stepDelay     time.Duration // added to the next step
	// publication is set once this node releases the update as its own.
	publication *publication
}

func (u *update) getMissing() chunkSet { return u.needed &^ u.stored }

// Round is the data plane of one round. All methods are safe for concurrent use.
type Round struct {
	*topology
	service  *Service
	options  RoundOptions
	number   uint64
	self     genesis.Participant
	timeouts timeouts
	file     *chunkFile
	// startDepths holds the number of holders of each stripe before any takeover.
	startDepths []int

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup // started only under mutex while ctx is not cancelled
	closeOnce  sync.Once

	mutex     sync.Mutex
	updates   map[updateKey]*update
	ordered   []*update // the first update of each participant, in header order
	hasHeader []bool    // by participant
	downloads []*update // those with missing chunks, in request order
	peers     map[genesis.Participant]*peer
	// startStripes are the stripes that this node holds for every update: those within startDepths, and
	// those that it adopted.
	startStripes availability.StripeSet
	lagScores    []int // by creator
	// subscription is the union of the chunks needed of any update.
	subscription chunkSet
	// announcements holds the chunks stored since the last flush.
	announcements  map[genesis.Participant]chunkSet
	flushTimer     *time.Timer
	isFlushPending bool
	meter          linkMeter
	recovery       recovery
	publications   []*update
	aggregation    aggregation

	auditQueue       []auditTask
	auditWorkerCount int
	auditWorkerLimit int
	pieceBuffers     sync.Pool
	unsyncedVerdicts []Verdict
	isSyncing        bool
	needsProgress    bool
	progressTimer    time.Duration
	output           Output
}

// OpenRound starts the data plane of a round, with the chunks that an earlier process stored for it.
// It deletes the chunk files of earlier rounds that are not open.
func (s *Service) OpenRound(options RoundOptions) (*Round, error) {
	r := &Round{
		topology:         s.updateTopology(options.Config),
		service:          s,
		options:          options,
		number:           options.Round,
		self:             s.options.Self,
		updates:          map[updateKey]*update{},
		hasHeader:        make([]bool, len(options.Config.Members)),
		peers:            map[genesis.Participant]*peer{},
		announcements:    map[genesis.Participant]chunkSet{},
		recovery:         newRecovery(),
		auditWorkerLimit: min(runtime.GOMAXPROCS(0), maxAuditWorkers),
	}
	if limit := transport.MaxBulkMessageBytes - roundPrefixBytes - maxFrameOverheadBytes; r.geometry.chunkBytes > limit {
		return nil, fmt.Errorf("stripes = %d gives chunks of %d bytes, limit is %d; use 32 or 64 stripes",
			r.layout.Count(), r.geometry.chunkBytes, limit)
	}
	r.lagScores = make([]int, r.layout.NodeCount())
	r.timeouts = newTimeouts(r.topology)
	r.aggregation = newAggregation(r.layout)
	if err := r.openFile(); err != nil {
		return nil, fmt.Errorf("open payloads of round %d: %w", r.number, err)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rounds[r.number] != nil {
		panic(fmt.Sprintf("payload: round %d is already open", r.number))
	}
	if err := s.removeStaleFiles(r.number); err != nil {
		return nil, errors.Join(fmt.Errorf("delete payloads before round %d: %w", r.number, err), r.file.Close())
	}
	r.setStartDepths(s.startDepths)
	r.subscription = r.geometry.getChunks(r.startStripes)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.goroutines.Go(r.runTimers)
	s.rounds[r.number] = r
	for id := range s.neighbors {
		r.setNeighbor(id, true)
	}
	return r, nil
}

// Close stops the round and waits for its goroutines; it does not use the Auditor afterwards. With
// deleteChunks it discards the chunks, which is safe once the round's model is certified.
func (r *Round) Close(deleteChunks bool) (err error) {
	r.closeOnce.Do(func() {
		s := r.service
		s.mutex.Lock()
		r.mutex.Lock()
		r.cancel()
		delete(s.rounds, r.number)
		if s.topology == r.topology && r.aggregation.isStarted {
			s.startDepths, s.closedResults = r.computeNextDepths(), slices.Clone(r.aggregation.results)
		}
		r.mutex.Unlock()
		s.mutex.Unlock()

		r.goroutines.Wait()
		s.setProbes(r.number, nil)
		err = r.closeFile(deleteChunks)
	})
	return err
}

// AddHeaders starts to fetch the payloads of verified headers of this round, given in DAG order.
// Only a participant's first header is fetched: a second one is evidence and resolves both.
// A light node ignores the call.
func (r *Round) AddHeaders(headers []certificate.Header) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isFull() || r.isClosed() || len(headers) == 0 {
		return
	}
	for _, header := range headers {
		if r.hasHeader[header.Participant] {
			continue
		}
		r.hasHeader[header.Participant] = true
		u := r.getUpdate(updateKey{header.Participant, header.PayloadHash})
		u.header = &header
		r.ordered = append(r.ordered, u)
		if endorseUnseen := r.service.options.Hooks.EndorseUnseen; endorseUnseen != nil && endorseUnseen(header) {
			r.emitVerdict(Verdict{Header: header, Stripes: r.layout.Stripes()})
		}
		r.recordVerdicts(r.options.Audit.AddHeader(header))
		if !r.aggregation.isStarted {
			r.holdStripes(u, r.startStripes)
		}
		if p := r.peers[header.Participant]; p != nil && p.isSubscribed {
			r.sendControl(p, &ControlMessage{HeaderConfirmed: true})
		}
	}
	r.requestFromAllPeers()
}

// Poll returns the output since the previous call. progress is used only during the call, and must not
// call the Round. It is nil on a light node.
func (r *Round) Poll(progress Progress) Output {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.needsProgress && progress != nil && !r.isClosed() {
		r.needsProgress = false
		r.checkEndorsements(progress)
	}
	output := r.output
	r.output = Output{Err: output.Err}
	return output
}

// The functions below require r.mutex.

func (r *Round) isClosed() bool { return r.ctx.Err() != nil }

// startGoroutine runs task unless the round is closed.
func (r *Round) startGoroutine(task func()) {
	if !r.isClosed() {
		r.goroutines.Go(task)
	}
}

func (r *Round) getUpdate(key updateKey) *update {
	u := r.updates[key]
	if u == nil {
		u = &update{key: key, locations: make([]chunkLocation, r.geometry.getChunkCount())}
		r.updates[key] = u
	}
	return u
}

// reportFailure records a disk failure.
func (r *Round) reportFailure(err error) {
	if r.output.Err == nil && !r.isClosed() {
		r.output.Err = fmt.Errorf("payloads of round %d: %w", r.number, err)
		r.aggregation.wake()
		r.options.Notify()
	}
}
