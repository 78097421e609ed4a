package explain

import (
	"reflect"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func makeExplanation() consensus.Explanation {
	refuse := func(participant genesis.Participant, value float32) consensus.Refuser {
		return consensus.Refuser{Participant: participant, Reason: audit.Refusal{Reason: 4, Stripe: 2, Value: value, Limit: 5}.Encode()}
	}
	return consensus.Explanation{
		Headers: make([]certificate.Header, 1), IsTimely: true, Shortfall: 0b1101,
		Endorsers: []consensus.Endorser{{Participant: 0}, {Participant: 1}, {Participant: 9}},
		Refusers:  []consensus.Refuser{{Participant: 2, Reason: []byte("invalid")}, refuse(3, 1e9), refuse(4, 49), refuse(6, 50)},
	}
}

func TestReportOfRejectedUpdate(t *testing.T) {
	report := BuildReport(Input{
		Config: testnetwork.New(10, 10).Config, Round: 3, Participant: 7,
		Value: &certificate.Value{Kind: certificate.Rejected}, Record: new(NewRecord(makeExplanation())), Source: 4,
	})
	const expected = `Round 3, participant 7 ("lab-7"): excluded as rejected: at least one of its stripes had too few endorsements.
Endorsed, at least in part, by 3 of 10 full nodes (0-1,9).
Stripes without enough endorsements (0,2-3).
Refused as norm_too_large by 3 (3-4,6): a check of an earlier protocol version measured 50, and its bound was 5.
Refused as unknown by 1 (2): the refusal could not be decoded.
What to change: Nothing: protocol version 5 does not have this check.
The endorsements and refusals are full node 4's record and are not certified.`
	if report.Summary != expected {
		t.Errorf("summary is\n%s\nexpected\n%s", report.Summary, expected)
	}
}

func TestReportOfEndorsedUpdateBlamesNoStripe(t *testing.T) {
	for refuserCount, expected := range map[int]string{
		6: "it had too few approvals.\nEvery stripe has enough endorsements", 3: "it had too few approvals.\n",
		2: "it had too few approvals or endorsements.\nEndorsed by 6 of 6", 0: "it had too few approvals or endorsements when the grace period ended",
	} {
		config := testnetwork.New(9, 6).Config
		record := Record{HasHeader: true, IsTimely: true, Endorsers: config.FullNodes}
		if refuserCount > 0 {
			record.Refusals = []RefusalGroup{{audit.Refusal{Reason: 4, Value: 50, Limit: 32}, config.FullNodes[:refuserCount]}}
		}
		report := BuildReport(Input{Config: config, Round: 5, Participant: 8, Value: &certificate.Value{Kind: certificate.Rejected}, Record: &record})
		if !strings.Contains(report.Summary, expected) {
			t.Errorf("with %d refusers the summary is %q, expected it to contain %q", refuserCount, report.Summary, expected)
		}
	}
}

func TestReportOfDuplicateBlamesNeitherApprovalsNorTheDeadline(t *testing.T) {
	record, err := DecodeRecord(NewRecord(consensus.Explanation{Headers: make([]certificate.Header, 1), IsTimely: true, IsDuplicate: true}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	report := BuildReport(Input{Config: testnetwork.New(4, 4).Config, Round: 1, Value: &certificate.Value{Kind: certificate.Rejected}, Record: &record})
	if expected := "it has the values of another lab's accepted update"; !strings.Contains(report.Summary, expected) || report.Advice != useOwnData {
		t.Errorf("summary is %q, expected it to contain %q and the advice for a copy", report.Summary, expected)
	}
}

func TestReportOfSmallNormKeepsTheStoredRatio(t *testing.T) {
	for refusal, expected := range map[audit.Refusal]string{
		{Reason: audit.ReasonNormTooSmall}: "the update is zero.\nWhat to change: Take at least one",
		// Release 0.2.0 stored this refusal.
		{Reason: audit.ReasonNormTooSmall, Stripe: 2, Value: 0.01, Limit: 0.05}: "stripe 2 is 0.01 times the reference norm, and the minimum is 0.05.\nWhat to change: Train all",
	} {
		config := testnetwork.New(4, 4).Config
		record := Record{HasHeader: true, IsTimely: true, Refusals: []RefusalGroup{{refusal, config.FullNodes}}}
		report := BuildReport(Input{Config: config, Round: 1, Value: &certificate.Value{Kind: certificate.Rejected}, Record: &record})
		if !strings.Contains(report.Summary, expected) {
			t.Errorf("summary is %q, expected it to contain %q", report.Summary, expected)
		}
	}
}

func TestEveryExclusionHasAdvice(t *testing.T) {
	for kind, expected := range map[certificate.Kind]string{
		certificate.Missing: "Publish before", certificate.Rejected: "Publish before", certificate.Equivocation: "exactly one node", certificate.Banned: "ban ends",
	} {
		report := BuildReport(Input{Config: testnetwork.New(4, 4).Config, Round: 1, Value: &certificate.Value{Kind: kind}, Record: &Record{}})
		if report.Reason != kind.String() || !strings.Contains(report.Advice, expected) {
			t.Errorf("%s: reason %q and advice %q, expected advice containing %q", kind, report.Reason, report.Advice, expected)
		}
	}
}

func TestRecordsAreKeptForRetainedRounds(t *testing.T) {
	fileSystem := memoryfs.New()
	data := EncodeRound(func(yield func(genesis.Participant, consensus.Explanation) bool) {
		_ = yield(0, consensus.Explanation{}) && yield(1, makeExplanation())
	})
	for _, round := range []uint64{1, 2, RetainedRounds + 1} {
		if err := StoreRound(fileSystem, round, data); err != nil {
			t.Fatal(err)
		}
	}
	fileSystem = fileSystem.CrashClone(nil)
	for _, test := range []struct {
		round       uint64
		participant genesis.Participant
		expected    *Record
	}{{1, 1, nil}, {2, 0, &Record{}}, {2, 1, new(NewRecord(makeExplanation()))}, {2, 2, nil}} {
		if record, err := LoadRecord(fileSystem, test.round, test.participant); err != nil || !reflect.DeepEqual(record, test.expected) {
			t.Errorf("round %d, participant %d: record %+v and error %v, expected %+v", test.round, test.participant, record, err, test.expected)
		}
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(NewRecord(makeExplanation()).Encode())
	config := testnetwork.New(4, 4).Config
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := DecodeRecord(data)
		if err != nil {
			return
		}
		if decoded, err := DecodeRecord(record.Encode()); err != nil || !reflect.DeepEqual(decoded, record) {
			t.Errorf("%+v decoded to %+v, %v", record, decoded, err)
		}
		BuildReport(Input{Config: config, Value: &certificate.Value{Kind: certificate.Rejected}, Record: &record})
	})
}
