package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/signing"
)

// Each status is followed by that of a node which has caught up with a run that is stalled after round 14.
func TestSuccessorWaitsForTheLastCertifiedModel(t *testing.T) {
	gone, member := []genesis.Participant{2, 3}, genesis.Member{Full: true}
	for name, first := range map[string]api.Status{
		"no peer has answered":     {Phase: "catching_up", FinalizedRound: 2, DecidedRound: 2, WaitingFor: gone, SecondsSinceConfirmation: 1e6},
		"cut off":                  {Phase: "stalled", FinalizedRound: 2, DecidedRound: 2, SecondsSinceConfirmation: 1e6},
		"fetching models":          {Phase: "catching_up", FinalizedRound: 11, DecidedRound: 14, WaitingFor: gone},
		"fetching the last model":  {Phase: "stalled", FinalizedRound: 13, DecidedRound: 14, WaitingFor: gone},
		"starting in a normal run": {Phase: "catching_up", FinalizedRound: 9, DecidedRound: 9},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var statusCount atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/network" {
					json.NewEncoder(w).Encode(api.Network{Members: []genesis.Member{member, member, member, member}})
					return
				} else if r.URL.Path != "/v1/status" {
					json.NewEncoder(w).Encode(certificate.RoundDocument{ModelHash: map[string]*signing.Hash{"/v1/rounds/14": {}}[r.URL.Path]})
					return
				}
				status := first
				if statusCount.Add(1) > 2 {
					status = api.Status{Phase: "catching_up", FinalizedRound: 14, DecidedRound: 15, WaitingFor: gone}
				}
				status.StallReason, status.Membership, status.Participant = "any", node.Member, new(genesis.Participant)
				json.NewEncoder(w).Encode(status)
			}))
			defer server.Close()
			client := nodetest.Must(api.NewClient(api.ClientOptions{URL: server.URL}))
			if round, err := (&genesisSuccessorCommand{Remove: gone}).findLastRound(t.Context(), client); round != 14 || err != nil {
				t.Errorf("the last round is %d with error %v, expected 14", round, err)
			}
		})
	}
}

func TestSoleSurvivingFullNodeMustNameTheRound(t *testing.T) {
	gone, member := []genesis.Participant{1, 2, 3}, genesis.Member{Full: true}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		json.NewEncoder(w).Encode(map[string]any{
			"/v1/network": api.Network{Members: []genesis.Member{member, member, member, member, {}}},
			"/v1/status": api.Status{
				Phase: "stalled", StallReason: "any", FinalizedRound: 3, DecidedRound: 3, WaitingFor: gone, SecondsSinceConfirmation: 20,
				Membership: node.Member, Participant: new(genesis.Participant),
			},
		}[r.URL.Path])
	}))
	defer server.Close()
	client := nodetest.Must(api.NewClient(api.ClientOptions{URL: server.URL}))
	if round, err := (&genesisSuccessorCommand{Remove: gone}).findLastRound(t.Context(), client); err == nil || !strings.Contains(err.Error(), "--round") {
		t.Errorf("the last round is %d with error %v, expected an error that names --round", round, err)
	}
}
