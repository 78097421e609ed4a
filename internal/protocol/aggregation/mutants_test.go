package aggregation

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

// Each entry is a name, a file, its original text and the replacement.
var mutants = [][4]string{
	{"certificate without a quorum", "certificate.go", "\tquorum := r.config.Quorum()", "\tquorum := r.config.Quorum() - 1"},
	{"certificate before the decision", "certificate.go", " || m.decision == nil", ""},
	{"signer counts twice", "certificate.go", "return other.Signer == note.Creator", "return false"},
	{"signature without permission", "certificate.go", "&& m.isModelSigner() && r.maySign", "&& r.maySign"},
	{"signature of a superseded session", "round.go", "m.options.MaySignModel(r.session)", "true"},
	{"second signature", "recovery.go", "r.maySignAgain || len(r.ownStatements) == 0", "true"},
	{"recovery of a live statement", "recovery.go", "count < requiredCount", "count < requiredCount-1"},
	{"skip trusts every signer", "recovery.go", "own, r.getBlockingCount()+r.config.FaultBound())", "own, r.getBlockingCount())"},
	{"request overtakes a statement", "agreement.go", "statementCounts[requester] >= int(count)", "statementCounts[requester] >= 0"},
	{"a request does not freeze", "recovery.go", "r.isFrozen() && !r.isSkipped", "false"},
	{"signers count as requesters", "agreement.go", "requesters.Without(r.listSignersOf(model.Statement)).Count()", "requesters.Count()-0*len(model.Certificate.Signatures)"},
	{"two choices in a step", "agreement.go", "!r.hasSentAnyValue(kindChoice, step) && ", ""},
	{"any value is an outcome", "agreement.go", "value == defaultValue {", "true {"},
	{"one outcome is echoed", "agreement.go", "(kindOutcome, 0, value).Count() > r.config.FaultBound()", "(kindOutcome, 0, value).Count() > 0"},
	{"one estimate is echoed", "agreement.go", "(kindEstimate, step, value).Count() > r.config.FaultBound()", "(kindEstimate, step, value).Count() > 0"},
	{"attestation of another table", "attestation.go", "c.acceptedDigest != acceptedDigest {", "false {"},
	{"any attesters are enough", "attestation.go", "c.creators.Has); isEnough {", "c.creators.Has); isEnough || true {"},
	{"attester keeps all claims", "attestation.go", "previous.creators.Remove(creator)", ""},
	{"attestation without permission", "round.go", "!r.isSigning || ", ""},
	{"results survive a new table", "round.go", "digest != r.acceptedDigest", "r.acceptedDigest.IsZero()"},
	{"own result overrides", "round.go", "range r.attested.indexes.All()", "range (r.attested.indexes &^ roots.indexes).All()"},
	{"no retry of a computation", "round.go", "now + m.timing.ScanInterval", "now + 1e6*m.timing.ScanInterval"},
	{"attested stripes stay in demand", "round.go", "m.setDemand(r.indexes&^roots.indexes |", "m.setDemand(r.indexes |"},
	{"no speculation", "round.go", "r != nil && (r.table == nil || r.isEarly)", "false"},
	{"no prefetch of results", "round.go", "m.prefetchParts(r.number, r.indexes&^(", "m.prefetchParts(r.number, 0&^("},
	{"no prefetch before the cut", "round.go", "r.indexes&^r.complete, &r.prefetched", "0, &r.prefetched"},
	{"primary stripes are not first", "round.go", "indexes = primary", ""},
	{"step before the decision", "model.go", "case r.decision != nil:", "default:"},
	{"wrong model is kept", "model.go", "ok && certified.ModelHash == computed.Hash", "ok && certified.Round == computed.Round"},
	{"no prefetch on light nodes", "model.go", "m.prefetchParts(next, ", "m.prefetchParts(next, 0&"},
	{"unbounded prefetch", "announcement.go", "&^prefetched.indexes", ""},
	{"checkpoint download always restarts", "checkpoint.go", "&& m.isCheckpointAdvanced()", "&& false"},
	{"any stated fragment hash", "certificate.go", "statement.FragmentHashes.ModelHash() == statement.ModelHash", "true"},
	{"no resumed checkpoint", "checkpoint.go", "round, state.receivedAt = resumed, m.now", ""},
	{"arriving parts are never released", "model.go", "!m.isServed(m.model.Round - 1)", "false"},
	{"arriving parts in turn", "model.go", "cmp.Compare(len(b.queue), len(a.queue))", "cmp.Compare(0, 0)"},
	{"early results are not attested", "round.go", "\tif r.computing == 0 {", "\tif r.computing == 0 && !r.isEarly {"},
	{"unbounded early tables", "round.go", "true, isWithheld, discardedCount", "true, isWithheld, 0"},
	{"every early table is announced", "round.go", "!early.IsLarge || r.table != nil", "!early.IsLarge"},
	{"early tables use all notes", "round.go", "maxCount*3/4, maxBytes/2", "maxCount/1, maxBytes/1"},
	{"one attestation per early stripe", "round.go", "r.expectsStripes = !early.IsFinal", ""},
	{"early table ends the audit", "round.go", "!r.isEarly && (r.demand", "(r.demand"},
	{"unbounded corrections", "announcement.go", " &^ prefetched.corrected", ""},
	{"f full nodes start a step", "announcement.go", "counts[root] > config.FaultBound()", "counts[root] >= config.FaultBound()"},
	{"only neighbours are asked", "download.go", "\tif isSearching &&", "\tif false &&"},
	{"unbounded repeats", "download.go", "return len(flow.extraCalls) < m.timing.ExtraCallCount", "return true"},
	{"no retry of a chunk", "download.go", "append(overdue.Key.download.queue, overdue.Key.chunk)", "overdue.Key.download.queue[:]"},
	{"retrieval shares the windows", "download.go", "\tif d.reason == reasonRetrieved {", "\tif false {"},
	{"no hedged requests", "download.go", "\t\tm.hedgeRequests(d, flow)", ""},
	{"hedges while most sources are busy", "download.go", "flow.GetPendingBytes(peer) > 0 })", "flow.GetPendingBytes(peer) < 0 })"},
	{"windows count whole chunks", "machine.go", "getWindowUnit(config))", "max(ChunkBytes, getWindowUnit(config)))"},
	{"results delay the vote", "download.go", "\t\tif m.isLinkFull(d, flow) {", "\t\tif false {"},
	{"attesters are no sources", "announcement.go", " || s.attested.contains(blob)", ""},
	{"hedges on a busy link", "download.go", "state.receivedAt = now", ""},
	{"conflicts are not reported", "attestation.go", "len(claims.byKey) < 2", "true"},
	{"no release", "download.go", "m.ready.Releases = append(m.ready.Releases, d.blob)", ""},
	{"any announced manifest", "download.go", "parts != nil && root == manifest.Root", "parts != nil && !root.IsZero()"},
}

func TestMutantsAreCaught(t *testing.T) {
	for _, entry := range mutants {
		m := mutant.Mutant{Name: entry[0], File: entry[1], Original: entry[2], Replacement: entry[3]}
		m.Check(t, `--- FAIL: \w+`, "-skip", t.Name(), "-failfast", "-timeout", "30m", ".")
	}
}
