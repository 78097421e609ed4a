package node_test

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// requireLostRounds starts a full node with an empty disk at startOffset into a round.
func requireLostRounds(t *testing.T, startOffset time.Duration, maxCount uint64) {
	options := nodetest.Options{Labs: 4, FullNodes: 4, Period: recoveryPeriod, Link: link.Profile{RoundTrip: 200 * time.Millisecond}}
	nodetest.RunSerially(t, options, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs {
			lab.IsTraining = true
		}
		w.StartAll()
		lab, reference := w.Labs[3], w.Labs[0]
		w.WaitForAccept(lab)
		lab.Stop()
		lab.Disk = memoryfs.New()
		firstRound := reference.GetStatus().Round + 2
		w.WaitForRound(firstRound - 1)
		time.Sleep(startOffset)
		if round := reference.GetStatus().DecidedRound + 1; round != firstRound {
			t.Fatalf("the node starts in round %d, expected %d", round, firstRound)
		}
		lab.Start()
		round := firstRound + maxCount
		w.WaitForRound(round)
		if kind := nodetest.Must(reference.GetRound(round)).Decision.Table[lab.Index].Kind; kind != certificate.Accept {
			t.Errorf("the lab started in round %d and is still %v in round %d", firstRound, kind, round)
		}
	})
}

func TestLostDiskCostsOneRoundIfTheNodeRegistersBeforeTheDeadline(t *testing.T) {
	t.Parallel()
	requireLostRounds(t, recoveryPeriod/2, 1)
}

func TestLostDiskCostsTwoRoundsIfARoundEndsDuringTheCatchUp(t *testing.T) {
	t.Parallel()
	requireLostRounds(t, recoveryPeriod-100*time.Millisecond, 2)
}

// See journal/bugs/bug-disk-lost-at-the-opening-stalls.md.
func TestDiskThatIsLostAtTheOpeningOfTheNextRoundStallsNoRound(t *testing.T) {
	t.Parallel()
	options := nodetest.Options{Labs: 4, FullNodes: 4, Period: recoveryPeriod, Link: link.Profile{RoundTrip: 200 * time.Millisecond}, Timeout: 10 * time.Minute}
	nodetest.RunSerially(t, options, func(t *testing.T, w *nodetest.Network) {
		replaceDisk := func(lab *nodetest.Lab) {
			heal := w.Partition(lab) // A host that fails loses the data that it has not sent.
			lab.Kill()
			heal()
			lab.Disk = memoryfs.New()
			lab.Start()
		}
		lastSigner := w.Labs[1]
		lastSigner.Start(func(options *node.Options) {
			observe := options.Observer
			options.Observer = func(event node.Event) {
				if observe(event); event.Kind == replica.EventStep {
					time.Sleep(time.Second)
				}
			}
		})
		for _, index := range []int{0, 2, 3} {
			w.Labs[index].Start()
		}
		w.WaitUntilAllSign()
		w.RunRound(1)
		replaceDisk(w.Labs[0])
		w.WaitForNotSigningReason(w.Labs[0], "abstaining through round 2")
		for _, lab := range w.Labs[1:] {
			lab.MustPublish(2)
		}
		w.Require(lastSigner.WaitForModel(w.Context, 2))
		replaceDisk(lastSigner)
		time.Sleep(2 * time.Minute)
		for _, lab := range w.Labs {
			if status := lab.GetStatus(); status.FinalizedRound < 2 {
				t.Errorf("round 2 has no model certificate at lab %d after 2 min: %s; %s", lab.Index, status.StallReason, status.NotSigningReason)
			}
		}
	})
}
