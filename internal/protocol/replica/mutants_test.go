package replica

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

func TestMutantsAreCaught(t *testing.T) {
	for _, edit := range [][4]string{
		{"gossip output without the permission", "gossip.go", "if r.mustDropRounds() {", "if r.diskFailure != nil {"},
		{"gossip output without its write", "gossip.go", "persistRecords(round.wal, &ready)) {", "persistRecords(round.wal, &ready)) && false {"},
		{"dispersal before aggregation", "replica.go", "r.advanceAggregation()\n\tr.advanceDispersal()", "r.advanceDispersal()\n\tr.advanceAggregation()"},
		{"closed notes are dropped", "gossip.go", "r.addClosedNote(note)", ""},
		{"no closed note", "gossip.go", "r.announceClosing()", ""},
		{"closed note before the closing", "gossip.go", "\tif ready.DeadlineQuorum {\n", "\tif ready.DeadlineQuorum || ready.Deadline {\n"},
		{"incomplete closing proof", "closing.go", "if !v.round.closingProof.IsComplete(v.round.Config) {", "if false {"},
		{"progress notes are dropped", "gossip.go", "transfer.AddProgressNote(r.now, note.Creator, note.Body)", ""},
		{"expected table is dropped", "gossip.go", "r.aggregation.ExpectTable(r.now, round.Round, *ready.ExpectedTable)", ""},
		{"verdicts are not flushed", "transfer.go", "round.consensus.FlushVerdicts(r.now)", ""},
		{"refusal is not passed on", "transfer.go", "r.round.transfer.AddRefusal(now, verdict.Header.Participant)", ""},
		{"machines are never ready", "readiness.go", "next.Merge(r.now, m.HasReady())", ""},
		{"stored certificate waits", "readiness.go", "r.isBehindStorage(r.storage.GetHead()) || ", ""},
		{"dropping a round waits", "readiness.go", " || r.mustDropRounds()", ""},
		{"opening a round waits", "readiness.go", " || r.canOpenRound()", ""},
		{"the training time counts from the own download", "../roundclock/closing.go", "c.certifiedAt+schedule", "now+schedule"},
		{"current while catching up", "describe.go", " && status.Phase != PhaseCatchingUp && r.catchUp", " && r.catchUp"},
	} {
		m := mutant.Mutant{Name: edit[0], File: edit[1], Original: edit[2], Replacement: edit[3]}
		m.Check(t, "--- FAIL: .*", "-skip", "Mutants", ".")
	}
}
