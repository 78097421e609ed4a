package dispersal

import (
	"testing"
	"time"
)

func TestSaturatedCPUCountsAsNeitherASlowLinkNorAFailedSource(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(32)
	f.dag.lag = 100 * millisecond
	f.addHeaders(labs...)
	f.announce(peer, allChunks, labs...)
	if f.advance(5 * time.Second); f.findPeer(peer).asHolder.state == sourceFailed {
		t.Error("the source has failed after 5 s")
	}
	if f.runBacklog(14*time.Second, peer, 1); f.linkMbit != 1000 {
		t.Errorf("the link rate is %v Mbit/s, expected the nominal 1000", f.linkMbit)
	}
}
