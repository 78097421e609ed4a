package dispersal

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/voting"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// progressNoteCount bounds a node's progress notes in one round.
	progressNoteCount = 8
	// The network is busy while the median holder endorses 1/busyDivisor of the updates per HolderTimeout. Until it is not, a node
	// takes only that share of a stripe for holders that do not lag, since they are probably just behind.
	busyDivisor = 32
	// maxDoublingCount takes half of the replication factor beyond the whole ring.
	maxDoublingCount = 6
)

// holders decides for which stripes a full node is needed: those in which it ranks within the depth that is enough
// without the lagging creators. A creator's progress is its number of pieces divided by its number of primary stripes. It
// lags once that is below two thirds of what both this node and the median holder had one HolderTimeout earlier, or once it
// has not risen while the median has by a step, until it has caught up.
// So nobody lags while all are slow, or while this node is slow to read their reports.
//
// That only orders the downloads. A holder that evades it is replaced piece by piece: see readEndorsements.
type holders struct {
	primaryChunks, activeChunks update.ChunkSet
	// isTransferLong says that progress notes can spread before the transfer ends.
	isTransferLong bool
	// activeByCreator holds the stripes for which each creator is needed.
	activeByCreator []availability.StripeSet
	// chunksByRank holds the chunks of each stripe, in the order of the node's rank.
	chunksByRank []update.ChunkSet
	// isAuditStripeDeferred says that a majority, which suffices for the approvals, has fewer stripes to fetch than this node.
	isAuditStripeDeferred bool
	// hasJudgedHolders says that every holder has reported progress, or the reference is high enough to show a silent one.
	// Until then no node knows its load, and all defer the audit stripe.
	hasJudgedHolders bool
	// hasActivePieces says that the active pieces of all awaited updates have been audited at some time.
	hasActivePieces bool
	// activeDepth is the largest of those depths.
	activeDepth int
	// noted, endorsedCounts and isLagging are indexed by creator. noted is the progress in its last note.
	noted          []int
	endorsedCounts []endorsedCount
	isLagging      []bool
	earlyCutters   lattice.Bits
	// samples holds the recent progress. The first one is the reference.
	samples []progressSample
	// busyAt is when the network was last busy.
	busyAt        time.Duration
	chunksByDepth map[int]update.ChunkSet
}

// endorsedCount is a creator's progress by its endorsements, and the median holder's when that last rose.
type endorsedCount struct{ own, median int }

// progressSample counts the pieces per primary stripe that were stored before closing, and the updates whose primary pieces are
// audited, at this node and as the median holder has reported them.
type progressSample struct {
	at                                     time.Duration
	storedCount, auditedCount              int
	medianStoredCount, medianEndorsedCount int
}

func (r *Round) initializeHolders() {
	nodeCount := r.Layout.GetNodeCount()
	r.holders = holders{
		primaryChunks: r.getChunks(r.Layout.GetPrimaryStripes(r.creator)), samples: make([]progressSample, 1),
		chunksByDepth: map[int]update.ChunkSet{}, noted: make([]int, nodeCount), isLagging: make([]bool, nodeCount),
		endorsedCounts: make([]endorsedCount, nodeCount),
	}
	r.isTransferLong = r.estimateTransferTime(r.Layout.GetPrimaryLoad()) > r.timing.Dissemination()
	r.hasJudgedHolders = !r.isTransferLong
	r.planActiveStripes()
	for _, stripe := range r.Layout.SortByRank(r.Layout.GetStripes(), r.creator) {
		r.chunksByRank = append(r.chunksByRank, r.Geometry.GetPieceChunks(stripe))
	}
}

// GetActiveStripes returns the stripes of which a full node fetches every update.
func (r *Round) GetActiveStripes() availability.StripeSet { return r.getWholeStripes(r.activeChunks) }

// AddProgressNote takes the body of a creator's Ready.ProgressNote: u16(progress).
func (r *Round) AddProgressNote(creator genesis.Participant, body []byte) {
	if index, isFull := r.Config.CreatorIndex(creator); isFull && len(body) == 2 {
		r.noted[index] = int(binary.BigEndian.Uint16(body))
	}
}

// getNoteStep returns the progress between two notes.
func (r *Round) getNoteStep() int { return (r.labCount-1)/progressNoteCount + 1 }

// countEndorsed returns the progress that creator's endorsements show.
func (r *Round) countEndorsed(creator int) int {
	return r.Consensus.CountEndorsedPieces(creator) / r.Layout.GetPrimaryStripes(creator).Count()
}

// findMedian returns the median of getProgress over the primary holders.
func (r *Round) findMedian(getProgress func(creator int) int) int {
	values := make([]int, 0, len(r.noted))
	for creator := range r.noted {
		if r.Layout.IsPrimaryHolder(creator) {
			values = append(values, getProgress(creator))
		}
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// sampleProgress returns the progress of one HolderTimeout ago. Until endorsements can flow, it publishes notes instead (journal/load-by-capacity.md).
func (r *Round) sampleProgress(now time.Duration) progressSample {
	sample, primaryCount, activeCount, timely := progressSample{at: now}, 0, 0, r.Consensus.GetTimely()
	for index := range r.entries {
		e := &r.entries[index]
		primaryCount += (e.stored & r.primaryChunks).Count()
		activeCount += (e.stored & r.activeChunks).Count()
		if e.state == stateRevealed && r.primaryChunks&^e.audited == 0 && timely.Has(index) {
			sample.auditedCount++
		}
	}
	progress := min(activeCount/r.primaryChunks.Count(), r.labCount)
	sample.storedCount = primaryCount / r.primaryChunks.Count()
	if r.closedAt.IsSet() {
		sample.storedCount = r.samples[len(r.samples)-1].storedCount
	} else if progress >= r.noted[r.creator]+r.getNoteStep() && r.isTransferLong {
		r.noted[r.creator] = progress
		r.ready.ProgressNote = binary.BigEndian.AppendUint16(nil, uint16(progress))
	}
	sample.medianEndorsedCount = r.findMedian(r.countEndorsed)
	sample.medianStoredCount = r.findMedian(func(creator int) int { return max(r.noted[creator], r.countEndorsed(creator)) })
	for creator, previous := range r.endorsedCounts {
		if count := r.countEndorsed(creator); count != previous.own {
			r.endorsedCounts[creator] = endorsedCount{count, sample.medianEndorsedCount}
		}
	}
	lacksEndorsements := sample.medianEndorsedCount == 0 && sample.auditedCount >= r.getNoteStep()
	// Substitution for the last updates also raises the median, and must not delay further substitutes.
	isNearlyDone := r.samples[0].medianEndorsedCount >= timely.Count() && 4*timely.Without(r.Consensus.GetResolved()).Count() <= r.labCount
	if lacksEndorsements || (!isNearlyDone && sample.medianEndorsedCount-r.samples[0].medianEndorsedCount > r.labCount/busyDivisor) {
		r.busyAt = now
	}
	r.samples = append(r.samples, sample)
	for r.samples[1].at+r.timing.HolderTimeout() <= now {
		r.samples = r.samples[1:]
	}
	return r.samples[0]
}

func (r *Round) updateActiveStripes(now time.Duration) {
	if r.primaryChunks == r.Geometry.GetAllChunks() {
		return
	}
	reference, step, hasChanged := r.sampleProgress(now), r.getNoteStep(), false
	storedCount, auditedCount := min(reference.storedCount, reference.medianStoredCount), min(reference.auditedCount, reference.medianEndorsedCount)
	faulty := r.findFaultyHolders(now)
	for creator, wasLagging := range r.isLagging {
		lagThreshold := 2
		if wasLagging {
			lagThreshold = 3
		}
		endorsed := r.countEndorsed(creator)
		storesTooFew := 3*max(r.noted[creator]+step, endorsed) < lagThreshold*storedCount
		endorsesTooFew := auditedCount >= step && 3*endorsed < lagThreshold*auditedCount
		hasStopped := max(endorsed, r.endorsedCounts[creator].median)+step <= auditedCount
		r.isLagging[creator] = creator != r.creator && (storesTooFew || endorsesTooFew || hasStopped || faulty.Has(creator))
		hasChanged = hasChanged || r.isLagging[creator] != wasLagging
	}
	if !r.hasJudgedHolders && (storedCount >= 2*step || auditedCount >= step || r.hasEveryHolderNoted()) {
		r.hasJudgedHolders, hasChanged = true, true
	}
	if hasChanged {
		r.planActiveStripes()
	}
}

func (r *Round) hasEveryHolderNoted() bool {
	for creator, progress := range r.noted {
		if progress == 0 && r.Layout.IsPrimaryHolder(creator) {
			return false
		}
	}
	return true
}

func (r *Round) planActiveStripes() {
	active, depth := r.Layout.FindHolders(func(_, creator int) bool { return r.isLagging[creator] })
	r.activeByCreator, r.activeChunks, r.activeDepth = active, r.primaryChunks|r.getChunks(active[r.creator]), depth
	r.linkToHolders(active[r.creator])
	getLoad := func(creator int) float64 {
		return r.Layout.GetLoad(creator, active[creator]|r.Layout.GetAuditStripes(creator))
	}
	lessBusyCount := 0
	for creator, isLagging := range r.isLagging {
		if !isLagging && getLoad(creator) < getLoad(r.creator) {
			lessBusyCount++
		}
	}
	r.isAuditStripeDeferred = r.Layout.IsDrawn() && (!r.hasJudgedHolders || lessBusyCount >= voting.GetApprovalThreshold(len(active)))
}

// getReach returns the chunks for which the node may be needed when their holders are overdue by lateness. The depth beyond
// activeDepth doubles with each HolderTimeout. That outruns the link, and keeps a short delay from causing a flood.
func (r *Round) getReach(activeDepth int, lateness time.Duration, maxDepth int) update.ChunkSet {
	doublingCount := min(lateness/r.timing.HolderTimeout(), maxDoublingCount)
	depth := min(activeDepth+(r.Layout.GetReplicationFactor()+1)/2<<doublingCount, maxDepth)
	if _, isCached := r.chunksByDepth[depth]; !isCached {
		r.chunksByDepth[depth] = r.getChunks(r.Layout.GetActiveStripes(r.creator, depth))
	}
	return r.chunksByDepth[depth]
}

// readRefusals replaces at once the holders that have refused an update and will not endorse it. A sixth of all honest
// updates have one mistaken refusal. An update with more than half a stripe's holders against it waits for readEndorsements (journal/load-by-capacity.md).
func (r *Round) readRefusals() {
	for slot := range r.Consensus.GetTimely().Without(r.Consensus.GetResolved()).All() {
		e, participant := &r.entries[slot], genesis.Participant(slot)
		e.declined = 0
		if count := r.Consensus.CountRefusals(participant); count == 0 || count > (r.Layout.GetReplicationFactor()+1)/2 {
			continue
		}
		for stripe := range r.getWholeStripes(r.getReach(r.activeDepth, 0, r.Layout.GetNodeCount()) &^ r.activeChunks).All() {
			hasDeclined := func(creator int) bool { return r.Consensus.HasDeclined(creator, participant, stripe) }
			isDecliningHolder := func(creator int) bool {
				return r.activeByCreator[creator].Contains(stripe) && !r.isLagging[creator] && hasDeclined(creator)
			}
			if !slices.ContainsFunc(r.Layout.GetOrder(stripe)[:min(2*r.activeDepth, len(r.isLagging))], isDecliningHolder) {
				continue
			}
			depth, _ := r.Layout.FindSufficientDepth(stripe, func(creator int) bool { return !r.isLagging[creator] && !hasDeclined(creator) })
			if r.Layout.GetRank(stripe, r.creator) < depth {
				e.declined |= r.Geometry.GetPieceChunks(stripe)
			}
		}
	}
}

// readEndorsements finds the pieces that still lack enough endorsements, one HolderTimeout after this node gave its own (journal/load-by-capacity.md).
func (r *Round) readEndorsements(now time.Duration) {
	closedAt, isClosed := r.closedAt.Get()
	timeout := r.timing.HolderTimeout()
	if !isClosed || now < closedAt+timeout {
		return
	}
	due := r.Consensus.GetTimely().Without(r.Consensus.GetResolved())
	for slot := range due.All() {
		if e := &r.entries[slot]; e.state != stateRevealed || r.primaryChunks&^e.audited != 0 || now < e.auditedAt+timeout {
			due.Remove(slot)
		}
	}
	budget := r.labCount * r.Geometry.ChunksPerPiece / busyDivisor
	for index := range r.entries {
		if index != int(r.Self) {
			budget -= (r.entries[index].stored &^ (r.activeChunks | r.auditChunks | r.relayed[index] | r.entries[index].declined)).Count()
		}
	}
	// More than f holders may be slow without lagging. Late in the grace period, a node with an idle link therefore takes any piece.
	graceEnd, _ := r.Consensus.GetGraceEnd()
	isUrgent := r.hasActivePieces && now >= graceEnd-r.timing.Grace()/2
	for slot, unendorsed := range r.listUnendorsedChunks(due) {
		e := &r.entries[slot]
		if e.unendorsed&^unendorsed != 0 {
			e.progressAt = now
		}
		if e.unendorsed, e.substituted = unendorsed, 0; unendorsed != 0 && (budget > 0 || r.busyAt < now || isUrgent) {
			// The first 2f+1 holders include enough correct ones, and two more make up for each that refuses by mistake.
			// A chunk that no holder offers may need any node as a relay.
			maxDepth := 2*(r.Config.FaultBound()+r.Consensus.CountRefusals(genesis.Participant(slot))) + 1
			if isUrgent {
				maxDepth = r.Layout.GetNodeCount()
			}
			reach := r.getReach(r.activeDepth, now-max(max(closedAt, e.auditedAt)+timeout, r.busyAt), maxDepth)
			e.substituted = unendorsed&reach | r.removeOffered(genesis.Participant(slot), unendorsed&^reach&^e.stored)
			budget -= (e.substituted &^ e.stored &^ r.activeChunks).Count()
		}
	}
}

func (r *Round) listUnendorsedChunks(participants lattice.Bits) []update.ChunkSet {
	unendorsed := make([]update.ChunkSet, len(r.entries))
	for stripe := 0; stripe < r.Layout.GetStripeCount() && !participants.IsEmpty(); stripe++ {
		chunks := r.Geometry.GetPieceChunks(stripe)
		for slot := range participants.Without(r.Consensus.GetEnoughEndorsed(stripe)).All() {
			unendorsed[slot] |= chunks
		}
	}
	return unendorsed
}

// selectMostlyStoredChunks returns the chunks, other than active ones, that the node stores for more than half of the labs. It
// fetches those of the other labs too, because a substitute that so many endorsements need is also needed to attest the stripe.
// From the cut on, an eighth of the labs suffices on a drawn ring, whose stripes are short enough to complete during the vote (journal/overlapped-tail.md).
func (r *Round) selectMostlyStoredChunks() (chunks update.ChunkSet) {
	threshold := r.labCount / 2
	if r.demand != nil && r.Layout.IsDrawn() {
		threshold = r.labCount / 8
	}
	var counts [update.MaxChunkCount]int
	for participant := range r.entries {
		for index := range (r.entries[participant].stored &^ r.activeChunks &^ r.auditChunks).All() {
			counts[index]++
			if counts[index] > threshold {
				chunks |= 1 << index
			}
		}
	}
	return chunks
}
