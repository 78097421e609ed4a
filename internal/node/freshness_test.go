package node_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func presentsAsLatest(status node.Status) bool {
	unconfirmedPhases := []node.Phase{node.PhaseCatchingUp, node.PhaseStalled, node.PhaseWaitingForQuorum}
	return status.IsCurrent || !slices.Contains(unconfirmedPhases, status.Phase)
}

func TestOldDiskIsNotCurrentButStaysReadable(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runForBothRoles(t, 10*time.Second, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
		w.RunRound(1)
		lab.Stop()
		heal := w.Partition(lab, w.Labs[2])
		w.Require(w.Labs[0].WaitForModel(w.Context, 3))
		lab.Start()
		for range 100 {
			if status := lab.GetStatus(); presentsAsLatest(status) || status.StallReason == "" {
				t.Fatalf("the status is %+v", status)
			}
			time.Sleep(200 * time.Millisecond)
		}
		nodetest.Must(lab.GetRound(1))
		nodetest.Must(lab.ReadModel(1))
		w.RequireErrorIs(lab.ConfirmCurrent(w.Context), node.ErrNotCurrent)
		heal()
		expected := w.Labs[0].GetStatus().FinalizedRound
		w.WaitUntil("the node is current", func() bool { return presentsAsLatest(lab.GetStatus()) })
		if status := lab.GetStatus(); status.FinalizedRound < expected {
			t.Errorf("the status is %+v after round %d", status, expected)
		}
	})
}

func TestCutOffNodeRefusesAnUpdateOfADecidedRound(t *testing.T) {
	const period = time.Minute
	runForBothRoles(t, period, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
		w.RunRound(1)
		// After a restart the node's own deadline is later than the network's.
		for round, restartDelay := range []time.Duration{0, period / 2} {
			if time.Sleep(restartDelay); restartDelay > 0 {
				lab.Stop()
				lab.Start()
			}
			time.Sleep(5 * time.Second)
			heal := w.Partition(lab)
			w.Require(w.Labs[0].WaitForDecision(w.Context, uint64(2+round)))
			time.Sleep(8 * time.Second)
			// A light node queues the update, and answers a retry by the table.
			header, err := lab.PublishVariant(uint64(2+round), 0)
			if err == nil {
				time.AfterFunc(2*time.Second, heal)
				w.Require(lab.WaitForDecision(w.Context, header.Round))
				_, err = lab.GetUpdateState(header)
			} else {
				heal()
			}
			w.RequireErrorIs(err, node.ErrLate)
		}
	})
}

func TestRetryOfAnUnacceptedUpdateGetsTheFirstAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runForBothRoles(t, 10*time.Second, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
		heal := w.Partition(lab)
		first := lab.MustPublish(1)
		if outcome := getOutcome(w, 1, lab); outcome != certificate.Missing {
			t.Fatalf("the outcome is %v", outcome)
		}
		heal()
		lab.MustPublish(4)
		w.Require(lab.Kill())
		lab.Start()
		if retry, err := lab.PublishVariant(1, 0); err != nil || retry != first {
			t.Errorf("the retry gives header %+v and error %v", retry, err)
		}
		_, err := lab.PublishVariant(1, 1)
		w.RequireErrorIs(err, node.ErrAlreadyPublished)
	})
}

// Three of four full nodes found the network again, which no rule can prevent.
func TestConflictingHistoryIsReportedWithItsProof(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for name, forkLength := range map[string]uint64{"shorter": 1, "as long": 2, "longer": 3} {
		t.Run(name, func(t *testing.T) {
			options := nodetest.Options{Labs: 4, FullNodes: 4, Period: time.Minute, Timeout: 10 * time.Minute}
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				images := []*nodetest.Lab{w.Labs[0].Clone(), w.Labs[1].Clone(), w.Labs[2].Clone()}
				w.StartAll()
				w.RunRound(1)
				w.RunRound(2)
				for _, lab := range w.Labs {
					lab.Stop()
				}
				for _, lab := range images {
					lab.Start(func(options *node.Options) { options.Observer = nil })
				}
				w.Require(images[0].WaitForModel(w.Context, forkLength))
				lab := w.Labs[3]
				lab.Start()
				time.Sleep(10 * time.Second)
				if status := lab.GetStatus(); presentsAsLatest(status) || !strings.Contains(status.StallReason, "conflicting history") {
					t.Fatalf("the status is %+v", status)
				}
				var proof certificate.RoundDocument
				w.Require(json.Unmarshal(nodetest.Must(store.ReadFile(lab.Disk, "conflict.json")), &proof))
				w.Require(proof.Verify(w.Config))
				if status := lab.GetStatus(); status.FinalizedRound != 2 || status.Conflict == "" {
					t.Errorf("the status is %+v", status)
				}
			})
		})
	}
}

func TestLostArchiveSegmentIsFetchedAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(130)
		lab := w.Labs[3]
		lab.Stop()
		w.Require(lab.Disk.RemoveAll("archive/decisions/" + nodetest.Must(lab.Disk.ReadDir("archive/decisions"))[0]))
		lab.IsTraining = false
		lab.Start()
		for round := uint64(1); round <= 130; round++ {
			w.WaitUntil("the round is readable", func() bool { _, err := lab.GetRound(round); return err == nil })
		}
	})
}

func TestConfirmationAgeShowsAPartitionWhileTheNodeIsStillCurrent(t *testing.T) {
	runForBothRoles(t, time.Minute, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
		w.RunRound(1)
		requireAge := func(minAge, maxAge time.Duration) {
			t.Helper()
			if status := lab.GetStatus(); !status.IsCurrent || status.ConfirmationAge < minAge || status.ConfirmationAge > maxAge {
				t.Fatalf("the status is %+v, expected a current one with an age of %v to %v", status, minAge, maxAge)
			}
		}
		time.Sleep(10 * time.Second)
		requireAge(0, 2*time.Second)
		heal := w.Partition(lab)
		time.Sleep(2500 * time.Millisecond)
		requireAge(2500*time.Millisecond, 4500*time.Millisecond)
		heal()
		time.Sleep(10 * time.Second)
		requireAge(0, 2*time.Second)
	})
}
