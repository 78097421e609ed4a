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
