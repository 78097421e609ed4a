package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/straggler"
)

// See journal/bugs/bug-saturated-cpus-start-backoffs.md.
func TestSaturatedCPUStartsNoBackoff(t *testing.T) {
	for lag, expectedCount := range map[time.Duration]int{0: 1, 100 * millisecond: 0} {
		f, _ := newHolder(t)
		labs := f.listLightLabs(5)
		f.dag.lag = lag
		f.closeRound(labs...)
		for _, lab := range labs[1:] {
			f.dag.resolved.Add(lattice.Slot(lab))
		}
		for range 20 {
			f.deliveries.waits.AddProgress(labs[0])
			f.advance(time.Second)
		}
		for number := uint64(1); number <= 2; number++ {
			f.machine.stragglers.AddRound(f.deliveries.waits, straggler.Outcome{
				Number: number, TimelyWeight: len(labs), IsAccepted: func(genesis.Participant) bool { return true },
			})
		}
		if inBackoff := f.machine.stragglers.ListLabsInBackoff(3); len(inBackoff) != expectedCount {
			t.Errorf("with a lag of %v labs %v are in a backoff, expected %d", lag, inBackoff, expectedCount)
		}
	}
}

func TestSaturatedCPUCountsAsNeitherASlowLinkNorAFailedSource(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(32)
	f.dag.lag = 100 * millisecond
	f.addHeaders(labs...)
	f.announce(peer, allChunks, labs...)
	if f.advance(5 * time.Second); f.findPeer(peer).asHolder.state == sourceFailed {
		t.Error("the source has failed after 5 s")
	}
	if f.runBacklog(14*time.Second, peer, 1); f.linkMbit != 1000 {
		t.Errorf("the link rate is %v Mbit/s, expected the nominal 1000", f.linkMbit)
	}
}
