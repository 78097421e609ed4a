package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// parseRound returns the {round} wildcard of the route.
func parseRound(r *http.Request) (uint64, error) {
	return parseInteger("round", r.PathValue("round"), 63)
}

// parseParticipant returns the {participant} wildcard of the route. It does not check the roster.
func parseParticipant(r *http.Request) (genesis.Participant, error) {
	participant, err := parseInteger("participant", r.PathValue("participant"), 32)
	return genesis.Participant(participant), err
}

func parseInteger(name, text string, bitCount int) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, bitCount)
	if err != nil {
		return 0, newBadRequest("%s is %.40q, expected a non-negative integer below 2^%d", name, text, bitCount)
	}
	return value, nil
}

// waitForRound calls wait with the timeout in the query parameter "wait". A timeout is not an error: the caller
// answers from the state that the node has reached.
func (s *Server) waitForRound(r *http.Request, round uint64, wait func(context.Context, uint64) error) error {
	text := r.URL.Query().Get("wait")
	if text == "" {
		return nil
	}
	timeout, err := time.ParseDuration(text)
	if err != nil || timeout < 0 {
		return newBadRequest("wait is %.40q, expected a duration such as 30s", text)
	}
	ctx, cancel := context.WithTimeout(r.Context(), min(timeout, maxWait))
	defer cancel()
	e := getExchange(r)
	pool := e.leavePool()
	if err := wait(ctx, round); err != nil && ctx.Err() == nil {
		return err
	}
	if err := r.Context().Err(); err != nil {
		return err
	}
	e.readyTime = time.Now()
	e.recordProgress()
	setCurrentHeader(e, s.node.GetStatus().IsCurrent)
	return e.switchPool(pool)
}

// readJSON decodes a request body of at most maxBytes into target, and refuses unknown keys and trailing data.
func readJSON(w http.ResponseWriter, r *http.Request, maxBytes int64, target any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	if err == nil {
		if _, err = decoder.Token(); err == io.EOF {
			return nil
		}
		err = cmp.Or(err, errors.New("data follows the value"))
	}
	if converted := convertError(err); converted.Code == CodeTooLarge {
		return converted
	}
	return newBadRequest("invalid JSON body: %v", err)
}
