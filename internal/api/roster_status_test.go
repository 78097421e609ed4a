package api

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/signing"
)

var manualRoundOptions = nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod, Timeout: 4 * time.Hour}

func approveAmendment(w *nodetest.Network, amendment string) {
	w.T.Helper()
	for _, lab := range w.Labs[:3] {
		_, err := lab.Propose(w.Context, amendment)
		w.Require(err)
	}
	time.Sleep(5 * time.Second)
}

func formatRollback(round uint64, modelHash signing.Hash) string {
	return fmt.Sprintf("[rollback]\nround = %d\nmodel_hash = %q\n", round, modelHash)
}

func requireAbsent(t *testing.T, document string, unexpected ...string) {
	t.Helper()
	for _, text := range unexpected {
		if strings.Contains(document, text) {
			t.Errorf("the response contains %s: %s", text, document)
		}
	}
}

func TestSkippedRollbackIsNotReported(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		amendment := formatRollback(1, w.Labs[0].GetStatus().ModelHash)
		w.Require(w.Labs[3].PinModel(w.Context, 1))
		for round := uint64(2); round <= 17; round++ {
			w.RunRound(round)
		}
		approveAmendment(w, amendment)
		for _, lab := range w.Labs {
			lab.Stop()
			w.Require(lab.Disk.RemoveAll(modelstore.FormatName(modelstore.Pinned, 1)))
		}
		w.StartAll()
		for _, lab := range w.Labs {
			lab.MustPublish(18)
		}
		waitForDocument(t, w.Labs[4], "/v1/status", "a rollback to round 1, which is not certified yet")
		waitForDocument(t, w.Labs[4], "/v1/ledger?first_round=18", `"entries":[],"rounds":[],"last_round":17`)
		for _, lab := range w.Labs[:3] {
			w.WaitUntil("the round can be skipped", func() bool { return lab.SkipModel(w.Context, 18) == nil })
		}
		w.WaitForRound(18)
		waitForDocument(t, w.Labs[4], "/v1/ledger?first_round=18", `"model_moved":false`)
		requireAbsent(t, waitForDocument(t, w.Labs[4], "/v1/status", "the full nodes skipped its rollback to round 1"), "last_rollback", "undone", "rolled")
		requireAbsent(t, waitForDocument(t, w.Labs[4], "/v1/ledger", `"undone":false`), `"undone":true`)
		requireAbsent(t, waitForDocument(t, w.Labs[4], "/v1/rounds/10/origins/0/explanation", `"outcome":"accept"`), "undone")
		const alert = "The rollback to round 1 has not taken effect, because the full nodes skipped round 18"
		for round := uint64(19); round < 19+maxRecentRounds; round++ {
			waitForDocument(t, w.Labs[4], "/v1/status", alert)
			w.RunRound(round)
		}
		requireAbsent(t, getDocument(t, w.Labs[4], "/v1/status"), alert)
	})
}

func TestRollbackToFormatVersion1IsReported(t *testing.T) {
	options := manualRoundOptions
	options.Period = 30 * time.Second
	options.EditGenesis = func(file *genesis.File) {
		file.Model = nodetest.Must(model.DescribeWeights(genesis.Settings{ProtocolVersion: 1}, nodetest.Tensors, nodetest.BuildVector(0, 0, 1), []byte(nodetest.Recipe)))
		file.Settings.ProtocolVersion = 1
	}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(1)
		lab, rollback := w.Labs[4], formatRollback(1, w.Labs[0].GetStatus().ModelHash)
		approveAmendment(w, "[settings]\nprotocol_version = 6\n")
		w.WaitForRound(2)
		// In round 3 a skip would also change the model hash.
		if _, err := w.Labs[0].Propose(w.Context, rollback); !errors.Is(err, node.ErrInvalidChange) {
			t.Fatalf("a rollback in the round that migrates the model gives error %v, expected %v", err, node.ErrInvalidChange)
		}
		w.RunRound(3)
		approveAmendment(w, rollback)
		w.RunRound(4)
		waitForDocument(t, lab, "/v1/status", "it rolled the model back to round 1", `"last_rollback":{"agreed_round":4,"target_round":1}`)
		waitForDocument(t, lab, "/v1/ledger?first_round=3&last_round=3", `"model_moved":true,"undone":true`)
		waitForDocument(t, lab, "/v1/rounds/3/origins/0/explanation", "Round 3 is undone")

		approveAmendment(w, rollback)
		w.RunRound(5)
		requireAbsent(t, waitForDocument(t, lab, "/v1/status", "its rollback to round 1 left the model unchanged"), "skipped")
	})
}

func TestRoundWithoutACertifiedModelHasNotMovedIt(t *testing.T) {
	nodetest.Run(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
		ctx, resumeWrites := context.WithCancel(w.Context)
		defer resumeWrites()
		blockAggregateWrites := func(_, name string) error {
			if strings.HasPrefix(name, modelstore.FormatName(modelstore.Aggregate, 1)) {
				<-ctx.Done()
			}
			return nil
		}
		for _, lab := range w.Labs {
			lab.Start(func(options *node.Options) {
				options.FS = disk.Inject(options.FS, blockAggregateWrites)
			})
		}
		w.WaitUntilAllSign()
		for _, lab := range w.Labs {
			lab.MustPublish(1)
		}
		lab := w.Labs[4]
		status := waitForDocument(t, lab, "/v1/status", `{"number":1,"outcome":"accept"`)
		requireAbsent(t, status, `"model_moved":true`, "did not move the model")
		requireAbsent(t, waitForDocument(t, lab, "/metrics", "jinhollow_decided_round 1\n"), "jinhollow_model_moved 1\n")
		resumeWrites()
		waitForDocument(t, lab, "/v1/status", `"model_moved":true`)
	})
}

func TestLabWithWeightZeroKeepsNoOldAlert(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		voter, rollback := w.Labs[4], formatRollback(1, w.Labs[0].GetStatus().ModelHash)
		runRound := func(round uint64) {
			for _, lab := range w.Labs[:4] {
				lab.MustPublish(round)
			}
			w.WaitForRound(round)
		}
		approveAmendment(w, "[[set_member]]\nparticipant = 4\nweight = 0\n")
		runRound(2)
		waitForDocument(t, voter, "/v1/status", "excluded as missing in round 2")
		runRound(3)
		waitForDocument(t, voter, "/v1/status", `"alerts":[]`)
		approveAmendment(w, rollback)
		runRound(4)
		waitForDocument(t, voter, "/v1/status", "Round 4 rolled the model back to round 1")
		runRound(5)
		waitForDocument(t, voter, "/v1/status", `"alerts":[]`, `"last_rollback"`)
	})
}

func TestStatusNamesUnreachableNodesOfTheBootstrapRoster(t *testing.T) {
	nodetest.Run(t, alertTestOptions, func(t *testing.T, w *nodetest.Network) {
		added := w.AddLab()
		member := genesis.Member{Name: "added", PublicKey: added.Key.Public(), Address: added.Address, Full: true}
		bootstrap := nodetest.Must(w.Config.Amend(nodetest.Must(genesis.Amendment{Add: []genesis.Member{member}}.Encode()), 9))
		w.Labs[4].Start(func(options *node.Options) { options.Bootstrap = bootstrap })
		waitForDocument(t, w.Labs[4], "/v1/status", `#5 \"added\" is unreachable`)
	})
}

func TestContributionsOfADamagedAggregateAreRepairedFirst(t *testing.T) {
	nodetest.Run(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
		const path = "/v1/rounds/1/contributions"
		w.StartAll()
		w.RunRound(1)
		lab := w.Labs[0]
		expected := waitForDocument(t, lab, path, `"participant":4`)
		for _, isTruncated := range []bool{false, true} {
			file := nodetest.Must(lab.Disk.OpenFile(modelstore.FormatName(modelstore.Aggregate, 1), os.O_RDWR))
			if size := nodetest.Must(file.Size()); isTruncated {
				w.Require(file.Truncate(size / 2))
			} else {
				nodetest.Must(file.WriteAt(make([]byte, 64), size-64))
			}
			w.Require(file.Close())
			if document := getDocument(t, lab, path); !strings.Contains(document, `"code":"unavailable"`) {
				t.Errorf("truncated %t: the response is %s, expected the code unavailable", isTruncated, document)
			}
			waitForDocument(t, lab, path, expected)
		}
	})
}

func TestRollbackIsReportedBeforeTheNodeHoldsItsModel(t *testing.T) {
	nodetest.Run(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		amendment := formatRollback(1, w.Labs[0].GetStatus().ModelHash)
		w.RunRound(2)
		approveAmendment(w, amendment)
		var cache recentRoundCache
		loading := node.Status{DecidedRound: 3, FinalizedRound: 2}
		if _, rollback := cache.listRounds(t.Context(), w.Labs[4].Node, loading); rollback != nil {
			t.Fatalf("the rollback %+v is reported before its certificate", rollback)
		}
		w.RunRound(3)
		if _, rollback := cache.listRounds(t.Context(), w.Labs[4].Node, loading); rollback == nil {
			t.Error("the certified rollback is not reported")
		}
	})
}
