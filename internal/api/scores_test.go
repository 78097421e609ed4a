package api

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/signing"
)

func postProbe(t *testing.T, lab *nodetest.Lab, round uint64, values []float32) *httptest.ResponseRecorder {
	body := bytes.NewReader(nodetest.Must(binary.Append(nil, binary.LittleEndian, values)))
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, fmt.Sprintf("/v1/rounds/%d/scores", round), body), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+testToken)
	NewServer(lab.Node, Tokens{Train: testToken}).ServeHTTP(response, request)
	return response
}

// publishScoredUpdates has each lab score the previous round with a gradient that follows the direction that all
// updates shared in it, and opposes the rest of lab 4's.
func publishScoredUpdates(t *testing.T, w *nodetest.Network, round uint64) {
	for _, lab := range w.Labs {
		var metadata safetensors.UpdateMetadata
		if round > 1 {
			var scores Scores
			gradient := nodetest.BuildVector(round-1, 0, 1)
			for index, value := range nodetest.BuildVector(round-1, 1+4, 1) {
				gradient[index] -= 4 * value
			}
			w.Require(json.Unmarshal(postProbe(t, lab, round-1, slices.Repeat(gradient, 2)).Body.Bytes(), &scores))
			metadata.Scores = scores.Scores
		}
		_, values, err := safetensors.Read(lab.BuildUpdate(round, 0), nil)
		w.Require(err)
		var body bytes.Buffer
		w.Require(safetensors.WriteUpdate(&body, nodetest.Tensors, values, metadata))
		nodetest.Must(lab.Publish(w.Context, round, &body))
	}
}

func TestStandingIsCertifiedShownAndKept(t *testing.T) {
	nodetest.Run(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		getStanding := func(lab *nodetest.Lab, round uint64) certificate.Standing {
			return nodetest.Must(lab.GetRound(round)).Model.Statement.Standings.Get(4)
		}
		var firstHash signing.Hash
		for round := uint64(1); round <= 5; round++ {
			publishScoredUpdates(t, w, round)
			if w.WaitForRound(round); round == 1 {
				firstHash = w.Labs[0].GetStatus().ModelHash
			}
		}
		standing := getStanding(w.Labs[0], 5)
		if list := nodetest.Must(w.Labs[4].GetRound(5)).Model.Statement.Standings.List(); standing.IsPaid() || len(list) != 1 || list[0] != standing {
			t.Fatalf("the standings are %+v, expected only an unpaid one of lab 4", list)
		}
		const cause = "earns no credit, because the other labs have measured"
		waitForDocument(t, w.Labs[4], "/v1/rounds/5/origins/4/explanation", "accepted, with 0 credit", cause, "Its reputation is")
		waitForDocument(t, w.Labs[4], "/v1/ledger?first_round=5", `"credit":0,"reputation":0.`, `"credit":1,"reputation":1}`, cause)
		waitForDocument(t, w.Labs[4], "/v1/rounds/5/contributions", `"reputation":0.`, `"effect":-`)
		waitForDocument(t, w.Labs[4], "/v1/rounds/5/sample", `"tensors":[{"name":"weight","ranges":[[0,4096]]}]`)
		waitForDocument(t, w.Labs[4], "/page/overview", cause)
		waitForDocument(t, w.Labs[4], "/v1/status", "accepted this lab's update without credit", `"credit":0,"reputation":0.`)
		waitForDocument(t, w.Labs[4], "/metrics", "jinhollow_credit 0", "jinhollow_reputation 0.")
		waitForDocument(t, w.Labs[0], "/metrics", "jinhollow_credit 1", "jinhollow_reputation 1", "jinhollow_alerts 0")
		for expected, values := range map[string][]float32{
			"expected 32768 for two gradients": make([]float32, 4096), "exceeds 32768 bytes": make([]float32, 8193),
			"expected a finite value": slices.Repeat([]float32{float32(math.Inf(1))}, 8192),
		} {
			if response := postProbe(t, w.Labs[0], 5, values); response.Code/100 != 4 || !strings.Contains(response.Body.String(), expected) {
				t.Errorf("a probe of %d values gave %d %s, expected %q", len(values), response.Code, response.Body, expected)
			}
		}

		// Round 6 rolls back to a model from before the scores, and has no aggregate, as a skipped round.
		w.Require(w.Labs[3].PinModel(w.Context, 1))
		approveAmendment(w, formatRollback(1, firstHash))
		w.RunRound(6)
		for _, lab := range w.Labs {
			lab.Stop()
			w.Require(lab.Disk.RemoveAll(modelstore.FormatName(modelstore.Aggregate, 5)))
		}
		w.StartAll()
		if actual := getStanding(w.Labs[1], 6); actual != standing || w.Labs[1].GetStatus().ModelHash != firstHash {
			t.Errorf("after a rollback and a restart the standing is %+v, expected %+v", actual, standing)
		}
		w.RunRound(7)
		if actual := getStanding(w.Labs[1], 7); actual.Reputation != standing.Reputation+8 || actual.Harm != standing.Harm-38 || actual.IsPaid() {
			t.Errorf("after a round without scores the standing is %+v, expected one round of recovery from %+v", actual, standing)
		}
	})
}

// Lab 4 rescales its first update of each fragment, and no trainer gives scores.
func TestNodesScoreForTrainersThatDoNot(t *testing.T) {
	for _, fragmentCount := range []uint64{1, 2} {
		t.Run(fmt.Sprint(fragmentCount, " fragments"), func(t *testing.T) { requireRescaledReplayUnpaid(t, fragmentCount) })
	}
}

func requireRescaledReplayUnpaid(t *testing.T, fragmentCount uint64) {
	options := manualRoundOptions
	options.FragmentCount = int(fragmentCount)
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lastRound, replayer := 2*fragmentCount+1, w.Labs[4]
		for round := uint64(1); round <= lastRound; round++ {
			for _, lab := range w.Labs[:4] {
				lab.MustPublish(round)
			}
			tensors, values, err := safetensors.Read(replayer.BuildUpdate((round-1)%fragmentCount+1, 0), nil)
			for index := range values {
				values[index] *= 1 + float32(round)/10
			}
			var body bytes.Buffer
			w.Require(errors.Join(err, safetensors.Write(&body, tensors, values)))
			nodetest.Must(replayer.Publish(w.Context, round, &body))
			w.WaitForRound(round)
		}
		record := nodetest.Must(w.Labs[0].GetRound(lastRound))
		for lab := range genesis.Participant(len(w.Labs)) {
			if standing := record.Model.Statement.Standings.Get(lab); standing.IsPaid() == (lab == 4) {
				t.Errorf("with %d fragments a standing is %+v, expected credit for all labs but lab 4", fragmentCount, standing)
			}
		}

		w.Require(w.Labs[0].Disk.RemoveAll(modelstore.FormatName(modelstore.Aggregate, lastRound-fragmentCount)))
		if header, err := w.Labs[0].Publish(w.Context, lastRound, w.Labs[0].BuildUpdate(lastRound, 0)); err != nil || header.PayloadHash != record.Decision.Table[0].PayloadHash {
			t.Errorf("a retry without the scored aggregate gives %+v and %v, expected the accepted header", header, err)
		}
	})
}

// Lab 4's trainer is deterministic, so on the restored model it repeats the updates of the undone rounds: the first exactly, and the others nearly.
func TestRepeatsAfterARollbackAreNoReplays(t *testing.T) {
	for _, fragmentCount := range []uint64{1, 2} {
		options := manualRoundOptions
		options.FragmentCount = int(fragmentCount)
		t.Run(fmt.Sprint(fragmentCount, " fragments"), func(t *testing.T) {
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				targetRound, rollbackRound := fragmentCount, 4*fragmentCount
				for round := uint64(1); round <= 2*rollbackRound; round++ {
					if round == rollbackRound {
						approveAmendment(w, formatRollback(targetRound, nodetest.Must(w.Labs[0].GetRound(targetRound)).Model.Statement.ModelHash))
					}
					for _, lab := range w.Labs[:4] {
						lab.MustPublish(round)
					}
					sourceRound := round
					if round > rollbackRound {
						sourceRound -= rollbackRound - targetRound
					}
					tensors, values, err := safetensors.Read(w.Labs[4].BuildUpdate(sourceRound, 0), nil)
					if round > rollbackRound+1 {
						values[0] = 0.1
					}
					var body bytes.Buffer
					w.Require(errors.Join(err, safetensors.Write(&body, tensors, values)))
					header := nodetest.Must(w.Labs[4].Publish(w.Context, round, &body))
					if w.WaitForRound(round); round == targetRound {
						w.Require(w.Labs[3].PinModel(w.Context, targetRound))
					}
					standings := nodetest.Must(w.Labs[0].GetRound(round)).Model.Statement.Standings
					if standings != "" || header.IsRepeat != (round == rollbackRound+1) {
						t.Fatalf("round %d has the standings %+v, and IsRepeat is %t", round, standings.List(), header.IsRepeat)
					}
				}
			})
		})
	}
}
