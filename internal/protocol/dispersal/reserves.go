package dispersal

import (
	"math"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// The nodes give a stripe a slack of slackPerLateHolder for each holder that is late in the average stripe, up to maxSlack.
	slackPerLateHolder, maxSlack = 2, 2
	// slackUnlimited is the slack of a stripe that has enough endorsements.
	slackUnlimited = math.MaxInt
)

// reserves selects the stripes that a full node fetches after its active ones, one at a time. The plan has no spare holder, and
// among hundreds some are always late. Whole stripes replace them for the attestations too (journal/reserve-stripes.md).
//
// The slack of a stripe is the number of further holders that may fail, if this node does not take it and all of lower rank do. It
// follows from the ranks and the endorsements, so nodes that see different endorsements still take adjacent ranks.
type reserves struct {
	*roundState
	holders *holders

	// chunks are those of the selected stripes that still lack endorsements, and lastChunks those of the one that was selected last.
	chunks, lastChunks update.ChunkSet
	// nextChunks are those of the stripe that the node would select next. Its holders announce them in advance.
	nextChunks update.ChunkSet
	// The node selects only a stripe whose slack is below targetSlack.
	targetSlack int
	// progress is indexed by creator.
	progress []creatorProgress
	// medians holds the recent medians of the link times. The first one is the reference.
	medians []medianSample
	// startedAt is when the median holder last had endorsed nothing.
	startedAt time.Duration
}

type creatorProgress struct {
	// The number of pieces that the creator endorses became endorsedCount at changedAt.
	endorsedCount int
	changedAt     time.Duration
	linkTime      time.Duration
	// isDone says that it has endorsed its planned stripes, and isOnTime that it keeps endorsing and is not far behind the median holder.
	isDone, isOnTime bool
}

type medianSample struct {
	at       time.Duration
	linkTime time.Duration
}

// selectReserveStripes runs once per TransferPoll before the cut.
func (r *reserves) selectReserveStripes(now time.Duration) {
	h := r.holders
	if !r.closedAt.IsSet() || h.primaryChunks == r.Geometry.GetAllChunks() {
		return
	}
	r.updateProgress(now)
	for stripe := range r.getWholeStripes(r.chunks).All() {
		if r.computeSlack(stripe) == slackUnlimited {
			r.chunks &^= r.Geometry.GetPieceChunks(stripe)
		}
	}
	selected := h.activeChunks&^h.deferredChunks | r.chunks
	remaining := r.estimateRemainingTime(now, selected)
	if r.nextChunks = 0; remaining > r.timing.NeighborSetup() || r.startedAt == now || r.isCPUSaturated() {
		return
	}
	best, bestSlack := 0, r.targetSlack+1
	for _, stripe := range r.Layout.SortByRank(r.getWholeStripes(h.getReach(h.activeDepth, h.holderTimeout)&^selected), r.creator) {
		if slack := r.computeSlack(stripe); slack < bestSlack {
			best, bestSlack, r.nextChunks = stripe, slack, r.Geometry.GetPieceChunks(stripe)
		}
	}
	if r.nextChunks == 0 {
		return
	}
	h.linkToHolders(availability.StripeSet(0).With(best) | r.getWholeStripes(selected))
	if bestSlack < r.targetSlack && remaining < r.timing.MaxRoundTrip {
		r.chunks, r.lastChunks = r.chunks|r.nextChunks, r.nextChunks
	}
}

// estimateRemainingTime returns the time in which the link delivers the missing ones of chunks, except for updates that have stopped arriving.
func (r *reserves) estimateRemainingTime(now time.Duration, chunks update.ChunkSet) time.Duration {
	missingCount := 0
	for index := range r.entries {
		if e := &r.entries[index]; e.state == stateRevealed && (e.starvedFor == 0 || now < e.progressAt+r.timing.ChunkTimeout()) {
			missingCount += (chunks &^ e.stored).Count()
		}
	}
	return getTransferTime(missingCount*r.Geometry.ChunkBytes, r.linkMbit)
}

// getTolerance returns the number of updates in which two correct holders of a stripe may differ.
func (r *reserves) getTolerance() int { return r.labCount / busyDivisor }

// updateProgress finds the late holders, and derives targetSlack from their number. It compares link times: how long a holder's
// endorsed pieces take at its capacity, plus the time since it has completed its plan. So a holder that the plan knows to be slow is not late.
func (r *reserves) updateProgress(now time.Duration) {
	h, nodeCount := r.holders, r.Layout.GetNodeCount()
	if r.progress == nil {
		r.progress, r.medians = make([]creatorProgress, nodeCount), make([]medianSample, 1)
	}
	wholeCount := max(r.countWholePieces(r.Layout.SortByRank(r.Layout.GetPrimaryStripes(r.creator), r.creator)[0]), 1)
	for creator := range genesis.Creator(nodeCount) {
		p, planned := &r.progress[creator], h.activeByCreator[creator]&^h.replaced[creator]
		if count := r.Consensus.CountEndorsedPieces(creator, r.Layout.GetStripes()); count != p.endorsedCount {
			p.endorsedCount, p.changedAt = count, now
		}
		p.linkTime = r.estimateTransferTime(float64(p.endorsedCount) / float64(r.labCount) / h.measured.GetCapacity(creator))
		if p.isDone = r.Consensus.CountEndorsedPieces(creator, planned) >= wholeCount*planned.Count(); p.isDone && planned != 0 {
			p.linkTime += now - p.changedAt
		}
	}
	median := time.Duration(h.findMedian(func(creator genesis.Creator) int { return int(r.progress[creator].linkTime.Milliseconds()) })) * time.Millisecond
	if r.medians = append(r.medians, medianSample{now, median}); median == 0 {
		r.startedAt = now
	}
	// A batch of verdicts takes less than the first duration. A reserve stripe gains nothing over a holder that is late by less than its download.
	maxDelay := max(h.holderTimeout*2/3, r.estimateTransferTime(1/r.linkMbit))
	for r.medians[1].at+maxDelay <= now {
		r.medians = r.medians[1:]
	}
	lateCount := 0
	for creator := range r.progress {
		p := &r.progress[creator]
		if p.isOnTime = now < max(p.changedAt, r.startedAt)+maxDelay && (p.isDone || p.linkTime >= r.medians[0].linkTime); !p.isOnTime && !p.isDone {
			lateCount++
		}
	}
	// Without a late holder, reserve stripes would only take uplinks from the busiest ones.
	r.targetSlack = min((slackPerLateHolder*lateCount*r.Layout.GetReplicationFactor()+nodeCount-1)/nodeCount, maxSlack)
}

// countWholePieces returns the number of pieces with which stripe counts as whole. That is about as many as its median primary holder has
// endorsed, because nobody can endorse those that a lab withholds.
func (r *reserves) countWholePieces(stripe int) int {
	timelyCount := r.Consensus.GetTimely().Count()
	counts := []int{timelyCount}
	for _, creator := range r.Layout.GetOrder(stripe)[:r.Layout.GetReplicationFactor()] {
		if !r.holders.isLagging[creator] {
			counts = append(counts, r.Consensus.CountEndorsedPieces(creator, 1<<stripe))
		}
	}
	slices.Sort(counts)
	return min(counts[(len(counts)-1)/2], timelyCount) - r.getTolerance()
}

func (r *reserves) computeSlack(stripe int) int {
	wholeCount := r.countWholePieces(stripe)
	if r.Consensus.GetEnoughEndorsed(stripe).Count() >= wholeCount {
		return slackUnlimited
	}
	h, ownRank := r.holders, r.Layout.GetRank(stripe, r.creator)
	slack, holderCount := math.MinInt, 0
	for rank, creator := range r.Layout.GetOrder(stripe)[:max(ownRank, h.activeDepth)] {
		isExpected := r.progress[creator].isOnTime && !h.replaced[creator].Contains(stripe) && (rank < ownRank || h.activeByCreator[creator].Contains(stripe))
		if creator != r.creator && !h.isLagging[creator] && (isExpected || r.Consensus.CountEndorsedPieces(creator, 1<<stripe) >= wholeCount) {
			holderCount++
		}
		if rank+1 >= r.Layout.GetMinDepth() {
			slack = max(slack, holderCount-r.Layout.GetThreshold(rank+1))
		}
	}
	return slack
}
