package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestExplainUsesTheNumberThatTheLabHadInTheRound(t *testing.T) {
	// The lab was participant 1 in round 3, absent in round 5, and is participant 2 since round 6.
	key, otherKey := testnetwork.NewKey(1).Public(), testnetwork.NewKey(0).Public()
	other := ledger.Entry{PublicKey: otherKey}
	entries := map[string][]ledger.Entry{
		"3": {other, {DecisionEntry: certificate.DecisionEntry{Participant: 1}, PublicKey: key}},
		"5": {other},
		"6": {other, {DecisionEntry: certificate.DecisionEntry{Participant: 2}, PublicKey: key}},
	}
	participants := make(chan string, 1)
	mux := http.NewServeMux()
	handle := func(pattern string, respond func(*http.Request) any) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { json.NewEncoder(w).Encode(respond(r)) })
	}
	handle("/v1/status", func(*http.Request) any {
		return api.Status{Participant: new(genesis.Participant(2)), DecidedRound: 6, Current: true}
	})
	handle("/v1/network", func(*http.Request) any {
		return map[string]any{"members": []genesis.Member{{PublicKey: otherKey}, {PublicKey: key, Removed: true}, {PublicKey: key}}}
	})
	handle("/v1/ledger", func(r *http.Request) any { return api.LedgerPage{Entries: entries[r.URL.Query().Get("first_round")]} })
	handle("/v1/rounds/{round}/origins/{participant}/explanation", func(r *http.Request) any {
		participants <- r.PathValue("participant")
		return struct{}{}
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	for round, expected := range map[string]string{"3": "1", "5": "2", "6": "2", "7": "2"} {
		if err := runCommand([]string{"explain", round, "--api-url", server.URL, "--api-token", "token"}); err != nil {
			t.Fatal(err)
		}
		if actual := <-participants; actual != expected {
			t.Errorf("round %s explains participant %s, expected %s", round, actual, expected)
		}
	}
}

func TestExplainDefaultsToTheLastRoundInWhichTheLabCouldPublish(t *testing.T) {
	for expected, recentRounds := range map[string][]api.RecentRound{
		"4": {{Round: 3, Outcome: "accept"}, {Round: 4, Outcome: "exclude", Reason: "missing"}}, // Rounds 5 to 9 are paused.
		"9": nil,
	} {
		rounds := make(chan string, 1)
		mux := http.NewServeMux()
		mux.HandleFunc("/v1/status", func(w http.ResponseWriter, _ *http.Request) {
			json.NewEncoder(w).Encode(api.Status{Participant: new(genesis.Participant(0)), DecidedRound: 9, Current: true, RecentRounds: recentRounds})
		})
		mux.HandleFunc("/v1/network", func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(struct{}{}) })
		mux.HandleFunc("/v1/rounds/{round}/origins/0/explanation", func(w http.ResponseWriter, r *http.Request) {
			rounds <- r.PathValue("round")
			json.NewEncoder(w).Encode(struct{}{})
		})
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		if err := runCommand([]string{"explain", "--api-url", server.URL, "--api-token", "token"}); err != nil {
			t.Fatal(err)
		}
		if actual := <-rounds; actual != expected {
			t.Errorf("the default round is %s, expected %s", actual, expected)
		}
	}
}
