package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
)

func init() {
	registerRoute("GET /v1/rounds/{round}/sample", (*Server).getSample)
	registerRoute("POST /v1/rounds/{round}/scores", (*Server).postScores)
}

// Sample is the response of GET /v1/rounds/{round}/sample: the parameters of which a probe of that round has the gradients.
type Sample struct {
	Round uint64 `json:"round"`
	// Tensors is in the order of the round's fragment. It is empty if the round did not move the model.
	Tensors []SampledTensor `json:"tensors"`
}

// SampledTensor lists the sampled elements of one trained tensor.
type SampledTensor struct {
	Name string `json:"name"`
	// Ranges holds the first row-major index, among the fragment's rows of the tensor, of each range and one past its last, in ascending order.
	Ranges [][2]int `json:"ranges"`
}

// Scores is the response of POST /v1/rounds/{round}/scores.
type Scores struct {
	// Scores is the metadata entry "scores" of the lab's update of the next round that carries the same fragment.
	Scores []byte `json:"scores"`
}

func (s *Server) openScorer(r *http.Request) (round uint64, config *genesis.Config, scorer *model.Scorer, err error) {
	if round, err = parseRound(r); err != nil {
		return 0, nil, nil, err
	}
	record, err := s.node.GetRound(round)
	if err == nil {
		scorer, err = s.node.NewScorer(round)
	}
	return round, record.Config, scorer, err
}

func (s *Server) getSample(w http.ResponseWriter, r *http.Request) error {
	round, config, scorer, err := s.openScorer(r)
	if err != nil {
		return err
	}
	return writeJSON(w, Sample{round, groupSpans(config.Fragment(round).Tensors, scorer.ListSpans())})
}

// groupSpans converts ascending spans of the parameter vector to ranges within their tensors, and joins adjacent ones.
func groupSpans(tensors []genesis.Tensor, spans []codec.Span) []SampledTensor {
	sampled, offset := []SampledTensor{}, 0
	for _, tensor := range tensors {
		var ranges [][2]int
		for ; len(spans) > 0 && spans[0].Start < offset+tensor.ElementCount(); spans = spans[1:] {
			if last := len(ranges) - 1; last >= 0 && ranges[last][1] == spans[0].Start-offset {
				ranges[last][1] = spans[0].End - offset
			} else {
				ranges = append(ranges, [2]int{spans[0].Start - offset, spans[0].End - offset})
			}
		}
		if offset += tensor.ElementCount(); ranges != nil {
			sampled = append(sampled, SampledTensor{tensor.Name, ranges})
		}
	}
	return sampled
}

// postScores stores nothing: the trainer passes the result on with its update, so an identical retry has identical bytes.
func (s *Server) postScores(w http.ResponseWriter, r *http.Request) error {
	_, _, scorer, err := s.openScorer(r)
	if err != nil {
		return err
	}
	_, self := s.node.GetMembership()
	if self == nil {
		return newBadRequest("the node's key is not in the roster, so it scores no update")
	}
	valueCount := scorer.CountProbeValues()
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 8*int64(valueCount)))
	if err != nil {
		return err
	}
	if len(body) == 0 {
		valueCount = 0
	}
	values := make([]float32, 2*valueCount)
	if _, err := binary.Decode(body, binary.LittleEndian, values); err != nil {
		return newBadRequest("the probe has %d bytes, expected %d for two gradients of %d values", len(body), 8*valueCount, valueCount)
	}
	scores, err := scorer.ComputeScores(*self, model.Probe{Before: values[:valueCount], After: values[valueCount:]})
	if err != nil {
		return newBadRequest("%v", err)
	}
	return writeJSON(w, Scores{scores})
}

// GetSample returns the parameters that a probe of a finalized round covers.
func (c *Client) GetSample(ctx context.Context, round uint64) (Sample, error) {
	var sample Sample
	err := c.GetJSON(ctx, fmt.Sprintf("/v1/rounds/%d/sample", round), &sample)
	return sample, err
}

// ComputeScores returns the lab's scores of the updates of a finalized round.
func (c *Client) ComputeScores(ctx context.Context, round uint64, probe model.Probe) ([]byte, error) {
	encoded, _ := binary.Append(nil, binary.LittleEndian, slices.Concat(probe.Before, probe.After)) // A slice of numbers always encodes.
	body, err := c.Send(ctx, http.MethodPost, fmt.Sprintf("/v1/rounds/%d/scores", round), bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	var response Scores
	err = json.NewDecoder(body).Decode(&response)
	return response.Scores, err
}
