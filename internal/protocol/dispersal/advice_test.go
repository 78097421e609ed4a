package dispersal

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
)

// runUpload lets peers request their first copies, and acknowledge count of them, one per interval.
func (f *fixture) runUpload(peers []genesis.Participant, count int, interval time.Duration) {
	var receivers []genesis.Participant
	var indexes []int
	for _, peer := range peers {
		f.receive(peer, Message{Requests: listSegments(f.getOffer(peer), lightLab)})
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

// newMeasuredFixture returns a node that has measured the slowest supported uplink.
func newMeasuredFixture(t *testing.T, isFull bool, linkMbit float64) *fixture {
	f := newFixture(t, isFull, linkMbit)
	f.machine.SetMeasurements(Measurements{UplinkMbit: slowestUplinkMbit})
	return f
}

func TestAdviceFollowsAnIncompleteUploadAndSurvivesARestart(t *testing.T) {
	f, peers := newLab(t)
	f.runUpload(peers, 5, time.Second)
	f.MarkDecided()
	stored := f.machine.Ready().Measurements
	// The 16 chunks would take 16 s.
	lead, problem := f.GetPublishLead(), f.DescribeUploadProblem()
	if lead < 35*time.Second || lead > 40*time.Second || !strings.Contains(problem, "the uplink delivers only 1.") {
		t.Errorf("the lead is %v, expected 35 to 40 s, and the problem is %q", lead, problem)
	}
	measurements, err := DecodeMeasurements(stored)
	restarted := newFixture(t, false, 1000)
	if restarted.machine.SetMeasurements(measurements); err != nil || restarted.GetPublishLead() != lead {
		t.Errorf("the lead after a restart is %v, expected %v; error %v", restarted.GetPublishLead(), lead, err)
	}
}

// One upload has a third of a shared uplink, and the later ones have all of it. See journal/bugs/bug-shared-uplink-loses-updates.md.
func TestLeadFallsSlowlyAfterASlowUpload(t *testing.T) {
	const uplinkMbit = 6
	f := newFixture(t, false, 1000)
	f.connect(f.neighbors...)
	uploadAt := func(mbit float64) (nextLead time.Duration) {
		f.Release(f.now, Key{ID: getPayloadID(lightLab)})
		f.advance(100 * millisecond)
		receivers := slices.DeleteFunc(slices.Clone(f.neighbors), func(peer genesis.Participant) bool { return f.getOffer(peer) == 0 })
		f.runUpload(receivers, f.Geometry.ChunkCount, getTransferTime(f.Geometry.ChunkBytes, mbit))
		f.openNextRound()
		for _, peer := range f.neighbors {
			f.receive(peer, Message{IsReply: true})
		}
		return f.GetPublishLead()
	}
	exclusiveLead, sharedLead := uploadAt(uplinkMbit), uploadAt(uplinkMbit/3)
	lead := uploadAt(uplinkMbit)
	if lead < sharedLead*3/4 || lead < 2*exclusiveLead {
		t.Errorf("after one fast upload the lead is %v, expected nearer to %v than to %v", lead, sharedLead, exclusiveLead)
	}
	stored, err := DecodeMeasurements(f.machine.measurements.Encode())
	if restartedLead := EstimatePublishLead(f.RoundOptions, stored); err != nil || restartedLead != lead {
		t.Errorf("the lead after a restart is %v, expected %v; error %v", restartedLead, lead, err)
	}
	for range 9 {
		lead = uploadAt(uplinkMbit)
	}
	if (lead - exclusiveLead).Abs() > time.Second {
		t.Errorf("after ten fast uploads the lead is %v, expected %v", lead, exclusiveLead)
	}
}

func TestOutageOfAFastUplinkLengthensOnlyTheNextLead(t *testing.T) {
	f := newFixture(t, false, 1000)
	if f.machine.SetMeasurements(Measurements{UplinkMbit: 200, EarlierUplinkMbit: 0.1}); f.GetPublishLead() != f.timing.PublishMargin() {
		t.Errorf("the lead is %v, expected %v", f.GetPublishLead(), f.timing.PublishMargin())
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
		f := newMeasuredFixture(t, false, 1000)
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

// openNextRound decides the round and opens another with the same number, in which the neighbours are still connected.
func (f *fixture) openNextRound() {
	f.MarkDecided()
	f.collectOutput()
	clear(f.messages)
	f.dag.graceEnd.Clear()
	f.Round = f.machine.OpenRound(f.now, f.RoundOptions)
}

// The uplink is fast, but most base neighbours request every offered chunk and acknowledge none.
func TestSilentReceiversDelayAnUploadByABoundedTimeInEveryRound(t *testing.T) {
	for _, honestCount := range []int{0, 2} {
		f := newFixture(t, false, 1000)
		faulty := f.neighbors[:len(f.neighbors)-honestCount]
		var durations []time.Duration
		for range 12 {
			f.Release(f.now, Key{ID: getPayloadID(lightLab)})
			start, requested := f.now, map[genesis.Participant]update.ChunkSet{}
			for ; f.publisher.isUploading() && f.now < start+f.timing.Period; f.advance(200 * millisecond) {
				for _, peer := range slices.Clone(f.machine.connected) {
					if !slices.Contains(f.neighbors, peer) {
						f.machine.RemovePeer(f.now, peer)
					}
				}
				for _, peer := range f.neighbors {
					if f.findPeer(peer) == nil {
						f.machine.AddPeer(f.now, peer)
					}
					if !f.findPeer(peer).isOpen {
						f.receive(peer, Message{IsReply: true})
					}
					message := Message{Interest: allChunks, Requests: listSegments(f.getOffer(peer)&^requested[peer], lightLab)}
					if !slices.Contains(faulty, peer) {
						message.Announcements = listChunks(requested[peer], lightLab)
					}
					f.receive(peer, message)
					requested[peer] = f.getOffer(peer)
				}
			}
			durations = append(durations, f.now-start)
			f.openNextRound()
		}
		if limit := durations[0] + f.timing.MaxAcknowledgementGap(); slices.Max(durations) > limit {
			t.Errorf("with %d honest base neighbours the uploads take %v, expected at most %v", honestCount, durations, limit)
		}
	}
}

func TestReportedTransferTimesAreNotRelayed(t *testing.T) {
	f := newMeasuredFixture(t, true, 1000)
	for _, peer := range f.neighbors[:minReportCount] {
		f.machine.AddPeer(f.now, peer)
		f.receive(peer, Message{IsReply: true, TransferMilliseconds: 1<<64 - 1})
	}
	f.dag.endorsedStripes = f.Layout.GetStripes()
	f.closeRound(lightLab)
	f.advance(time.Second)
	f.openNextRound()
	f.advance(time.Second)
	hello := f.messages[f.neighbors[0]][0]
	if lead := f.GetPublishLead(); hello.TransferMilliseconds != 1 || lead != f.timing.PublishMargin() {
		t.Errorf("after an instant transfer the node reports %d ms and advises a lead of %v", hello.TransferMilliseconds, lead)
	}
}

// A quarter of the updates are refused and never endorsed, and one stays unresolved for the whole grace period.
func TestRefusedUpdatesDoNotCountAsASlowTransfer(t *testing.T) {
	f := newMeasuredFixture(t, true, 1000)
	labs := f.listLightLabs(20)
	f.dag.endorsedStripes, f.dag.unendorsed = f.Layout.GetStripes(), lattice.NewBits(labCount)
	for index, lab := range labs[1:] {
		if f.dag.resolved.Add(lattice.Slot(lab)); index < 5 {
			f.dag.unendorsed.Add(lattice.Slot(lab))
		}
	}
	f.closeRound(labs...)
	f.storeChunks(allChunks, labs...)
	if f.advanceWithEndorsements(f.timing.Grace()); f.GetPublishLead() != f.timing.PublishMargin() {
		t.Errorf("the lead is %v, expected %v", f.GetPublishLead(), f.timing.PublishMargin())
	}
}

func TestOneIncompleteUpdateDoesNotCountAsASlowTransfer(t *testing.T) {
	f := newMeasuredFixture(t, true, 1000)
	labs := f.listLightLabs(5)
	f.dag.endorsedStripes, f.dag.unendorsed = f.Layout.GetStripes(), lattice.NewBits(labCount)
	f.dag.unendorsed.Add(lattice.Slot(labs[0]))
	f.closeRound(labs...)
	f.storeChunks(allChunks, labs[1:]...)
	if f.advanceWithEndorsements(f.timing.Grace()); f.GetPublishLead() != f.timing.PublishMargin() {
		t.Errorf("the lead is %v, expected %v", f.GetPublishLead(), f.timing.PublishMargin())
	}
}

func TestFirstAdviceCountsOnASixthOfTheDeclaredCapacities(t *testing.T) {
	f := newFixture(t, true, 1000, func(file *genesis.File) {
		for index := range fullNodeCount {
			file.Members[index].CapacityMbit = 50
		}
	})
	// The transfer takes 11 s at the declared capacities, and the lab's own upload needs a lead of 42 s.
	if lead := f.GetPublishLead(); lead < 50*time.Second || lead > 55*time.Second {
		t.Errorf("the lead is %v, expected 50 to 55 s for a transfer of 68 s", lead)
	}
}

// The cautious first advice lets a transfer of 50 s end before the closing, so that no endorsement times it.
func TestFirstTransferIsTimedByTheOwnDownload(t *testing.T) {
	f := newMeasuredFixture(t, true, 1000)
	labs := f.listLightLabs(20)
	f.addHeaders(labs...)
	for _, lab := range labs {
		f.advance(2500 * millisecond)
		f.storeChunks(allChunks, lab)
	}
	f.dag.endorsedStripes = f.Layout.GetStripes()
	f.closeRound(labs...)
	if f.advance(time.Second); f.GetPublishLead() < 30*time.Second || f.GetPublishLead() > 35*time.Second {
		t.Errorf("the lead is %v, expected 30 to 35 s", f.GetPublishLead())
	}
}

func TestOneSlowUploadDoesNotCountAsASlowTransfer(t *testing.T) {
	f := newMeasuredFixture(t, true, 1000)
	labs := f.listLightLabs(5)
	f.dag.endorsedStripes, f.dag.unendorsed = f.Layout.GetStripes(), lattice.NewBits(labCount)
	f.dag.unendorsed.Add(lattice.Slot(labs[0]))
	f.closeRound(labs...)
	f.storeChunks(allChunks, labs[1:]...)
	f.advanceWithEndorsements(40 * time.Second)
	f.storeChunks(allChunks, labs[0])
	f.dag.unendorsed = lattice.NewBits(labCount)
	if f.advance(time.Second); f.GetPublishLead() != f.timing.PublishMargin() {
		t.Errorf("the lead is %v, expected %v", f.GetPublishLead(), f.timing.PublishMargin())
	}
}

func TestTwoSlowUploadsInAnEarlyRoundDoNotCountAsASlowTransfer(t *testing.T) {
	f := newMeasuredFixture(t, true, 1000)
	labs := []genesis.Participant{lightLab, lightLab + 1, lightLab + 2, lightLab + 3, lightLab + 4, lightLab + 5}
	f.dag.endorsedStripes, f.dag.unendorsed = f.Layout.GetStripes(), lattice.NewBits(labCount)
	f.dag.unendorsed.Add(lattice.Slot(labs[0]))
	f.dag.unendorsed.Add(lattice.Slot(labs[1]))
	f.closeRound(labs...)
	f.closeRoundEarly(time.Minute)
	f.storeChunks(allChunks, labs[2:]...)
	f.advanceWithEndorsements(40 * time.Second)
	f.storeChunks(allChunks, labs[:2]...)
	f.dag.unendorsed = lattice.NewBits(labCount)
	if f.advance(time.Second); f.GetPublishLead() != f.timing.PublishMargin() {
		t.Errorf("the lead is %v, expected %v", f.GetPublishLead(), f.timing.PublishMargin())
	}
}

// advanceWithEndorsements lets duration pass with one new endorsement per second, so that it does not count as an outage.
func (f *fixture) advanceWithEndorsements(duration time.Duration) {
	for range duration / time.Second {
		f.dag.pieceCounts[0]++
		f.advance(time.Second)
	}
}
