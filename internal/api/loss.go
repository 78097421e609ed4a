package api

import "net/http"

func init() {
	registerRoute("PUT /v1/rounds/{round}/loss", (*Server).reportLoss)
	registerRoute("GET /v1/losses", (*Server).listLosses)
}

// RoundLoss is an element of the response of GET /v1/losses.
type RoundLoss struct {
	Round uint64 `json:"round"`
	LossReport
}

func (s *Server) reportLoss(w http.ResponseWriter, r *http.Request) error {
	round, err := parseRound(r)
	if err != nil {
		return err
	}
	var report LossReport
	if err := readJSON(w, r, maxLossBytes, &report); err != nil {
		return err
	}
	if openRound := s.node.GetStatus().Round; round > openRound {
		return newError(http.StatusConflict, CodeRoundNotOpen, "round %d is later than the open round %d", round, openRound)
	}
	s.history.addEntry(historyEntry{RoundLoss: RoundLoss{round, report}})
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Server) listLosses(w http.ResponseWriter, _ *http.Request) error {
	losses := []RoundLoss{}
	for _, entry := range s.history.listEntries() {
		if entry.LossReport != (LossReport{}) {
			losses = append(losses, entry.RoundLoss)
		}
	}
	return writeJSON(w, losses)
}
