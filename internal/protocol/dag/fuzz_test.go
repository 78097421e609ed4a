package dag

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

// newFuzzNode returns a node with a fork, and an envelope with every kind of field that it can admit.
func newFuzzNode(t testing.TB) (testNode, []byte) {
	n := newTestNode(t)
	n.createChain(0, 2, 1)
	parents := []*Event{n.createChain(0, 2, 2)[1], n.createChain(2, 3, 1)[2]}
	change := certificate.Change{ConfigDigest: network.Config.Digest, Amendment: "[settings]\nban_rounds = 3\n"}
	change.Approvals = network.Certify(change.Message(network.Config.NetworkID))
	return n, n.sign(Draft{Creator: 1, SelfParent: n.create(Draft{Creator: 1}), Parents: parents, Witness: true, Body: Body{
		Headers:      []certificate.Header{newHeader(7, 2, 1)},
		Evidence:     []certificate.Evidence{*n.GetForkProof(0)},
		Endorsements: []Endorsement{{1, lattice.Bits{1 << 7}}}, Refusals: []Refusal{{7, []byte("norm")}},
		Change: &change, DecisionSignature: new(signing.Signature),
	}})
}

// FuzzEnvelope signs whatever parses, as a Byzantine creator would, so that the input reaches admission.
func FuzzEnvelope(f *testing.F) {
	_, envelope := newFuzzNode(f)
	f.Add(envelope)
	f.Add(envelope[:220])
	f.Fuzz(func(t *testing.T, envelope []byte) {
		n, _ := newFuzzNode(t)
		if c, err := n.parse(envelope); err == nil {
			signature := network.Keys[c.Creator].Sign(n.newClaim(c.ID, c.envelope).Message(network.Config.NetworkID))
			envelope = slices.Clone(envelope)
			copy(envelope[prefixSize+len(c.hints):], signature[:])
		}
		if receipt := n.receive(0, envelope); receipt.New+receipt.Duplicate+receipt.Invalid != 1 {
			t.Fatalf("receipt %+v does not count one envelope", receipt)
		}
		n.Tick(5*time.Second, 0)
		replica := newTestNode(t)
		for _, event := range n.GetEvents() {
			if _, err := replica.AddTrusted(n.GetEnvelope(event)); err != nil || len(n.GetParents(event)) > len(n.heights) {
				t.Fatalf("an admitted event cannot be restored: %v", err)
			}
		}
	})
}

func FuzzRequestAndReply(f *testing.F) {
	source, envelope := newFuzzNode(f)
	event, _ := source.AddTrusted(envelope)
	var requests requestBuilder
	for _, kind := range []byte{requestRange, requestBranch, requestHashes} {
		requests.add(Route{}, requestItem{kind, event.ID, 3})
	}
	request := requests.takeRequests()[0].Body
	reply, _, _ := source.Serve(request)
	f.Add(request)
	f.Add(reply)
	f.Fuzz(func(t *testing.T, data []byte) {
		if reply, _, _ := source.Serve(data); len(reply) > source.GetMaxReplyBytes() {
			t.Fatalf("reply has %d bytes, the limit is %d", len(reply), source.GetMaxReplyBytes())
		}
		receiver, _ := newFuzzNode(t)
		receiver.receive(0, event.envelope)
		receiver.AddReply(0, 0, data)
		if admitted := receiver.GetEvent(1, 2); admitted != nil && receiver.GetParents(admitted)[0].FirstBranch {
			t.Fatal("the event was admitted with a parent on the wrong branch")
		}
	})
}
