package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
)

// auditBatches tells consensus when to end a batch of verdicts, and how long the audit takes.
type auditBatches struct {
	*roundState
	holders    *holders
	reserves   *reserves
	downloads  *downloads
	deliveries *deliveryMonitor

	// unflushedChunks are those of which a piece was audited since the last Jobs.FlushVerdicts, and flushedChunks those of the stripes
	// that have had one of their own.
	unflushedChunks, flushedChunks update.ChunkSet
	// latency is the longest time for which an update has had a submitted piece that was unaudited.
	latency time.Duration
}

// advanceAudit runs in each step, after the pieces are submitted. A step follows each HandleAudit and each poll.
func (a *auditBatches) advanceAudit(now time.Duration) {
	a.reportAuditLoad(now)
	if _, isClosed := a.Consensus.GetGraceEnd(); !isClosed {
		return
	}
	a.flushVerdictsIfComplete(now)
	chunks := a.holders.activeChunks | a.holders.auditChunks
	count, isFetching := a.countUnaudited(chunks, a.isFetchable)
	_, isAwaiting := a.countUnaudited(chunks, a.deliveries.isAwaited)
	a.holders.isAuditBlocked = isAwaiting && !isFetching && a.isMinority(count)
}

// countUnaudited returns the number of unresolved updates of which some of chunks are unaudited, and whether one of them matches.
func (a *auditBatches) countUnaudited(chunks update.ChunkSet, matches func(genesis.Participant) bool) (count int, hasMatch bool) {
	for slot := range a.getUnresolved().All() {
		if e := &a.entries[slot]; e.state != stateExcluded && (chunks|e.declined)&^e.audited != 0 {
			count, hasMatch = count+1, hasMatch || matches(genesis.Participant(slot))
		}
	}
	return count, hasMatch
}

// delaysVerdicts reports whether the verdicts on other updates wait for participant's. If not, it gets its own later.
func (a *auditBatches) delaysVerdicts(now time.Duration, participant genesis.Participant) bool {
	e, timeout := &a.entries[participant], a.timing.ProgressTimeout()
	// An update does not starve behind a backlog, during which the first stripes become complete.
	isWithheld := e.stored == 0 && now >= e.headerAt+timeout && a.deliveries.isUnseen(participant)
	return a.deliveries.isAwaited(participant) && e.starvedFor < timeout && !isWithheld
}

// isFetchable reports whether the node has participant's key, and all chunks or an offer of one more.
// See journal/bugs/bug-uneven-updates-miss-short-grace.md.
func (a *auditBatches) isFetchable(participant genesis.Participant) bool {
	missing := a.downloads.required[participant]
	return a.entries[participant].state == stateRevealed && (missing == 0 || a.removeOffered(participant, missing) != missing)
}

// flushVerdictsIfComplete ends the batch of verdicts when the active stripes, or a reserve one, are audited for every awaited update, and
// then at each further required piece. An overloaded node, whose batches take seconds, ends one per stripe instead. See journal/fetch-rule.md.
func (a *auditBatches) flushVerdictsIfComplete(now time.Duration) {
	if a.unflushedChunks == 0 {
		return
	}
	isComplete := func(chunks update.ChunkSet) bool {
		count, isDelayed := a.countUnaudited(chunks, func(participant genesis.Participant) bool { return a.delaysVerdicts(now, participant) })
		return !isDelayed && a.isMinority(count)
	}
	isOverloaded, flushesEach := timing.IsOverloaded(a.Consensus.GetLag()), a.reserves.chunks
	if isOverloaded {
		flushesEach |= a.holders.activeChunks
	}
	for stripe := range a.getWholeStripes(flushesEach &^ a.flushedChunks).All() {
		if chunks := a.Geometry.GetPieceChunks(stripe); isComplete(chunks) {
			a.flushedChunks, a.ready.FlushVerdicts = a.flushedChunks|chunks, true
		}
	}
	if isComplete(a.holders.activeChunks &^ a.holders.deferredChunks) {
		a.holders.hasActivePieces = true
		a.ready.FlushVerdicts = a.ready.FlushVerdicts || !isOverloaded && a.unflushedChunks&^a.reserves.chunks != 0
	}
	if a.ready.FlushVerdicts {
		a.unflushedChunks = 0
	}
}

func (a *auditBatches) reportAuditLoad(now time.Duration) {
	inputs := lattice.NewBits(len(a.entries))
	for index := range a.entries {
		e := &a.entries[index]
		if submittedAt, isPending := e.submittedAt.Get(); isPending {
			a.latency = max(a.latency, now-submittedAt)
		}
		if e.submitted&^e.audited != 0 {
			e.submittedAt.Arm(now)
		} else {
			e.submittedAt.Clear()
		}
		if e.state == stateRevealed && a.holders.auditChunks&^e.submitted == 0 {
			inputs.Add(lattice.Slot(index))
		}
	}
	a.Consensus.SetAuditLoad(inputs, a.latency)
}
