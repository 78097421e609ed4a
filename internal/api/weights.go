package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

func init() {
	registerRoute("PUT /v1/rounds/{round}/update", (*Server).publishUpdate)
	registerRoute("GET /v1/models/{round}", (*Server).getModel)
}

func (s *Server) publishUpdate(w http.ResponseWriter, r *http.Request) error {
	limit := safetensors.GetMaxSize(s.node.GetGenesis().Model.ParameterCount())
	if r.ContentLength > limit {
		return &http.MaxBytesError{Limit: limit}
	}
	body := bufio.NewReaderSize(http.MaxBytesReader(w, r.Body, limit), progressBytes)
	result, err := s.publishBody(r, body, limit)
	if err != nil {
		// A client that sends its whole body before it reads would see a connection reset instead of the error.
		_, _ = io.Copy(io.Discard, body)
		return err
	}
	return writeJSONWithStatus(w, http.StatusAccepted, result)
}

func (s *Server) publishBody(r *http.Request, body *bufio.Reader, maxBodyBytes int64) (PublishResult, error) {
	round, err := parseRound(r)
	if err != nil {
		return PublishResult{}, err
	}
	// A client that stalls this early takes no slot.
	if _, err := body.Peek(progressBytes); err != nil && err != io.EOF {
		return PublishResult{}, convertReadError(err)
	}
	var header certificate.Header
	err = s.pools.receiveUpload(getExchange(r), body, maxBodyBytes, func(body io.Reader) (err error) {
		header, err = s.Publisher.Publish(r.Context(), round, body)
		return err
	})
	if err != nil {
		return PublishResult{}, err
	}
	state, err := s.node.GetUpdateState(header)
	return PublishResult{Round: round, PayloadHash: header.PayloadHash.String(), State: state}, err
}

// convertReadError makes a failed read of an update retryable, unless the body is too large.
func convertReadError(err error) error {
	if errors.As(err, new(*http.MaxBytesError)) {
		return err
	}
	return newError(http.StatusServiceUnavailable, CodeUnavailable, "read the update: %v", err)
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
	e, pool := getExchange(r), s.pools.currentModels
	if round < s.node.GetStatus().FinalizedRound {
		pool = s.pools.earlierModels
	}
	if err := e.switchPool(pool); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	err = write(r.Context(), round, w)
	if err != nil && e.hasWritten {
		// The status is sent. Aborting the connection keeps the client from taking a prefix for the whole model.
		panic(http.ErrAbortHandler)
	}
	return err
}
