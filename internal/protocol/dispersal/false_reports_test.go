package dispersal

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
)

// removeBaseNeighbors returns count full nodes that are not base neighbours. In a network as small as the fixture's, all are.
func (f *fixture) removeBaseNeighbors(count int) []genesis.Participant {
	removed := slices.Clone(f.machine.base[:count])
	f.machine.base = f.machine.base[count:]
	return removed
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
