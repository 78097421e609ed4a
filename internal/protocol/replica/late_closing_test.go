package replica

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// checkLateClosing gives a node input from only activeCount of its 3 neighbours for 5 s, and then the closing, offset after its deadline.
func checkLateClosing(t *testing.T, offset time.Duration, activeCount genesis.Participant, expected bool) {
	t.Helper()
	f, deadline := openSecondRound(t, 2*time.Second)
	for f.runUntil(deadline+offset-5*time.Second, deadline); f.now < deadline+offset; f.now += 100 * time.Millisecond {
		for peer := range activeCount {
			f.Receive(f.now, Input{Peer: peer + 1, Channel: machine.ChannelGossip})
		}
		f.run()
	}
	f.gossipOutput.DeadlineQuorum = true
	if f.run(); f.closing.mayBeLate != expected {
		t.Errorf("offset %v, activeCount %d: mayBeLate is %t, expected %t", offset, activeCount, !expected, expected)
	}
}

// See journal/bugs/bug-late-deadline-after-short-cut.md.
func TestOverdueClosingAfterAPartitionWithOnePeerNeedsSamples(t *testing.T) {
	t.Run("one active neighbor", func(t *testing.T) {
		checkLateClosing(t, 4*time.Second, 1, true)
	})
	checkLateClosing(t, 4*time.Second, 2, false)
}

// See journal/bugs/bug-late-deadline-after-early-closing.md.
func TestEarlyClosingAfterAPartitionWithOnePeerNeedsSamples(t *testing.T) {
	checkLateClosing(t, -time.Minute, 1, true)
}

func TestOverdueClosingWithOnlyOneNeighborNeedsNoSamples(t *testing.T) {
	f, deadline := openSecondRound(t, 2*time.Second)
	f.runUntil(deadline-time.Second, deadline)
	f.links.neighbors = f.links.neighbors[:1]
	for ; f.now < deadline+4*time.Second; f.now += 100 * time.Millisecond {
		f.Receive(f.now, Input{Peer: f.links.neighbors[0].id, Channel: machine.ChannelGossip})
		f.run()
	}
	f.gossipOutput.DeadlineQuorum = true
	if f.run(); !f.isClosed() || f.closing.mayBeLate {
		t.Errorf("isClosed is %t and mayBeLate is %t, expected true and false", f.isClosed(), f.closing.mayBeLate)
	}
}
