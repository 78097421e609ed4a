package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/update"
)

const minEarlyPieceCount = 5

// planDownloads applies the fetch rule to every update, and submits the needed pieces that are complete to the audit.
func (r *Round) planDownloads(now time.Duration) {
	mostlyStored, allMissing := r.selectMostlyStoredChunks(), update.ChunkSet(0)
	// Requests for a deferred audit stripe would queue ahead of the last active pieces, for which the whole round waits.
	auditChunks := r.auditChunks
	if r.isAuditStripeDeferred && r.closedAt.IsSet() && !r.hasActivePieces {
		auditChunks = 0
	}
	r.queue = r.queue[:0]
	for _, participant := range r.order {
		e := &r.entries[participant]
		var needed update.ChunkSet
		switch e.state {
		case stateSealed:
			needed = auditChunks | r.activeChunks | r.relayed[participant]
			// The lab may have failed, and its key never come.
			if r.closedAt.IsSet() {
				needed = r.primaryChunks | r.relayed[participant]
			}
		case stateRevealed:
			needed = auditChunks | r.activeChunks | r.relayed[participant] | e.substituted | e.declined
			r.submitPieces(now, e, needed|r.auditChunks)
			needed |= mostlyStored
		case stateAccepted:
			if now >= r.demand.resumeAt {
				needed = (r.demand.needed | mostlyStored) & r.demand.unattested
			}
			// The audit's history needs the audit pieces, although the approvals are over.
			if r.isAuditStripeDeferred && e.header != nil && e.hasKey {
				needed |= r.auditChunks
				r.submitPieces(now, e, r.auditChunks)
			}
		}
		if r.missing[participant] = needed &^ e.stored; r.missing[participant] != 0 {
			r.queue = append(r.queue, participant)
			allMissing |= r.missing[participant]
		}
	}
	r.addInterest(allMissing)
}

// addInterest makes the neighbours announce chunks.
func (r *Round) addInterest(chunks update.ChunkSet) {
	if added := chunks &^ r.interest; added != 0 {
		r.interest |= added
		for _, p := range r.fullPeers {
			p.outbox.Interest |= added
		}
	}
}

// submitPieces audits the primary pieces together, so that their endorsements share one bitmap in an event, and
// so that on a fixed ring their checks precede the approval. The audit piece of a drawn ring does not wait.
func (r *Round) submitPieces(now time.Duration, e *entry, needed update.ChunkSet) {
	if r.primaryChunks&^e.stored != 0 && !r.maySubmitEarly(now, e) {
		if needed &= r.auditChunks; !r.Layout.IsDrawn() {
			return
		}
	}
	if stripes := r.getWholeStripes(needed & e.stored &^ e.submitted); stripes != 0 {
		e.submitted |= r.getChunks(stripes)
		r.ready.Audits = append(r.ready.Audits, Audit{*e.header, stripes})
	}
}

// maySubmitEarly reports whether the complete primary pieces of a stalled update stop waiting for the others. Otherwise one withheld
// piece would make substitutes fetch all pieces of its holders, and count those as progress. The audit compares
// a piece with the median of the others, so a lab must not choose those: only one may be missing, of at least minEarlyPieceCount.
func (r *Round) maySubmitEarly(now time.Duration, e *entry) bool {
	if min(e.starvedFor, now-e.progressAt) < r.timing.ProgressTimeout()/3 {
		return false
	}
	primaryCount := r.primaryChunks.Count() / r.Geometry.ChunksPerPiece
	if primaryCount < minEarlyPieceCount || r.getWholeStripes(r.primaryChunks&e.stored).Count() < primaryCount-1 {
		return false
	}
	// On a fixed ring, complete audit pieces would lead to an approval without the check of the missing piece.
	return r.Layout.IsDrawn() || r.auditChunks&^e.stored != 0
}

// selectBest returns the best priority among candidates, which are chunks of participant, and those that have it.
func (r *Round) selectBest(participant genesis.Participant, candidates update.ChunkSet) (priority, update.ChunkSet) {
	auditChunks, active := candidates&r.auditChunks, candidates&(r.activeChunks|r.entries[participant].declined)
	switch {
	case auditChunks != 0 && r.Layout.IsDrawn() && !r.isAuditStripeDeferred:
		return priorityAuditStripe, auditChunks
	case active == 0 && auditChunks != 0 && r.isAuditStripeDeferred:
		return r.groupPriorities[participant] + 1, auditChunks
	case r.isAuditStripeDeferred && active != 0:
		return r.groupPriorities[participant], active
	case auditChunks|active != 0:
		return r.groupPriorities[participant], auditChunks | active
	}
	level := 0
	for candidates&r.chunksByRank[level] == 0 {
		level++
	}
	return r.groupPriorities[participant] + 1 + priority(level), candidates & r.chunksByRank[level]
}
