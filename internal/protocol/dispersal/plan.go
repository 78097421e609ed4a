package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/update"
)

// planDownloads applies the fetch rule to every update, and submits the needed pieces that are complete to the audit.
func (d *downloads) planDownloads(now time.Duration) {
	mostlyStored, allMissing := d.holders.selectMostlyStoredChunks(), update.ChunkSet(0)
	// Requests for a deferred audit stripe would queue ahead of the last active pieces, for which the whole round waits.
	auditChunks := d.holders.auditChunks
	if d.holders.isAuditStripeDeferred && d.closedAt.IsSet() && !d.holders.hasActivePieces {
		auditChunks = 0
	}
	spareChunks := d.holders.selectSpareChunks()
	d.queue = d.queue[:0]
	for _, participant := range d.order {
		e := &d.entries[participant]
		var needed update.ChunkSet
		switch e.state {
		case stateSealed:
			needed = auditChunks | d.holders.activeChunks | d.holders.relayed[participant] | spareChunks
			// The lab may have failed, and its key never come.
			if d.closedAt.IsDue(now - d.timing.ProgressTimeout()) {
				needed = 0
			} else if d.closedAt.IsSet() {
				needed = d.holders.primaryChunks | d.holders.relayed[participant]
			}
		case stateRevealed:
			needed = auditChunks | d.holders.activeChunks | d.holders.relayed[participant] | e.substituted | e.declined | d.holders.referenceChunks
			d.submitPieces(now, e, needed|d.holders.auditChunks)
			needed |= mostlyStored
		case stateAccepted:
			if now >= d.holders.demand.resumeAt {
				needed = (d.holders.demand.needed | mostlyStored) & d.holders.demand.unattested
			}
			// The audit's history needs the audit pieces, although the approvals are over.
			if d.holders.isAuditStripeDeferred && e.header != nil && e.hasKey {
				needed |= d.holders.auditChunks
				d.submitPieces(now, e, d.holders.auditChunks)
			}
		}
		if d.missing[participant] = needed &^ e.stored; d.missing[participant] != 0 {
			d.queue = append(d.queue, participant)
			allMissing |= d.missing[participant]
		}
	}
	d.addInterest(allMissing)
}

// addInterest makes the neighbours announce chunks.
func (d *downloads) addInterest(chunks update.ChunkSet) {
	if added := chunks &^ d.interest; added != 0 {
		d.interest |= added
		for _, p := range d.fullPeers {
			p.outbox.Interest |= added
		}
	}
}

// submitPieces audits the primary pieces together, so that their endorsements share one bitmap in an event, and
// so that on a fixed ring their checks precede the approval. The audit piece of a drawn ring does not wait.
func (d *downloads) submitPieces(now time.Duration, e *entry, needed update.ChunkSet) {
	if d.holders.primaryChunks&^e.stored != 0 && !d.maySubmitEarly(now, e) {
		if needed &= d.holders.auditChunks; !d.Layout.IsDrawn() {
			return
		}
	}
	if stripes := d.getWholeStripes(needed & e.stored &^ e.submitted); stripes != 0 {
		e.submitted |= d.getChunks(stripes)
		d.ready.Audits = append(d.ready.Audits, Audit{*e.header, stripes})
	}
}

// maySubmitEarly reports whether the complete primary pieces of a starving update stop waiting for the others. Otherwise one withheld
// piece would make substitutes fetch all pieces of its holders, and count those as progress.
func (d *downloads) maySubmitEarly(now time.Duration, e *entry) bool {
	return min(e.starvedFor, now-e.progressAt) >= d.timing.ProgressTimeout()/3
}

// selectBest returns the best priority among candidates, which are chunks of participant, and those that have it.
func (d *downloads) selectBest(participant genesis.Participant, candidates update.ChunkSet) (priority, update.ChunkSet) {
	auditChunks, active := candidates&d.holders.auditChunks, candidates&(d.holders.activeChunks|d.entries[participant].declined)
	switch {
	case auditChunks != 0 && d.Layout.IsDrawn() && !d.holders.isAuditStripeDeferred:
		return priorityAuditStripe, auditChunks
	case active == 0 && auditChunks != 0 && d.holders.isAuditStripeDeferred:
		return d.groupPriorities[participant] + 1, auditChunks
	case d.holders.isAuditStripeDeferred && active != 0:
		return d.groupPriorities[participant], active
	case auditChunks|active != 0:
		return d.groupPriorities[participant], auditChunks | active
	}
	level := 0
	for candidates&d.holders.chunksByRank[level] == 0 {
		level++
	}
	groupPriority, chunks := d.groupPriorities[participant], candidates&d.holders.chunksByRank[level]
	if !d.closedAt.IsSet() && chunks&d.holders.spareChunks != 0 {
		// Spare pieces follow the last group.
		groupPriority = d.groupPriorities[d.order[len(d.order)-1]]
	}
	return groupPriority + 1 + priority(level), chunks
}
