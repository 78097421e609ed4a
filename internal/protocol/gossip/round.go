package gossip

import (
	"bytes"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// minJoinedPeers is the number of neighbours in the same round below which a node looks for more.
	minJoinedPeers = 3
	// announcedPeerCount is the number of neighbours, in turn, that get a message only for its announcements in one
	// interval. A node that lacks an item still hears of it from about that many (journal/control-plane-cost.md).
	announcedPeerCount = 4
)

// Round gossips the events of one consensus.Round, and that round's notes.
type Round struct {
	core         *consensus.Round
	graph        *dag.Graph // That of core.
	config       *genesis.Config
	number       uint64
	options      Options
	self         genesis.Creator // This node's creator index.
	creatorCount int
	topology     *Topology
	timing       timing.Schedule

	streams        []stream // Indexed by kind*creatorCount + creator.
	routes         []route  // By creator.
	repairs        []*repair
	gaps           []gap   // Oldest first.
	peers          []*peer // In the order of AddPeer.
	peersByCreator []*peer
	accounts       []*account // By creator; nil until its first link.
	forkProofs     [][]byte   // One encoded proof for each known forker.
	keyTable
	linkTimers
	// itemBytes is the size of all items that the Round has, as they are charged when sent.
	itemBytes int

	backlog   *dag.Backlog
	noteInbox []receivedNote
	// queuedNotes holds the highest sequence in noteInbox.
	queuedNotes    map[queuedStream]uint32
	noteInboxBytes int

	now                                time.Duration
	started                            bool
	lastProgress                       time.Duration
	repairTimeout, duplicatesDecayedAt time.Duration
	deadlinePassed                     bool
	nextFlush                          time.Duration // The earliest time of the next flush.
	flushTimer, announceTimer          machine.Deadline
	// lagTimer is when the flush for a received message is due. flushTimer cannot measure lag:
	// Ready and PublishNote arm it without knowing the time, so it may be far in the past.
	lagTimer              machine.Deadline
	flushDue, announceDue bool
	announceCount         int

	output        Ready
	records       [][]byte
	mustSync      bool
	unsignedNotes []Note
	// adoptedNotes are durable notes of the own key that came from peers, and that the WAL lacks.
	adoptedNotes []*SignedNote
	unsentEvents []*dag.Event // Scratch space.
	statistics   Statistics
	cutAt        machine.Deadline
}

// stream is one creator's first-branch events, or its notes of one kind.
type stream struct {
	height    uint32
	notes     []*SignedNote // notes[i] has sequence i+1. Events stay in the consensus layer.
	noteBytes int
	// isFull says that a valid next note has exceeded MaxStreamBytes, so the creator is faulty.
	isFull bool
	hedge  hedge
	repair *repair
	// repairedHeight is the claim of the neighbour that a repair has asked last.
	repairedHeight uint32
	delivery       delivery
}

// New returns the Round of a full node, with a new consensus.Round.
func New(coreOptions consensus.Options, options Options) *Round {
	options.Secret = coreOptions.Key.DeriveSecret(signing.NewMessage("gossip", coreOptions.Config.NetworkID).Uint64(coreOptions.Round))
	return Wrap(consensus.New(coreOptions), options)
}

// Wrap returns the Round that gossips for core, which has had no input.
func Wrap(core *consensus.Round, options Options) *Round {
	config := core.GetGraph().Config
	if options.Topology == nil {
		options.Topology = NewTopology(config)
	}
	count, memberCount, schedule := len(config.FullNodes), len(config.Members), core.GetGraph().Tuning.GetSchedule(config, core.GetGraph().PeriodState)
	return &Round{
		core: core, graph: core.GetGraph(), options: options, config: config, number: core.GetGraph().Round,
		self: core.GetSelf(), creatorCount: count, topology: options.Topology, timing: schedule,
		repairTimeout: schedule.RepairTimeout(), backlog: dag.NewBacklog(core.GetGraph()),
		streams: make([]stream, streamKindCount*count), routes: make([]route, count),
		peersByCreator: make([]*peer, count), accounts: make([]*account, count), queuedNotes: map[queuedStream]uint32{},
		keyTable: keyTable{keyIndexes: make([][]int32, memberCount), unmatchedKeys: make([][]unmatchedKey, memberCount), hedgedKeys: lattice.NewSet[int](memberCount)},
	}
}

// GetConsensus returns the wrapped round. The caller uses it for everything but Restore, Tick, GetNextTick and Ready.
func (r *Round) GetConsensus() *consensus.Round { return r.core }

// Restore replays the Records of earlier Ready values. It must precede every other input.
func (r *Round) Restore(records [][]byte) error {
	var coreRecords [][]byte
	for _, record := range records {
		var err error
		switch {
		case bytes.HasPrefix(record, []byte{noteRecordTag}):
			err = r.restoreNote(record)
		case bytes.HasPrefix(record, []byte{keyRecordTag}):
			err = r.restoreKey(record)
		default:
			coreRecords = append(coreRecords, record)
		}
		if err != nil {
			return err
		}
	}
	if err := r.core.Restore(coreRecords); err != nil {
		return err
	}
	r.appendEvents(r.graph.GetEvents())
	return nil
}

func (r *Round) advanceClock(now time.Duration) {
	r.now = max(r.now, now)
	if !r.started {
		r.started, r.lastProgress = true, now
		r.scheduleLinkReport()
	}
}

// Tick runs the timers that are due.
func (r *Round) Tick(now time.Duration) {
	r.advanceClock(now)
	if at, _ := r.lagTimer.Get(); r.lagTimer.Expire(r.now) {
		r.core.Load.Observe(r.now, min(r.now-at, r.timing.AnnounceInterval()))
	}
	r.runLinkTimers()
	announceDue := r.announceTimer.Expire(r.now)
	repairDue := len(r.repairs) > 0 && r.getRepairTime() <= r.now
	hedgeAt, hasGap := r.getHedgeTime()
	if r.flushTimer.Expire(r.now) || announceDue || repairDue || hasGap && hedgeAt <= r.now {
		r.processInbox()
		r.flushDue, r.announceDue = true, r.announceDue || announceDue
	} else if r.backlog.IsBehind() {
		r.processInbox()
		r.flushDue = r.flushDue || !r.backlog.IsBehind()
	}
	r.core.Tick(r.now)
}

// GetNextTick returns the time at which to call Tick, which may be in the past. Call it after Ready.
func (r *Round) GetNextTick() (at time.Duration, ok bool) {
	next := r.flushTimer
	next.Merge(r.announceTimer.Get())
	next.Merge(r.reportTimer.Get())
	next.Merge(r.rerouteTimer.Get())
	next.Merge(r.core.GetNextTick())
	next.Merge(r.getHedgeTime())
	// The tick is in the future, so that the caller takes its other input first.
	next.Merge(r.now+1, r.backlog.IsBehind())
	if len(r.repairs) > 0 {
		next.Arm(r.getRepairTime())
	}
	return next.Get()
}

// Ready returns the output since the previous call. Call it after each batch of inputs, to this Round or to Consensus.
func (r *Round) Ready() Ready {
	coreReady := r.core.Ready()
	hasOwnHeader := r.appendEvents(coreReady.Events)
	r.deadlinePassed = r.deadlinePassed || coreReady.Deadline || coreReady.Cut
	for _, proof := range coreReady.Forks {
		r.forkProofs = append(r.forkProofs, proof.Append(nil))
		r.scheduleFlush()
	}
	for _, request := range coreReady.Requests {
		r.routeFetch(request)
	}
	for _, dropped := range coreReady.Dropped {
		r.chargeInput(dropped.Source, droppedEventFactor*dropped.Size)
	}
	for _, header := range coreReady.Headers {
		r.retryKeys(header.Participant)
	}
	if coreReady.Table != nil {
		r.setTable(*coreReady.Table)
	} else if coreReady.Decision != nil {
		r.setTable(coreReady.Decision.Table)
	}
	r.signNotes()
	r.cutAt.Merge(r.now, coreReady.Cut)
	r.recordVoteProgress(&coreReady)
	if coreReady.Cut || r.flushDue && r.isSaturated() {
		r.reviewBackups()
	}
	if r.flushDue {
		r.flush()
	} else if hasOwnHeader {
		// The next tick would first verify the backlog.
		for _, p := range r.peers {
			r.flushPeer(p, false)
		}
	}

	// A key's record follows that of its header, so that no prefix of the WAL has a key for another first header.
	coreReady.Records = append(coreReady.Records, machine.Take(&r.records)...)
	coreReady.MustSync = machine.Take(&r.mustSync) || coreReady.MustSync
	r.output.Ready = coreReady
	return machine.Take(&r.output)
}

func (r *Round) getBaseTick() time.Duration {
	if r.cutAt.IsSet() {
		return r.timing.VoteTick()
	}
	return r.timing.GossipTick()
}

func (r *Round) flush() {
	r.updateRepairTimeout()
	r.sendHedgedRequests()
	r.expireRepairs()
	r.discardCompletedRepairs()
	r.flushTimer.Clear()
	r.lagTimer.Clear()
	r.nextFlush = r.now + r.getBaseTick() + r.timing.OverloadTick(r.core.Load.GetLag(r.now))
	turnCount := (len(r.peers) + announcedPeerCount - 1) / announcedPeerCount
	if r.announceDue {
		r.announceCount++
	}
	for index, p := range r.peers {
		r.reportLongChain(p)
		r.flushPeer(p, r.announceDue && (index+r.announceCount)%turnCount == 0)
		if r.announceDue && !p.unannounced.IsEmpty() && p.joined || len(p.unsentKeyAnnouncements) > 0 {
			r.scheduleAnnouncements()
		}
	}
	r.flushDue, r.announceDue = false, false
}

// routeFetch sends a first attempt to the neighbour that caused it. Later ones go in turn to the neighbours that claim
// the descendant. Every third one goes to any neighbour, because those claims may all be false (journal/fork-floods.md).
func (r *Round) routeFetch(request dag.Request) {
	const attemptsPerCycle = 3
	var joined, claimants []*peer
	for _, p := range r.peers {
		if !p.joined {
			continue
		}
		if request.Attempt == 0 && p.creator == request.Source {
			r.queueFetch(p, request.Body)
			return
		}
		if joined = append(joined, p); p.claimed[request.Descendant.Creator] >= request.Descendant.Sequence {
			claimants = append(claimants, p)
		}
	}
	cycle := request.Attempt / attemptsPerCycle
	candidates, turn := claimants, request.Attempt-cycle
	if len(claimants) == 0 {
		candidates, turn = joined, request.Attempt
	} else if cycle > 0 && request.Attempt%attemptsPerCycle == 0 {
		candidates, turn = joined, cycle
	}
	if len(candidates) > 0 {
		sourceIndex := slices.IndexFunc(candidates, func(p *peer) bool { return p.creator == request.Source })
		r.queueFetch(candidates[(max(sourceIndex, 0)+turn)%len(candidates)], request.Body)
	}
}

func (r *Round) queueFetch(p *peer, request []byte) {
	if p.joined && len(p.fetchRequests) < r.timing.QueuedFetchCount {
		p.fetchRequests = append(p.fetchRequests, request)
		r.statistics.FetchRequests++
		r.scheduleFlush()
	}
}

// appendEvents adds the first-branch events that their streams lack, and reports whether an own one carries a header.
func (r *Round) appendEvents(events []*dag.Event) (hasOwnHeader bool) {
	for _, event := range events {
		size := r.graph.GetEnvelopeSize(event)
		if event.FirstBranch && event.Sequence == r.streams[event.Creator].height+1 {
			r.extendStream(int(event.Creator), size)
			isPushed := r.isUrgentHeader(event)
			if isPushed && r.isOverloadedNearDeadline() {
				r.flushTimer.Arm(r.now)
			}
			for _, p := range r.peers {
				if r.compareChecksum(p, event); isPushed {
					r.markUnsent(p, int(event.Creator))
				}
			}
			hasOwnHeader = hasOwnHeader || isPushed && event.Creator == r.self
		} else if !event.FirstBranch {
			// Neighbours may have to fetch it, and that is no resending.
			r.itemBytes += size + itemOverheadBytes
		}
	}
	return hasOwnHeader
}

// isUrgentHeader reports whether event carries a header and goes to all neighbours. No subscription and no repair, which faulty
// nodes can influence, delays the first hop of a header, or near the deadline its second (journal/bugs/bug-floods-on-saturated-cores.md).
func (r *Round) isUrgentHeader(event *dag.Event) bool {
	isSecondHop := r.peersByCreator[event.Creator] != nil && r.isNearDeadline()
	return (event.Creator == r.self || isSecondHop) && len(r.graph.GetBody(event).Headers) > 0
}

// isOverloadedNearDeadline reports whether a new header gets a tick of its own. OverloadTick would delay it at every hop.
func (r *Round) isOverloadedNearDeadline() bool {
	return r.isNearDeadline() && timing.IsOverloaded(r.core.Load.GetLag(r.now))
}

// extendStream counts a newly admitted item and queues it, or its announcement, for each neighbour.
func (r *Round) extendStream(stream, size int) {
	r.streams[stream].height++
	r.countItem(size)
	r.confirmDelivery(stream)
	creator := stream % r.creatorCount
	for _, p := range r.peers {
		if p.subscriptions.Has(genesis.Creator(creator)) {
			r.markUnsent(p, stream)
		} else {
			p.unannounced.Add(stream)
		}
	}
	r.scheduleAnnouncements()
}

// scheduleAnnouncements lengthens their interval with the repair timeout of an overloaded node, except near the deadline.
func (r *Round) scheduleAnnouncements() {
	interval := r.timing.AnnounceInterval()
	if !r.isNearDeadline() {
		interval += r.timing.OverloadDelay(r.core.Load.GetLag(r.now)) / 2
	}
	r.announceTimer.Arm(r.now + interval)
}

func (r *Round) countItem(size int) {
	r.itemBytes += size + itemOverheadBytes
	r.lastProgress = r.now
}

// getHeldHeight is the stream's height including the events that wait for verification or for their parents.
func (r *Round) getHeldHeight(stream int) uint32 {
	if stream < r.creatorCount {
		return r.backlog.GetReceivedHeight(genesis.Creator(stream))
	}
	return r.streams[stream].height
}

// isForked reports whether a stream holds the events of a known forker, which travel only when fetched by hash.
func (r *Round) isForked(stream int) bool {
	return stream < r.creatorCount && r.graph.IsForker(genesis.Creator(stream))
}

// isClosed reports whether this node needs no further item of a stream. A certified round ignores events.
func (r *Round) isClosed(stream int) bool {
	return r.streams[stream].isFull || r.isForked(stream) || stream < r.creatorCount && r.core.GetDecision() != nil
}

// IsStalled reports whether other neighbours might help: no item has arrived for IdleTimeout although the deadline
// has passed without a decision, or although few neighbours are in this round.
func (r *Round) IsStalled(now time.Duration) bool {
	joinedCount := 0
	for _, p := range r.peers {
		if p.joined {
			joinedCount++
		}
	}
	expectsItems := r.deadlinePassed && r.core.GetDecision() == nil || joinedCount < minJoinedPeers
	r.advanceClock(now)
	return expectsItems && now-r.lastProgress >= r.timing.IdleTimeout+r.timing.SaturationDelay(r.core.Load.GetLag(r.lastProgress))
}
