package dispersal

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// backlogUpdateCount is the number of incomplete updates from which messages are batched for longer.
	backlogUpdateCount = 32
	// idleBatchDivisor shortens the batches of a full node without a backlog.
	idleBatchDivisor = 5
	// idlePollFactor lengthens the poll interval while no timeout runs.
	idlePollFactor = 10
	// stepsPerProcessingDelay bounds the rate of steps on a saturated CPU.
	stepsPerProcessingDelay = 16
)

// Consensus is what a full node's DAG says about the updates. *consensus.Round implements it.
type Consensus interface {
	GetTimely() lattice.Bits
	GetResolved() lattice.Bits
	GetAcceptable() lattice.Bits
	SetAuditLoad(inputs lattice.Bits, latency time.Duration)
	CountApprovals(participant genesis.Participant) int
	CountRefusals(participant genesis.Participant) int
	IsContested(participant genesis.Participant) bool
	HasDeclined(creator genesis.Creator, participant genesis.Participant, stripe int) bool
	GetEnoughEndorsed(stripe int) lattice.Bits
	CountEndorsedPieces(creator genesis.Creator, stripes availability.StripeSet) int
	HasCut(creator genesis.Creator) bool
	IsLost(creator genesis.Creator) bool
	IsExcluded(creator genesis.Creator) bool
	GetLag() time.Duration
	GetGraceEnd() (at time.Duration, isClosed bool)
	GetClosingProof() []byte
}

// RoundOptions configures a Round.
type RoundOptions struct {
	Config   *genesis.Config
	Round    uint64
	Self     genesis.Participant
	Layout   *availability.Layout
	Geometry *update.Geometry
	// PeriodState is that of the round's context.
	PeriodState certificate.PeriodState
	// Tuning is optional.
	Tuning *timing.Parameters
	// AuditStripes are the stripes that the audit needs for an approval.
	AuditStripes availability.StripeSet
	// Stored holds the chunks that an earlier process stored. The Round keeps and modifies it. It may be nil.
	Stored map[update.ID]update.ChunkSet
	// Consensus is set on a full node, and VerifyClosingProof on a light node.
	Consensus          Consensus
	VerifyClosingProof func(proof []byte) error
}

// entryState says which chunks of an update a full node fetches.
//
//	State     Fetches                                     Next states
//	unknown   nothing                                     sealed: AddHeaders
//	sealed    the active stripes                          revealed: AddKey
//	revealed  also reserves and unendorsed pieces
//	excluded  nothing                                     Follows any state but accepted: AddRefusal, SetDemand
//	accepted  the demanded stripes                        Follows any state: SetDemand
type entryState uint8

const (
	stateUnknown entryState = iota
	stateSealed
	stateRevealed
	stateExcluded
	stateAccepted
)

// entry is one participant's update: that of its first header, or the accepted one.
type entry struct {
	state entryState
	id    update.ID
	// header is nil if the update is known only from a table.
	header *certificate.Header
	hasKey bool

	stored update.ChunkSet
	// segments is nil until the first request. Every segment of a pending chunk is stored, or requested and not overdue.
	segments []segmentState
	pending  update.ChunkSet
	// submitted chunks are in an Audit job, and audited ones in a completed one.
	submitted, audited update.ChunkSet
	// submittedAt is the time since which some submitted piece is unaudited.
	submittedAt machine.Deadline
	// auditedAt is when the primary pieces were audited. unendorsed holds the pieces that lack enough endorsements
	// one HolderTimeout later, and substituted those of them that this node fetches.
	auditedAt               time.Duration
	unendorsed, substituted update.ChunkSet
	// declined holds the pieces for which the node is needed because other holders have refused the update.
	declined update.ChunkSet
	delivery
}

// Round is the transfer of one round's payloads. It takes the inputs, and exchanges the messages with the neighbours.
// Each of its parts names the other parts that it uses. Its output is that of its Machine.
type Round struct {
	roundState
	// On a light node holders, reserves, downloads, deliveries and audits stay idle.
	holders    *holders
	reserves   *reserves
	downloads  *downloads
	deliveries *deliveryMonitor
	audits     *auditBatches
	publisher  *publisher
	uploads    *uploads
	advisor    *advisor
	backlogs   backlogMeter

	keys map[update.ID]bool
	// announcements holds the chunks stored since the last step.
	announcements      ChunkList
	nextStep, nextPoll machine.Deadline
}

// roundState is what all parts of a Round share.
type roundState struct {
	RoundOptions
	machine *Machine
	ready   *Ready
	timing  timing.Schedule
	// creator is -1 on a light node.
	creator  genesis.Creator
	labCount int

	entries []entry // by participant
	// order lists the participants in the order in which all nodes fetch their updates.
	order []genesis.Participant
	// linkMbit is the link rate, and groupPriorities the priority of each participant's group at that rate.
	linkMbit        float64
	groupPriorities []priority
	// peers holds the connected ones of peersByID.
	peers, fullPeers []*peer
	peersByID        []*peer
	// reportCounts holds the number of neighbours that have reported each participant as a failed holder.
	reportCounts []int

	openedAt time.Duration
	closedAt machine.Deadline
	lastStep time.Duration
	// confirmedAt is when any peer last confirmed a segment.
	confirmedAt        time.Duration
	storedSegmentCount int

	isDecided bool
	// flooders is the last argument of SetFlooders.
	flooders []genesis.Participant
}

func newRound(now time.Duration, m *Machine, options RoundOptions) *Round {
	memberCount := len(options.Config.Members)
	r := &Round{keys: map[update.ID]bool{}, nextPoll: machine.At(now + options.Tuning.Resolve().NeighborSetup())}
	r.roundState = roundState{
		RoundOptions: options, machine: m, ready: &m.ready, timing: options.Tuning.GetSchedule(options.Config, options.PeriodState), openedAt: now,
		entries: make([]entry, memberCount), peersByID: make([]*peer, memberCount),
		order: listUpdateOrder(options.Config, options.Round), lastStep: now, reportCounts: make([]int, memberCount),
	}
	state := &r.roundState
	r.holders, r.publisher, r.advisor = &holders{roundState: state}, &publisher{roundState: state}, &advisor{roundState: state}
	r.reserves = &reserves{roundState: state, holders: r.holders}
	r.downloads = &downloads{roundState: state, holders: r.holders, reserves: r.reserves}
	r.uploads = &uploads{roundState: state, holders: r.holders, publisher: r.publisher}
	r.uploads.window = sendWindow{roundState: state, publisher: r.publisher}
	if r.Stored == nil {
		r.Stored = map[update.ID]update.ChunkSet{}
	}
	r.creator, _ = r.Config.CreatorIndex(r.Self)
	r.labCount = len(r.order)
	r.deliveries = newDeliveryMonitor(state, r.holders, r.downloads)
	r.audits = &auditBatches{roundState: state, holders: r.holders, reserves: r.reserves, downloads: r.downloads, deliveries: r.deliveries}
	r.groupPriorities = make([]priority, memberCount)
	r.applyLinkRate(machine.Take(&m.measuredMbit))
	m.measurements.WindowBytes = cmp.Or(m.measurements.WindowBytes, r.getInitialWindowBytes())
	r.advisor.transferMeter.slowerNoteTimes = make([]time.Duration, len(r.Config.FullNodes))
	r.advisor.transferLead = r.advisor.computeTransferLead()
	if r.isFull() {
		r.holders.initializeHolders()
		r.downloads.initializeDownloads()
	}
	return r
}

// listUpdateOrder rotates a fixed permutation of the active members by the golden ratio in each round. If the links
// carry only a share of the updates, every lab therefore has its turn within about twice the inverse of that share.
func listUpdateOrder(config *genesis.Config, round uint64) []genesis.Participant {
	var order []genesis.Participant
	for _, index := range rand.New(rand.NewChaCha8(config.NetworkID)).Perm(len(config.Members)) {
		if config.Weight(genesis.Participant(index)) > 0 {
			order = append(order, genesis.Participant(index))
		}
	}
	_, fraction := math.Modf(float64(round) * math.Phi)
	start := int(fraction * float64(len(order)))
	return slices.Concat(order[start:], order[:start])
}

func (r *roundState) isFull() bool { return r.creator >= 0 }

// AddHeaders starts to fetch the payloads of headers, each of which is its participant's first.
func (r *Round) AddHeaders(now time.Duration, headers []certificate.Header) {
	for _, header := range headers {
		e := &r.entries[header.Participant]
		if e.state != stateUnknown || !r.Config.AcceptsUpdates() {
			continue
		}
		r.selectPayload(update.ID{Participant: header.Participant, PayloadHash: header.PayloadHash})
		e.state, e.header = stateSealed, &header
		e.delivery = delivery{headerAt: now, progressAt: now}
		if e.hasKey {
			e.state = stateRevealed
		}
		r.ready.Audits = append(r.ready.Audits, Audit{Header: header})
		r.scheduleStep(now)
	}
}

// selectPayload makes id the payload that the node fetches and serves for its participant.
func (r *Round) selectPayload(id update.ID) {
	e := &r.entries[id.Participant]
	if e.id == id {
		return
	}
	if !e.id.PayloadHash.IsZero() {
		// All announcements for this participant have become meaningless.
		r.Stored[e.id], r.downloads.needsHello = e.stored, true
	}
	*e = entry{id: id, hasKey: r.keys[id], stored: r.Stored[id]}
	r.announcements.Add(id.Participant, e.stored)
	r.ready.Expected = append(r.ready.Expected, id)
}

// AddKey takes a verified key.
func (r *Round) AddKey(now time.Duration, key Key) {
	r.keys[key.ID] = true
	r.ready.Keys = append(r.ready.Keys, key)
	if e := &r.entries[key.Participant]; e.id == key.ID {
		e.hasKey = true
		if e.state == stateSealed {
			e.state, e.progressAt = stateRevealed, now
		}
		r.scheduleStep(now)
	}
}

// HandleAudit reports the stripes of an Audit job that the audit has seen.
func (r *Round) HandleAudit(now time.Duration, participant genesis.Participant, stripes availability.StripeSet) {
	e := &r.entries[participant]
	if r.holders.primaryChunks&^e.audited != 0 {
		e.auditedAt = now
	}
	e.audited |= r.getChunks(stripes)
	r.audits.unflushedChunks |= r.getChunks(stripes) & (r.holders.activeChunks | r.reserves.chunks | e.declined | e.substituted)
	r.scheduleStep(now)
}

// AddRefusal stops fetching an update that the audit refuses, unless a table accepts it.
func (r *Round) AddRefusal(now time.Duration, participant genesis.Participant) {
	if e := &r.entries[participant]; e.state != stateAccepted {
		e.state = stateExcluded
		r.scheduleStep(now)
	}
}

// HandleDamage reports that a stored chunk is lost. The node fetches it again if it needs it.
func (r *Round) HandleDamage(now time.Duration, chunk update.ChunkID) {
	if e := &r.entries[chunk.Participant]; e.id == chunk.ID {
		states, _ := r.getSegmentStates(chunk.Participant, chunk.Index)
		clear(states)
		e.stored, e.pending = e.stored&^(1<<chunk.Index), e.pending&^(1<<chunk.Index)
		e.submitted &= e.audited
		// The peers will not confirm the segments that could not be read.
		for _, p := range r.fullPeers {
			p.flight = flight{}
		}
		// Neighbours do not announce a chunk that they know this node to have.
		r.downloads.needsHello = r.isFull()
		r.scheduleStep(now)
	}
}

// HandleConsensus says that the round has closed, or that the DAG has new verdicts.
func (r *Round) HandleConsensus(now time.Duration) {
	if _, isClosed := r.Consensus.GetGraceEnd(); isClosed && !r.closedAt.IsSet() {
		r.markClosed(now)
		r.advisor.measureBusyTime(now, r.holders.activeChunks)
	}
	r.deliveries.abandonUpdates()
}

// scheduleStep batches output: a step follows at once after an idle period, and otherwise after the batch interval (journal/source-selection.md).
func (r *Round) scheduleStep(now time.Duration) {
	interval := r.timing.TransferBatch()
	if r.downloads.backlog == priorityNone && r.getBatchCount() == 1 {
		// The link has room for segments whose cost is their bytes, so each hop's delay adds to the transfer.
		interval = min(interval, r.timing.BatchDelay/idleBatchDivisor)
	} else if len(r.downloads.queue) >= backlogUpdateCount {
		interval = r.timing.BatchDelay
	}
	// Each step sends a message to most neighbours.
	if r.isFull() {
		interval += max(r.timing.ProcessingDelay/stepsPerProcessingDelay, r.timing.OverloadTick(r.Consensus.GetLag()))
	}
	r.nextStep.Arm(max(now, r.lastStep+interval))
	r.nextPoll.Arm(now + r.timing.TransferPoll())
}

func (r *Round) runTimers(now time.Duration) {
	if r.nextPoll.Expire(now) {
		r.pollTimeouts(now)
	}
	if !r.nextStep.Expire(now) {
		return
	}
	if r.isFull() {
		r.downloads.planDownloads(now)
		r.downloads.requestChunks(now)
		r.audits.advanceAudit(now)
		r.holders.reportCompleteStripes()
		r.reportEarlyStripes(now)
	}
	r.lastStep = now
	if r.uploads.sendSegments(now) {
		r.scheduleStep(now)
	}
	r.sendMessages()
}

func (r *Round) pollTimeouts(now time.Duration) {
	if r.isFull() {
		r.holders.updateHolderTimeout(now)
		r.markFlooders()
		r.downloads.expireRequests(now)
		r.downloads.measureLinkRate(now)
		r.advisor.measureTransfer(now, r.holders.demand != nil)
		r.repeatHellos(now)
		if r.holders.demand == nil {
			r.holders.updateActiveStripes(now)
			r.holders.readRefusals()
			r.holders.readEndorsements(now)
			r.reserves.selectReserveStripes(now)
		} else {
			r.holders.readAttestations(now)
		}
		r.deliveries.checkDeliveries(now)
		r.measureBacklog(now)
	}
	r.uploads.window.updateStalls(now)
	r.publisher.advancePublication(now)
	r.rotateNeighbors(now)
	isPublishing := r.publisher.isUploading() || (r.publisher.publication != nil && now < r.publisher.publication.activeAt+r.timing.ChunkTimeout())
	isAwaitingHolders := r.isFull() && (r.closedAt.IsSet() || r.holders.demand != nil)
	if len(r.downloads.queue) > 0 || isPublishing || isAwaitingHolders {
		r.scheduleStep(now)
	} else {
		r.nextStep.Arm(now)
		r.nextPoll.Arm(now + idlePollFactor*r.timing.TransferPoll())
	}
}

func (r *roundState) getChunks(stripes availability.StripeSet) update.ChunkSet {
	var chunks update.ChunkSet
	for stripe := range stripes.All() {
		chunks |= r.Geometry.GetPieceChunks(stripe)
	}
	return chunks
}

// getWholeStripes returns the stripes all of whose chunks are in chunks.
func (r *roundState) getWholeStripes(chunks update.ChunkSet) availability.StripeSet {
	var stripes availability.StripeSet
	for index := range chunks.All() {
		if stripe := index / r.Geometry.ChunksPerPiece; r.Geometry.GetPieceChunks(stripe)&^chunks == 0 {
			stripes = stripes.With(stripe)
		}
	}
	return stripes
}
