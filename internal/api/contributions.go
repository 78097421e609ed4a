package api

import (
	"context"
	"fmt"
	"net/http"

	"github.com/jinhollow/jinhollow/internal/model"
)

func init() { registerRoute("GET /v1/rounds/{round}/contributions", (*Server).getContributions) }

// Contributions is the response of GET /v1/rounds/{round}/contributions.
type Contributions struct {
	Round uint64 `json:"round"`
	// Labs is empty if the round did not move the model.
	Labs []LabContribution `json:"labs"`
}

// LabContribution is one accepted update. Name is untrusted text.
type LabContribution struct {
	model.Contribution
	Name string `json:"name"`
}

func (s *Server) getContributions(w http.ResponseWriter, r *http.Request) error {
	round, err := parseRound(r)
	if err != nil {
		return err
	}
	record, err := s.node.GetRound(round)
	if err != nil {
		return err
	}
	contributions, err := s.node.ListContributions(round)
	if err != nil {
		return err
	}
	response := Contributions{Round: round, Labs: []LabContribution{}}
	for _, contribution := range contributions {
		response.Labs = append(response.Labs, LabContribution{contribution, record.Config.Members[contribution.Participant].Name})
	}
	return writeJSON(w, response)
}

// GetContributions returns the weight, the reported steps and the clipping of each update that a finalized round applied.
func (c *Client) GetContributions(ctx context.Context, round uint64) (Contributions, error) {
	var contributions Contributions
	err := c.GetJSON(ctx, fmt.Sprintf("/v1/rounds/%d/contributions", round), &contributions)
	return contributions, err
}
