package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/update"
)

// planDownloads applies the fetch rule to every update, and submits the needed pieces that are complete to the audit.
func (d *downloads) planDownloads(now time.Duration) {
	mostlyStored, allMissing := d.holders.selectMostlyStoredChunks(), update.ChunkSet(0)
	spareChunks, areKeysOverdue := d.holders.selectSpareChunks(), d.closedAt.IsDue(now-d.timing.ProgressTimeout())
	submittable := d.selectSubmittableChunks(now)
	d.queue, d.requiredCount = d.queue[:0], 0
	d.orderStripes(now)
	for _, participant := range d.order {
		e := &d.entries[participant]
		var needed, optional update.ChunkSet
		switch e.state {
		case stateSealed:
			needed = d.holders.auditChunks | d.holders.activeChunks | d.holders.relayed[participant] | spareChunks
			// The lab may have failed, and its key never come.
			if areKeysOverdue {
				needed = 0
			}
		case stateRevealed:
			needed = d.holders.auditChunks | d.holders.activeChunks | d.holders.relayed[participant] | e.substituted | e.declined
			optional = d.reserves.chunks | mostlyStored
			d.submitPieces(now, e, (needed|d.reserves.chunks)&submittable)
		case stateAccepted:
			if now >= d.holders.demand.resumeAt {
				needed = (d.holders.demand.needed | mostlyStored) & d.holders.demand.unattested
			}
		}
		if d.required[participant] = needed &^ e.stored; d.required[participant] != 0 {
			d.requiredCount++
		}
		if d.missing[participant] = (needed | optional) &^ e.stored; d.missing[participant] != 0 {
			d.queue = append(d.queue, participant)
			allMissing |= d.missing[participant]
		}
	}
	d.addInterest(allMissing | d.reserves.nextChunks)
}

// addInterest makes the neighbours announce chunks.
func (d *downloads) addInterest(chunks update.ChunkSet) {
	if added := chunks &^ d.interest; added != 0 {
		d.interest, d.newInterest, d.newInterestEnd = d.interest|added, d.newInterest|added, machine.Deadline{}
		for _, p := range d.fullPeers {
			p.outbox.Interest |= added
		}
	}
}

// selectSubmittableChunks returns the chunks whose audit starts in this step. Each batch of audits costs an fsync, so only
// the last pieces of the active stripes, and those of a reserve stripe, do not wait for the next one.
func (d *downloads) selectSubmittableChunks(now time.Duration) update.ChunkSet {
	switch {
	case len(d.queue) < backlogUpdateCount || now >= d.submittedAt+d.timing.AuditBatch():
		d.submittedAt = now
		return d.Geometry.GetAllChunks()
	case d.requiredCount < backlogUpdateCount:
		return ^d.reserves.lastChunks
	}
	return 0
}

// submitPieces starts the audit of the complete pieces among chunks. While the node completes one update after the other, the primary
// pieces go together, so that their endorsements share one bitmap in an event. Those of a starving update do not wait, because one
// withheld piece would otherwise make substitutes fetch all pieces of its holders.
func (d *downloads) submitPieces(now time.Duration, e *entry, chunks update.ChunkSet) {
	isStarving := min(e.starvedFor, now-e.progressAt) >= d.timing.ProgressTimeout()/3
	if d.isOrderedByUpdate && d.holders.getKeptChunks()&^e.stored != 0 && !isStarving {
		return
	}
	if stripes := d.getWholeStripes(chunks & e.stored &^ e.submitted); stripes != 0 {
		e.submitted |= d.getChunks(stripes)
		d.ready.Audits = append(d.ready.Audits, Audit{*e.header, stripes})
	}
}

// orderStripes puts the active stripes first, then the reserve ones, and then all others. A node completes one stripe after the
// other, so that a slow or stalled node still holds some whole ones. If the grace period may end first, it completes one update after
// the other instead (journal/reserve-stripes.md).
func (d *downloads) orderStripes(now time.Duration) {
	d.fetchOrder = d.fetchOrder[:0]
	var ordered update.ChunkSet
	addStripes := func(chunks update.ChunkSet) {
		for _, stripeChunks := range d.holders.chunksByRank {
			if stripeChunks&chunks&^ordered != 0 {
				d.fetchOrder, ordered = append(d.fetchOrder, stripeChunks), ordered|stripeChunks
			}
		}
	}
	graceEnd, isClosed := d.Consensus.GetGraceEnd()
	d.isOrderedByUpdate = d.getLastGroupPriority() > priorityFirstGroup || isClosed && now >= graceEnd-d.timing.Grace()/2
	if d.isOrderedByUpdate {
		ordered = (d.holders.auditChunks | d.holders.activeChunks) &^ d.holders.deferredChunks
		d.fetchOrder = append(d.fetchOrder, ordered)
	}
	addStripes((d.holders.auditChunks | d.holders.primaryChunks) &^ d.holders.deferredChunks)
	d.primaryCount = len(d.fetchOrder)
	addStripes(d.holders.activeChunks &^ d.holders.deferredChunks)
	addStripes(d.reserves.chunks &^ d.reserves.lastChunks)
	addStripes(d.reserves.chunks)
	addStripes(d.Geometry.GetAllChunks())
}

func (d *downloads) getLastGroupPriority() priority {
	return d.groupPriorities[d.order[len(d.order)-1]]
}

// selectBest returns the best priority among candidates, which are chunks of participant, and those that have it.
func (d *downloads) selectBest(participant genesis.Participant, candidates update.ChunkSet) (priority, update.ChunkSet) {
	groupPriority := d.groupPriorities[participant]
	if declined := candidates & d.entries[participant].declined; declined != 0 {
		return groupPriority, declined
	}
	level := 0
	for candidates&d.fetchOrder[level] == 0 {
		level++
	}
	chunks := candidates & d.fetchOrder[level]
	if !d.closedAt.IsSet() && chunks&d.holders.spareChunks&^d.holders.activeChunks != 0 || chunks&d.holders.deferredChunks != 0 {
		// Spare and deferred pieces follow the last group.
		groupPriority = d.getLastGroupPriority()
	}
	return groupPriority + priority(level), chunks
}
