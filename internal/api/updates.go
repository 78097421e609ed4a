package api

import (
	"bufio"
	"errors"
	"io"
	"net/http"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

func init() { registerRoute("PUT /v1/rounds/{round}/update", (*Server).publishUpdate) }

func (s *Server) publishUpdate(w http.ResponseWriter, r *http.Request) error {
	result, err := s.publishBody(w, r)
	if err == nil {
		return writeJSONWithStatus(w, http.StatusAccepted, result)
	}
	e, maxDrainBytes := getExchange(r), safetensors.GetMaxSize(s.node.GetGenesis().Model.Tensors)
	if e.readError != nil || r.ContentLength > maxDrainBytes {
		return err
	}
	// A client that reads while it sends gets the error at once. Any other would see a connection reset unless its body is drained.
	_ = e.controller.EnableFullDuplex() // HTTP/2 always is.
	writeError(w, convertError(err))
	_ = e.controller.Flush()
	_, _ = io.CopyN(io.Discard, bufio.NewReaderSize(r.Body, progressBytes), maxDrainBytes)
	return nil
}

func (s *Server) publishBody(w http.ResponseWriter, r *http.Request) (PublishResult, error) {
	round, err := parseRound(r)
	if err != nil {
		return PublishResult{}, err
	}
	config := s.node.GetGenesis()
	maxBodyBytes := safetensors.GetMaxSize(config.Fragment(round).Tensors)
	if r.ContentLength > maxBodyBytes {
		return PublishResult{}, newError(http.StatusRequestEntityTooLarge, CodeTooLarge,
			"the request body exceeds %d bytes%s", maxBodyBytes, node.ExplainFragment(config, round))
	}
	body := bufio.NewReaderSize(http.MaxBytesReader(w, r.Body, maxBodyBytes), progressBytes)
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
