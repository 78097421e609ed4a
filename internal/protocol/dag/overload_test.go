package dag

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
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
func (f *floodFixture) createBranch(creator, length, nonce int, parents []*Event) (envelopes [][]byte, tip *Event) {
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

// runScans runs the receiver's scans for duration, each late by lateness, and returns the number of events that it fetches.
func (f *floodFixture) runScans(duration, lateness, stalledFor time.Duration) (fetchedCount int) {
	for end := f.now + duration; f.now < end && f.receiver.needsScans(); {
		at, _ := f.receiver.NextTick()
		f.now = at + lateness
		for _, request := range f.receiver.Tick(f.now, stalledFor) {
			reply, _, _ := f.source.Serve(request.Body)
			fetchedCount += f.receiver.AddReply(f.now, 0, reply).New
		}
	}
	return fetchedCount
}

func TestFloodersShareTheRateUntilAnIdleNodeStalls(t *testing.T) {
	const flooderCount, floodLength, duration = 32, 100, 10 * time.Second
	f := newFloodFixture(t)
	for creator := range flooderCount {
		envelopes, _ := f.createBranch(creator, floodLength, 0, nil)
		f.receiver.receive(0, envelopes...)
	}
	f.runScans(duration/2, 50*time.Millisecond, 0)
	f.runScans(duration/2, 50*time.Millisecond, time.Minute)
	expected := flooderCount*eventBurst + maxLeadingCreators*int(duration/timing.EventInterval)
	if count := len(f.receiver.Events()); count != expected {
		t.Errorf("%d events are admitted after %v, expected %d", count, f.now, expected)
	}
	f.runScans(timing.MaxHeadroom, 0, time.Minute)
	if height, expected := f.receiver.Heights()[0], eventBurst+uint32(f.now/timing.EventInterval); height != expected {
		t.Errorf("height is %d after a stall, expected %d", height, expected)
	}
}

func TestCarriersShareTheFetchBurstUntilAnIdleNodeStalls(t *testing.T) {
	const forkerCount, carrierCount, depth, duration = 16, 16, 12, 2 * time.Second
	f := newFloodFixture(t)
	for index := range 2 * forkerCount {
		envelopes, _ := f.createBranch(index/2, 1, 100+index, nil)
		f.receiver.receive(0, envelopes...)
	}
	for carrier := range carrierCount {
		tips := make([]*Event, forkerCount)
		for forker := range tips {
			_, tips[forker] = f.createBranch(forker, depth, carrier, nil)
		}
		envelopes, _ := f.createBranch(forkerCount+carrier, 1, 0, tips)
		f.receiver.receive(0, envelopes...)
	}
	const maxRequestCount = carrierCount*fetchBurst + sharedBurstCount*2*forkerCount + baseFetchRate*int(duration/time.Second)
	if count := f.runScans(duration, 500*time.Millisecond, time.Minute); count == 0 || count > maxRequestCount*maxBranchLength {
		t.Errorf("an overloaded node fetches %d events, expected 1 to %d", count, maxRequestCount*maxBranchLength)
	}
	if f.runScans(timing.MaxHeadroom, 0, time.Minute); f.receiver.Len() > 0 {
		t.Errorf("%d events are pending after a stall without overload", f.receiver.Len())
	}
}

func TestOverloadedNodeFollowsABombLater(t *testing.T) {
	const bombSize = 30
	for _, test := range []struct {
		lateness time.Duration
		maxCost  int
		expected bool
	}{{0, bombSize, true}, {time.Second / 10, bombSize, false}, {time.Second / 10, bombSize << overloadCostShift, true}} {
		f := newFloodFixture(t)
		bomb, tip := f.createBranch(0, bombSize, 1, nil)
		sibling, _ := f.createBranch(0, 1, 2, nil)
		carrier, _ := f.createBranch(1, 1, 0, []*Event{tip})
		f.receiver.receive(0, slices.Concat(bomb, carrier, sibling)...)
		f.receiver.Tick(0, time.Second)
		f.runScans(time.Second, test.lateness, time.Second)
		ancestry := NewAncestry(f.receiver.Graph)
		if ancestry.Add(f.receiver.Tip(1), bombSize-1) || ancestry.Add(f.receiver.Tip(1), test.maxCost) != test.expected {
			t.Errorf("%+v: the carrier is followed at another limit", test)
		}
	}
}
