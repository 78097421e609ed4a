package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

func init() {
	registerRoute("GET /v1/checkpoints/{round}", (*Server).getCheckpoint)
	registerRoute("PUT /v1/pins/{round}/checkpoint", (*Server).putPinCheckpoint)
	registerRoute("GET /v1/pins", (*Server).listPins)
	registerRoute("PUT /v1/pins/{round}", (*Server).putPin)
	registerRoute("DELETE /v1/pins/{round}", (*Server).deletePin)
}

// Pins lists the rounds whose checkpoint is exempt from retention.
type Pins struct {
	Rounds []uint64 `json:"rounds"`
	// IncompleteRounds have a pin that lacks a fragment.
	IncompleteRounds []uint64 `json:"incomplete_rounds,omitempty"`
}

func (s *Server) getCheckpoint(w http.ResponseWriter, r *http.Request) error {
	return s.sendWeights(w, r, s.node.OpenCheckpointFile)
}

func (s *Server) listPins(w http.ResponseWriter, _ *http.Request) error {
	rounds, err := s.node.ListPinnedModels()
	if err != nil {
		return err
	}
	incompleteRounds, err := s.node.ListIncompletePins()
	if err != nil {
		return err
	}
	return writeJSON(w, Pins{Rounds: append([]uint64{}, rounds...), IncompleteRounds: incompleteRounds})
}

func (s *Server) putPin(w http.ResponseWriter, r *http.Request) error {
	return s.editPins(w, r, func(round uint64) error { return s.node.PinModel(r.Context(), round) })
}

func (s *Server) putPinCheckpoint(w http.ResponseWriter, r *http.Request) error {
	return s.editPins(w, r, func(round uint64) error { return s.node.RestorePin(round, r.Body) })
}

func (s *Server) deletePin(w http.ResponseWriter, r *http.Request) error {
	return s.editPins(w, r, s.node.UnpinModel)
}

// editPins calls edit with the request's round, and answers with the resulting pins.
func (s *Server) editPins(w http.ResponseWriter, r *http.Request, edit func(round uint64) error) error {
	round, err := parseRound(r)
	if err == nil {
		err = edit(round)
	}
	if err != nil {
		return err
	}
	return s.listPins(w, r)
}

// RestorePin pins the checkpoint of round from a file that GET /v1/checkpoints/{round} returned.
func (c *Client) RestorePin(ctx context.Context, round uint64, file io.Reader) (Pins, error) {
	var pins Pins
	body, err := c.Send(ctx, http.MethodPut, fmt.Sprintf("/v1/pins/%d/checkpoint", round), file)
	if err != nil {
		return pins, err
	}
	return pins, decodeResponse(body, &pins)
}
