package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// runForBothRoles calls test with a full and with a light lab of a running network of seven full nodes.
func runForBothRoles(t *testing.T, period time.Duration, test func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab)) {
	for name, index := range map[string]int{"full node": 6, "light node": 7} {
		t.Run(name, func(t *testing.T) {
			options := nodetest.Options{Labs: 8, FullNodes: 7, Period: period, Timeout: 10 * time.Minute}
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				test(t, w, w.Labs[index])
			})
		})
	}
}

func getOutcome(w *nodetest.Network, round uint64, lab *nodetest.Lab) certificate.Kind {
	w.Require(w.Labs[0].WaitForDecision(w.Context, round))
	return nodetest.Must(w.Labs[0].GetRound(round)).Decision.Table[lab.Index].Kind
}

func TestFrozenHostThatWakesYieldsToItsReplacement(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runForBothRoles(t, nodetest.ShortPeriod, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
		w.WaitForAccept(lab)
		replacement := lab.Clone()
		lab.Freeze()
		replacement.Disk = memoryfs.New()
		replacement.Start()
		w.WaitForAccept(replacement)
		w.Labs[1].Stop() // Rounds now last until their deadline.
		lab.Thaw()
		time.Sleep(10 * time.Second)
		if requireOneStopped(w, lab, replacement) != replacement {
			t.Fatal("the replacement has exited")
		}
		w.WaitForAccept(replacement)
	})
}

func TestOneOfTwoCopiesThatStartTogetherSigns(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runForBothRoles(t, nodetest.ShortPeriod, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
		w.WaitForAccept(lab)
		w.Labs[1].Stop()
		lab.Stop()
		clone := lab.Clone()
		lab.Start()
		clone.Start()
		time.Sleep(15 * time.Second)
		w.WaitForAccept(requireOneStopped(w, lab, clone))
	})
}

// With 40 full nodes the minority is as large as the sample that founders ask.
func TestInitializedDisksInAMinoritySignNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, fullNodeCount := range []int{10, 40} {
		t.Run(fmt.Sprint(fullNodeCount, " full nodes"), func(t *testing.T) {
			options := nodetest.Options{Labs: fullNodeCount + 1, FullNodes: fullNodeCount, Period: nodetest.LongPeriod}
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				minority := append([]*nodetest.Lab{w.Labs[fullNodeCount]}, w.Labs[:w.Config.FaultBound()]...)
				images := map[*nodetest.Lab]*memoryfs.FS{}
				for _, lab := range minority {
					images[lab] = lab.Disk.CrashClone(nil)
				}
				w.StartAll()
				w.RunRound(1)
				for _, lab := range minority {
					lab.Stop()
					lab.Disk = images[lab]
				}
				heal := w.Partition(minority...)
				for _, lab := range minority {
					lab.Start()
				}
				time.Sleep(20 * time.Second)
				for _, lab := range minority[:2] {
					_, err := lab.PublishVariant(1, 1)
					w.RequireErrorIs(err, node.ErrNotSigning)
				}
				heal()
				for _, lab := range minority {
					w.WaitForNotSigningReason(lab, "abstaining through round 2")
				}
			})
		})
	}
}

func TestSnapshotDoesNotRepeatWhatOneCutOffNodeHolds(t *testing.T) {
	runForBothRoles(t, time.Minute, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
		w.RunRound(1)
		witness := w.Labs[2]
		healFirst := w.Partition(lab, witness)
		snapshot := lab.Clone()
		lab.MustPublish(2)
		waitForHeaderAtFullNodes(w, lab, []*nodetest.Lab{witness})
		w.Require(lab.Kill())
		healSecond := w.Partition(lab, witness)
		healFirst()
		snapshot.Start()
		time.Sleep(10 * time.Second)
		_, err := snapshot.PublishVariant(2, 1)
		w.RequireErrorIs(err, node.ErrNotSigning)
		w.Require(snapshot.WaitForModel(w.Context, 2))
		for _, signature := range nodetest.Must(snapshot.GetRound(2)).Decision.Certificate.Signatures {
			if int(signature.Signer) == lab.Index {
				t.Error("the node has voted in a round that had a quorum without it")
			}
		}
		healSecond()
		snapshot.MustPublish(3)
		if outcome := getOutcome(w, 3, lab); outcome != certificate.Accept {
			t.Errorf("the outcome of the next round is %v", outcome)
		}
	})
}

func TestCrashCostsOneRoundAndAShutdownNone(t *testing.T) {
	runForBothRoles(t, time.Minute, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
		lab.Stop()
		lab.Start()
		w.RunRound(1)
		// The update was confirmed as saved, but has not left the node.
		heal := w.Partition(lab)
		lab.MustPublish(2)
		w.Require(lab.Kill())
		restarted := lab.Clone()
		restarted.Start()
		w.Require(restarted.WaitForModel(w.Context, 2))
		heal()
		w.Require(restarted.Kill())
		restarted.Start()
		w.WaitForNotSigningReason(restarted, "skipping round 3")
		restarted.MustPublish(4)
		for _, round := range []uint64{1, 2, 4} {
			if outcome := getOutcome(w, round, lab); outcome != certificate.Accept {
				t.Errorf("the outcome of round %d is %v", round, outcome)
			}
		}
	})
}

func TestCrashedNodeVotesOnceTheRoundNeedsIt(t *testing.T) {
	const period = time.Minute
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: period}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		deadline := time.Now().Add(period)
		w.Require(w.Labs[3].Kill())
		w.Labs[3].Start()
		time.Sleep(10 * time.Second)
		w.Labs[2].Stop()
		w.Labs[0].MustPublish(2)
		if outcome := getOutcome(w, 2, w.Labs[0]); outcome != certificate.Accept || time.Since(deadline) > 15*time.Second {
			t.Errorf("the outcome is %v, %v after the deadline", outcome, time.Since(deadline))
		}
	})
}

func TestLateFounderReplacesACrashedOne(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs[:3] {
			lab.Start()
		}
		w.WaitForRound(1)
		w.Labs[2].Stop()
		w.Labs[3].Start()
		w.WaitForAccept(w.Labs[3])
	})
}
