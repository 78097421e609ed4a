package dispersal

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

// Each entry removes one rule: a name, a file, its original text and the replacement.
var mutants = [][4]string{
	{"no further pieces", "plan.go", " | e.substituted", ""},
	{"further pieces at once", "holders.go", "timeout := r.timing.HolderTimeout()", "timeout := time.Duration(0)"},
	{"endorsed pieces are fetched", "holders.go", "participants.Without(r.Consensus.EnoughEndorsed(stripe))", "participants"},
	{"no rank order", "plan.go", " + priority(level)", " + priority(r.Layout.Count()-level)"},
	{"unbounded reach", "holders.go", "min(lateness/r.timing.HolderTimeout(), maxDoublingCount)", "maxDoublingCount"},
	{"reach never grows", "holders.go", "min(lateness/r.timing.HolderTimeout(), maxDoublingCount)", "0"},
	{"no relay of unoffered pieces", "holders.go", "unendorsed&^reach&^e.stored", "0"},
	{"no relay of first copies", "download.go", "r.relayed[p.id] |= relayed", ""},
	{"unbounded relay", "download.go", "r.relayedCount += relayed.Count()", ""},
	{"no backlog", "download.go", "backlogDivisor*busySpeed > totalSpeed", "busySpeed > 2*totalSpeed"},
	{"any source is a backlog", "download.go", "backlogDivisor*busySpeed > totalSpeed", "busySpeed > 0*totalSpeed"},
	{"one group", "rate.go", "position*groupCount/", "0*position*groupCount/"},
	{"the nominal rate is trusted", "round.go", "r.measureLinkRate(now)", ""},
	{"the measured rate is forgotten", "round.go", "machine.Take(&m.measuredMbit)", "0"},
	{"the rate of an outage is kept", "rate.go", " || now >= meter.lastInputAt+r.timing.ChunkTimeout()", ""},
	{"an idle link is measured", "rate.go", "r.isMinority(len(r.queue))", "false"},
	{"any upload rate is waited for", "delivery.go", "minRateDivisor*share, 1)", "minRateDivisor*share, 5)"},
	{"no time for slow uploads", "delivery.go", "progressAt+maxGapFactor*uploadTime", "0"},
	{"progress delays other refusals", "delivery.go", "e.hasEverTimedOut || e.hasTimedOut", "e.hasTimedOut"},
	{"first copies wait", "download.go", "-prioritiesPerGroup-1", "+1"},
	{"first copies ignore groups", "download.go", "r.groupPriorities[p.id]-prioritiesPerGroup-1", "0"},
	{"home stripe is not first", "plan.go", "home != 0 && r.Layout.IsDrawn() && !r.isHomeDeferred", "false"},
	{"labs supply everything", "download.go", "r.removeOffered(p.id, offered)", "offered"},
	{"labs ignore failed holders", "download.go", " | offered&r.failed[p.id]", ""},
	{"one window per peer", "peer.go", "requests: r.labRequests", "requests: r.holderRequests"},
	{"no bound on all requests", "source.go", " - pool.GetTotalPendingBytes()", ""},
	{"requests never expire", "round.go", "r.expireRequests(now)", ""},
	{"notes are ignored", "holders.go", "(storesTooFew ||", "(storesTooFew && false ||"},
	{"notes are trusted", "holders.go", "|| endorsesTooFew ||", "|| endorsesTooFew && false ||"},
	{"a frozen holder does not lag", "holders.go", "|| hasStopped)", "|| hasStopped && false)"},
	{"overload causes substitution", "holders.go", "r.busyAt = now", ""},
	{"overload makes all holders lag", "holders.go", "min(reference.auditedCount, reference.medianEndorsedCount)", "reference.auditedCount"},
	{"refusing holders are awaited", "round.go", "r.readRefusals()", ""},
	{"no hysteresis", "holders.go", "thirds = 3", "thirds = 2"},
	{"no further stripes for attestations", "demand.go", "lateness >= 0 {", "false {"},
	{"contested stripes wait", "demand.go", " || dissenters[stripe].Has(creator)", " || dissenters == nil"},
	{"a slow node keeps fetching at its cut", "plan.go", "now >= r.demand.resumeAt", "true"},
	{"the last verdicts wait", "round.go", "r.flushVerdictsIfComplete()", ""},
	{"complete without the key", "demand.go", " && e.hasKey", ""},
	{"no new announcements", "round.go", "r.repeatHellos(now)", ""},
	{"no bottlenecks", "source.go", "r.markBottlenecks()", ""},
	{"no hedging", "source.go", "r.hedgeRequests(now)", ""},
	{"a common delay repeats requests", "source.go", "ToleratesCommonDelay: true", "ToleratesCommonDelay: false"},
	{"loss shrinks the windows", "source.go", "r.updateLossDelay()", ""},
	{"poor receivers are forgotten", "machine.go", "m.round.avoidPoorReceivers()", ""},
	{"forwarding delays the own upload", "upload.go", "r.publication != nil && r.publication.meter.isCongested", "false"},
	{"announcements are not batched", "peer.go", "!r.mayDelayOutbox(p)", "true"},
	{"the transfer is not measured", "round.go", "r.measureTransfer(now)", ""},
	{"silent receivers lengthen the next attempt", "publication.go", ", r.timing.MaxAcknowledgementGap())", ")"},
	{"reports are relayed", "measurements.go", "cmp.Or(r.machine.ownTransferTime,", "cmp.Or(r.machine.measurements.TransferTime,"},
	{"refused updates count as slow", "measurements.go", ".Without(r.Consensus.Resolved()).Count()", ".Count()"},
	{"one report moves the advice", "advice.go", "minReportCount = 3", "minReportCount = 1"},
	{"no debt", "upload.go", "getDebt(best) >= 1 &&", "false &&"},
	{"no floor for debtors", "upload.go", "!hasDebtorTokens", "(true || hasDebtorTokens)"},
	{"no spare capacity for debtors", "upload.go", "!hasSpareCapacity", "(true || hasSpareCapacity)"},
	{"no quota", "upload.go", "!isOffered || !isWithinQuota", "!isOffered || !isWithinQuota && false"},
	{"no key timeout", "delivery.go", "e.state, e.hasTimedOut = stateKeyless, true", ""},
	{"no progress timeout", "delivery.go", "now >= stalledAt &&", "now >= stalledAt && false &&"},
	{"no delivery timeout", "delivery.go", "now >= tooSlowAt &&", "now >= tooSlowAt && false &&"},
	{"a backlog counts as starvation", "delivery.go", "return best < r.backlog", "return best < priorityNone"},
	{"offered chunks count as starvation", "delivery.go", " && hasRoom(r.removeOffered(participant, r.missing[participant]))", ""},
	{"timeouts are signed at once", "delivery.go", "!e.hasEverTimedOut && e.state", "false && e.state"},
	{"any number of updates times out", "delivery.go", "2*count <= r.labCount", "true"},
	{"timeouts run without a quorum", "delivery.go", "r.graceEnd.IsDue(graceEnd - r.timing.Feedback())", "false"},
	{"busy holders cause timeouts", "delivery.go", "r.resolvedCount, r.resolvedAt = count, now", ""},
	{"substitutes wait at the cut", "holders.go", "threshold = r.labCount / 8", ""},
	{"no last flush", "delivery.go", "now >= graceEnd-r.timing.ApprovalLead()", "false"},
	{"slow receivers are kept", "publication.go", "isStalled || own.attemptEnd.IsDue(now)", "isStalled"},
	{"silent receivers are kept", "publication.go", "isStalled || own", "isStalled && false || own"},
	{"no further copies", "publication.go", "(isComplete && now >= own.activeAt+r.timing.ChunkTimeout()/2)", "false"},
	{"reveal before closing", "publication.go", "if !r.closedAt.IsSet() {", "if false {"},
	{"unlimited closing proofs", "publication.go", "p.hasSentProof = true", ""},
	{"no read-back", "neighbors.go", "addedCount, own.nextReadBack = 1,", "addedCount, own.nextReadBack = 0,"},
	{"starved nodes keep their neighbours", "neighbors.go", "isIsolated || r.starvedChunks != 0 ||", "isIsolated ||"},
	{"the only path is dropped", "neighbors.go", "return !isOnlyPath &&", "return (true || isOnlyPath) &&"},
	{"one order in every round", "round.go", "float64(round) * math.Phi", "0"},
}

func TestMutantsAreCaught(t *testing.T) {
	for _, entry := range mutants {
		m := mutant.Mutant{Name: entry[0], File: entry[1], Original: entry[2], Replacement: entry[3]}
		m.Check(t, `--- FAIL: \w+`, "-skip", t.Name(), "-failfast", "-timeout", "5m", ".")
	}
}
