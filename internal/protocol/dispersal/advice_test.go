package dispersal

import (
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// runUpload lets peers request their first copies, and acknowledge count of them, one per interval.
func (f *fixture) runUpload(peers []genesis.Participant, count int, interval time.Duration) {
	var receivers []genesis.Participant
	var indexes []int
	for _, peer := range peers {
		f.receive(peer, Message{Requests: listChunks(f.getOffer(peer), lightLab)})
		for index := range f.getOffer(peer).All() {
			receivers, indexes = append(receivers, peer), append(indexes, index)
		}
	}
	for position := range count {
		f.advance(interval)
		f.announce(receivers[position], 1<<indexes[position], lightLab)
	}
	f.advance(200 * millisecond)
}

func TestAdviceFollowsAnIncompleteUploadAndSurvivesARestart(t *testing.T) {
	f, peers := newLab(t)
	f.runUpload(peers, 5, time.Second)
	f.MarkDecided()
	stored := f.machine.Ready().Measurements
	// The 16 chunks would take 16 s.
	lead, problem := f.GetPublishLead(), f.DescribeUploadProblem()
	if lead < 22*time.Second || lead > 25*time.Second || !strings.Contains(problem, "the uplink delivers only 1.") {
		t.Errorf("the lead is %v, expected 22 to 25 s, and the problem is %q", lead, problem)
	}
	measurements, err := DecodeMeasurements(stored)
	restarted := newFixture(t, false, 1000)
	if restarted.machine.SetMeasurements(measurements); err != nil || restarted.GetPublishLead() != lead {
		t.Errorf("the lead after a restart is %v, expected %v; error %v", restarted.GetPublishLead(), lead, err)
	}
}

func TestLightNodeFollowsTheMedianTransferTimeOfItsNeighbors(t *testing.T) {
	for _, test := range []struct {
		milliseconds []uint64
		expected     time.Duration
	}{
		{[]uint64{1<<64 - 1}, 2 * time.Second},
		{[]uint64{1<<64 - 1, 1, 1, 1}, 2 * time.Second},
		{[]uint64{1, 47_000, 47_000, 1<<64 - 1}, 27 * time.Second},
	} {
		f := newFixture(t, false, 1000)
		for index, milliseconds := range test.milliseconds {
			f.machine.AddPeer(f.now, f.neighbors[index])
			for range 3 {
				f.receive(f.neighbors[index], Message{IsReply: true, TransferMilliseconds: milliseconds})
			}
		}
		if lead := f.GetPublishLead(); lead != test.expected {
			t.Errorf("reports of %v ms give a lead of %v, expected %v", test.milliseconds, lead, test.expected)
		}
	}
}

func FuzzStoredMeasurements(fuzzer *testing.F) {
	fuzzer.Add(Measurements{UplinkMbit: 5, TransferTime: time.Minute}.Encode())
	fuzzer.Add([]byte(`{"version":1,"uplink_mbit":1e-300,"transfer_nanoseconds":-1}`))
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		measurements, _ := DecodeMeasurements(data) // An error gives the zero value.
		f := newFixture(t, false, 1000)
		f.machine.SetMeasurements(measurements)
		if lead := f.GetPublishLead(); lead < f.timing.PublishMargin() || lead > f.timing.MaxPublishLead() {
			t.Errorf("%+v gives a lead of %v", measurements, lead)
		}
	})
}
