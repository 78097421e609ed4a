package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"path"
	"strings"
)

// Tokens holds a server's bearer tokens. Each permits all that the one before it does. An empty one permits nothing.
type Tokens struct {
	// Read permits GET requests.
	Read string
	// Train also permits publishing and scoring updates, reporting losses, and the lab's departure notice.
	Train string
	// Vote permits every request: proposals, approvals, pins and the recovery of a round.
	Vote string
}

type scope int

const (
	scopeNone scope = iota
	scopeRead
	scopeTrain
	scopeVote
)

var tokenDescriptions = [...]string{scopeTrain: "the training token, api.token", scopeVote: "the voting token, api-vote.token"}

// getRequiredScope takes the path of a request or of a route. A new endpoint that changes state needs scopeVote.
func getRequiredScope(method, target string) scope {
	if method == http.MethodGet {
		return scopeRead
	}
	target, _, _ = strings.Cut(target, "?")
	for _, pattern := range []string{"PUT /v1/rounds/*/update", "PUT /v1/rounds/*/loss", "POST /v1/rounds/*/scores", "POST /v1/departure"} {
		if isMatch, _ := path.Match(pattern, method+" "+target); isMatch {
			return scopeTrain
		}
	}
	return scopeVote
}

type tokenHashes [scopeVote + 1][sha256.Size]byte

func hashTokens(tokens Tokens) (hashes tokenHashes) {
	for granted, token := range [...]string{scopeRead: tokens.Read, scopeTrain: tokens.Train, scopeVote: tokens.Vote} {
		hashes[granted] = sha256.Sum256([]byte(token))
	}
	return hashes
}

// findScope accepts a token only in the Authorization header, which a page of another origin cannot set because the
// server approves no CORS preflight. A token that stands for several scopes gets the narrowest.
func (h *tokenHashes) findScope(r *http.Request) scope {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	hash := sha256.Sum256([]byte(token))
	for granted := scopeRead; granted <= scopeVote && token != "" && strings.EqualFold(scheme, "Bearer"); granted++ {
		if subtle.ConstantTimeCompare(hash[:], h[granted][:]) == 1 {
			return granted
		}
	}
	return scopeNone
}

// checkScope returns the error response for a request whose token does not permit required.
func (h *tokenHashes) checkScope(w http.ResponseWriter, r *http.Request, required scope) error {
	switch granted := h.findScope(r); {
	case granted == scopeNone:
		w.Header().Set("WWW-Authenticate", "Bearer")
		return newError(http.StatusUnauthorized, CodeUnauthorized, "the header Authorization: Bearer TOKEN is missing or has a wrong token")
	case granted < required:
		return newError(http.StatusForbidden, CodeForbidden, "this request needs %s; a command finds it through --config", tokenDescriptions[required])
	}
	return nil
}
