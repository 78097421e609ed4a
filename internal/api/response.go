package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/store"
)

func newError(httpStatus int, code, format string, args ...any) *Error {
	return &Error{HTTPStatus: httpStatus, Code: code, Message: fmt.Sprintf(format, args...)}
}

func newBadRequest(format string, args ...any) *Error {
	return newError(http.StatusBadRequest, CodeBadRequest, format, args...)
}

var errorMappings = []struct {
	cause      error
	httpStatus int
	code       string
}{
	{node.ErrInvalidUpdate, http.StatusBadRequest, CodeInvalidUpdate},
	{node.ErrInvalidChange, http.StatusBadRequest, CodeBadRequest},
	{node.ErrInvalidCheckpoint, http.StatusBadRequest, CodeBadRequest},
	{node.ErrProposalsUnreadable, http.StatusServiceUnavailable, CodeUnavailable},
	{store.ErrLost, http.StatusServiceUnavailable, CodeUnavailable},
	{node.ErrNotFound, http.StatusNotFound, CodeNotFound},
	{node.ErrLate, http.StatusConflict, CodeLate},
	{node.ErrAlreadyPublished, http.StatusConflict, CodeAlreadyPublished},
	{node.ErrRoundNotOpen, http.StatusConflict, CodeRoundNotOpen},
	{node.ErrBanned, http.StatusConflict, CodeBanned},
	{node.ErrNotCurrent, http.StatusServiceUnavailable, CodeNotCurrent},
	{node.ErrPruned, http.StatusGone, CodePruned},
	{node.ErrModelUnavailable, http.StatusServiceUnavailable, CodeUnavailable},
	{node.ErrRecoveryRefused, http.StatusBadRequest, CodeBadRequest},
	{node.ErrNotSigning, http.StatusServiceUnavailable, CodeUnavailable},
	{node.ErrClosed, http.StatusServiceUnavailable, CodeUnavailable},
	{context.Canceled, http.StatusServiceUnavailable, CodeUnavailable},
}

// convertError maps a handler's error to a response. An unrecognized error is CodeInternal.
func convertError(err error) *Error {
	if apiError, ok := errors.AsType[*Error](err); ok {
		return apiError
	}
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return newError(http.StatusRequestEntityTooLarge, CodeTooLarge, "the request body exceeds %d bytes", tooLarge.Limit)
	}
	for _, mapping := range errorMappings {
		if errors.Is(err, mapping.cause) {
			return newError(mapping.httpStatus, mapping.code, "%v", err)
		}
	}
	return newError(http.StatusInternalServerError, CodeInternal, "%v", err)
}

// writeJSON answers with status 200.
func writeJSON(w http.ResponseWriter, value any) error {
	return writeJSONWithStatus(w, http.StatusOK, value)
}

// writeJSONWithStatus returns an error only if value cannot be encoded, and has then written nothing.
func writeJSONWithStatus(w http.ResponseWriter, httpStatus int, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(encoded)+1))
	w.WriteHeader(httpStatus)
	_, _ = w.Write(append(encoded, '\n')) // A write fails only if the client has disconnected.
	return nil
}

func writeError(w http.ResponseWriter, apiError *Error) {
	_ = writeJSONWithStatus(w, apiError.HTTPStatus, apiError) // Strings and a finite number always encode.
}
