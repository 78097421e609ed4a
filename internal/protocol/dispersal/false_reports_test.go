package dispersal

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// removeBaseNeighbors returns count full nodes that are not base neighbours. In a network as small as the fixture's, all are.
func (f *fixture) removeBaseNeighbors(count int) []genesis.Participant {
	removed := slices.Clone(f.machine.base[:count])
	f.machine.base = f.machine.base[count:]
	return removed
}

func TestUnrequestedPeersCannotDeclareAnUplinkFast(t *testing.T) {
	f := newFixture(t, true, 1000)
	faulty, labs := f.removeBaseNeighbors(3), f.listLightLabs(8)
	f.connect(append(slices.Clone(faulty), f.machine.base[0])...)
	f.addHeaders(labs...)
	f.storeChunks(primaryChunks, labs...)
	f.Release(f.now, Key{ID: getPayloadID(f.Self)})
	for _, peer := range faulty {
		f.receive(peer, Message{Requests: append(listSegments(1, f.Self), listSegments(primaryChunks, labs...)...)})
	}
	f.advance(500 * millisecond)
	for _, peer := range faulty {
		f.receive(peer, Message{ReceivedCount: 1<<64 - 1})
	}
	if f.advance(3 * time.Second); f.publisher.isUplinkFast {
		t.Error("the uplink counts as fast")
	}
}

func TestFalseTransferTimesOfAMinorityMoveNoAdvice(t *testing.T) {
	f := newMeasuredFixture(t, true, 1000)
	expected := f.GetPublishLead()
	unrequested := f.removeBaseNeighbors(3)
	for _, peer := range append(unrequested, f.machine.base[:len(f.machine.base)/3]...) {
		f.machine.AddPeer(f.now, peer)
		f.receive(peer, Message{IsReply: true, TransferMilliseconds: 1<<64 - 1})
	}
	if lead := f.GetPublishLead(); lead != expected {
		t.Errorf("the lead is %v, expected %v", lead, expected)
	}
}
