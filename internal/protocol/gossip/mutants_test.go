package gossip

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

func TestMutantsAreCaught(t *testing.T) {
	for _, edit := range [][4]string{
		{"a note is not signed over its sequence", "note.go", ".Uint32(sequence).Bytes", ".Bytes"},
		{"a model note is not signed over its sequence", "note.go", "return buildNoteMessage(r.config, r.number, note, signed.Sequence)",
			"return buildNoteMessage(r.config, r.number, note, map[bool]uint32{true: signed.Sequence}[note.Kind != NoteModel])"},
		{"a note is not signed over its kind", "note.go", "Uint8(uint8(note.Kind)).Uint32", "Uint32"},
		{"a model statement's signature is not checked", "note.go", "slices.Contains(results[:checkCount], false)", "!results[0]"},
		{"an old model note is not reported", "note.go", "r.output.Notes, r.unsignedNotes = append(r.output.Notes, note), ", "r.unsignedNotes = "},
		{"an old model note is signed at each restart", "note.go", "old.Signature == note.Signature &&", "false &&"},
		{"a stream has no byte limit", "note.go", "return MaxStreamBytes", "return 1 << 30"},
		{"a full stream stays open", "round.go", "return r.streams[stream].isFull || ", "return "},
		{"an own header waits for a tick", "round.go", "else if hasOwnHeader {", "else if hasOwnHeader && false {"},
		{"a header is not pushed", "round.go", "event); isPushed {", "event); isPushed && false {"},
		{"duplicates slow the repair of a header", "route.go", "if !r.isNearDeadline() {", "if true {"},
		{"false claims slow the repair of a header", "route.go", "r.requestFromAllClaimants(pending) || ", ""},
		{"an unknown own note is ignored", "note.go", "r.core.ReportUnknownOwnNote()", ""},
		{"the WAL omits adopted notes", "note.go", "r.adoptedNotes = append(r.adoptedNotes, signed)", ""},
		{"a durable note is not synced", "note.go", "signed)), true", "signed)), false"},
		{"f closed notes prove the closing", "closing.go", "(config.FaultBound()+1)*closingEntrySize", "config.FaultBound()*closingEntrySize"},
		{"a closing proof may repeat a signer", "closing.go", "\t\tisListed[note.Creator] = true\n", ""},
		{"a chain that waits for the admission limit expires", "../dag/fetch.go", " || b.findDeferred(pending.Creator) != nil", ""},
		{"redundant input is free", "receive.go", "r.reportExcess(creator)", ""},
		{"duplicates of new items are charged", "account.go", "a.redundant.Refund(float64(r.itemBytes - a.refundedItemBytes))", ""},
		{"requested items are charged", "requested.go", "p.requestedRuns[stream] = runs\n\tr.refundRequested(p, byteCount)", ""},
		{"the hellos of a reopened round are charged", "receive.go", "p.account.hellos.Take(r.now, HelloLimit, 1)", "false"},
		{"resending is free", "account.go", "p.account.resent.Charge(r.now, r.getResendLimit(), float64(byteCount))", ""},
		{"a new link forgives invalid input", "account.go", "r.accounts[creator].isFaulty = true", ""},
		{"lag does not lengthen the tick", "round.go", "r.timing.OverloadTick(r.core.Load.GetLag(r.now))", "0"},
		{"a node that is behind repairs", "route.go", "if r.backlog.IsBehind() && pending.stream", "if false && pending.stream"},
		{"a key is never requested", "key_link.go", "\tr.writeKeyRequests(out)\n", ""},
		{"a late item gets no hedged request", "checksum.go", "r.recordGap(stream, height)", ""},
		{"a late key gets no hedged request", "key_link.go", "r.recordKeyGap(p, key)", ""},
		{"a long gap gets a hedged request", "hedge.go", " && claimed-held <= maxHedgedItemCount", ""},
		{"a silent announcer gets every hedged request", "hedge.go", "expectedTime = max(expectedTime, r.now-since)", "_ = since"},
		{"a saturated node sends hedged requests", "hedge.go", "if r.isSaturated() {", "if false {"},
		{"a fast link has no backup", "send.go", " || route.backup == p", ""},
		{"a slow link has a backup", "backup.go", "minMbitPerNode := minBackupMbitPerNode", "minMbitPerNode := 0.0"},
		{"the cut adds no backup", "round.go", "if coreReady.Cut || r.flushDue", "if r.flushDue"},
		{"a saturated node keeps its backups", "backup.go", " && !r.isSaturated()", ""},
		{"a key is requested at once", "key_link.go", "dueAt > r.now {", "false {"},
		{"announced keys are unbounded", "key_link.go", " && len(p.missingKeys) < maxKeysPerLab*len(r.keyIndexes)", ""},
		{"checksums are not compared", "checksum.go", "announced.sequence == event.Sequence &&", "false &&"},
		{"a lost link is not reported", "peer.go", "if removed.isBase {", "if false {"},
		{"repaired routes outlast new link notes", "links.go", "func(route) bool { return true }", "func(route route) bool { return !route.repaired }"},
		{"unchanged links are reported", "links.go", "%claimRefreshRounds == 0", "%1 == 0"},
	} {
		m := mutant.Mutant{Name: edit[0], File: edit[1], Original: edit[2], Replacement: edit[3]}
		m.Check(t, "--- FAIL: .*", "-failfast", "-skip", "Mutants", ".")
	}
}
