package api

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// pageState holds a real node's answers to the page, and the text that each element must then show. The nodes run in
// virtual time, which a browser cannot, so the browser gets the recorded answers.
type pageState struct {
	name, overview, explanation string
	round                       uint64
	expectedTexts               map[string]string
}

type stateRecorder struct {
	*nodetest.Network
	states *[]pageState
}

// recordState waits until lab's overview of round has alert. texts alternates selectors and their expected text. A round
// of 0 is the latest.
func (r stateRecorder) recordState(name string, lab *nodetest.Lab, round uint64, alert string, texts ...string) overview {
	r.T.Helper()
	path := "/page/overview"
	if round > 0 {
		path += fmt.Sprint("?round=", round)
	}
	state := pageState{name: name, overview: waitForDocument(r.T, lab, path, alert), expectedTexts: map[string]string{"#alerts": alert}}
	var decoded overview
	r.Require(json.Unmarshal([]byte(state.overview), &decoded))
	for index := 0; index < len(texts); index += 2 {
		state.expectedTexts[texts[index]] = texts[index+1]
	}
	if state.expectedTexts["#explanation"] != "" {
		state.round = decoded.Round
		state.explanation = getDocument(r.T, lab, fmt.Sprintf("/v1/rounds/%d/origins/%d/explanation", decoded.Round, lab.Index))
	}
	*r.states = append(*r.states, state)
	return decoded
}

func (r stateRecorder) proposeChange(labs []*nodetest.Lab, amendment genesis.Amendment) {
	for _, lab := range labs {
		_, err := lab.Propose(r.Context, string(nodetest.Must(amendment.Encode())))
		r.Require(err)
	}
}

// agreeOnChange lets the approvals of a quorum spread, and then runs round, which is open.
func (r stateRecorder) agreeOnChange(round uint64, amendment genesis.Amendment) {
	r.proposeChange(r.Labs[:3], amendment)
	time.Sleep(time.Second)
	r.RunRound(round)
}

func (r stateRecorder) buildRollback(round uint64) genesis.Amendment {
	return genesis.Amendment{Rollback: &genesis.Rollback{Round: round, ModelHash: nodetest.Must(r.Labs[0].GetRound(round)).Model.Statement.ModelHash}}
}

func (r stateRecorder) runRounds(lastRound uint64) {
	for round := uint64(1); round <= lastRound; round++ {
		r.RunRound(round)
	}
}

func recordRollbackWhileRunning(r stateRecorder) {
	r.StartAll()
	r.runRounds(3)
	r.proposeChange(r.Labs[:1], r.buildRollback(1))
	r.recordState("pending vote", r.Labs[1], 0, "Proposals that wait for this full node's vote: 1", "#summary", "Pending proposals1")
	r.proposeChange(r.Labs[1:3], r.buildRollback(1))
	r.recordState("agreed vote", r.Labs[3], 0, "A proposal has a quorum")
	r.RunRound(4)
	r.recordState("rollback", r.Labs[4], 2, "Round 4 rolled the model back to round 1.",
		"#summary", "Rollback in round 4to round 1", "#own-updates", "4: undone3: undone2: undone1: accepted",
		"#effect", "Round 2 is undone", "#explanation", "round 4 rolled the model back to round 1")
	r.RunRound(5)
	if state := r.recordState("after rollback", r.Labs[0], 5, "", "#own-updates", "5: accepted4: undone"); len(state.Status.Alerts) > 0 {
		r.T.Errorf("alerts after a round of training are %q, expected none", state.Status.Alerts)
	}
}

func recordRollbackWhilePaused(r stateRecorder) {
	r.StartAll()
	r.runRounds(2)
	r.agreeOnChange(3, genesis.Amendment{Settings: map[string]any{"state": "paused"}})
	r.proposeChange(r.Labs[:3], r.buildRollback(1))
	r.WaitForRound(20)
	r.recordState("rollback in long pause", r.Labs[0], 0, "rolled the model back to round 1.",
		"#summary", "to round 1", "#own-updates", "3: undone2: undone1: accepted", "#effect", "the run was paused",
		"#run-rows", "0lab-0active3 of 3")
	r.recordState("pause", r.Labs[4], 0, "The labs have paused the run")
}

func recordBan(r stateRecorder) {
	r.IsEvidenceExpected = true
	r.StartAll()
	r.WaitUntilAllSign()
	for _, payloadHash := range []signing.Hash{{1}, {2}} {
		header := certificate.Header{Participant: 4, Round: 1, BaseModelHash: r.Labs[0].GetStatus().ModelHash, PayloadHash: payloadHash}
		r.Labs[0].SendHeader(header.Sign(r.Config.NetworkID, testnetwork.NewKey(4)))
	}
	r.Labs[0].MustPublish(1)
	r.WaitForRound(1)
	r.recordState("ban", r.Labs[4], 1, "This lab is banned through round 5", "#explanation", "bans it for 4 rounds, through round 5",
		"#run-rows", "4lab-4banned", "#run-totals", "4 active labs")
	r.recordState("unmoved model", r.Labs[0], 1, "Round 1 did not move the model: it accepted 1 of the 3 updates required",
		"#own-updates", "1: not applied", "#effect", "did not move the model", "#explanation", "did not move the model")
	r.recordState("exclusion", r.Labs[1], 1, "This lab was excluded as missing in round 1")
}

func recordUnpaidLab(r stateRecorder) {
	r.StartAll()
	for round := uint64(1); round <= 5; round++ {
		publishScoredUpdates(r.T, r.Network, round)
		r.WaitForRound(round)
	}
	r.recordState("unpaid", r.Labs[4], 5, "Round 5 accepted this lab's update without credit", "#own-updates", "5: unpaid", "#outcomes", "4 accepted1 unpaid", "title", "(!)")
}

func recordInactiveAndJoiningLabs(r stateRecorder) {
	r.StartAll()
	r.RunRound(1)
	nodetest.Must(r.Labs[4].SendDeparture(r.Context))
	joiner := r.AddLab()
	added := []genesis.Member{{Name: "joiner", PublicKey: joiner.Key.Public()}, {Name: "absent", PublicKey: testnetwork.NewKey(99).Public(), Resources: genesis.Resources{Weight: new(20)}}}
	r.proposeChange(r.Labs[:3], genesis.Amendment{Add: added})
	joiner.Start()
	time.Sleep(time.Second)
	for round := uint64(2); round <= 4; round++ {
		for _, lab := range r.Labs {
			if lab != r.Labs[4] && (lab != joiner || round == 4) {
				lab.MustPublish(round)
			}
		}
		r.WaitUntil("the round is finalized", func() bool { return r.Labs[0].GetStatus().FinalizedRound >= round })
	}
	r.WaitForRound(4)
	r.recordState("inactive", r.Labs[4], 4, "This lab is inactive until its next accepted update", "#identity", ", inactive", "#summary", "Own credit1")
	r.recordState("joining lab's update", joiner, 4, "are joining, including this one", "#own-updates", "4: not applied", "#outcomes", "4 accepted1 joining", "#lab-rows", "without entering the model")
}

func recordClipping(r stateRecorder) {
	r.StartAll()
	r.WaitUntilAllSign()
	for index, lab := range r.Labs {
		scale := map[bool]float64{true: 0.03, false: 0.01}[index == 0]
		nodetest.Must(lab.Publish(r.Context, 1, nodetest.EncodeVector(nodetest.BuildVector(1, uint64(index), scale))))
	}
	r.recordState("clipping", r.Labs[0], 1, "Round 1 clipped this lab's update to", "#lab-rows", "Weight 1, clipped to")
}

func recordOutage(r stateRecorder) {
	r.StartAll()
	r.RunRound(1)
	r.Labs[1].Stop()
	r.Labs[3].Stop()
	r.recordState("stall", r.Labs[0], 0, "is not advancing")
	r.recordState("awaited nodes", r.Labs[0], 0, "is unreachable at")
	r.Labs[1].Disk = memoryfs.New()
	r.Labs[1].Start()
	r.recordState("catching up", r.Labs[1], 0, "This node is catching up", "#summary", "or later")
	r.Labs[3].Start()
	r.recordState("abstention", r.Labs[1], 0, "This node is not signing")
}

func recordRestart(r stateRecorder) {
	r.StartAll()
	r.RunRound(1)
	r.Labs[0].MustPublish(2)
	r.Labs[0].Stop()
	time.Sleep(8 * time.Second)
	r.Labs[0].Start()
	r.WaitForRound(2)
	for _, entry := range r.recordState("restart", r.Labs[0], 2, "").History {
		if entry.Round == 2 {
			r.T.Errorf("the node has timed round 2, whose start it did not see, as %+v", entry)
		}
	}
}

func recordMembershipChanges(r stateRecorder) {
	r.StartAll()
	r.RunRound(1)
	newcomer := r.AddLab()
	newcomer.Start()
	states := []overview{r.recordState("joining", newcomer, 0, "This key is not in the roster yet", "#summary", "Phasejoining")}
	r.Labs[6].Stop()
	r.proposeChange(r.Labs[:3], genesis.Amendment{
		Remove: []genesis.Participant{4, 6}, ReplaceKey: []genesis.KeyReplacement{{Participant: 5, PublicKey: testnetwork.NewKey(99).Public()}},
	})
	states = append(states, r.recordState("removed", r.Labs[4], 0, "A vote has removed this key", "#identity", "removed lab #4"),
		r.recordState("replaced", r.Labs[5], 0, "A vote has replaced this key", "#identity", "former key of lab #5"))
	for _, state := range states {
		if state.Status.StallReason == "" {
			r.T.Errorf("the status in phase %s has no stall_reason", state.Status.Phase)
		}
	}
	time.Sleep(time.Minute)
	r.Labs[6].Start()
	r.recordState("removed while offline", r.Labs[6], 0, "The network refuses this node's key", "#summary", "Phasekey refused", "#run-title", "as far as this node knows")
}

func recordJoiningWithoutPeers(r stateRecorder) {
	newcomer := r.AddLab()
	newcomer.Start()
	r.recordState("joining without peers", newcomer, 0, "is unreachable at", "#summary", "Phasejoining")
	// The full nodes now refuse the key, which is no fault.
	for _, lab := range r.Labs[:4] {
		lab.Start()
	}
	r.recordState("joining with peers", newcomer, 0, "This key is not in the roster yet. The labs add it")
}

func recordWeightChange(r stateRecorder) {
	r.StartAll()
	r.WaitUntilAllSign()
	for _, lab := range r.Labs[:4] {
		lab.MustPublish(1)
	}
	r.WaitForRound(1)
	r.agreeOnChange(2, genesis.Amendment{SetMember: []genesis.MemberEdit{{Participant: 4, Resources: genesis.Resources{Weight: new(0)}}}})
	r.recordState("missing before weight 0", r.Labs[0], 1, "", "#outcomes", "4 accepted1 missing")
	r.recordState("undecided with weight 0", r.Labs[0], 3, "", "#outcomes", "1 only voting4 undecided")
	r.WaitForRound(3)
	r.recordState("weight 0", r.Labs[0], 3, "", "#outcomes", "1 only voting4 missing", "#summary", "round 30 of 4", "#run-rows", "4lab-4only voting1 of 2")
}

func recordEarlyClose(r stateRecorder) {
	r.StartAll()
	r.RunRound(1)
	for _, lab := range r.Labs {
		lab.MustPublish(2)
	}
	for r.Labs[0].GetStatus().Phase == node.PhaseOpen {
		time.Sleep(time.Millisecond)
	}
	status := r.recordState("early close", r.Labs[0], 0, "", "#summary", "Deadline–", "#timeline", "close at").Status
	if status.Phase != string(node.PhaseDeciding) && status.Phase != string(node.PhaseAggregating) {
		r.T.Errorf("the phase is %s, expected that of a closed round", status.Phase)
	}
}

func recordEnd(r stateRecorder) {
	r.StartAll()
	r.RunRound(1)
	r.agreeOnChange(2, genesis.Amendment{Settings: map[string]any{"state": "ended"}})
	r.recordState("end", r.Labs[0], 3, "", "#summary", "Last round2PhaseendedAccepted", "title", "Ended after round 2", "#lab-rows", "no decisions of round 3")
	waitForDocument(r.T, r.Labs[0], "/v1/rounds/3/origins/0/explanation", CodeNotFound)
}

func recordConflict(r stateRecorder) {
	clones := []*nodetest.Lab{r.Labs[0].Clone(), r.Labs[1].Clone(), r.Labs[2].Clone()}
	r.StartAll()
	r.runRounds(2)
	for _, lab := range r.Labs {
		lab.Stop()
	}
	for _, lab := range clones {
		lab.Start(func(options *node.Options) { options.Observer = nil })
	}
	r.Require(clones[0].WaitForModel(r.Context, 3))
	r.Labs[3].Start()
	r.recordState("conflict", r.Labs[3], 0, "The network has conflicting histories")
}

func recordUploadProblem(r stateRecorder) {
	firewall, closeFirewall := context.WithCancel(r.Context)
	defer closeFirewall()
	for _, lab := range r.Labs[:4] {
		lab.Start()
	}
	r.Labs[4].Start(func(options *node.Options) {
		dial := options.Dial
		options.Dial = func(ctx context.Context, peer genesis.Participant, address string) (net.Conn, error) {
			if peer != 0 && firewall.Err() != nil {
				return nil, errors.New("blocked")
			}
			connection, err := dial(ctx, peer, address)
			if peer != 0 && err == nil {
				context.AfterFunc(firewall, func() { connection.Close() })
			}
			return connection, err
		}
	})
	r.RunRound(1)
	closeFirewall()
	time.Sleep(5 * time.Second)
	r.Labs[4].MustPublish(2)
	r.recordState("upload problem", r.Labs[4], 0, "This lab's update may be refused as unavailable")
}

func recordUpgrade(r stateRecorder) {
	r.Labs[0].Start()
	r.recordState("early upgrade", r.Labs[0], 0, "The network has not paused for the upgrade")
	for _, lab := range r.Labs[1:4] {
		lab.Start()
	}
	r.recordState("upgrade vote", r.Labs[0], 0, fmt.Sprint("until it votes for protocol version ", genesis.ProtocolVersion))
	r.WaitForRound(1)
	if state := r.recordState("round before the upgrade vote", r.Labs[0], 1, "", "#effect", "waits for its vote", "#lab-rows", "The run was paused"); len(state.Status.RecentRounds) > 0 {
		r.T.Errorf("the recent rounds are %+v, expected none in which the lab could publish", state.Status.RecentRounds)
	}
	waitForDocument(r.T, r.Labs[0], "/v1/rounds/1/origins/0/explanation", `"advice":""`, "): no lab published")
	connection := nodetest.Must(r.Labs[4].BuildOptions().Dial(r.Context, 0, r.Config.Members[0].Address))
	defer connection.Close()
	protocol := fmt.Sprintf("jinhollow/2/%s", r.Config.NetworkID)
	r.T.Log(tls.Client(connection, &tls.Config{ServerName: "node", NextProtos: []string{protocol}}).HandshakeContext(r.Context))
	r.recordState("other version", r.Labs[0], 0, "runs protocol version 2", "#identity", fmt.Sprint("protocol ", genesis.ProtocolVersion))
}

func TestPageShowsEveryAlertOfRealNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	var states []pageState
	for _, scenario := range []struct {
		name                      string
		record                    func(stateRecorder)
		labCount, protocolVersion int
	}{
		{"rollback while running", recordRollbackWhileRunning, 5, genesis.ProtocolVersion},
		{"rollback while paused", recordRollbackWhilePaused, 5, genesis.ProtocolVersion},
		{"ban", recordBan, 5, genesis.ProtocolVersion},
		{"unpaid", recordUnpaidLab, 5, genesis.ProtocolVersion},
		{"inactive and joining", recordInactiveAndJoiningLabs, 5, genesis.ProtocolVersion},
		{"clipping", recordClipping, 5, genesis.ProtocolVersion},
		{"outage", recordOutage, 4, genesis.ProtocolVersion},
		{"restart", recordRestart, 4, genesis.ProtocolVersion},
		{"membership", recordMembershipChanges, 7, genesis.ProtocolVersion},
		{"joining without peers", recordJoiningWithoutPeers, 4, genesis.ProtocolVersion},
		{"weight change", recordWeightChange, 5, genesis.ProtocolVersion},
		{"early close", recordEarlyClose, 4, genesis.ProtocolVersion},
		{"end", recordEnd, 4, genesis.ProtocolVersion},
		{"conflict", recordConflict, 4, genesis.ProtocolVersion},
		{"upload problem", recordUploadProblem, 5, genesis.ProtocolVersion},
		{"upgrade", recordUpgrade, 5, 2},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			options := nodetest.Options{Labs: scenario.labCount, FullNodes: 4, Period: 10 * time.Second, Timeout: 10 * time.Minute}
			options.EditGenesis = func(file *genesis.File) { file.Settings.ProtocolVersion = scenario.protocolVersion }
			nodetest.RunSerially(t, options, func(_ *testing.T, w *nodetest.Network) { scenario.record(stateRecorder{w, &states}) })
		})
	}
	b := browser{startChromium(t), t}
	b.setViewport(1400, 900)
	for _, state := range states {
		t.Run("page of "+state.name, func(t *testing.T) { checkPageState(browser{b.driver, t}, state) })
	}
}

func checkPageState(b browser, state pageState) {
	mux := http.NewServeMux()
	mux.Handle("/", NewServer(nil, Tokens{}))
	mux.HandleFunc("/page/overview", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, state.overview) })
	mux.HandleFunc("/v1/rounds/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, state.explanation) })
	server := httptest.NewServer(mux)
	defer server.Close()
	b.navigate(FormatPageURL(server.URL, testToken))
	b.waitUntil(`$("#summary dd") && !$("main.stale")`)
	if state.explanation != "" {
		b.clickElement(fmt.Sprintf("#own-updates [data-round='%d']", state.round))
	}
	for selector, text := range state.expectedTexts {
		b.waitForText(selector, text)
	}
	if state.name == "joining" {
		b.waitUntil(`$$("#summary dd").length === 1 && $$("section").every((section) => !section.checkVisibility())`)
	}
	b.saveScreenshot(strings.ReplaceAll(state.name, " ", "-"))
}

func TestCurrentHeaderMatchesStatusAfterWait(t *testing.T) {
	nodetest.Run(t, alertTestOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		w.Labs[0].Stop()
		w.Labs[0].Start()
		request, response := httptest.NewRequest(http.MethodGet, "/v1/status?round=2&wait=5s", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+testToken)
		NewServer(w.Labs[0].Node, Tokens{Read: testToken}).ServeHTTP(response, request)
		if header := response.Header().Get(currentHeader); header != "true" || !strings.Contains(response.Body.String(), `"current":true`) {
			t.Errorf("%s is %s, expected true as in the status %s", currentHeader, header, response.Body)
		}
	})
}

func TestLedgerKeepsDecisionTimesAcrossRestart(t *testing.T) {
	nodetest.Run(t, alertTestOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		expected := getDocument(t, w.Labs[4], "/v1/ledger?last_round=1")
		NewServer(w.Labs[4].Node, Tokens{}).saveDecisionTimes()
		w.Labs[4].Stop()
		w.Labs[4].Start()
		waitForDocument(t, w.Labs[4], "/v1/ledger?last_round=1", expected, `"rounds":[{"round":1,"time":"2000-01-01T00:00:`)
	})
}

// See journal/bugs/bug-long-poll-claims-current.md.
func TestCurrentHeaderDescribesTheEndOfALongPoll(t *testing.T) {
	for _, path := range []string{"/v1/rounds/9?wait=40s", "/v1/models/9?wait=40s"} {
		t.Run(path, func(t *testing.T) {
			nodetest.Run(t, alertTestOptions, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.RunRound(1)
				time.AfterFunc(time.Second, func() {
					for _, lab := range w.Labs[1:] {
						lab.Stop()
					}
				})
				request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
				request.Header.Set("Authorization", "Bearer "+testToken)
				NewServer(w.Labs[0].Node, Tokens{Read: testToken}).ServeHTTP(response, request)
				if header := response.Header().Get(currentHeader); header != "false" || response.Code != http.StatusNotFound {
					t.Errorf("%s gives %d with %s: %s, expected 404 and false", path, response.Code, currentHeader, header)
				}
			})
		})
	}
}
