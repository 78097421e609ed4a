package api

import (
	"net/http"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
)

func init() {
	registerRoute("GET /v1/rounds/{round}", (*Server).getRound)
	registerRoute("GET /v1/rounds/{round}/origins/{participant}", (*Server).getOrigin)
	registerRoute("GET /v1/evidence", (*Server).listEvidence)
}

// getRoundRecord returns the record of the route's {round}, after waiting as the query asks.
func (s *Server) getRoundRecord(r *http.Request) (node.RoundRecord, error) {
	round, err := parseRound(r)
	if err != nil {
		return node.RoundRecord{}, err
	}
	if round == 0 {
		return node.RoundRecord{}, newError(http.StatusNotFound, CodeNotFound, "round 0 is the initial model and has no decisions")
	}
	if err := s.waitForRound(r, round, s.node.WaitForDecision); err != nil {
		return node.RoundRecord{}, err
	}
	return s.node.GetRound(round)
}

func (s *Server) getRound(w http.ResponseWriter, r *http.Request) error {
	record, err := s.getRoundRecord(r)
	if err != nil {
		return err
	}
	return writeJSON(w, certificate.NewRoundDocument(record.Config, record.Transitions, record.Decision, record.Model))
}

func (s *Server) getOrigin(w http.ResponseWriter, r *http.Request) error {
	participant, err := parseParticipant(r)
	if err != nil {
		return err
	}
	record, err := s.getRoundRecord(r)
	if err != nil {
		return err
	}
	if memberCount := len(record.Config.Members); uint64(participant) >= uint64(memberCount) {
		return newError(http.StatusNotFound, CodeNotFound, "participant is %d, expected 0 to %d", participant, memberCount-1)
	}
	return writeJSON(w, certificate.NewOriginDocument(record.Transitions, record.Decision, participant))
}

func (s *Server) listEvidence(w http.ResponseWriter, _ *http.Request) error {
	documents, err := s.node.ListEvidence()
	if err != nil {
		return err
	}
	if documents == nil {
		documents = []certificate.EvidenceDocument{}
	}
	return writeJSON(w, documents)
}
