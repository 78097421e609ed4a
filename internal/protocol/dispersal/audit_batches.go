package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
)

// auditBatches tells consensus when to end a batch of verdicts, and how long the audit takes.
type auditBatches struct {
	*roundState
	holders    *holders
	downloads  *downloads
	deliveries *deliveryMonitor

	// hasUnflushedAudits says that a piece was audited since the last Jobs.FlushVerdicts.
	hasUnflushedAudits bool
	// latency is the longest time for which an update has had a submitted piece that was unaudited.
	latency time.Duration
}

// advanceAudit runs in each step, after the pieces are submitted. A step follows each HandleAudit and each poll.
func (a *auditBatches) advanceAudit(now time.Duration) {
	a.reportAuditLoad(now)
	if _, isClosed := a.Consensus.GetGraceEnd(); !isClosed {
		return
	}
	a.flushVerdictsIfComplete()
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
func (a *auditBatches) delaysVerdicts(participant genesis.Participant) bool {
	e := &a.entries[participant]
	// A late endorsement of its other pieces would count as progress, and restart its timeout.
	wasSubmittedEarly := e.audited != 0 && a.holders.primaryChunks&^e.stored != 0
	return a.deliveries.isAwaited(participant) && e.starvedFor < a.timing.ProgressTimeout() && !wasSubmittedEarly
}

// isFetchable reports whether the node has participant's key, and all chunks or an offer of one more.
// See journal/bugs/bug-uneven-updates-miss-short-grace.md.
func (a *auditBatches) isFetchable(participant genesis.Participant) bool {
	missing := a.downloads.missing[participant]
	return a.entries[participant].state == stateRevealed && (missing == 0 || a.removeOffered(participant, missing) != missing)
}

// flushVerdictsIfComplete ends the batch of verdicts whenever the pieces for which the node is needed are audited for every awaited update.
// See journal/fetch-rule.md.
func (a *auditBatches) flushVerdictsIfComplete() {
	if !a.hasUnflushedAudits {
		return
	}
	if count, isDelayed := a.countUnaudited(a.holders.activeChunks&^a.holders.deferredChunks, a.delaysVerdicts); !isDelayed && a.isMinority(count) {
		a.holders.hasActivePieces, a.hasUnflushedAudits, a.ready.FlushVerdicts = true, false, true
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
