package api

import (
	"context"
	"encoding/json"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/proposals"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// startWithReadFault starts all labs, and returns one whose reads of the files with prefix fail while isFailing is true.
func startWithReadFault(w *nodetest.Network, prefix string) (_ *nodetest.Lab, isFailing *atomic.Bool) {
	isFailing = new(atomic.Bool)
	for _, lab := range w.Labs[1:] {
		lab.Start()
	}
	w.Labs[0].Start(func(options *node.Options) {
		options.FS = disk.FailReads(options.FS, func(name string, _, _ int64) bool { return isFailing.Load() && strings.HasPrefix(name, prefix) })
	})
	w.WaitUntilAllSign()
	return w.Labs[0], isFailing
}

func newCancelledContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func TestTemporaryReadErrorLosesNoChartHistory(t *testing.T) {
	nodetest.Run(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
		lab, isFailing := startWithReadFault(w, historyFileName)
		var server *Server
		for round := uint64(1); round <= 3; round++ {
			isFailing.Store(round == 2)
			server = NewServer(lab.Node, Tokens{})
			server.loadHistory()
			server.history.addEntry(historyEntry{RoundLoss: RoundLoss{round, LossReport{TrainingLoss: new(1.0)}}})
			server.persistHistory(newCancelledContext())
		}
		if count := len(server.history.listEntries()); count != 3 {
			t.Errorf("the history has %d rounds, expected 3", count)
		}
	})
}

func TestTemporaryReadErrorLosesNoDecisionTime(t *testing.T) {
	nodetest.Run(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		lab, outageEnd := w.Labs[4], time.Now().Add(time.Minute)
		NewServer(lab.Node, Tokens{}).saveDecisionTimes()
		lab.Stop()
		lab.Start(func(options *node.Options) {
			options.FS = disk.FailReads(options.FS, func(name string, _, _ int64) bool {
				return time.Now().Before(outageEnd) && strings.HasPrefix(name, timeDirectory)
			})
		})
		w.WaitUntilAllSign()
		w.RunRound(2)
		server := NewServer(lab.Node, Tokens{})
		server.saveDecisionTimes()
		time.Sleep(time.Until(outageEnd))
		if server.newDecisionTimeReader()(1).IsZero() {
			t.Error("round 1 has no decision time after the read error")
		}
	})
}

func TestStatusDuringAShutdownHasTheFinalizedRound(t *testing.T) {
	nodetest.Run(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		server := NewServer(w.Labs[0].Node, Tokens{})
		// A request between the decision and the model caches this list.
		server.recentRounds.latest.Store(&recentRoundList{decidedRound: 1, configRound: 1, rounds: []RecentRound{{Round: 1, Outcome: "accept"}}})
		if rounds := server.buildStatus(newCancelledContext()).RecentRounds; len(rounds) != 1 || !rounds[0].ModelMoved {
			t.Errorf("RecentRounds is %+v, expected round 1 with ModelMoved", rounds)
		}
	})
}

func TestStatusDoesNotCacheAReadError(t *testing.T) {
	nodetest.Run(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
		lab, isFailing := startWithReadFault(w, "archive/models")
		w.RunRound(1)
		amendment := formatRollback(1, lab.GetStatus().ModelHash)
		w.RunRound(2)
		approveAmendment(w, amendment)
		w.RunRound(3)
		w.RunRound(4)
		server := NewServer(lab.Node, Tokens{})
		isFailing.Store(true)
		if document := nodetest.Must(json.Marshal(server.buildStatus(w.Context))); !strings.Contains(string(document), `"last_rollback_unknown":true`) {
			t.Errorf("the status lacks last_rollback_unknown during the read error: %s", document)
		}
		isFailing.Store(false)
		time.Sleep(20 * time.Second)
		if status := server.buildStatus(w.Context); status.LastRollback == nil || len(status.RecentRounds) != 4 {
			t.Errorf("LastRollback is %v with %d recent rounds, expected that of round 3 with 4", status.LastRollback, len(status.RecentRounds))
		}
	})
}

// See journal/bugs/bug-unreadable-proposals-listed-as-none.md.
func TestUnreadableProposalsAreNotListedAsNone(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		digest := nodetest.Must(w.Labs[0].Propose(w.Context, "[settings]\nban_rounds = 5\n")).Digest(w.Labs[0].GetConfig().NetworkID)
		var isFailing atomic.Bool
		isFailing.Store(true)
		for _, lab := range w.Labs {
			lab.Stop()
		}
		for _, lab := range w.Labs {
			lab.Start(func(options *node.Options) {
				options.FS = disk.FailReads(options.FS, func(name string, _, _ int64) bool {
					return isFailing.Load() && strings.HasPrefix(name, proposals.FileName)
				})
			})
		}
		w.WaitUntilAllSign()
		if document := getDocument(t, w.Labs[0], "/v1/proposals"); !strings.Contains(document, `"code":"unavailable"`) {
			t.Errorf("the response during the read error is %s, expected the code unavailable", document)
		}
		if _, err := w.Labs[0].Approve(w.Context, digest); err == nil || convertError(err).Code != CodeUnavailable {
			t.Errorf("the approval during the read error gives error %v, expected the code unavailable", err)
		}
		// A permanent bad sector must not prevent later votes.
		nodetest.Must(w.Labs[1].Propose(w.Context, "[settings]\nban_rounds = 6\n"))
		waitForDocument(t, w.Labs[0], "/v1/proposals", "ban_rounds = 6")
		isFailing.Store(false)
		waitForDocument(t, w.Labs[0], "/v1/proposals", "ban_rounds = 5")
	})
}
