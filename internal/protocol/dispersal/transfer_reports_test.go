package dispersal

import (
	"testing"
	"time"
)

// See journal/bugs/bug-advice-mutants-survive.md.
func TestAdoptedTransferTimeIsNotRelayed(t *testing.T) {
	f := newMeasuredFixture(t, true, 1000)
	for _, peer := range f.machine.base {
		f.machine.AddPeer(f.now, peer)
		f.receive(peer, Message{IsReply: true, TransferMilliseconds: 47_000})
	}
	if adopted := f.machine.measurements.TransferTime; adopted != 47*time.Second {
		t.Fatalf("TransferTime is %v after the reports of all base neighbours, expected 47s", adopted)
	}
	f.dag.endorsedStripes = f.Layout.GetStripes()
	f.closeRound(lightLab)
	f.advance(time.Second)
	f.openNextRound()
	f.advance(time.Second)
	if hello := f.messages[f.neighbors[0]][0]; hello.TransferMilliseconds != 1 {
		t.Errorf("TransferMilliseconds is %d after an instant transfer, expected 1", hello.TransferMilliseconds)
	}
}

// Two reports are a majority of three base neighbours, but one neighbour controls their median.
func TestTransferTimeNeedsThreeReportsWithThreeBaseNeighbors(t *testing.T) {
	f := newMeasuredFixture(t, false, 1000)
	f.machine.base = f.machine.base[:3]
	f.machine.SetMeasurements(Measurements{Leads: [8]time.Duration{2 * time.Second}, TransferTime: time.Minute})
	for index, report := range []struct {
		milliseconds uint64
		expected     time.Duration
	}{{1, time.Minute}, {47_000, time.Minute}, {48_000, 47 * time.Second}} {
		peer := f.machine.base[index]
		f.machine.AddPeer(f.now, peer)
		f.receive(peer, Message{IsReply: true, TransferMilliseconds: report.milliseconds})
		if actual := f.machine.measurements.TransferTime; actual != report.expected {
			t.Errorf("TransferTime is %v after %d reports, expected %v", actual, index+1, report.expected)
		}
	}
}
