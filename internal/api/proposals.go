package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

func init() {
	registerRoute("GET /v1/proposals", (*Server).listProposals)
	registerRoute("GET /v1/proposals/expired", (*Server).listExpiredProposals)
	registerRoute("POST /v1/proposals", (*Server).postProposal)
	registerRoute("PUT /v1/proposals/{digest}/approval", (*Server).putApproval)
}

// Proposal is a change of roster or settings that has not taken effect.
type Proposal struct {
	Digest signing.Hash `json:"digest"`
	// Amendment is the TOML text of a genesis.Amendment. Its author is untrusted.
	Amendment string                `json:"amendment"`
	Approvers []genesis.Participant `json:"approvers"`
	Quorum    int                   `json:"quorum"`
	// Warnings says which guarantees the resulting roster and settings weaken.
	Warnings []string `json:"warnings,omitempty"`
	// ExpiryReason is set if another change has ended the proposal. It may quote the amendment.
	ExpiryReason string `json:"expiry_reason,omitempty"`
}

// expiryAlertRounds is how long an approver is alerted to an expired proposal.
const expiryAlertRounds = 64

type proposalRequest struct {
	Amendment string `json:"amendment"`
}

func (s *Server) describeChange(change certificate.Change) Proposal {
	round := s.node.GetRoundContext()
	config := round.Config
	proposal := Proposal{Digest: change.Digest(config.NetworkID), Amendment: change.Amendment, Quorum: config.Quorum()}
	if next, err := config.Preview(change.Amendment); err == nil {
		proposal.Warnings = slices.Concat(next.ListWarnings(), listActivityWarnings(round, next), listRecipeWarnings(round.Round, config, next))
	}
	for _, approval := range change.Approvals.Signatures {
		proposal.Approvers = append(proposal.Approvers, approval.Signer)
	}
	return proposal
}

func (s *Server) listProposals(w http.ResponseWriter, _ *http.Request) error {
	// The check comes first, because the node deletes a retained file after it has restored its proposals.
	readError := s.node.CheckStoredProposals()
	proposals := []Proposal{}
	for _, change := range s.node.GetProposals() {
		proposals = append(proposals, s.describeChange(change))
	}
	// Known proposals are listed in any case, so that a permanent bad sector does not prevent a vote.
	if len(proposals) == 0 && readError != nil {
		return readError
	}
	return writeJSON(w, proposals)
}

func (s *Server) listExpiredProposals(w http.ResponseWriter, _ *http.Request) error {
	proposals := []Proposal{}
	for _, expired := range s.node.ListExpiredProposals() {
		proposal := s.describeChange(expired.Change)
		proposal.Warnings, proposal.ExpiryReason = nil, expired.Reason
		proposals = append(proposals, proposal)
	}
	return writeJSON(w, proposals)
}

func (s *Server) postProposal(w http.ResponseWriter, r *http.Request) error {
	var request proposalRequest
	if err := readJSON(w, r, maxProposalBytes, &request); err != nil {
		return err
	}
	change, err := s.node.Propose(r.Context(), request.Amendment)
	if err != nil {
		return err
	}
	return writeJSON(w, s.describeChange(change))
}

func (s *Server) putApproval(w http.ResponseWriter, r *http.Request) error {
	var digest signing.Hash
	if err := digest.UnmarshalText([]byte(r.PathValue("digest"))); err != nil {
		return newBadRequest("digest: %v", err)
	}
	change, err := s.node.Approve(r.Context(), digest)
	if err != nil {
		return err
	}
	return writeJSON(w, s.describeChange(change))
}

// ListProposals returns the pending proposals that the node knows.
func (c *Client) ListProposals(ctx context.Context) ([]Proposal, error) {
	var proposals []Proposal
	err := c.GetJSON(ctx, "/v1/proposals", &proposals)
	return proposals, err
}

// ListExpiredProposals returns the most recent proposals that another change has ended, oldest first.
func (c *Client) ListExpiredProposals(ctx context.Context) ([]Proposal, error) {
	var proposals []Proposal
	err := c.GetJSON(ctx, "/v1/proposals/expired", &proposals)
	return proposals, err
}

// Propose makes the node approve amendment and spread it. It is idempotent.
func (c *Client) Propose(ctx context.Context, amendment string) (Proposal, error) {
	var proposal Proposal
	err := c.SendJSON(ctx, http.MethodPost, "/v1/proposals", proposalRequest{amendment}, &proposal)
	return proposal, err
}

// Approve makes the node approve the pending proposal with the given digest.
func (c *Client) Approve(ctx context.Context, digest signing.Hash) (Proposal, error) {
	var proposal Proposal
	err := c.SendJSON(ctx, http.MethodPut, "/v1/proposals/"+digest.String()+"/approval", nil, &proposal)
	return proposal, err
}
