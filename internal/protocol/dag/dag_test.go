package dag

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

var network = testnetwork.New(9, 7)

// testNode is a Graph and its Buffer. A test uses one as the source of events, and another as the receiver.
type testNode struct {
	*Graph
	*Buffer
	t testing.TB
}

func (testNode) OnHeader(certificate.Header)                  {}
func (testNode) OnEvidence(certificate.Evidence)              {}
func (testNode) OnFork(genesis.Creator, certificate.Evidence) {}
func (testNode) OnSigned(ID)                                  {}
func (testNode) OnEvent(*Event, *Body, []*Event, Frontier)    {}

func newTestNode(t testing.TB) testNode {
	context := certificate.RoundContext{Config: network.Config, Round: 2, Bans: certificate.Bans{8: {PunishedRound: 1, LastRound: 9}}}
	graph := NewGraph(Parameters{RoundContext: context, StripeCount: 1}, testNode{})
	return testNode{graph, NewBuffer(graph), t}
}

func (n testNode) sign(draft Draft) []byte { return n.Sign(draft, network.Keys[draft.Creator]) }

func (n testNode) create(draft Draft) *Event {
	n.t.Helper()
	event, err := n.AddTrusted(n.sign(draft))
	if err != nil {
		n.t.Fatal(err)
	}
	return event
}

// createChain returns a new branch of creator. Branches with different nonces differ.
func (n testNode) createChain(creator genesis.Creator, length int, nonce byte) []*Event {
	chain := []*Event{n.create(Draft{Creator: creator, Body: Body{DecisionSignature: &signing.Signature{nonce}}})}
	for len(chain) < length {
		chain = append(chain, n.create(Draft{Creator: creator, SelfParent: chain[len(chain)-1]}))
	}
	return chain
}

func (n testNode) receive(now time.Duration, envelopes ...[]byte) Receipt {
	return n.Add(now, []Batch{{Envelopes: envelopes}})[0]
}

func (n testNode) receiveEvents(now time.Duration, events ...*Event) {
	for _, event := range events {
		n.receive(now, event.envelope)
	}
}

// fetch lets source answer the node's requests from start to end, and returns their number.
func (n testNode) fetch(source testNode, start, end time.Duration, isStalled bool) (requestCount int) {
	for now := start; now < end; now += timing.Defaults.MinScanInterval {
		stalledFor := time.Duration(0)
		if isStalled {
			stalledFor = now - start
		}
		for _, request := range n.Tick(now, stalledFor) {
			requestCount++
			reply, _, err := source.Serve(request.Body)
			if receipt := n.AddReply(now, 0, reply); err != nil || len(reply) > 0 && receipt.Invalid > 0 {
				n.t.Fatalf("reply has %d invalid events, error %v", receipt.Invalid, err)
			}
		}
	}
	return requestCount
}

func newHeader(participant genesis.Participant, round uint64, payload byte) certificate.Header {
	header := certificate.Header{Participant: participant, Round: round, PayloadHash: signing.Hash{payload}}
	return header.Sign(network.Config.NetworkID, network.Keys[participant])
}

func TestParentListRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		writer := parentWriter{parentList: parentList{bitmap: make([]byte, 10)}}
		var expected []position
		for creator := range genesis.Creator(77) {
			if random.IntN(2) == 0 {
				expected = append(expected, position{int32(creator), 1 + random.Uint32N(1<<random.IntN(maxIncrementBits))})
				writer.add(creator, expected[len(expected)-1].sequence)
			}
		}
		if actual, err := writer.decode(nil, 77); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("decoded %v with error %v, expected %v", actual, err, expected)
		}
	}
}

func TestValidityRules(t *testing.T) {
	n := newTestNode(t)
	header := newHeader(7, 2, 1)
	slot7 := lattice.Bits{1 << 7}
	carrier := n.create(Draft{Creator: 0, Body: Body{Headers: []certificate.Header{header}, Refusals: []Refusal{{Participant: 7}}}})
	first, second := n.createChain(1, 1, 1), n.createChain(1, 2, 2)
	follower := n.create(Draft{Creator: 2, Parents: first})
	endorser := n.create(Draft{Creator: 4, Parents: []*Event{carrier}})
	for range MaxEndorsingEvents {
		endorser = n.create(Draft{Creator: 4, SelfParent: endorser, Body: Body{Endorsements: []Endorsement{{1, slot7}}}})
	}
	longChain := n.createChain(5, GetMaxOrdinaryEvents(network.Config), 1)
	for expected, draft := range map[string]Draft{
		"changes branch":          {Creator: 2, SelfParent: follower, Parents: second[1:]},
		"own creator":             {Creator: 1, Parents: first},
		"sees no quorum":          {Creator: 3, SelfParent: n.create(Draft{Creator: 3, Witness: true}), Witness: true},
		"adds nothing":            {Creator: 0, SelfParent: carrier, Body: Body{Headers: []certificate.Header{header}}},
		"is for round 1":          {Creator: 6, Body: Body{Headers: []certificate.Header{newHeader(7, 1, 1)}}},
		"8 is banned":             {Creator: 6, Body: Body{Headers: []certificate.Header{newHeader(8, 2, 1)}}},
		"repeated in the body":    {Creator: 6, Body: Body{Headers: []certificate.Header{header, newHeader(7, 2, 2)}}},
		"does not count":          {Creator: 6, Body: Body{Evidence: []certificate.Evidence{certificate.NewHeaderEvidence(newHeader(7, 3, 1), newHeader(7, 3, 2))}}},
		"does not see":            {Creator: 6, Body: Body{Endorsements: []Endorsement{{1, slot7}}}},
		"out of range":            {Creator: 0, SelfParent: carrier, Body: Body{Endorsements: []Endorsement{{2, slot7}}}},
		"participant 7 is repeat": {Creator: 0, SelfParent: carrier, Body: Body{Refusals: []Refusal{{Participant: 7}}}},
		"reason has 33 bytes":     {Creator: 6, Parents: []*Event{carrier}, Body: Body{Refusals: []Refusal{{7, make([]byte, 33)}}}},
		"events with endorsement": {Creator: 4, SelfParent: endorser, Body: Body{Endorsements: []Endorsement{{1, slot7}}}},
		"that are not witnesses":  {Creator: 5, SelfParent: longChain[len(longChain)-1]},
		"second decision":         {Creator: 1, SelfParent: first[0], Body: Body{DecisionSignature: new(signing.Signature)}},
	} {
		if _, err := n.AddTrusted(n.sign(draft)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func TestForgedCopyDoesNotHideTheRealEvent(t *testing.T) {
	event := newTestNode(t).create(Draft{Creator: 0})
	forged := slices.Clone(event.envelope)
	forged[prefixSize] ^= 1
	for _, batches := range [][][][]byte{{{forged}, {event.envelope}}, {{forged, event.envelope}}} {
		receiver, invalidCount := newTestNode(t), 0
		for _, batch := range batches {
			invalidCount += receiver.receive(0, batch...).Invalid
		}
		if invalidCount != 1 || receiver.Find(event.ID) == nil || receiver.IsForker(0) {
			t.Errorf("%d envelopes are invalid, expected 1 and the real event admitted", invalidCount)
		}
	}
}

// Validity must not depend on whether a validly signed copy is already known.
func TestForgedBodyIsInvalidAlthoughItsContentIsKnown(t *testing.T) {
	n := newTestNode(t)
	first, second := newHeader(7, 2, 1), newHeader(7, 2, 2)
	change := certificate.Change{ConfigDigest: network.Config.Digest, Amendment: "[settings]\nban_rounds = 3\n"}
	change.Approvals = network.Certify(change.Message(network.Config.NetworkID))
	if n.AddHeader(first) != nil || n.AddEvidence(certificate.NewHeaderEvidence(first, second)) != nil || n.AddChange(change) != nil {
		t.Fatal("a valid input was refused")
	}
	first.Signature[0] ^= 1
	change.Approvals.Signatures[0].Signature[0] ^= 1
	for _, body := range []Body{{Headers: []certificate.Header{first}}, {Evidence: []certificate.Evidence{certificate.NewHeaderEvidence(first, second)}}, {Change: &change}} {
		if receipt := n.receive(0, n.sign(Draft{Body: body})); receipt.Invalid != 1 {
			t.Errorf("receipt is %+v for body %+v, expected an invalid event", receipt, body)
		}
	}
}

func TestSecondCopyOfAChangeIsVerifiedLikeTheFirst(t *testing.T) {
	n, random := newTestNode(t), rand.New(rand.NewPCG(1, 1))
	change := certificate.Change{ConfigDigest: network.Config.Digest, Amendment: "[settings]\nban_rounds = 3\n"}
	message := change.Message(network.Config.NetworkID)
	if change.Approvals = network.Certify(message); n.AddChange(change) != nil {
		t.Fatal("a valid change was refused")
	}
	for range 200 {
		// Participant 7 is a light node.
		signers := append(random.Perm(8)[:3+random.IntN(3)], random.IntN(8))
		change.Approvals.Signatures = nil
		for _, signer := range signers {
			signature := certificate.Signature{Signer: genesis.Participant(signer), Signature: network.Keys[signer].Sign(message)}
			change.Approvals.Signatures = append(change.Approvals.Signatures, signature)
		}
		if actual, expected := n.verifyChange(change), change.Verify(network.Config); (actual == nil) != (expected == nil) {
			t.Fatalf("signers %v have the error %v, expected %v", signers, actual, expected)
		}
	}
}

func TestParentsThatDoNotExistExpire(t *testing.T) {
	source, receiver := newTestNode(t), newTestNode(t)
	receiver.receiveEvents(0, source.createChain(1, 1, 1)[0])
	receiver.receiveEvents(0, source.create(Draft{Creator: 2, Parents: source.createChain(0, 3, 1)[2:]}))
	receiver.receive(0, source.GetEnvelope(source.create(Draft{Creator: 3, Parents: source.createChain(1, 1, 2)})))
	end := timing.Defaults.PendingTimeout + timing.Defaults.IdleTimeout + time.Second
	if count := receiver.fetch(newTestNode(t), 0, end, true); count == 0 || count > 20 {
		t.Errorf("the receiver sent %d requests, expected 1 to 20", count)
	}
	if _, hasTick := receiver.GetNextTick(); hasTick || receiver.Len()+len(receiver.missing)+len(receiver.positionWaiters)+len(receiver.byPosition)+len(receiver.order) > 0 || slices.Max(receiver.pendingBytes) > 0 {
		t.Errorf("%d events and %d requests remain", receiver.Len(), len(receiver.missing))
	}
}

func TestForkIsResolvedWithoutHintsOrWithFalseOnes(t *testing.T) {
	source := newTestNode(t)
	first, second := source.createChain(0, 2, 1), source.createChain(0, 2, 2)
	child := source.create(Draft{Creator: 1, Parents: second[1:]})
	falseHint := slices.Clone(source.GetEnvelope(child))
	falseHint[prefixSize+2] ^= 1
	for _, envelope := range [][]byte{source.GetEnvelope(child), child.envelope, falseHint} {
		receiver := newTestNode(t)
		receiver.receiveEvents(0, first...)
		receiver.receive(0, envelope)
		receiver.fetch(source, 0, time.Second, false)
		if receiver.Find(child.ID) == nil || receiver.GetTip(0).ID != first[1].ID || receiver.GetForkProof(0).Verify(network.Config) != nil {
			t.Errorf("the child is not admitted, or the first branch changed: %d events pending", receiver.Len())
		}
	}
}

// Hints are not signed, so any relay can add one. The correct copy then counts as a duplicate.
func TestFalseHintWithoutAForkCostsNoFetch(t *testing.T) {
	source, receiver := newTestNode(t), newTestNode(t)
	parents := source.createChain(0, 1, 1)
	child := source.create(Draft{Creator: 1, Parents: parents})
	envelope := slices.Concat(child.envelope[:positionSize], []byte{0, 1}, make([]byte, hintSize), child.envelope[prefixSize:])
	receiver.receiveEvents(0, parents...)
	if receiver.receive(0, envelope); receiver.Find(child.ID) == nil {
		t.Errorf("the child is not admitted: %d events pending", receiver.Len())
	}
}

// A pending event with parents that never come must not block the event of that sequence on which others build.
func TestDecoyDoesNotBlockItsSequence(t *testing.T) {
	source, attacker, receiver := newTestNode(t), newTestNode(t), newTestNode(t)
	child := source.create(Draft{Creator: 2, Parents: source.createChain(0, 1, 1)})
	receiver.receiveEvents(0, attacker.create(Draft{Creator: 0, Parents: attacker.createChain(1, 1, 1)}), child)
	if receiver.fetch(source, 0, 5*time.Second, false); receiver.Find(child.ID) == nil || !receiver.IsForker(0) {
		t.Error("the child is not admitted")
	}
}

func TestForkerEventsAreKeptOnlyOnRequest(t *testing.T) {
	source, receiver := newTestNode(t), newTestNode(t)
	for nonce := range byte(50) {
		receiver.receiveEvents(0, source.createChain(0, 5, nonce)...)
	}
	if count := len(receiver.GetEvents()); count != 5 || receiver.Len() > 0 {
		t.Errorf("%d events are admitted and %d pending, expected only the first branch", count, receiver.Len())
	}
}

func TestSecondBranchesAreFetchedAtARate(t *testing.T) {
	source, receiver := newTestNode(t), newTestNode(t)
	receiver.receiveEvents(0, source.createChain(0, 1, 1)...)
	bomb := source.createChain(0, 700, 2)
	carrier := source.create(Draft{Creator: 1, Parents: bomb[len(bomb)-1:]})
	receiver.receiveEvents(0, bomb[0])
	receiver.receive(0, source.GetEnvelope(carrier))
	if count := receiver.fetch(source, 0, 10*time.Second, false); count > fetchBurst+2+10*baseFetchRate || receiver.Find(carrier.ID) != nil {
		t.Fatalf("the receiver sent %d requests in 10 s, expected at most %d", count, fetchBurst+2+10*baseFetchRate)
	}
	if receiver.fetch(source, 10*time.Second, 15*time.Second, true); receiver.Find(carrier.ID) == nil {
		t.Errorf("a stalled receiver has not admitted the carrier: %d events pending", receiver.Len())
	}
}

func TestSecondBranchCannotBePushed(t *testing.T) {
	source, receiver := newTestNode(t), newTestNode(t)
	first, bomb := source.createChain(0, 1, 1), source.createChain(0, 100, 2)
	receiver.receiveEvents(0, first[0], bomb[0])
	receiver.receive(0, source.GetEnvelope(source.create(Draft{Creator: 1, Parents: bomb[len(bomb)-1:]})))
	slices.Reverse(bomb)
	if receiver.receiveEvents(0, bomb...); len(receiver.GetEvents())+receiver.Len() != 2 {
		t.Errorf("%d events are admitted and %d pending, expected the first branch and the carrier", len(receiver.GetEvents()), receiver.Len())
	}
}

func TestLateNodeCatchesUpWithBusyCreators(t *testing.T) {
	source, receiver := newTestNode(t), newTestNode(t)
	for creator := range genesis.Creator(network.Config.FaultBound() + 1) {
		receiver.receiveEvents(0, source.createChain(creator, 300, 1)...)
	}
	if count := len(receiver.GetEvents()); count != len(source.GetEvents()) {
		t.Errorf("%d events are admitted, expected %d", count, len(source.GetEvents()))
	}
}
