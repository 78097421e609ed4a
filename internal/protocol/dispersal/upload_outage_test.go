package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// See journal/bugs/bug-outage-measured-as-uplink.md.
func TestOutageDuringUploadDoesNotLowerTheUplinkRate(t *testing.T) {
	f, peers := newLab(t)
	f.requireLeadAfterOutage(peers)
}

// No receiver has a second chunk, so the acknowledgements equal those of a slow uplink.
func TestOutageDuringASmallUploadDoesNotLowerTheUplinkRate(t *testing.T) {
	knownbug.ExpectFailure(t, `the lead after an outage of 25 s is .*, expected at most 20s`, func(t *testing.T) {
		f := newFixture(t, false, 1000, func(file *genesis.File) {
			file.Settings.Stripes, file.Model.Tensors[0].Shape = 1, []int{1_000_000}
		})
		f.machine.AddPeer(f.now, f.neighbors[0])
		f.machine.AddPeer(f.now, f.neighbors[1])
		peers := f.neighbors[:2]
		for _, peer := range peers {
			f.receive(peer, Message{IsReply: true})
		}
		f.Release(f.now, Key{ID: getPayloadID(lightLab)})
		f.advance(100 * millisecond)
		f.requireLeadAfterOutage(peers)
	})
}

func (f *fixture) requireLeadAfterOutage(peers []genesis.Participant) {
	for _, peer := range peers {
		f.receive(peer, Message{Requests: listSegments(f.getOffer(peer), lightLab)})
	}
	f.advance(25 * time.Second)
	for _, peer := range peers {
		f.announce(peer, f.findPeer(peer).sentOwn, lightLab)
	}
	f.advance(200 * millisecond)
	if f.MarkDecided(); f.GetPublishLead() > 20*time.Second {
		f.t.Errorf("the lead after an outage of 25 s is %v, expected at most 20s", f.GetPublishLead())
	}
}

// The uplink has fallen from 100 Mbit/s to one chunk per 2.5 s. Each receiver's next chunk is acknowledged at the same time.
func TestGapsOfASlowerUplinkLowerTheUplinkRate(t *testing.T) {
	const chunkTime = 2500 * millisecond
	f, peers := newLab(t)
	f.publisher.publication.expectedMbit = 100
	for _, peer := range peers {
		f.receive(peer, Message{Requests: listSegments(f.getOffer(peer), lightLab)})
	}
	for f.publisher.isUploading() {
		var waiting []*peer
		for _, p := range f.fullPeers {
			if p.sentOwn != p.available[0] {
				waiting = append(waiting, p)
			}
		}
		f.advance(time.Duration(len(waiting))*chunkTime - 200*millisecond)
		for _, p := range waiting {
			remaining := p.sentOwn &^ p.available[0]
			f.announce(p.id, remaining&-remaining, lightLab)
		}
		f.advance(200 * millisecond)
	}
	expected := float64(8*f.Geometry.ChunkBytes) / float64(chunkTime.Microseconds())
	if actual := f.machine.measurements.UplinkMbit; actual < 0.9*expected || actual > 1.1*expected {
		t.Errorf("UplinkMbit is %.2f, expected %.2f", actual, expected)
	}
}

// The links to all receivers but the first stall after their requests. See journal/bugs/bug-stalled-links-delay-retry.md.
func TestStalledLinksDelayTheSecondAttemptByTheExpectedUploadTime(t *testing.T) {
	const uplinkMbit = 4
	f := startUploadToFourFullNodes(t, uplinkMbit, func(file *genesis.File) { file.Settings.Stripes = 1 })
	reachable := f.neighbors[0]
	firstOffer := f.getOffer(reachable)
	f.advance(getTransferTime(firstOffer.Count()*f.Geometry.ChunkBytes, uplinkMbit))
	f.announce(reachable, firstOffer, lightLab)
	timeout := f.timing.ChunkTimeout() + getTransferTime((f.Geometry.ChunkCount-firstOffer.Count())*f.Geometry.ChunkBytes, uplinkMbit)
	if f.advance(timeout); f.getOffer(reachable)&^firstOffer == 0 {
		t.Errorf("node %d has no further offer %v after its acknowledgement", reachable, timeout)
	}
}

func setParameterCount(parameterCount int) func(*genesis.File) {
	return func(file *genesis.File) { file.Model.Tensors[0].Shape = []int{parameterCount} }
}

// startUploadToFourFullNodes returns a light lab with a measured uplink of uplinkMbit, whose receivers have requested their first copies.
func startUploadToFourFullNodes(t *testing.T, uplinkMbit float64, editGenesis func(*genesis.File)) *fixture {
	f := newFixture(t, false, 1000, func(file *genesis.File) {
		editGenesis(file)
		for index := 4; index < len(file.Members); index++ {
			file.Members[index].Full, file.Members[index].Address = false, ""
		}
	})
	f.machine.SetMeasurements(Measurements{UplinkMbit: uplinkMbit})
	for _, peer := range f.neighbors {
		f.machine.AddPeer(f.now, peer)
		f.receive(peer, Message{IsReply: true})
	}
	f.Release(f.now, Key{ID: getPayloadID(lightLab)})
	f.advance(100 * millisecond)
	for _, peer := range f.neighbors {
		f.receive(peer, Message{Requests: listSegments(f.getOffer(peer), lightLab)})
	}
	return f
}

// The holders refuse an update after a ProgressTimeout without a chunk. See journal/bugs/bug-all-first-receivers-stall.md.
func TestSecondAttemptOfAFastLabPrecedesTheProgressTimeout(t *testing.T) {
	for _, uplinkMbit := range []float64{slowestUplinkMbit, 30, 100} {
		f := startUploadToFourFullNodes(t, uplinkMbit, setParameterCount(40_000_000))
		reachable := f.neighbors[0]
		firstOffer := f.getOffer(reachable)
		f.announce(reachable, firstOffer, lightLab)
		if f.advance(f.timing.ProgressTimeout() - 200*millisecond); f.getOffer(reachable)&^firstOffer == 0 {
			t.Errorf("at %v Mbit/s node %d has no further offer before the ProgressTimeout", uplinkMbit, reachable)
		}
	}
}

// The chunks have 2.4 MB, so that one for each of three receivers takes 2.9 s.
func TestGapBetweenLargeChunksEndsNoAttempt(t *testing.T) {
	f := startUploadToFourFullNodes(t, slowestUplinkMbit, setParameterCount(400_000_000))
	f.announce(f.neighbors[0], f.getOffer(f.neighbors[0]), lightLab)
	if f.advance(f.getSlowestUploadTime(3) + time.Second); f.publisher.publication.attemptCount != 0 {
		t.Errorf("attemptCount is %d, expected 0", f.publisher.publication.attemptCount)
	}
}

// See journal/bugs/bug-all-first-receivers-stall.md.
func TestSecondAttemptPrecedesTheProgressTimeoutIfAllReceiversStall(t *testing.T) {
	knownbug.ExpectFailure(t, `attemptCount is 0 at the ProgressTimeout`, func(t *testing.T) {
		f := startUploadToFourFullNodes(t, 100, setParameterCount(40_000_000))
		if f.advance(f.timing.ProgressTimeout()); f.publisher.publication.attemptCount == 0 {
			t.Error("attemptCount is 0 at the ProgressTimeout, expected 1")
		}
	})
}

// No poll runs between the acknowledgements and the decision. See journal/bugs/bug-decision-drops-last-acknowledgements.md.
func TestAcknowledgementsJustBeforeTheDecisionCountInTheUplinkRate(t *testing.T) {
	const uploadTime = 2 * time.Second
	f, peers := newLab(t)
	for _, peer := range peers {
		f.receive(peer, Message{Requests: listSegments(f.getOffer(peer), lightLab)})
	}
	f.advance(uploadTime)
	for _, peer := range peers {
		f.announce(peer, f.findPeer(peer).sentOwn, lightLab)
	}
	f.MarkDecided()
	expected := float64(8*f.Geometry.ChunkCount*f.Geometry.ChunkBytes) / float64(uploadTime.Microseconds())
	if actual := f.machine.measurements.UplinkMbit; actual < 0.9*expected || actual > 1.1*expected || f.machine.wasUploadIncomplete {
		t.Errorf("UplinkMbit is %.2f and wasUploadIncomplete is %t, expected %.2f and false", actual, f.machine.wasUploadIncomplete, expected)
	}
}
