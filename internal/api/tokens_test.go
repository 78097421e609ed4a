package api

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryRouteNeedsItsScope(t *testing.T) {
	tokens := Tokens{Read: "read", Train: "train", Vote: "vote"}
	server := NewServer(startTestNetwork(t)[0].server.node, tokens)
	for _, route := range routes {
		method, target, _ := strings.Cut(route.pattern, " ")
		allowed := []string{tokens.Vote}
		switch {
		case route.isPublic:
			continue
		case method == http.MethodGet:
			allowed = append(allowed, tokens.Train, tokens.Read)
		case route.pattern == "PUT /v1/rounds/{round}/update", route.pattern == "PUT /v1/rounds/{round}/loss", route.pattern == "POST /v1/rounds/{round}/scores",
			route.pattern == "POST /v1/departure":
			allowed = append(allowed, tokens.Train)
		}
		for _, token := range []string{tokens.Read, tokens.Train, tokens.Vote} {
			request := httptest.NewRequest(method, regexp.MustCompile(`\{\w+\}`).ReplaceAllString(target, "0"), nil)
			request.Header.Set("Authorization", "Bearer "+token)
			response := httptest.NewRecorder()
			server.ServeHTTP(response, request)
			isForbidden := response.Code == http.StatusForbidden
			if isForbidden == slices.Contains(allowed, token) || response.Code == http.StatusUnauthorized {
				t.Errorf("%s with token %q has status %d, expected access for exactly %q", route.pattern, token, response.Code, allowed)
			}
		}
	}
}

func TestTrainingTokenCannotVoteIfBothTokensAreEqual(t *testing.T) {
	request, response := httptest.NewRequest(http.MethodPost, "/v1/proposals", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+testToken)
	NewServer(nil, Tokens{Train: testToken, Vote: testToken}).ServeHTTP(response, request)
	if response.Code != http.StatusForbidden {
		t.Errorf("status is %d, expected 403", response.Code)
	}
}
