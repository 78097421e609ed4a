package dispersal

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// progressNoteCount bounds a node's progress notes in one round.
	progressNoteCount = 8
	// The network is busy while the median holder endorses 1/busyDivisor of the updates per HolderTimeout. While it is busy, a node
	// substitutes for at most that share of a stripe's pieces whose holders do not lag, because those holders are probably still
	// downloading.
	busyDivisor = 32
	// After maxDoublingCount doublings, half of the replication factor exceeds the number of full nodes.
	maxDoublingCount = 6
)

// holders decides for which stripes a full node is needed: those in which it ranks within the depth that is enough
// without the lagging creators. A creator's progress is its number of pieces divided by its number of primary stripes. It
// lags once that is below two thirds of what both this node and the median holder had one HolderTimeout earlier, or once it
// has not risen while the median has by a step, until it has caught up.
// Both are scaled by the capacities and noted speeds. So nobody lags while all are slow, or while this node is slow to read their reports.
//
// The lag only selects the active stripes. reserves replaces a holder that is late without lagging, and readEndorsements one that
// omits single pieces.
type holders struct {
	*roundState
	holderPlan

	primaryChunks update.ChunkSet
	// spareChunks are fetched before any holder fails (spare_pieces.go).
	spareChunks update.ChunkSet
	// prefetched holds the stripes that each creator has by the deadline, if there are spare pieces. The plan prefers them.
	prefetched []availability.StripeSet
	// holderTimeout is the HolderTimeout, and longer in an early round and while the CPU is saturated. Substitutes would then add to the delay that they react to.
	holderTimeout time.Duration
	// isTransferLong says that progress notes can spread before the transfer ends.
	isTransferLong bool
	// chunksByRank holds the chunks of each stripe, in the order of the node's rank.
	chunksByRank []update.ChunkSet
	// hasActivePieces says that the active pieces of all awaited updates have been audited at some time.
	hasActivePieces bool
	// isAuditBlocked says that the node lacks pieces only of a few awaited updates, of which it can fetch nothing.
	isAuditBlocked bool
	// noted, speeds, endorsedCounts and isLagging are indexed by creator. noted is the progress in its last note.
	noted          []int
	speeds         []speed
	endorsedCounts []endorsedCount
	isLagging      []bool
	earlyCutters   lattice.Bits
	speedMeter     speedMeter
	// samples holds the recent progress. The first one is the reference.
	samples []progressSample
	// busyAt is when the network was last busy.
	busyAt        time.Duration
	chunksByDepth map[int]update.ChunkSet
	auditChunks   update.ChunkSet
	// relayed chunks are first copies that the lab could give to no holder.
	relayed []update.ChunkSet
	// demand is set from the cut on.
	demand *demand
	// early is the last Ready.Early.
	early EarlyStripes
}

// endorsedCount is a creator's progress by its endorsements, and the median holder's when that last rose.
type endorsedCount struct{ own, median int }

// progressSample counts the pieces per primary stripe that were stored before closing, and those that are audited,
// at this node and as the median holder has reported them.
type progressSample struct {
	at                                     time.Duration
	storedCount, auditedCount              int
	medianStoredCount, medianEndorsedCount int
}

func (h *holders) initializeHolders() {
	nodeCount := h.Layout.GetNodeCount()
	*h = holders{
		roundState: h.roundState, auditChunks: h.getChunks(h.AuditStripes), relayed: make([]update.ChunkSet, len(h.entries)),
		primaryChunks: h.getChunks(h.Layout.GetPrimaryStripes(h.creator)), samples: make([]progressSample, 1),
		chunksByDepth: map[int]update.ChunkSet{}, noted: make([]int, nodeCount), isLagging: make([]bool, nodeCount),
		endorsedCounts: make([]endorsedCount, nodeCount), holderTimeout: h.timing.HolderTimeout(),
		speeds: make([]speed, nodeCount),
	}
	h.isTransferLong = h.estimateTransferTime(h.Layout.GetPrimaryLoad()) > h.timing.Dissemination()
	h.planSpareChunks()
	h.planActiveStripes()
	for _, stripe := range h.Layout.SortByRank(h.Layout.GetStripes(), h.creator) {
		h.chunksByRank = append(h.chunksByRank, h.Geometry.GetPieceChunks(stripe))
	}
}

// GetActiveStripes returns the stripes of which a full node fetches every update.
func (r *Round) GetActiveStripes() availability.StripeSet {
	return r.getWholeStripes(r.holders.activeChunks)
}

// updateHolderTimeout follows a rising lag at once, and a falling one by half of the elapsed time, because the lag fluctuates.
func (h *holders) updateHolderTimeout(now time.Duration) {
	h.timing.ProcessingDelay = max(h.timing.ProcessingDelay-h.timing.TransferPoll()/2, h.timing.SaturationDelay(h.Consensus.GetLag()))
	timeout := h.timing.HolderTimeout()
	// Before the deadline of an early round, holders spread their few events with endorsements over a transfer that may take minutes.
	if graceEnd, isClosed := h.Consensus.GetGraceEnd(); isClosed && h.demand == nil {
		timeout = max(timeout, min((graceEnd-h.timing.Grace()-now)/16, h.estimateTransferTime(h.Layout.GetPrimaryLoad())/8))
	}
	h.holderTimeout = timeout + h.timing.ProcessingDelay
}

// isCPUSaturated reports whether the node's CPU limits the transfer, whose rate then says nothing about its link or its peers.
func (r *roundState) isCPUSaturated() bool { return r.timing.ProcessingDelay > 0 }

// getNoteStep returns the progress between two notes.
func (h *holders) getNoteStep() int { return (h.labCount-1)/progressNoteCount + 1 }

// countEndorsed returns the progress that creator's endorsements show. Those of stripes outside the plan replace none of its own.
func (h *holders) countEndorsed(creator genesis.Creator) int {
	primary := h.Layout.GetPrimaryStripes(creator)
	return h.Consensus.CountEndorsedPieces(creator, primary|h.activeByCreator[creator]) / primary.Count()
}

// getProgressRate returns the kbit/s that creator has for each of its primary stripes. It is positive.
func (h *holders) getProgressRate(creator genesis.Creator) int {
	return int(1000*h.measured.GetCapacity(creator))/h.Layout.GetPrimaryStripes(creator).Count() + 1
}

// findMedian returns the median of getProgress over the primary holders.
func (h *holders) findMedian(getProgress func(creator genesis.Creator) int) int {
	values := make([]int, 0, len(h.noted))
	for creator := range genesis.Creator(len(h.noted)) {
		if h.Layout.IsPrimaryHolder(creator) {
			values = append(values, getProgress(creator))
		}
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// sampleProgress returns the progress of one HolderTimeout ago. Until endorsements can flow, it publishes notes instead (journal/load-by-capacity.md).
func (h *holders) sampleProgress(now time.Duration) progressSample {
	sample, primaryCount, activeCount, timely := progressSample{at: now}, 0, 0, h.Consensus.GetTimely()
	for index := range h.entries {
		e := &h.entries[index]
		primaryCount += (e.stored & h.primaryChunks).Count()
		activeCount += (e.stored & h.activeChunks).Count()
		if e.state == stateRevealed && timely.Has(lattice.Slot(index)) {
			sample.auditedCount += (e.audited & h.primaryChunks).Count()
		}
	}
	sample.auditedCount /= h.primaryChunks.Count()
	progress := min(activeCount/h.primaryChunks.Count(), h.labCount)
	sample.storedCount = primaryCount / h.primaryChunks.Count()
	if h.closedAt.IsSet() {
		sample.storedCount = h.samples[len(h.samples)-1].storedCount
	}
	if h.measureSpeed(now) || !h.closedAt.IsSet() && progress >= h.noted[h.creator]+h.getNoteStep() && h.isTransferLong {
		h.noted[h.creator] = progress
		h.ready.ProgressNote = append(binary.BigEndian.AppendUint16(nil, uint16(progress)), byte(h.speeds[h.creator]))
	}
	sample.medianEndorsedCount = h.findMedian(h.countEndorsed)
	sample.medianStoredCount = h.findMedian(func(creator genesis.Creator) int { return max(h.noted[creator], h.countEndorsed(creator)) })
	for creator, previous := range h.endorsedCounts {
		if count := h.countEndorsed(genesis.Creator(creator)); count != previous.own {
			h.endorsedCounts[creator] = endorsedCount{count, sample.medianEndorsedCount}
		}
	}
	lacksEndorsements := sample.medianEndorsedCount == 0 && sample.auditedCount >= h.getNoteStep()
	// Substitution for the last updates also raises the median, and must not delay further substitutes.
	isNearlyDone := h.samples[0].medianEndorsedCount >= timely.Count() && 4*timely.Without(h.Consensus.GetResolved()).Count() <= h.labCount
	if lacksEndorsements || (!isNearlyDone && sample.medianEndorsedCount-h.samples[0].medianEndorsedCount > h.labCount/busyDivisor) {
		h.busyAt = now
	}
	h.samples = append(h.samples, sample)
	for h.samples[1].at+h.holderTimeout <= now {
		h.samples = h.samples[1:]
	}
	return h.samples[0]
}

// AddProgressNote takes the body of a creator's Ready.ProgressNote: u16(progress) | u8(speed).
func (r *Round) AddProgressNote(now time.Duration, creator genesis.Participant, body []byte) {
	index, isFull := r.Config.CreatorIndex(creator)
	if !isFull || len(body) != 3 {
		return
	}
	r.holders.setSpeed(index, speed(body[2]))
	r.holders.noted[index] = int(binary.BigEndian.Uint16(body))
	if r.holders.noted[index] < r.holders.noted[r.creator] && !r.closedAt.IsSet() {
		r.advisor.transferMeter.slowerNoteTimes[index] = now
	}
}

func (h *holders) updateActiveStripes(now time.Duration) {
	if h.primaryChunks == h.Geometry.GetAllChunks() {
		return
	}
	reference, step := h.sampleProgress(now), h.getNoteStep()
	unscaledCount := min(reference.auditedCount, reference.medianEndorsedCount)
	faulty, medianRate := h.findFaultyHolders(now), h.findMedian(h.getProgressRate)
	for index, wasLagging := range h.isLagging {
		creator := genesis.Creator(index)
		lagThreshold := 2
		if wasLagging {
			lagThreshold = 3
		}
		// Less is expected of a creator with a low capacity or noted speed.
		scale := func(own, median int) int {
			rate := h.getProgressRate(creator)
			return min(own, own*rate/h.getProgressRate(h.creator), median, median*rate/medianRate)
		}
		endorsed := h.countEndorsed(creator)
		storedCount, auditedCount := scale(reference.storedCount, reference.medianStoredCount), scale(reference.auditedCount, reference.medianEndorsedCount)
		storesTooFew := 3*max(h.noted[creator]+step, endorsed) < lagThreshold*storedCount
		endorsesTooFew := unscaledCount >= step && 3*endorsed < lagThreshold*auditedCount
		hasStopped := max(endorsed, h.endorsedCounts[creator].median)+step <= unscaledCount
		// On saturated CPUs progress is uneven, and the downloads of substitutes displace those of the holders. Only none at all counts.
		if h.isCPUSaturated() {
			storesTooFew, endorsesTooFew, hasStopped = storesTooFew && h.noted[creator] == 0, endorsesTooFew && endorsed == 0, false
		}
		h.isLagging[creator] = creator != h.creator && (storesTooFew || endorsesTooFew || hasStopped || faulty.Has(lattice.Slot(creator)))
		h.isPlanOutdated = h.isPlanOutdated || h.isLagging[creator] != wasLagging
	}
	// A plan takes milliseconds, so a saturated node makes fewer.
	if h.isPlanOutdated && now >= h.plannedAt+h.timing.ProcessingDelay/2 {
		h.isPlanOutdated, h.plannedAt = false, now
		h.planActiveStripes()
	}
}

// getReach returns the chunks for which the node may be needed when their holders are overdue by lateness. The depth beyond
// activeDepth doubles with each HolderTimeout. So a short delay adds few downloads, and a long one adds holders faster than
// they can download.
func (h *holders) getReach(activeDepth int, lateness time.Duration) update.ChunkSet {
	doublingCount := min(lateness/h.holderTimeout, maxDoublingCount)
	depth := min(activeDepth+(h.Layout.GetReplicationFactor()+1)/2<<doublingCount, h.Layout.GetNodeCount())
	if _, isCached := h.chunksByDepth[depth]; !isCached {
		h.chunksByDepth[depth] = h.getChunks(h.Layout.GetActiveStripes(h.creator, depth))
	}
	return h.chunksByDepth[depth]
}

// readRefusals replaces at once the holders that have refused an update and will not endorse it. A sixth of all honest
// updates have one mistaken refusal. An update with more than half a stripe's holders against it waits for readEndorsements (journal/load-by-capacity.md).
func (h *holders) readRefusals() {
	for slot := range h.getUnresolved().All() {
		e, participant := &h.entries[slot], genesis.Participant(slot)
		e.declined = 0
		if count := h.Consensus.CountRefusals(participant); count == 0 || count > (h.Layout.GetReplicationFactor()+1)/2 {
			continue
		}
		for stripe := range h.getWholeStripes(h.getReach(h.activeDepth, 0) &^ h.activeChunks).All() {
			hasDeclined := func(creator genesis.Creator) bool { return h.Consensus.HasDeclined(creator, participant, stripe) }
			isDecliningHolder := func(creator genesis.Creator) bool {
				return h.activeByCreator[creator].Contains(stripe) && !h.replaced[creator].Contains(stripe) && hasDeclined(creator)
			}
			if !slices.ContainsFunc(h.Layout.GetOrder(stripe)[:min(2*h.activeDepth, len(h.isLagging))], isDecliningHolder) {
				continue
			}
			depth, _ := h.Layout.FindSufficientDepth(stripe, func(creator genesis.Creator) bool {
				return !h.replaced[creator].Contains(stripe) && !hasDeclined(creator)
			})
			if h.Layout.GetRank(stripe, h.creator) < depth {
				e.declined |= h.Geometry.GetPieceChunks(stripe)
			}
		}
	}
}

// readEndorsements finds the pieces that still lack enough endorsements, one HolderTimeout after this node gave its own (journal/load-by-capacity.md).
func (h *holders) readEndorsements(now time.Duration) {
	closedAt, isClosed := h.closedAt.Get()
	timeout := h.holderTimeout
	if !isClosed || now < closedAt+timeout {
		return
	}
	due := h.getUnresolved()
	for slot := range due.All() {
		if e := &h.entries[slot]; e.state != stateRevealed || h.primaryChunks&^e.audited != 0 || now < e.auditedAt+timeout {
			due.Remove(slot)
		}
	}
	budget := h.labCount * h.Geometry.ChunksPerPiece / busyDivisor
	for index := range h.entries {
		if index != int(h.Self) {
			budget -= (h.entries[index].stored &^ (h.activeChunks | h.auditChunks | h.relayed[index] | h.entries[index].declined)).Count()
		}
	}
	// More than f holders may be slow without lagging. In the second half of the grace period, a node that has all its active pieces
	// therefore substitutes without a budget, and extends its reach.
	graceEnd, _ := h.Consensus.GetGraceEnd()
	isUrgent := (h.hasActivePieces || h.isAuditBlocked) && now >= graceEnd-h.timing.Grace()/2
	for slot, unendorsed := range h.listUnendorsedChunks(due) {
		e := &h.entries[slot]
		if e.unendorsed&^unendorsed != 0 {
			e.progressAt = now
		}
		if e.unendorsed, e.substituted = unendorsed, 0; unendorsed != 0 && (budget > 0 || h.busyAt < now || isUrgent) {
			// The reach has no bound, because any node may be the only path between holders. Little time may be left for an idle update.
			busyAt := h.busyAt
			if isUrgent && (now >= e.progressAt+timeout || h.isAuditBlocked) {
				busyAt = 0
			}
			reach := h.getReach(h.activeDepth, now-max(max(closedAt, e.auditedAt)+timeout, busyAt))
			// A stored piece, such as one of the own update, costs only its audit.
			if isUrgent {
				reach |= e.stored
			}
			e.substituted = unendorsed&reach | h.removeOffered(genesis.Participant(slot), unendorsed&^reach&^e.stored)
			budget -= (e.substituted &^ e.stored &^ h.activeChunks).Count()
		}
	}
}

func (h *holders) listUnendorsedChunks(participants lattice.Bits) []update.ChunkSet {
	unendorsed := make([]update.ChunkSet, len(h.entries))
	for stripe := 0; stripe < h.Layout.GetStripeCount() && !participants.IsEmpty(); stripe++ {
		chunks := h.Geometry.GetPieceChunks(stripe)
		for slot := range participants.Without(h.Consensus.GetEnoughEndorsed(stripe)).All() {
			unendorsed[slot] |= chunks
		}
	}
	return unendorsed
}

// selectMostlyStoredChunks returns the chunks, other than active ones, that the node stores for more than half of the labs. It
// fetches those of the other labs too, because a substitute that so many endorsements need is also needed to attest the stripe.
func (h *holders) selectMostlyStoredChunks() update.ChunkSet {
	return h.selectStoredChunks(^(h.activeChunks | h.auditChunks), h.labCount/2)
}

// selectStoredChunks returns those of candidates that the node stores for more than minCount updates.
func (r *roundState) selectStoredChunks(candidates update.ChunkSet, minCount int) (chunks update.ChunkSet) {
	var counts [update.MaxChunkCount]int
	for participant := range r.entries {
		for index := range (r.entries[participant].stored & candidates).All() {
			counts[index]++
			if counts[index] > minCount {
				chunks |= 1 << index
			}
		}
	}
	return chunks
}
