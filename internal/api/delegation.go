package api

import (
	"context"
	"net/http"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/delegation"
)

func init() {
	registerRoute("PUT /v1/delegation", (*Server).putDelegation)
	registerRoute("DELETE /v1/delegation", (*Server).deleteDelegation)
}

const maxDelegationBytes = 1 << 10

type delegationRequest struct {
	Delegate *genesis.Participant `json:"delegate"`
	Scopes   []delegation.Scope   `json:"scopes"`
}

func (s *Server) putDelegation(w http.ResponseWriter, r *http.Request) error {
	var request delegationRequest
	if err := readJSON(w, r, maxDelegationBytes, &request); err != nil {
		return err
	}
	if request.Delegate == nil {
		return newBadRequest("the body lacks delegate, the participant number of a full node")
	}
	result, err := s.node.Delegate(r.Context(), *request.Delegate, request.Scopes)
	if err != nil {
		return err
	}
	return writeJSON(w, result)
}

func (s *Server) deleteDelegation(w http.ResponseWriter, r *http.Request) error {
	if err := s.node.RevokeDelegation(r.Context()); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// Delegate makes the node approve the proposals within scopes that delegate approves.
func (c *Client) Delegate(ctx context.Context, delegate genesis.Participant, scopes []delegation.Scope) (result delegation.Delegation, err error) {
	err = c.SendJSON(ctx, http.MethodPut, "/v1/delegation", delegationRequest{&delegate, scopes}, &result)
	return result, err
}

// RevokeDelegation ends the node's delegation, if it has one.
func (c *Client) RevokeDelegation(ctx context.Context) error {
	return c.SendJSON(ctx, http.MethodDelete, "/v1/delegation", nil, nil)
}
