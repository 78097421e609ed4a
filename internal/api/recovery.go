package api

import (
	"context"
	"net/http"
)

func init() {
	registerRoute("GET /v1/models", (*Server).listModels)
	registerRoute("POST /v1/models/{round}/recompute", (*Server).recomputeModel)
	registerRoute("POST /v1/models/{round}/skip", (*Server).skipModel)
}

// Models lists the rounds whose model a node keeps.
type Models struct {
	Rounds []uint64 `json:"rounds"`
}

func (s *Server) listModels(w http.ResponseWriter, _ *http.Request) error {
	rounds, err := s.node.ListModels()
	if err != nil {
		return err
	}
	return writeJSON(w, Models{Rounds: append([]uint64{}, rounds...)})
}

func (s *Server) recomputeModel(w http.ResponseWriter, r *http.Request) error {
	return startRecovery(w, r, s.node.RecomputeModel)
}

func (s *Server) skipModel(w http.ResponseWriter, r *http.Request) error {
	return startRecovery(w, r, s.node.SkipModel)
}

func startRecovery(w http.ResponseWriter, r *http.Request, start func(context.Context, uint64) error) error {
	round, err := parseRound(r)
	if err == nil {
		err = start(r.Context(), round)
	}
	if err != nil {
		return err
	}
	return writeJSONWithStatus(w, http.StatusAccepted, map[string]uint64{"round": round})
}
