package aggregation

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// The lifetimes of the first three groups of ExtraCallCount calls are 1, 2 and 4 times MinBlobTimeout.
func TestUnansweredExtraCallsAreBounded(t *testing.T) {
	c := newCluster(t, 40, 40, 4)
	n := c.nodes[0]
	for _, other := range c.nodes[1:] {
		other.isSilent = true
		n.disconnect(other)
	}
	n.input(0, func() { n.Retrieve(c.Now(), Blob{Kind: BlobCheckpoint, Round: 1}) })
	c.RunFor(7*timing.Defaults.RequestTimeout - time.Millisecond)
	if callCount := len(n.fetches); callCount <= timing.Defaults.ExtraCallCount || callCount > 3*timing.Defaults.ExtraCallCount {
		t.Errorf("the node made %d calls, expected more than %d and at most %d", callCount, timing.Defaults.ExtraCallCount, 3*timing.Defaults.ExtraCallCount)
	}
}

// A light node downloads the whole aggregate, from the peers that refuse its retrieval.
func TestRefusedRetrievalDoesNotDelayALightNode(t *testing.T) {
	measureRoundTime := func(hasRetrieval bool) time.Duration {
		c := newCluster(t, 5, 4, 4)
		light := c.nodes[4]
		c.runRound()
		if hasRetrieval {
			light.input(0, func() { light.Retrieve(c.Now(), Blob{Kind: BlobCheckpoint, Round: 1}) })
		}
		c.RunFor(timing.Defaults.CallTimeout / 2)
		start := c.Now()
		c.runRound()
		c.requireFinalized(2)
		return light.finalizedAt - start
	}
	if elapsed, baseline := measureRoundTime(true), measureRoundTime(false); elapsed > baseline {
		t.Errorf("the round took %v, and %v without the retrieval", elapsed, baseline)
	}
}

// See journal/bugs/bug-retrieval-misses-only-holder.md.
func TestRetrievalFindsTheOnlyHolderInALargeRoster(t *testing.T) {
	checkpoint := Blob{Kind: BlobCheckpoint, Round: 1}
	for holder := 1; holder < 100; holder += 10 {
		c := newCluster(t, 100, 100, 4)
		n := c.nodes[0]
		for _, other := range c.nodes[13:] {
			n.disconnect(other)
		}
		c.nodes[holder].stored[checkpoint] = true
		n.input(0, func() { n.Retrieve(c.Now(), checkpoint) })
		c.RunFor(time.Minute)
		if n.retrievals[0].Blobs == nil {
			t.Errorf("the node did not find the checkpoint at node %d", holder)
		}
	}
}

// A third of the nodes never answer.
func TestRetrievalAsksEveryNodeDespiteSilentOnes(t *testing.T) {
	checkpoint := Blob{Kind: BlobCheckpoint, Round: 1}
	for _, holder := range []int{0, 20, 50, 80, 110} { // 0 stands for no holder.
		c := newCluster(t, 180, 180, 4)
		n := c.nodes[0]
		for _, other := range c.nodes[13:] {
			n.disconnect(other)
			other.isSilent = other.id > 120
		}
		c.nodes[holder].stored[checkpoint] = true
		n.input(0, func() { n.Retrieve(c.Now(), checkpoint) })
		c.RunFor(30 * time.Second)
		if len(n.retrievals) != 1 || (n.retrievals[0].Blobs != nil) != (holder != 0) {
			t.Errorf("holder %d: retrievals are %v, expected one, with blobs unless holder is 0", holder, n.retrievals)
		}
	}
}

func TestRetrievalOfAnAggregateThatNoPeerHoldsFails(t *testing.T) {
	for _, stripeCount := range []int{1, 4} {
		c := newCluster(t, 7, 7, stripeCount)
		n := c.nodes[0]
		n.input(0, func() { n.Retrieve(c.Now(), Blob{Kind: BlobManifest, Round: 1}) })
		c.RunFor(time.Minute)
		if len(n.retrievals) != 1 || n.retrievals[0].Blobs != nil {
			t.Errorf("%d stripes: retrievals are %v, expected one without blobs", stripeCount, n.retrievals)
		}
	}
}

// The downlink still carries pieces for 500 ms after the cut, so no chunk arrives within the hedge delay.
func TestNoRequestIsRepeatedWhileMostSourcesOweAChunk(t *testing.T) {
	const stripeCount = 8
	c := newCluster(t, 14, 13, stripeCount)
	light := c.nodes[13]
	light.downlinkFreeAt = 500 * time.Millisecond
	c.runRound()
	if c.requireFinalized(1); len(light.fetches) != stripeCount*partChunks {
		t.Errorf("the node has made %d calls, expected %d", len(light.fetches), stripeCount*partChunks)
	}
}

func TestSmallPartsAreSpreadOverTheAnnouncers(t *testing.T) {
	const partCount = 30
	c := newCluster(t, 14, 13, partCount)
	light := c.nodes[13]
	c.config.Settings.LinkMbit, c.partBytes = 10, 2500
	light.start(new(c.getModel(0)))
	light.connect(c.nodes[0])
	c.nodes[0].isSilent = true
	light.input(0, func() { requireError(t, light.Receive(c.Now(), 0, encodeFalseAnnouncement(1, partCount, 0)), "") })
	if c.RunFor(100 * time.Millisecond); len(light.fetches) != minInitialChunks {
		t.Errorf("the first announcer has %d requests, expected %d", len(light.fetches), minInitialChunks)
	}
}

// A chunk takes 21 ms at 100 Mbit/s, so 15 exceed MaxRoundTrip.
func TestRequestsDoNotQueueAheadOfTheVote(t *testing.T) {
	c := newCluster(t, 13, 13, 8)
	c.config.Settings.LinkMbit, c.partChunkCount = 100, 8
	n := c.nodes[0]
	n.downlinkFreeAt = time.Minute
	c.cutRound(c.newTable(13), 0)
	if c.RunFor(900 * time.Millisecond); len(n.fetches) != 15 {
		t.Errorf("the node has made %d calls, expected 15", len(n.fetches))
	}
}
