package catchup

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

func TestMutantsAreCaught(t *testing.T) {
	for _, edit := range [][4]string{
		{"quorum minus one", "role.go", "return r.Config.Quorum() - 1", "return r.Config.Quorum() - 2"},
		{"a start asks a sample", "freshness.go", "c.hasBeenCurrent || m.head.GetDecidedRound() == 0", "true"},
		{"reply from ahead counts", "freshness.go", "if m.head.IsBehind(reply.progress) {", "if false {"},
		{"reply of another history counts", "freshness.go", " || reply.isForeign", ""},
		{"founders need no quorum", "freshness.go", "!needsTimer || reply", "true || reply"},
		{"a sample ends a stall", "freshness.go", "c.state = StateOverdue", "m.becomeCurrent()"},
		{"a client's confirmation asks a sample", "freshness.go", "(role.GetQuorumSize(), false,", "(role.GetSampleSize(), false,"},
		{"current without the model", "freshness.go", " && finalizedRound >= m.freshness.confirmedRound", ""},
		{"current after a missed round", "freshness.go", "previous.CertifiedRound+1:", "previous.CertifiedRound+2:"},
		{"current without a neighbour", "freshness.go", "len(m.neighborhood.sources) > 0", "true"},
		{"current in a stall", "freshness.go", `m.markStale("the next certificate is overdue")`, ""},
		{"current after a suspension", "machine.go", `m.markInterrupted("the process was suspended")`, ""},
		{"one certificate ends an interruption", "following.go", "followingRoundCount = 2", "followingRoundCount = 1"},
		{"neighbours confirm a missed round", "following.go", "m.head.CertifiedRound > f.round+1 || ", ""},
		{"neighbours confirm an overdue certificate", "following.go", " || m.isCertificateOverdue()", ""},
		{"no push or announcement", "machine.go", "m.pushCertificates(previous)\n\tm.neighborhood.isProgressChanged = true", ""},
		{"one announcer", "certificates.go", "\trequests.Expire(m.now)\n", ""},
		{"one batch per poll", "certificates.go", "&& m.now < endTime", "&& false"},
		{"no proof of a claimed conflict", "certificates.go", "case input.isForeign &&", "case false &&"},
		{"unverified conflict", "server_certificates.go", "statement.Round)); err != nil", "statement.Round)); false"},
		{"other payload is no suspect", "headers.go", " || header.PayloadHash != value.PayloadHash", ""},
		{"unaccepted header is no suspect", "headers.go", "return value.Kind == certificate.Missing ||", "return"},
		{"early header is dropped", "headers.go", "case header.Round > m.head.CertifiedRound &&", "case false &&"},
		{"unbounded variants", "headers.go", " && len(submitted) < maxVariants", ""},
		{"stored headers are not compared", "server.go", "		s.compareWithStoredHeaders(input)\n", ""},
		{"evidence is submitted once", "machine.go", "	m.submitPendingEvidence()\n", ""},
		{"unbounded evidence", "evidence.go", " || m.awaitsPunishment(newest)", ""},
		{"f samples lower the deadline", "../roundclock/clock.go", "c.deadline.Arm(c.sorted[faultBound])", "c.deadline.Arm(c.sorted[faultBound-1])"},
		{"sample of another round", "clock.go", "progress.GetOpenRound() == m.head.CertifiedRound+1", "progress != nil"},
		{"no query after a start", "../roundclock/clock.go", " && !c.isEstimate() ||", " ||"},
		{"no query after an earlier sample", "../roundclock/clock.go", "if contradictionCount == 0 && ", "if "},
		{"repeated queries", "machine.go", "m.clock.AddQueryReply(peer)", ""},
		{"contradictions widen no query", "../roundclock/clock.go", "lead--", "lead++"},
		{"every query calls a quorum", "clock.go", "ConfirmationLead: maxSampleSize", "ConfirmationLead: 1000"},
		{"frozen uplinks are trusted", "certificates.go", "case !m.role.IsFull && m.now-", "case false && m.now-"},
		{"uplink may lag", "uplinks.go", "round >= m.head.CertifiedRound", "round >= 0"},
	} {
		m := mutant.Mutant{Name: edit[0], File: edit[1], Original: edit[2], Replacement: edit[3]}
		m.Check(t, "--- FAIL: .*", "-skip", "Mutants", ".")
	}
}
