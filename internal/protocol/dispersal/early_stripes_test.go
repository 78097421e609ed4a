package dispersal

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

func (f *fixture) requireEarly(complete availability.StripeSet, accepted ...genesis.Participant) {
	f.t.Helper()
	if f.early.Complete != complete || !slices.Equal(f.early.Table.Accepted(), slices.Sorted(slices.Values(accepted))) {
		f.t.Fatalf("the early table accepts %v with the stripes %#x, expected %v and %#x", f.early.Table.Accepted(), f.early.Complete, accepted, complete)
	}
}

func TestEarlyTableWaitsForAnUpdateUntilItStalls(t *testing.T) {
	f, _ := newHolder(t)
	labs := f.listLightLabs(3)
	f.closeRound(labs...)
	f.storeChunks(primaryChunks, labs[:2]...)
	f.dag.endorsedStripes = f.Layout.GetStripes()
	f.advance(2 * time.Second)
	f.requireEarly(0)
	f.advance(3 * time.Second)
	f.requireEarly(availability.StripeSet(primaryChunks), labs[:2]...)
}

func TestEarlyTableOmitsRefusedUpdatesUnlessTheyAreAcceptable(t *testing.T) {
	f, _ := newHolder(t)
	labs := f.listLightLabs(3)
	f.closeRound(labs...)
	f.storeChunks(primaryChunks, labs...)
	f.advance(time.Second)
	f.requireEarly(availability.StripeSet(primaryChunks), labs...)
	f.dag.resolved.Add(lattice.Slot(labs[0]))
	f.dag.refusers = make([]genesis.Creator, f.Layout.GetReplicationFactor()/refusalDivisor+1)
	f.advance(time.Second)
	f.requireEarly(availability.StripeSet(primaryChunks), labs[0])
}

// The second update has all primary pieces, and stalls because no neighbour offers those that lack endorsements.
func TestEarlyTableKeepsAStoredUpdateThatStalls(t *testing.T) {
	f, _ := newHolder(t)
	labs := f.listLightLabs(2)
	f.closeRound(labs...)
	f.storeChunks(primaryChunks, labs...)
	f.dag.resolved.Add(lattice.Slot(labs[0]))
	if f.advance(10 * time.Second); f.deliveries.isAwaited(labs[1]) {
		t.Fatal("the update is awaited, expected a stall")
	}
	f.requireEarly(availability.StripeSet(primaryChunks), labs...)
}

func TestEarlyTableOmitsAnUnseenUpdateDuringTheTransfer(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(30)
	f.closeRound(labs...)
	first := f.holders.chunksByRank[0]
	f.storeChunks(first, labs[1:]...)
	f.announce(peer, allChunks, labs[1:]...)
	if f.runBacklog(4*time.Second, peer, 1); !f.deliveries.isAwaited(labs[0]) || f.early.IsFinal {
		t.Fatalf("the update has stalled, or IsFinal is %t, expected neither during the transfer", f.early.IsFinal)
	}
	f.requireEarly(f.early.Complete|availability.StripeSet(first), labs[1:]...)
}

// Its computation takes longest, so it must not start last.
func TestSaturatedNodeAggregatesBeforeItsCut(t *testing.T) {
	f, _ := newHolder(t)
	f.dag.lag = 10 * time.Second
	f.closeRound(lightLab)
	f.advance(time.Second)
	f.storeChunks(primaryChunks, lightLab)
	if f.advance(5 * time.Second); !f.isCPUSaturated() {
		t.Fatal("the CPU is not saturated")
	}
	f.requireEarly(availability.StripeSet(primaryChunks), lightLab)
}
