package api

import (
	"fmt"
	"net/http"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/node"
)

func init() { registerRoute("GET /v1/rounds/{round}/progress", (*Server).getProgress) }

// Progress is the response of GET /v1/rounds/{round}/progress.
type Progress struct {
	Round uint64 `json:"round"`
	// StepCount is the number of outer steps from which the model of Round descends.
	StepCount uint64 `json:"step_count"`
	// Rollbacks are those that have taken effect by the end of Round.
	Rollbacks ledger.Rollbacks `json:"rollbacks,omitempty"`
}

func (s *Server) getProgress(w http.ResponseWriter, r *http.Request) error {
	round, err := parseRound(r)
	if err != nil {
		return err
	}
	history := s.node.GetLedgerHistory()
	if round > 0 {
		if modelHash, err := history.GetModelHash(round); err != nil {
			return err
		} else if modelHash.IsZero() {
			return fmt.Errorf("the certified model of round %d is %w", round, node.ErrNotFound)
		}
	}
	hasMoved := func(round uint64) (bool, error) {
		record, err := s.node.GetRound(round)
		if err != nil {
			return false, err
		}
		return ledger.NewEffect(record.Config, certificate.NewRoundDocument(record.Config, nil, record.Decision, record.Model), nil).ModelMoved, nil
	}
	stepCount, err := s.stepCounter.CountSteps(r.Context(), history, hasMoved, round)
	if err != nil {
		return err
	}
	rollbacks, err := history.ListRollbacks(1, history.GetConfig(round+1))
	if err != nil {
		return err
	}
	return writeJSON(w, Progress{round, stepCount, rollbacks})
}
