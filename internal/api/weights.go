package api

import (
	"context"
	"io"
	"net/http"

	"github.com/jinhollow/jinhollow/internal/model"
)

func init() {
	registerRoute("PUT /v1/rounds/{round}/update", (*Server).publishUpdate)
	registerRoute("GET /v1/models/{round}", (*Server).getModel)
}

func (s *Server) publishUpdate(w http.ResponseWriter, r *http.Request) error {
	limit := model.MaxSafetensorsSize(s.node.Genesis().Model.ParameterCount())
	if r.ContentLength > limit {
		return &http.MaxBytesError{Limit: limit}
	}
	body := &uploadReader{body: http.MaxBytesReader(w, r.Body, limit), controller: http.NewResponseController(w), timeout: s.stallTimeout}
	result, err := s.publishBody(r, body)
	if err != nil {
		// A client that sends its whole body before it reads would see a connection reset instead of the error.
		_, _ = io.Copy(io.Discard, body)
		return err
	}
	return writeJSONWithStatus(w, http.StatusAccepted, result)
}

func (s *Server) publishBody(r *http.Request, body io.Reader) (PublishResult, error) {
	round, err := parseRound(r)
	if err != nil {
		return PublishResult{}, err
	}
	select {
	case s.uploadSlots <- struct{}{}:
		defer func() { <-s.uploadSlots }()
	case <-r.Context().Done():
		return PublishResult{}, r.Context().Err()
	}
	header, err := s.Publisher.Publish(r.Context(), round, body)
	return PublishResult{Round: round, PayloadHash: header.PayloadHash.String()}, err
}

func (s *Server) getModel(w http.ResponseWriter, r *http.Request) error {
	return s.streamModel(w, r, s.node.WriteModel)
}

// streamModel answers with what write makes of the model after the request's round.
func (s *Server) streamModel(w http.ResponseWriter, r *http.Request, write func(context.Context, uint64, io.Writer) error) error {
	round, err := parseRound(r)
	if err != nil {
		return err
	}
	if err := waitForRound(r, round, s.node.WaitForModel); err != nil {
		return err
	}
	body := &downloadWriter{response: w, timeout: s.stallTimeout}
	err = write(r.Context(), round, body)
	if err != nil && body.hasWritten {
		// The status is sent. Aborting the connection keeps the client from taking a prefix for the whole model.
		panic(http.ErrAbortHandler)
	}
	return err
}
