package simulation

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

// mutants are single edits, of a file under internal/protocol, for which TestSeeds must report a violation.
var mutants = []struct{ name, file, original, replacement, violation string }{
	{"no rule 2", "voting/evaluator.go", "e.builder.OverlayAll(e.collectVotes(frontier, layer-1))", "", "agreement"},
	{"no fsync before send", "consensus/round.go", "r.ready.MustSync || event.Creator == r.self", "false", "WAL lacks|evidence against honest"},
	{"no endorsement check", "voting/evaluator.go", "e.ownView.Reject(unaccepted)", "", "validity"},
	{"every header timely", "consensus/round.go", "if !r.schedule.hasMarkedDeadline {\n\t\tr.schedule.markFetchable", "if true {\n\t\tr.schedule.markTimely", "late update"},
	{"cut omits evidence", "consensus/emit.go", "kindWitness && r.outbox.isCarrier(slot)", "kindWitness && isHeader", "evidence against lab"},
	{"replica skips the fsync", "replica/gossip.go", "if ready.MustSync || wal.hasUnsyncedHeader {", "if false {", "WAL lacks|evidence against honest"},
	{
		"replica sends after a failed write", "replica/gossip.go",
		"persistRecords(round.wal, &ready)) {", "persistRecords(round.wal, &ready)) && false {",
		"WAL lacks|evidence against honest",
	},
	{
		"replica keeps a round after a disk failure", "replica/round.go",
		"if r.mustDropRounds() {", "if r.mustDropRounds() && r.diskFailure == nil {",
		"liveness",
	},
	{
		"replica ignores an abstention", "replica/signing.go",
		"if r.canRaisePermission() {", "if r.round != nil && r.round.consensus != nil { r.round.consensus.EnableSigning() }\nif r.canRaisePermission() {",
		"evidence against honest",
	},
	{"replica drops the keys", "replica/gossip.go", "range ready.Keys {", "range ready.Keys[:0] {", "timely update"},
	{
		"signer signs during recovery", "signer/permission.go",
		"	switch {\n\tcase round == 0 ||", "	switch {\n\tcase round > 0 && s.state == stateRunning:\n\t\treturn PermitHeader\n\tcase round == 0 ||",
		"signer|evidence against honest",
	},
	{"signer signs a second header", "signer/permission.go", " || open.OwnHeader != nil || ", " || ", "second header|against honest lab"},
	{"a stripe is complete without its chunks", "dispersal/demand.go", "stored &= e.stored", "stored &= h.Geometry.GetAllChunks()", "data plane"},
	{"an audit starts without its chunks", "dispersal/plan.go", "chunks & e.stored &^ e.submitted", "d.Geometry.GetAllChunks() &^ e.submitted", "data plane"},
	{"catch-up serves no model certificate", "catchup/server_certificates.go", "if round <= head.CertifiedRound {", "if false {", "liveness"},
	{"catch-up serves no decision", "catchup/server_certificates.go", "if round > progress.GetDecidedRound() &&", "if false &&", "liveness"},
}

func TestMutantsAreCaught(t *testing.T) {
	for _, edit := range mutants {
		m := mutant.Mutant{Name: edit.name, File: "../../protocol/" + edit.file, Original: edit.original, Replacement: edit.replacement}
		m.Check(t, "violation: .*("+edit.violation+").*\n.*", "-timeout", "0", "-run", "TestSeeds", ".", "-seeds", "20000", "-max-failures", "1")
	}
	// Random plans rarely split the cuts evenly.
	m := mutant.Mutant{
		Name: "quorum minus one", File: "../../protocol/voting/evaluator.go",
		Original: "quorum: graph.Config.Quorum(),", Replacement: "quorum: graph.Config.Quorum() - 1,",
	}
	m.Check(t, "violation: .*agreement.*", "-run", "TestSeeds$", ".", "-attack", "split_cuts", "-full-nodes", "4", "-seeds", "400", "-max-failures", "8")
}
