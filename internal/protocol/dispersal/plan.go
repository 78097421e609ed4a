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
	d.queue = d.queue[:0]
	for _, participant := range d.order {
		e := &d.entries[participant]
		var needed update.ChunkSet
		switch e.state {
		case stateSealed:
			needed = d.holders.auditChunks | d.holders.activeChunks | d.holders.relayed[participant] | spareChunks
			// The lab may have failed, and its key never come.
			if areKeysOverdue {
				needed = 0
			}
		case stateRevealed:
			needed = d.holders.auditChunks | d.holders.activeChunks | d.holders.relayed[participant] | e.substituted | e.declined
			d.submitPieces(now, e, needed)
			needed |= mostlyStored
		case stateAccepted:
			if now >= d.holders.demand.resumeAt {
				needed = (d.holders.demand.needed | mostlyStored) & d.holders.demand.unattested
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
		d.interest, d.newInterest, d.newInterestEnd = d.interest|added, d.newInterest|added, machine.Deadline{}
		for _, p := range d.fullPeers {
			p.outbox.Interest |= added
		}
	}
}

// submitPieces audits the primary pieces together, so that their endorsements share one bitmap in an event.
func (d *downloads) submitPieces(now time.Duration, e *entry, needed update.ChunkSet) {
	if d.holders.getKeptChunks()&^e.stored != 0 && !d.maySubmitEarly(now, e) {
		return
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
	if active := candidates & ((d.holders.auditChunks|d.holders.activeChunks)&^d.holders.deferredChunks | d.entries[participant].declined); active != 0 {
		return d.groupPriorities[participant], active
	}
	level := 0
	for candidates&d.holders.chunksByRank[level] == 0 {
		level++
	}
	groupPriority, chunks := d.groupPriorities[participant], candidates&d.holders.chunksByRank[level]
	if !d.closedAt.IsSet() && chunks&d.holders.spareChunks != 0 || chunks&d.holders.deferredChunks != 0 {
		// Spare and deferred pieces follow the last group.
		groupPriority = d.groupPriorities[d.order[len(d.order)-1]]
	}
	return groupPriority + 1 + priority(level), chunks
}
