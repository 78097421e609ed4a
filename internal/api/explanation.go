package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/explain"
)

func init() {
	registerRoute("GET /v1/rounds/{round}/origins/{participant}/explanation", (*Server).getExplanation)
}

func (s *Server) getExplanation(w http.ResponseWriter, r *http.Request) error {
	round, err := parseRound(r)
	if err != nil {
		return err
	}
	participant, err := parseParticipant(r)
	if err != nil {
		return err
	}
	if memberCount := len(s.node.GetConfig().Members); uint64(participant) >= uint64(memberCount) {
		return newError(http.StatusNotFound, CodeNotFound, "participant is %d, expected 0 to %d", participant, memberCount-1)
	}
	// A node that is catching up would describe a finished round as open.
	if err := s.node.CheckCurrent(); err != nil && round > s.node.GetDecidedRound() && s.node.GetStatus().Phase == node.PhaseCatchingUp {
		return err
	}
	report, err := s.node.Explain(r.Context(), round, participant)
	if err != nil {
		return err
	}
	evidence, err := s.node.ListEvidence()
	if err != nil {
		return err
	}
	report.Summary += describeLateEvidence(report, evidence)
	if record, err := s.node.GetRound(round); err == nil && report.Outcome == certificate.Accept.String() {
		report.Summary = strings.TrimSpace(report.Summary + "\n" + s.describeEffect(record))
	}
	return writeJSON(w, report)
}

// describeLateEvidence returns a line about evidence of report's round that its decision does not reflect, or "".
func describeLateEvidence(report explain.Report, evidence []certificate.EvidenceDocument) string {
	hasEvidence := slices.ContainsFunc(evidence, func(document certificate.EvidenceDocument) bool {
		return document.Round == report.Round && document.Participant == report.Participant
	})
	if !hasEvidence || report.Outcome == explain.OutcomePending || report.Reason == certificate.Equivocation.String() {
		return ""
	}
	return "\nThe lab's key signed two conflicting messages in this round. The proof came too late for the decision, " +
		"which is final, so it counts in a later round."
}

// GetExplanation says why the update of participant did or did not count in round.
func (c *Client) GetExplanation(ctx context.Context, round uint64, participant genesis.Participant) (explain.Report, error) {
	var report explain.Report
	err := c.GetJSON(ctx, fmt.Sprintf("/v1/rounds/%d/origins/%d/explanation", round, participant), &report)
	return report, err
}
