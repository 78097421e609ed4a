package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
)

// runUpload lets peers request their first copies, and acknowledge count of them, one per interval.
func (f *fixture) runUpload(peers []genesis.Participant, count int, interval time.Duration) {
	f.confirmsSends, f.machine.measurements.WindowBytes = false, f.Geometry.ChunkCount*f.Geometry.ChunkBytes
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
		f.receive(receivers[position], Message{Announcements: listChunks(1<<indexes[position], lightLab), ReceivedCount: 1})
	}
	f.advance(200 * millisecond)
}

// newMeasuredFixture returns a node that has timed a fast upload.
func newMeasuredFixture(t *testing.T, isFull bool, linkMbit float64) *fixture {
	f := newFixture(t, isFull, linkMbit)
	f.machine.SetMeasurements(Measurements{Leads: [8]time.Duration{2 * time.Second}})
	return f
}

func (f *fixture) requireLead(minLead, maxLead time.Duration) {
	f.t.Helper()
	if lead := f.GetPublishLead(); lead < minLead || lead > maxLead {
		f.t.Errorf("the lead is %v, expected %v to %v", lead, minLead, maxLead)
	}
}

func TestAdviceFollowsAnIncompleteUploadAndSurvivesARestart(t *testing.T) {
	f, peers := newLab(t)
	f.runUpload(peers, 5, time.Second)
	f.MarkDecided(f.now, buildTable(getPayloadID(f.Self)))
	// The 16 chunks would take 16 s.
	f.requireLead(22*time.Second, 26*time.Second)
	measurements, err := DecodeMeasurements(f.machine.Ready().Measurements)
	if lead := EstimatePublishLead(f.RoundOptions, measurements); err != nil || lead != f.GetPublishLead() {
		t.Errorf("the lead after a restart is %v, expected %v; error %v", lead, f.GetPublishLead(), err)
	}
}

// One upload has a third of a shared uplink, and the later ones have all of it. See journal/bugs/bug-shared-uplink-loses-updates.md.
func TestLeadFollowsTheLongestOfTheLastEightUploads(t *testing.T) {
	u := newUplink(t, 10_000_000, 2)
	u.runRound()
	u.mbit = 6
	for range 8 {
		u.requireLead(22*time.Second, 25*time.Second)
		u.runRound()
	}
	u.requireLead(7*time.Second, 9*time.Second)
}

// See journal/bugs/bug-outage-measured-as-uplink.md.
func TestOutageIsNoUploadTime(t *testing.T) {
	for _, parameterCount := range []int{1_000_000, 10_000_000} {
		u := newUplink(t, parameterCount, 20)
		u.runRound()
		u.outageStart, u.outageEnd = 100*millisecond, 25*time.Second
		u.runRound()
		u.requireLead(2*time.Second, 8*time.Second)
	}
}

// The receivers' segments arrive together, after pauses of over 10 s. The upload takes 39 s.
func TestPausesOfASlowerUplinkAreUploadTime(t *testing.T) {
	u := newUplink(t, 2_500_000, 100)
	u.runRound()
	u.mbit = 0.2
	u.runRound()
	u.requireLead(45*time.Second, time.Minute)
}

func TestResumedUploadIsNotTimed(t *testing.T) {
	u := newUplink(t, 10_000_000, 100)
	u.Stored = map[update.ID]update.ChunkSet{getPayloadID(lightLab): u.Geometry.GetAllChunks()}
	expected := u.GetPublishLead()
	u.runRound()
	u.requireLead(expected, expected)
}

// See journal/bugs/bug-headers-late-on-saturated-hosts.md.
func TestUndeliveredUpdateDoublesTheLeadUpToHalfAPeriod(t *testing.T) {
	f := newMeasuredFixture(t, false, 1000)
	for _, seconds := range []time.Duration{4, 8, 16, 32, 60, 60} {
		f.Release(f.now, Key{ID: getPayloadID(f.Self)})
		f.MarkDecided(f.now, buildTable())
		f.openNextRound()
		f.requireLead(seconds*time.Second, seconds*time.Second)
	}
}

func TestLightNodeFollowsTheMedianTransferTimeOfItsNeighbors(t *testing.T) {
	for _, test := range []struct {
		milliseconds []uint64
		expected     time.Duration
	}{
		{[]uint64{1<<64 - 1}, 2 * time.Second},
		{[]uint64{1<<64 - 1, 1, 1, 1}, 2 * time.Second},
		{[]uint64{1, 32_000, 32_000, 1<<64 - 1}, 29 * time.Second},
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

// A period of 8 s has a margin of 1 s, so a fast upload stores this lead. See journal/bugs/bug-own-files-trusted.md.
func TestStoredLeadIsRaisedToTheMargin(t *testing.T) {
	measurements, err := DecodeMeasurements(Measurements{Leads: [8]time.Duration{time.Second}}.Encode())
	if err != nil {
		t.Fatal(err)
	}
	f := newFixture(t, false, 1000)
	f.machine.SetMeasurements(measurements)
	if lead, margin := f.GetPublishLead(), f.timing.PublishMargin(); lead < margin {
		t.Errorf("the lead is %v, expected at least the margin of %v", lead, margin)
	}
}

func FuzzStoredMeasurements(fuzzer *testing.F) {
	fuzzer.Add(Measurements{Leads: [8]time.Duration{time.Second}, TransferTime: time.Minute}.Encode())
	fuzzer.Add([]byte(`{"version":1,"lead_nanoseconds":[-1],"transfer_nanoseconds":-1}`))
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
	f.MarkDecided(f.now, buildTable(getPayloadID(f.Self)))
	f.collectOutput()
	clear(f.messages)
	f.dag.graceEnd.Clear()
	f.Round = f.machine.OpenRound(f.now, f.RoundOptions)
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
			file.Members[index].CapacityMbit = 45
		}
		file.Settings.RoundPeriod *= 2
	})
	// The transfer takes 13 s at the declared capacities, and the lab's own upload needs a lead of 59 s.
	if lead := f.GetPublishLead(); lead < 60*time.Second || lead > 65*time.Second {
		t.Errorf("the lead is %v, expected 60 to 65 s for a transfer of 75 s", lead)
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
	if f.advance(time.Second); (f.machine.measurements.TransferTime - 51*time.Second).Abs() > 2*time.Second {
		t.Errorf("TransferTime is %v, expected 49 to 53 s", f.machine.measurements.TransferTime)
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
