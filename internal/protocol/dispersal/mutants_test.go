package dispersal

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

// Each entry removes one rule: a name, a file, its original text and the replacement.
var mutants = [][4]string{
	{"no further pieces", "plan.go", " | e.substituted", ""},
	{"further pieces at once", "holders.go", "timeout := h.holderTimeout", "timeout := time.Duration(0)"},
	{"endorsed pieces are fetched", "holders.go", "participants.Without(h.Consensus.GetEnoughEndorsed(stripe))", "participants"},
	{"no rank order", "plan.go", " + priority(level)", " + priority(d.Layout.GetStripeCount()-level)"},
	{"unbounded reach", "holders.go", "min(lateness/h.holderTimeout, maxDoublingCount)", "maxDoublingCount"},
	{"reach never grows", "holders.go", "min(lateness/h.holderTimeout, maxDoublingCount)", "0"},
	{"failed holders are not reported", "source.go", "	d.reportFailedHolders()\n", ""},
	{"one report makes a receiver distrusted", "receivers.go", "> r.getReportThreshold()", "> 0*r.getReportThreshold()"},
	{"further copies go to all holders at once", "upload.go", "u.publisher.reserveChunk(now, p, chunk)", ""},
	{"idle neighbours do not regain their offers", "publication.go", "; pub.isIdle(now, p) {", "; false {"},
	{"silent holders keep their requests", "source.go", "p.lastMessageAt < silentSince", "false"},
	{"distrusted holders report progress", "delivery.go", " && !w.isDistrusted(p)", ""},
	{"no relay of unoffered pieces", "holders.go", "unendorsed&^reach&^e.stored", "0"},
	{"no relay of first copies", "download.go", "d.holders.relayed[p.id] |= relayed", ""},
	{"unbounded relay", "download.go", "d.relayedCount += relayed.Count()", ""},
	{"no backlog", "download.go", "backlogDivisor*busySpeed > totalSpeed", "busySpeed > 2*totalSpeed"},
	{"any source is a backlog", "download.go", "backlogDivisor*busySpeed > totalSpeed", "busySpeed > 0*totalSpeed"},
	{"one group", "rate.go", "position*groupCount/", "0*position*groupCount/"},
	{"the nominal rate is trusted", "round.go", "r.downloads.measureLinkRate(now)", ""},
	{"the measured rate is forgotten", "round.go", "machine.Take(&m.measuredMbit)", "0"},
	{"the rate of an outage is kept", "rate.go", " || now >= meter.lastInputAt+d.timing.ChunkTimeout()", ""},
	{"an idle link is measured", "rate.go", "d.isMinority(len(d.queue))", "false"},
	{"every requester gets an unclaimed chunk", "receivers.go", "pub.rejectChunks(p, pub.Self, p.offered&chunk)", ""},
	{"saturated holders lag", "holders.go", "if h.isCPUSaturated() {", "if false {"},
	{"first copies wait", "download.go", "-prioritiesPerGroup-1", "+1"},
	{"first copies ignore groups", "download.go", "d.groupPriorities[lab]-prioritiesPerGroup-1", "0"},
	{"labs supply everything", "download.go", "d.removeOffered(p.id, offered)", "offered"},
	{"labs ignore failed holders", "download.go", " | offered&d.failed[p.id]", ""},
	{"one window per peer", "peer.go", "requests: r.downloads.labRequests", "requests: r.downloads.holderRequests"},
	{"no bound on all requests", "source.go", " - pool.GetTotalPendingBytes()", ""},
	{"requests never expire", "round.go", "r.downloads.expireRequests(now)", ""},
	{"notes are ignored", "holders.go", "(storesTooFew ||", "(storesTooFew && false ||"},
	{"notes are trusted", "holders.go", "|| endorsesTooFew ||", "|| endorsesTooFew && false ||"},
	{"a frozen holder does not lag", "holders.go", "|| hasStopped ||", "|| hasStopped && false ||"},
	{"a flooder is a holder", "faulty_holders.go", " || h.isFlooder(id)", " || h.isFlooder(id) && false"},
	{"a forker is a holder", "faulty_holders.go", " || h.Consensus.IsExcluded(genesis.Creator(creator))", ""},
	{"an early cutter is a holder", "faulty_holders.go", "h.earlyCutters.Add(lattice.Slot(creator))", ""},
	{"no reserve stripes", "round.go", "r.reserves.selectReserveStripes(now)", ""},
	{"reserve stripes without a late holder", "reserves.go", "bestSlack < r.targetSlack &&", "bestSlack <= r.targetSlack &&"},
	{"reserve stripes by rank alone", "reserves.go", "slack < bestSlack {", "slack < bestSlack && r.nextChunks == 0 {"},
	{"reserve stripes are required", "plan.go", "needed &^ e.stored\n", "(needed | optional) &^ e.stored\n"},
	{"all stripes at once", "plan.go", "	if d.isOrderedByUpdate {", "	if true {"},
	{"stripe by stripe until the cut", "plan.go", " || isClosed && now >=", " || false && isClosed && now >="},
	{"overload causes substitution", "holders.go", "h.busyAt = now", ""},
	{"overload makes all holders lag", "holders.go", "min(reference.auditedCount, reference.medianEndorsedCount)", "reference.auditedCount"},
	{"refusing holders are awaited", "round.go", "r.holders.readRefusals()", ""},
	{"no hysteresis", "holders.go", "lagThreshold = 3", "lagThreshold = 2"},
	{"no further stripes for attestations", "demand.go", "lateness >= 0 {", "false {"},
	{"contested stripes wait", "demand.go", "|| failedAttesters.Has(genesis.Creator(creator))", "|| failedAttesters == nil"},
	{"a slow node keeps fetching at its cut", "plan.go", "now >= d.holders.demand.resumeAt", "true"},
	{"the last verdicts wait", "audit_batches.go", "\ta.flushVerdictsIfComplete(now)", ""},
	{"complete without the key", "demand.go", " && e.hasKey", ""},
	{"no new announcements", "round.go", "r.repeatHellos(now)", ""},
	{"no bottlenecks", "source.go", "d.markBottlenecks()", ""},
	{"no hedging", "source.go", "d.hedgeRequests(now)", ""},
	{"a common delay repeats requests", "source.go", "ToleratesCommonDelay: true", "ToleratesCommonDelay: false"},
	{"loss shrinks the windows", "source.go", "d.updateLossDelay()", ""},
	{"slow receivers are forgotten", "machine.go", "m.round.publisher.avoidSlowReceivers()", ""},
	{"forwarding delays the own upload", "upload.go", "participant == u.Self && p.ownRequestCount <", "false && p.ownRequestCount <"},
	{"no send window", "upload.go", "!u.window.hasRoom(p)", "false"},
	{"stalled receivers are kept", "publication.go", "isOver || p.flight.isStalled", "isOver"},
	{"announcements are not batched", "peer.go", "!r.mayDelayOutbox(p)", "true"},
	{"the transfer is not measured", "round.go", "r.advisor.measureTransfer(now, r.holders.demand != nil)", ""},
	{"reports are relayed", "measurements.go", "cmp.Or(a.machine.ownTransferTime,", "cmp.Or(a.machine.measurements.TransferTime,"},
	{"refused updates count as slow", "measurements.go", ".Without(a.Consensus.GetResolved())", ""},
	{"the estimated transfer is ignored", "advice.go", "transferTime*5/4", "transferTime*0"},
	{"the lead leaves no time for substitutes", "advice.go", "TransferTime*7/4", "TransferTime*0"},
	{"the first advice trusts the capacities", "advice.go", "GetPrimaryLoad()/unmeasuredLinkShare", "GetPrimaryLoad()"},
	{"the first advice trusts the uplink", "advice.go", "a.getUploadTime(a.getSlowestUplinkMbit())", "0"},
	{"an early first transfer is not timed", "measurements.go", "sample = a.estimateOwnDownloadTime()", ""},
	{"suspect receivers acknowledge", "publication.go", "|| !hasTrustedReceiver", "|| true || hasTrustedReceiver"},
	{"labs do not relieve slow holders", "download.go", "!p.isFull && (d.linkMbit <", "false && (d.linkMbit <"},
	{"a slow uplink serves light nodes", "status.go", "return r.machine.uploadTime >=", "return false && r.machine.uploadTime >="},
	{"one report moves the advice", "advice.go", "minReportCount = 3", "minReportCount = 1"},
	{"slow holders get the least share", "upload.go", "p.deliveredCount > 0", "false"},
	{"a lab serves nothing after the decision", "upload.go", "case e.id != segment.ID ||", "case u.isDecided && segment.Participant == u.Self || e.id != segment.ID ||"},
	{"no debt", "upload.go", "u.getQuotaUse(p) < 1", "true"},
	{"no floor for debtors", "upload.go", "u.overQuotaSegments.GetBalance(now, limit) < 0", "true"},
	{"no spare capacity for debtors", "upload.go", "u.allSegments.GetBalance(now, u.getUploadLimit(usableShare)) < 0", "true"},
	{"no quota", "upload.go", "p.sentCount >= 2*len(p.available)*u.Geometry.SegmentCount", "false"},
	{"a backlog counts as starvation", "delivery.go", "return best < w.downloads.backlog", "return best < priorityNone"},
	{"offered chunks count as starvation", "delivery.go", " && hasRoom(w.removeOffered(participant, missing))", ""},
	{"progress at a neighbour does not count", "delivery.go", "e.isReported = true; e.hasKey {", "e.isReported = true; false {"},
	{"earlier rounds are forgotten", "machine.go", "m.round.deliveries.recordStragglers()", ""},
	{"a full pool counts as starvation", "download.go", "d.labRequests.freeBytes > 0 ||", "true ||"},
	{"no spare pieces", "spare_pieces.go", "	return h.spareChunks", "	return 0"},
	{"a slow holder keeps all stripes", "holder_plan.go", "isSlow && maxCount", "isSlow && false && maxCount"},
	{"substitutes fetch nothing more at the cut", "plan.go", "(d.holders.demand.needed | mostlyStored)", "d.holders.demand.needed"},
	{"slow receivers are kept", "publication.go", " || own.attemptEnd.IsDue(now)", ""},
	{"silent receivers are kept", "publication.go", "now >= own.activeAt+timeout ||", "false ||"},
	{"no further copies", "publication.go", "(own.state == uploadComplete || own.attemptCount > 0)", "false"},
	{"reveal before closing", "publication.go", "if !r.closedAt.IsSet() {", "if false {"},
	{"unlimited closing proofs", "publication.go", "p.hasSentProof = true", ""},
	{"no read-back", "neighbors.go", "addedCount, own.nextReadBack = 1,", "addedCount, own.nextReadBack = 0,"},
	{"starved nodes keep their neighbours", "neighbors.go", "isIsolated || r.deliveries.starvedChunks != 0 ||", "isIsolated ||"},
	{"the only path is dropped", "neighbors.go", "return !isOnlyPath &&", "return (true || isOnlyPath) &&"},
	{"one order in every round", "round.go", "float64(round) * math.Phi", "0"},
}

func TestMutantsAreCaught(t *testing.T) {
	for _, entry := range mutants {
		m := mutant.Mutant{Name: entry[0], File: entry[1], Original: entry[2], Replacement: entry[3]}
		m.Check(t, `--- FAIL: \w+`, "-skip", t.Name(), "-failfast", "-timeout", "30m", ".")
	}
}

func TestMutantsOfSlowUplinksAreCaught(t *testing.T) {
	m := mutant.Mutant{
		Name: "holders wait for the first copies behind a slow uplink", File: "source.go", Original: "\td.markBottlenecks()\n\td.hedgeRequests(now)\n",
		FurtherEdits: []mutant.Edit{{File: "publication.go", Original: "\t\tpub.markSlowReceivers()\n"}},
	}
	m.Check(t, `--- FAIL: \w+`, "-run", "TestFullNodeWithASlowUplinkCostsNoUpdate", ".")
}
