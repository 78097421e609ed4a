package dag

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

func TestMutantsAreCaught(t *testing.T) {
	for _, edit := range [][4]string{
		{"no admission limit", "admission_limit.go", "return p.sequence > account.chargedHeight", "return false"},
		{"flooders share no rate", "admission_limit.go", "sharerCount = b.leadingCount", "sharerCount = 1"},
		{"citing creators share no rate", "admission_limit.go", "sharerCount := len(b.accounts)", "sharerCount := 1"},
		{"citations are free", "admission_limit.go", "b.accounts[chargedCreator].tokens.Take(b.now, b.getEventLimit(chargedCreator), 1);", "(chargedCreator != genesis.Creator(last.creator) || b.accounts[chargedCreator].tokens.Take(b.now, b.getEventLimit(chargedCreator), 1));"},
		{"a citation pays nothing at first", "buffer.go", "\tb.chargeForParents(pending)\n", ""},
		{"a citation pays only once", "fetch.go", "b.chargeForParents(pending)", ""},
		{"no common height", "admission_limit.go", "b.commonHeight = event.Sequence", ""},
		{"a stall raises no rate", "fetch.go", "b.now, b.stalledFor = now, stalledFor", "b.now = now"},
		{"no shared fetch burst", "fetch.go", "sharedBurstCount = 2", "sharedBurstCount = 0"},
		{"each carrier has the whole burst", "fetch.go", "min(sharedBurstCount*share, 1)", "1"},
		{"fetches are free", "fetch.go", "if !w.chargedCreator.tokens.Take(w.now, w.limit, 1) {", "if false {"},
		{"an honest need does not raise the rate", "fetch.go", "if b.graph.IncludesHonestCreator(blockedCount + waitingCount) {", "if waitingCount < 0 {"},
		{"a deferred chain expires", "fetch.go", " || b.findDeferred(pending.Creator) != nil", ""},
		{"a second branch can be pushed", "buffer.go", "missing != nil && missing.attempt > 0", "missing != nil"},
		{"a pending header is not registered", "buffer.go", "g.registerStandaloneHeader(header)", "_ = header"},
		{"a queued header is not registered", "queued_headers.go", "g.registerStandaloneHeader(headers[index])", ""},
		{"a queued header is not verified", "queued_headers.go", "\t\tif isValid {", "\t\tif isValid || true {"},
		{"the backlog is one queue", "backlog.go", "max(b.nextTurns[creator]-b.firstTurn, 0)", "0"},
		{"a flooder is preferred as a parent", "graph.go", "[...]bool{false, true}", "[...]bool{true, false}"},
		{"a chain has no length limit", "admit.go", "!isWitness && int(c.Sequence)", "false && int(c.Sequence)"},
		{"a witness needs no quorum", "admit.go", "layer > 0 && frontier.CountWitnesses", "false && frontier.CountWitnesses"},
		{"hints are trusted", "admit.go", "parentHashes == nil && signing.Sum(g.parentHashes) != c.parentDigest", "false"},
	} {
		m := mutant.Mutant{Name: edit[0], File: edit[1], Original: edit[2], Replacement: edit[3]}
		m.Check(t, "--- FAIL: .*", "-failfast", "-skip", "Mutants", ".", "../gossip")
	}
}
