package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/signing"
)

func getDocument(t *testing.T, lab *nodetest.Lab, path string) string {
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+testToken)
	NewServer(lab.Node, Tokens{Vote: testToken}).ServeHTTP(response, request)
	return response.Body.String()
}

func waitForDocument(t *testing.T, lab *nodetest.Lab, path string, expected ...string) string {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		document := getDocument(t, lab, path)
		index := slices.IndexFunc(expected, func(text string) bool { return !strings.Contains(document, text) })
		if index < 0 {
			return document
		}
		if time.Now().After(deadline) {
			t.Fatalf("GET %s of lab %d lacks %s: %s", path, lab.Index, expected[index], document)
		}
	}
}

var alertTestOptions = nodetest.Options{Labs: 5, FullNodes: 4, Period: 10 * time.Second}

func TestStatusNamesExclusionsAndAwaitedNodes(t *testing.T) {
	nodetest.Run(t, alertTestOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		waitForDocument(t, w.Labs[4], "/v1/status", `"alerts":[]`, `{"number":1,"outcome":"accept","accepted_count":5`, `"model_moved":true`)
		waitForDocument(t, w.Labs[4], "/v1/status", "excluded as missing in round 3, and did not count in 2 of the last 3 rounds",
			"Round 3 did not move the model: it accepted 0 of the 3 updates required")

		w.Labs[1].Stop()
		w.Labs[3].Stop()
		for _, lab := range []*nodetest.Lab{w.Labs[0], w.Labs[4]} {
			waitForDocument(t, lab, "/v1/status", `"waiting_for":[1,3]`, `"dial_errors":[{"peer":1`, `\" is unreachable at `)
		}
		w.Labs[1].Start()
		waitForDocument(t, w.Labs[0], "/v1/status", `"phase":"open"`, `"alerts":["This lab was excluded`)
	})
}

func TestAlertCountsAwaitedNodesBeyondTheNamedOnes(t *testing.T) {
	options := nodetest.Options{Labs: maxNamedPeers + 3, FullNodes: maxNamedPeers + 3, Period: 10 * time.Second}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.Labs[0].Start()
		waitForDocument(t, w.Labs[0], "/v1/status", `\n#10 `, `\nand 2 more, which`)
	})
}

func TestStatusNamesMembershipAndPause(t *testing.T) {
	nodetest.Run(t, alertTestOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		newcomer := w.AddLab()
		newcomer.Start()
		waitForDocument(t, newcomer, "/v1/status", `"phase":"joining"`, `"participant":null`)

		for _, lab := range w.Labs[:3] {
			_, err := lab.Propose(t.Context(), "remove = [4]\n[settings]\nstate = \"paused\"\n")
			requireNoError(t, err)
		}
		waitForDocument(t, w.Labs[4], "/v1/status", `"phase":"removed"`, `"participant":4`, `"alerts":["A vote has removed this key`)
		waitForDocument(t, w.Labs[0], "/v1/status", `"phase":"paused"`, "The labs have paused the run")
		waitForDocument(t, w.Labs[0], "/v1/rounds/5/origins/0/explanation", "the run was paused", `"advice":""`)
	})
}

func TestAlertOfRefusedKeyIsSteady(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := nodetest.Options{Labs: 9, FullNodes: 8, Period: 10 * time.Second, Timeout: 20 * time.Minute}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		fullAndLightLabs := w.Labs[7:]
		for _, lab := range fullAndLightLabs {
			lab.Stop()
		}
		stateRecorder{Network: w}.proposeChange(w.Labs[:7], genesis.Amendment{Remove: []genesis.Participant{7, 8}})
		time.Sleep(time.Minute)
		const alert = "The network refuses this node's key"
		for _, lab := range fullAndLightLabs {
			lab.Start()
			waitForDocument(t, lab, "/v1/status", alert)
			server := NewServer(lab.Node, Tokens{})
			for range 200 {
				time.Sleep(700 * time.Millisecond)
				status := server.buildStatus(w.Context)
				if len(status.Alerts) != 1 || !strings.Contains(status.Alerts[0], alert) || slices.Contains(status.WaitingFor, *status.Participant) {
					t.Fatalf("lab %d has the alerts %q and waits for %v", lab.Index, status.Alerts, status.WaitingFor)
				}
			}
			lab.Stop()
		}
	})
}

func TestNetworkGivesAdvertisedAddress(t *testing.T) {
	nodetest.Run(t, alertTestOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.Labs[1].Stop()
		w.Labs[1].Address = "moved.example:7000"
		w.Labs[1].Start(func(options *node.Options) { options.AdvertisedAddress = w.Labs[1].Address })
		waitForDocument(t, w.Labs[0], "/v1/network", `"addresses":{"1":"moved.example:7000"}`)
	})
}

func TestAlertsNameBanConflictAndUpgrade(t *testing.T) {
	status := Status{Conflict: "round 7 has two certificates", BannedThroughRound: 12, NotSigningReason: "banned"}
	alerts, _ := json.Marshal(listAlerts(status, &genesis.Config{Settings: genesis.Settings{ProtocolVersion: 1, State: genesis.Paused}}))
	for _, expected := range []string{"round 7 has two certificates", "banned through round 12", "votes for protocol version 6"} {
		if !strings.Contains(string(alerts), expected) {
			t.Errorf("alerts %s lack %q", alerts, expected)
		}
	}
}

func TestAlertTellsALabThatUpgradedEarlyToWaitOrRestoreACopy(t *testing.T) {
	config := &genesis.Config{Settings: genesis.Settings{ProtocolVersion: 2, State: genesis.Running}}
	for isCurrent, expected := range map[bool]string{false: "only on a copy of the data directory", true: "votes for protocol version"} {
		if alerts := strings.Join(listAlerts(Status{Current: isCurrent}, config), "\n"); !strings.Contains(alerts, expected) {
			t.Errorf("current is %t, and the alerts %q lack %q", isCurrent, alerts, expected)
		}
	}
}

// The history in the lab's data directory ends with its removal.
func TestLabThatWasAddedAgainIsNotReportedAsRemovedBeforeItsCatchUp(t *testing.T) {
	nodetest.Run(t, alertTestOptions, func(t *testing.T, w *nodetest.Network) {
		lab := w.Labs[4]
		applyAmendment := func(amendment genesis.Amendment) {
			for _, voter := range w.Labs[:3] {
				nodetest.Must(voter.Propose(t.Context(), string(nodetest.Must(amendment.Encode()))))
			}
			time.Sleep(3 * alertTestOptions.Period)
		}
		w.StartAll()
		w.RunRound(1)
		applyAmendment(genesis.Amendment{Remove: []genesis.Participant{4}})
		lab.Stop()
		lab.Start()
		waitForDocument(t, lab, "/v1/status", `"phase":"removed"`)
		lab.Stop()
		applyAmendment(genesis.Amendment{Add: []genesis.Member{{Name: "added again", PublicKey: lab.Key.Public()}}})
		heal := w.Partition(lab)
		lab.Start()
		if document := getDocument(t, lab, "/v1/status"); !strings.Contains(document, `"phase":"joining"`) {
			t.Errorf("the status is %s, expected the phase joining", document)
		}
		heal()
		waitForDocument(t, lab, "/v1/status", `"membership":"member"`)
	})
}

// TestLabThatWasAddedAgainIsNotReportedAsRemovedBeforeItsCatchUp is the control. See journal/bugs/bug-partitioned-readded-lab-reported-removed.md.
func TestLabThatWasAddedAgainIsNotReportedAsRemovedDuringAPartition(t *testing.T) {
	nodetest.Run(t, alertTestOptions, func(t *testing.T, w *nodetest.Network) {
		lab := w.Labs[4]
		applyAmendment := func(amendment genesis.Amendment) {
			for _, voter := range w.Labs[:3] {
				nodetest.Must(voter.Propose(t.Context(), string(nodetest.Must(amendment.Encode()))))
			}
			time.Sleep(3 * alertTestOptions.Period)
		}
		w.StartAll()
		w.RunRound(1)
		applyAmendment(genesis.Amendment{Remove: []genesis.Participant{4}})
		lab.Stop()
		applyAmendment(genesis.Amendment{Add: []genesis.Member{{Name: "added again", PublicKey: lab.Key.Public()}}})
		defer w.Partition(lab)()
		lab.Start()
		time.Sleep(15 * time.Second)
		if document := getDocument(t, lab, "/v1/status"); strings.Contains(document, `"phase":"removed"`) {
			t.Errorf("after a partition of 15 s the status is %s, expected another phase", document)
		}
	})
}

func TestRemovedLabThatRestartsDuringTheHandoverIsReportedAsRemoved(t *testing.T) {
	nodetest.Run(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
		lab := w.Labs[4]
		w.StartAll()
		w.RunRound(1)
		approveAmendment(w, string(nodetest.Must(new(genesis.Amendment{Remove: []genesis.Participant{4}}).Encode())))
		for _, publisher := range w.Labs {
			publisher.MustPublish(2)
		}
		waitForDocument(t, lab, "/v1/status", `"phase":"removed"`)
		lab.Stop()
		lab.Start()
		time.Sleep(20 * time.Second)
		if document := getDocument(t, lab, "/v1/status"); !strings.Contains(document, `"phase":"removed"`) {
			t.Errorf("20 s after the restart the status is %s, expected the phase removed", document)
		}
	})
}

// overloadedFactory creates nodes that request twice the period from round 3 on.
type overloadedFactory struct{ node.DefaultFactory }

func (f overloadedFactory) NewGossip(consensusOptions consensus.Options, options gossip.Options) gossip.Protocol {
	if consensusOptions.Round >= 3 {
		consensusOptions.PeriodRequest = 1
	}
	return f.DefaultFactory.NewGossip(consensusOptions, options)
}

// The light labs 4 to 8 stop after they have sent their headers.
func TestStatusNamesRejectionsAndTheLongerPeriod(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 9, FullNodes: 4, Period: alertTestOptions.Period}, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs {
			lab.Start(func(options *node.Options) { options.Factory = overloadedFactory{} })
		}
		w.WaitUntilAllSign()
		w.RunRound(1)
		for _, lab := range w.Labs[4:] {
			lab.Stop()
		}
		for round := uint64(2); round <= 3; round++ {
			waitForDocument(t, w.Labs[0], "/v1/status", `"round_period_seconds":10,`)
			baseModelHash := w.Labs[0].GetStatus().ModelHash
			for _, lab := range w.Labs[:4] {
				lab.MustPublish(round)
			}
			for _, lab := range w.Labs[4:] {
				header := certificate.Header{Participant: genesis.Participant(lab.Index), Round: round, BaseModelHash: baseModelHash, PayloadHash: signing.Hash{1}}
				w.Labs[0].SendHeader(header.Sign(w.Config.NetworkID, lab.Key), 1, 2, 3)
			}
			w.WaitForRound(round)
		}
		for _, lab := range w.Labs[:4] {
			if timeLeft := lab.GetStatus().TimeToDeadline; timeLeft <= alertTestOptions.Period {
				t.Errorf("lab %d has %v left in round 4, expected over %v", lab.Index, timeLeft, alertTestOptions.Period)
			}
			waitForDocument(t, lab, "/v1/status", `"round_period_seconds":20,`, "The period is 20s instead of 10s", "Round 3 rejected 5 of the 9 updates")
			waitForDocument(t, lab, "/v1/network", `"round_period_seconds":20,`)
		}
		w.Labs[0].Stop()
		w.Labs[0].Start()
		waitForDocument(t, w.Labs[0], "/v1/status", `"round_period_seconds":20,`)
	})
}
