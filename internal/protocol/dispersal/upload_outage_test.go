package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// See journal/bug-outage-measured-as-uplink.md.
func TestOutageDuringUploadDoesNotLowerTheUplinkRate(t *testing.T) {
	knownbug.ExpectFailure(t, `the lead after an outage of 25 s is .*, expected at most 20s`, func(t *testing.T) {
		f, peers := newLab(t)
		for _, peer := range peers {
			f.receive(peer, Message{Requests: listChunks(f.getOffer(peer), lightLab)})
		}
		f.advance(25 * time.Second)
		for _, peer := range peers {
			f.announce(peer, f.findPeer(peer).sentOwn, lightLab)
		}
		f.advance(200 * millisecond)
		if f.MarkDecided(); f.GetPublishLead() > 20*time.Second {
			t.Errorf("the lead after an outage of 25 s is %v, expected at most 20s", f.GetPublishLead())
		}
	})
}

func TestOnlyTheSecondConsecutiveOutageLowersAMeasuredUplinkRate(t *testing.T) {
	f := newMeasuredFixture(t, false, 1000)
	peers := f.neighbors
	f.connect(peers...)
	for index, isLowered := range []bool{false, true} {
		f.Release(f.now, Key{ID: getPayloadID(lightLab)})
		f.advance(100 * millisecond)
		f.runUpload(peers, 0, 0)
		f.advance(25 * time.Second)
		for _, peer := range peers {
			f.announce(peer, f.findPeer(peer).sentOwn, lightLab)
		}
		f.advance(200 * millisecond)
		f.openNextRound()
		if mbit := f.machine.measurements.UplinkMbit; (mbit < slowestUplinkMbit) != isLowered {
			t.Errorf("upload %d: UplinkMbit is %.3g, expected isLowered=%t", index+1, mbit, isLowered)
		}
		for _, peer := range peers {
			f.receive(peer, Message{IsReply: true, Interest: allChunks})
		}
	}
}
