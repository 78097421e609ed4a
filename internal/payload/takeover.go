package payload

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// Takeover makes later holders of a stripe step in when the earlier ones give too few endorsements of
// an update, or too few matching attestations of a result, for whatever reason.
//
// A shortfall is timed only once half of the full nodes have answered, and slowly while this node's link
// is busy. Until then the missing holders are most likely still downloading, and stepping in would take
// bandwidth from them.

// busyTakeoverFactor slows the timer of endorsements while the link is busy.
const busyTakeoverFactor = 5

// slowTakeoverFactor slows the timer of attestations while fewer than half of the full nodes attested.
// It still runs, because the others may have stopped after certifying the model.
const slowTakeoverFactor = 8

// setStartDepths takes the depths that the previous round needed, if any.
func (r *Round) setStartDepths(previous []int) {
	r.startDepths = make([]int, r.layout.Count())
	for stripeIndex := range r.startDepths {
		r.startDepths[stripeIndex] = r.baseDepth
		if previous != nil {
			r.startDepths[stripeIndex] = max(r.baseDepth, previous[stripeIndex])
		}
		if r.isFull() && r.layout.Rank(stripeIndex, r.creator) < r.startDepths[stripeIndex] {
			r.startStripes = r.startStripes.With(stripeIndex)
		}
	}
}

// computeNextDepths returns the depth at which each stripe's result had enough attestations, at most
// 2f+1. No lab can raise it, and it falls again as soon as the earlier holders attest.
func (r *Round) computeNextDepths() []int {
	depths := make([]int, r.layout.Count())
	for stripeIndex := range depths {
		depths[stripeIndex] = r.startDepths[stripeIndex]
		if _, depth, ok := r.findAttestedRoot(stripeIndex); ok {
			depths[stripeIndex] = min(depth, 2*r.config.FaultBound()+1)
		}
	}
	return depths
}

// shouldTakeOver reports whether this node steps in for a stripe in a step, counted from 1. The first
// step adds as many holders as are missing, and each further step four times as many. Holders for which
// isResponsive is false are skipped, so that a run of frozen or censoring nodes costs no extra steps.
func (r *Round) shouldTakeOver(stripeIndex, step int, agrees, isResponsive func(creator int) bool) bool {
	if _, isSufficient := r.layout.FindSufficientDepth(stripeIndex, agrees); isSufficient {
		return false
	}
	depth, rank := r.startDepths[stripeIndex], r.layout.Rank(stripeIndex, r.creator)
	agreeingCount, earlierCandidateCount := 0, 0
	for holderRank, creator := range r.layout.Order(stripeIndex)[:rank] {
		if holderRank < depth && agrees(creator) {
			agreeingCount++
		} else if holderRank >= depth && isResponsive(creator) {
			earlierCandidateCount++
		}
	}
	return earlierCandidateCount < max(r.layout.Threshold(rank+1)-agreeingCount, 1)<<min(2*(step-1), 16)
}

// estimateDownloadTime returns how long the holders of one step need for pieceCount pieces each, at most a
// round period. The next step waits for them, because further holders would compete for the same sources.
func (r *Round) estimateDownloadTime(pieceCount int) time.Duration {
	seconds := float64(pieceCount) * float64(r.geometry.pieceSizes[0]) / max(r.meter.peakRate, 1)
	return time.Duration(min(seconds, r.config.Settings.Period().Seconds()) * float64(time.Second))
}

// advanceShortfalls asks the caller for progress while an update is unresolved.
func (r *Round) advanceShortfalls(idleTime time.Duration) {
	if r.aggregation.isStarted {
		return
	}
	isUnresolved := false
	for _, u := range r.ordered {
		isUnresolved = isUnresolved || r.isProgressRelevant(u)
		if u.hasShortfall {
			u.shortfallFor += max(idleTime, r.timeouts.tick/busyTakeoverFactor)
			u.shortfallAge += r.timeouts.tick
		}
	}
	if r.progressTimer += r.timeouts.tick; isUnresolved && r.progressTimer >= r.timeouts.endorsementStep/12 {
		r.progressTimer, r.needsProgress = 0, true
		r.options.Notify()
	}
}

// isProgressRelevant reports whether the node would act on learning that u is resolved, or is not.
func (r *Round) isProgressRelevant(u *update) bool {
	return !u.isResolved && !u.isRefused && (u.heldStripes != r.layout.Stripes() || u.publication != nil || r.isStarved(u))
}

// checkEndorsements takes over stripes of the updates that stay unresolved.
func (r *Round) checkEndorsements(progress Progress) {
	if r.aggregation.isStarted {
		return
	}
	shortCount := 0
	for _, u := range r.ordered {
		if u.hasShortfall && !u.isResolved && u.getMissing() == 0 {
			shortCount++
		}
	}
	hasTakenOver := false
	for _, u := range r.ordered {
		if !r.isProgressRelevant(u) {
			continue
		}
		participant := u.key.participant
		// Refusals as unavailable may have resolved the update, but it counts if it is endorsed before the cut.
		if u.isResolved = progress.IsResolved(participant) && !u.isUnavailable; u.isResolved {
			r.recordLag(u, nil)
			// The pieces that were taken over are no longer needed.
			u.needed &= r.geometry.getChunks(r.startStripes)
			continue
		}
		u.hasShortfall = u.hasShortfall || progress.IsJudgedByHalf(participant)
		if !u.isLagRecorded && u.shortfallAge >= r.timeouts.endorsementStep {
			r.recordLag(u, progress.EndorsedStripes(participant))
			hasTakenOver = r.adoptStripes() || hasTakenOver
		}
		candidates := r.layout.Stripes() &^ u.heldStripes
		if u.shortfallFor < u.stepDelay+r.timeouts.endorsementStep || candidates == 0 {
			continue
		}
		u.takeoverStep++
		endorsed := progress.EndorsedStripes(participant)
		pieceCount := shortCount * divideCeiling(r.countMissingEndorsements(endorsed), r.baseDepth)
		u.shortfallFor, u.stepDelay = 0, min(r.estimateDownloadTime(pieceCount), r.config.Settings.Period()/6)
		var stripes availability.StripeSet
		for stripeIndex := range candidates.All() {
			agrees := func(creator int) bool { return endorsed[creator].Contains(stripeIndex) }
			if r.shouldTakeOver(stripeIndex, u.takeoverStep, agrees, func(creator int) bool { return endorsed[creator] != 0 }) {
				stripes = stripes.With(stripeIndex)
			}
		}
		if stripes != 0 {
			r.holdStripes(u, stripes)
			hasTakenOver = true
		}
	}
	if hasTakenOver {
		r.requestFromAllPeers()
	}
}

// countMissingEndorsements returns the number of pieces of one update that later holders must fetch.
func (r *Round) countMissingEndorsements(endorsed []availability.StripeSet) (missingCount int) {
	for stripeIndex, depth := range r.startDepths {
		agreeingCount := r.countAgreeing(stripeIndex, func(creator int) bool { return endorsed[creator].Contains(stripeIndex) })
		missingCount += max(r.layout.Threshold(depth)-agreeingCount, 0)
	}
	return missingCount
}

// countAgreeing counts the holders within the stripe's start depth for which agrees is true.
func (r *Round) countAgreeing(stripeIndex int, agrees func(creator int) bool) (count int) {
	for _, creator := range r.layout.Order(stripeIndex)[:r.startDepths[stripeIndex]] {
		if agrees(creator) {
			count++
		}
	}
	return count
}
