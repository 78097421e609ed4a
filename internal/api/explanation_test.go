package api

import (
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node/explain"
)

func TestLightNodeExplainsItsRefusal(t *testing.T) {
	const lightLab = 4
	labs, ctx := startLabs(t, 5), t.Context()
	client := labs[lightLab].client
	if report, err := client.GetExplanation(ctx, 1, lightLab); err != nil || report.Outcome != explain.OutcomePending {
		t.Fatalf("the open round gave %+v and %v, expected a pending outcome", report, err)
	}
	// Three rounds, so that the record of round 1 has moved from the DAG in memory to the disk.
	for round := uint64(1); round <= 3; round++ {
		for index, lab := range labs {
			_, err := lab.client.WaitForStatus(ctx, round, testTimeout)
			requireNoError(t, err)
			update := generateUpdate(10*int(round) + index)
			if index == lightLab && round == 1 {
				clear(update)
			}
			_, err = lab.client.PublishUpdate(ctx, round, encodeTensors(t, testTensors, update))
			requireNoError(t, err)
		}
	}
	_, err := client.GetRound(ctx, 3, testTimeout)
	requireNoError(t, err)

	report, err := client.GetExplanation(ctx, 1, lightLab)
	requireNoError(t, err)
	if report.Reason != "rejected" || report.Source == nil || *report.Source == lightLab || len(report.Refusals) != 1 {
		t.Fatalf("report is %+v, expected one refusal reason from a full node's record", report)
	}
	if refusal := report.Refusals[0]; refusal.Reason != "norm_too_small" || !strings.Contains(report.Advice, "optimizer step") {
		t.Errorf("refusal is %+v and advice is %q, expected norm_too_small", refusal, report.Advice)
	}
	if report, err = client.GetExplanation(ctx, 2, lightLab); err != nil || report.Outcome != "accept" || len(report.Endorsers) < 3 {
		t.Errorf("round 2 gave %+v and %v, expected an accept with at least 3 endorsers", report, err)
	}
	if _, err := client.GetExplanation(ctx, 9, 0); GetErrorCode(err) != CodeNotFound {
		t.Errorf("a future round gave %v, expected %s", err, CodeNotFound)
	}

	page, err := client.GetLedgerPage(ctx, 1, 2)
	if err != nil || len(page.Entries) != 10 || page.NextRound != nil || page.Entries[lightLab].Credit != 0 || page.Entries[5+lightLab].Credit != 1 {
		t.Errorf("ledger page is %+v, error %v; expected 10 entries and credit for the light lab only in round 2", page, err)
	}
}

func TestExplanationMentionsEvidenceThatCameAfterDecision(t *testing.T) {
	evidence := make([]certificate.EvidenceDocument, 1)
	evidence[0].Round, evidence[0].Participant = 7, 2
	for kind, expected := range map[certificate.Kind]bool{certificate.Accept: true, certificate.Equivocation: false} {
		report := explain.Report{Round: 7, DecisionEntry: certificate.NewDecisionEntry(2, certificate.Value{Kind: kind})}
		if line := describeLateEvidence(report, evidence); strings.Contains(line, "conflicting messages") != expected {
			t.Errorf("the line for %v is %q", kind, line)
		}
	}
}
