package dag

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// floodFixture is a source of events and a receiver, among 100 full nodes.
type floodFixture struct {
	testnetwork.Network
	t        *testing.T
	source   *Graph
	receiver testNode
	now      time.Duration
}

func newFloodFixture(t *testing.T) *floodFixture {
	network := testnetwork.New(100, 100)
	parameters := Parameters{RoundContext: certificate.RoundContext{Config: network.Config, Round: 2}, StripeCount: 1}
	graph := NewGraph(parameters, testNode{})
	return &floodFixture{Network: network, t: t, source: NewGraph(parameters, testNode{}), receiver: testNode{graph, NewBuffer(graph), t}}
}

// createBranch returns the envelopes and the tip of a new branch, of which the first event has parents.
func (f *floodFixture) createBranch(creator genesis.Creator, length, nonce int, parents []*Event) (envelopes [][]byte, tip *Event) {
	draft := Draft{Creator: creator, Parents: parents, Body: Body{DecisionSignature: &signing.Signature{byte(nonce)}}}
	for range length {
		envelope := f.source.Sign(draft, f.Keys[creator])
		event, err := f.source.AddTrusted(envelope)
		if err != nil {
			f.t.Fatal(err)
		}
		envelopes, draft = append(envelopes, envelope), Draft{Creator: creator, SelfParent: event}
	}
	return envelopes, draft.SelfParent
}

// runScans runs the receiver's scans for duration, and returns the number of events that it fetches.
func (f *floodFixture) runScans(duration, stalledFor time.Duration) (fetchedCount int) {
	for end := f.now + duration; f.now < end && f.receiver.Len() > 0; {
		at, _ := f.receiver.GetNextTick()
		f.now = max(f.now, at)
		for _, request := range f.receiver.Tick(f.now, stalledFor) {
			reply, _, _ := f.source.Serve(request.Body)
			fetchedCount += f.receiver.AddReply(f.now, 0, reply).New
		}
	}
	return fetchedCount
}

// sendFlood gives the receiver a chain of each of the first flooderCount creators, and returns the tips.
func (f *floodFixture) sendFlood(flooderCount, length int) (tips []*Event) {
	for creator := range genesis.Creator(flooderCount) {
		envelopes, tip := f.createBranch(creator, length, 0, nil)
		f.receiver.receive(f.now, envelopes...)
		tips = append(tips, tip)
	}
	return tips
}

// With 100 full nodes, 8 creators may emit 69 events per second.
func TestFloodersShareOneRateUntilTheNodeStalls(t *testing.T) {
	f := newFloodFixture(t)
	// The time before a flood adds nothing to its burst.
	f.now = 2 * time.Minute
	f.sendFlood(32, 100)
	if count := len(f.receiver.GetEvents()); count != 32*32 {
		t.Errorf("%d events are admitted at once, expected %d", count, 32*32)
	}
	if f.runScans(10*time.Second, 0); len(f.receiver.GetEvents()) != 32*(32+21) || f.receiver.GetHeldHeight(0) != 100 {
		t.Errorf("%d events are admitted after 10 s, expected %d", len(f.receiver.GetEvents()), 32*(32+21))
	}
	if f.runScans(time.Second, 3*time.Second); f.receiver.Len() > 0 {
		t.Errorf("%d events are pending after a stall", f.receiver.Len())
	}
}

func TestCitedEventsAreChargedToTheCitingCreator(t *testing.T) {
	f := newFloodFixture(t)
	tips := f.sendFlood(1, 100)
	// Each citation pays for 16 events, and the fifth completes the 68 that the flooder cannot afford.
	for index, expected := range []uint32{48, 64, 80, 96, 100} {
		envelopes, _ := f.createBranch(genesis.Creator(1+index), 1, 0, tips)
		if f.receiver.receive(0, envelopes...); f.receiver.GetHeights()[0] != expected {
			t.Fatalf("the height is %d after citation %d, expected %d", f.receiver.GetHeights()[0], index, expected)
		}
	}
	if f.receiver.Len() > 0 {
		t.Errorf("%d events are pending", f.receiver.Len())
	}
}

func TestCitingCreatorIsChargedAtItsRate(t *testing.T) {
	f := newFloodFixture(t)
	envelopes, _ := f.createBranch(40, 1, 0, f.sendFlood(32, 100)[:1])
	f.receiver.receive(0, envelopes...)
	// In 10 s a flooder earns 21 tokens, and a creator that does not lead 6.
	if f.runScans(10*time.Second, 0); f.receiver.GetHeights()[0] != 32+16+21+6 {
		t.Errorf("the height is %d, expected %d", f.receiver.GetHeights()[0], 32+16+21+6)
	}
}

func TestBlockedEventRegistersItsHeaderAtOnce(t *testing.T) {
	f := newFloodFixture(t)
	header := certificate.Header{Participant: 5, Round: 2}.Sign(f.Config.NetworkID, f.Keys[5])
	draft := Draft{Creator: 5, Parents: f.sendFlood(1, 100), Body: Body{Headers: []certificate.Header{header}}}
	if f.receiver.receive(0, f.source.Sign(draft, f.Keys[5])); f.receiver.GetHeights()[5] > 0 || len(f.receiver.GetHeaders(5)) != 1 {
		t.Errorf("the carrier's height is %d and its headers are %v, expected 0 and one", f.receiver.GetHeights()[5], f.receiver.GetHeaders(5))
	}
}

func TestReducedParentsAvoidALeadingCreator(t *testing.T) {
	f := newFloodFixture(t)
	header := certificate.Header{Participant: 5, Round: 2}.Sign(f.Config.NetworkID, f.Keys[5])
	envelope := f.source.Sign(Draft{Creator: 5, Body: Body{Headers: []certificate.Header{header}}}, f.Keys[5])
	carrier, _ := f.source.AddTrusted(envelope)
	flood, _ := f.createBranch(0, 20, 0, []*Event{carrier})
	f.receiver.receive(0, append([][]byte{envelope}, flood...)...)
	if parents := f.receiver.ReduceParents(nil, []*Event{f.receiver.GetTip(0), f.receiver.GetTip(5)}); len(parents) != 1 || parents[0].Creator != 5 {
		t.Errorf("the parents are %v, expected only the header's carrier", parents)
	}
}

// sendCarriers gives the receiver fork proofs against 16 creators, and the events of carriers that each cite
// another branch of every forker.
func (f *floodFixture) sendCarriers(carrierCount, depth int) {
	const forkerCount = 16
	for index := range 2 * forkerCount {
		envelopes, _ := f.createBranch(genesis.Creator(index/2), 1, 100+index, nil)
		f.receiver.receive(0, envelopes...)
	}
	for carrier := range carrierCount {
		tips := make([]*Event, forkerCount)
		for forker := range tips {
			_, tips[forker] = f.createBranch(genesis.Creator(forker), depth, carrier, nil)
		}
		envelopes, _ := f.createBranch(genesis.Creator(forkerCount+carrier), 1, 0, tips)
		f.receiver.receive(0, envelopes...)
	}
}

func TestCarriersShareTheFetchBurstUntilTheNodeStalls(t *testing.T) {
	f := newFloodFixture(t)
	f.sendCarriers(16, 12)
	// The bursts of 16 carriers, two shared bursts and 2 s of the rate, with 4 events per request.
	const maxEventCount = (16*8 + 2*32 + 2*8) * 4
	if count := f.runScans(2*time.Second, 0); count == 0 || count > maxEventCount {
		t.Errorf("the node fetches %d events, expected 1 to %d", count, maxEventCount)
	}
	if f.runScans(time.Second, timing.Defaults.MaxStall()); f.receiver.Len() > 0 {
		t.Errorf("%d events are pending after a stall", f.receiver.Len())
	}
}

func TestHonestEventThatCitesEveryForkerIsFetchedWithoutAStall(t *testing.T) {
	f := newFloodFixture(t)
	f.sendCarriers(1, 4)
	if f.runScans(200*time.Millisecond, 0); f.receiver.Len() > 0 {
		t.Errorf("%d events are pending after 200 ms", f.receiver.Len())
	}
}

// With 100 full nodes, one creator may emit 8.6 events per second.
func TestFloodingCreatorsShareTheRateOfOneCreator(t *testing.T) {
	const flooderCount, chainLength, burstCount = 16, 160, 16 * 32
	f := newFloodFixture(t)
	f.sendFlood(flooderCount, chainLength)
	if f.runScans(10*time.Second, 0); len(f.receiver.GetEvents()) > burstCount+86 {
		t.Errorf("%d events are admitted after 10 s, expected at most %d", len(f.receiver.GetEvents()), burstCount+86)
	}
	if f.runScans(time.Second, 8*time.Second); len(f.receiver.GetEvents()) > burstCount+121 {
		t.Errorf("%d events are admitted after a stall of 8 s, expected at most %d", len(f.receiver.GetEvents()), burstCount+121)
	}
	if f.runScans(time.Second, 36*time.Second); f.receiver.Len() > 0 {
		t.Errorf("%d events are pending after a stall of 36 s", f.receiver.Len())
	}
}

func TestShortStallAdmitsAFloodThatAnotherCreatorCites(t *testing.T) {
	f := newFloodFixture(t)
	envelopes, _ := f.createBranch(40, 1, 0, f.sendFlood(4, 300)[:1])
	f.receiver.receive(0, envelopes...)
	if f.runScans(time.Second, timing.Defaults.MaxStall()); f.receiver.GetHeights()[40] != 1 || f.receiver.GetHeights()[1] > 40 {
		t.Errorf("the heights are %v, expected the citing event and at most 40 events of an uncited creator", f.receiver.GetHeights()[:41])
	}
}

func TestFloodingCreatorAdvancesWithTheCommonHeight(t *testing.T) {
	for commonHeight, isExpected := range map[int]bool{4: true, 12: false} {
		f := newFloodFixture(t)
		envelopes, _ := f.createBranch(99, floodEventCount+12, 0, nil)
		f.receiver.receive(0, envelopes...)
		f.sendFlood(f.Config.FaultBound(), commonHeight)
		if height := int(f.receiver.GetHeights()[99]); height < 31+commonHeight || f.receiver.isFlooding(99) != isExpected {
			t.Errorf("the height is %d and isFlooding %v, expected at least %d and %v", height, f.receiver.isFlooding(99), 31+commonHeight, isExpected)
		}
	}
}

func TestEventsBeyondPendingBytesAreNeitherVerifiedNorRequested(t *testing.T) {
	f := newFloodFixture(t)
	cache, backlog := NewSignatureCache(), NewBacklog(f.receiver.Graph)
	f.receiver.SignatureCache = cache
	chain, _ := f.createBranch(0, 600, 0, nil)
	for range 8 {
		f.receiver.receive(f.now, chain[f.receiver.GetHeldHeight(0):]...)
		f.runScans(timing.Defaults.ScanInterval, 0)
	}
	if heldCount := int(f.receiver.GetHeldHeight(0)); cache.Work.SignatureCount != heldCount {
		t.Errorf("%d signatures are verified for %d held events", cache.Work.SignatureCount, heldCount)
	}
	if backlog.HasCapacity(0) {
		t.Errorf("HasCapacity is true with %d pending events", f.receiver.Len())
	}
}
