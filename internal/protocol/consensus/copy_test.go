package consensus

import (
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// A node relays only admitted events, so a header that waits for a faulty creator's event spreads no further than one hop.
func TestHeaderAfterAForkProofWaitsForNoOtherCreator(t *testing.T) {
	const carrier, forker = 5, 6
	c := newCluster(t, 7, 7, nil)
	publisher, receiver := c.nodes[0], c.nodes[1]
	c.deliver(carrier, 0, c.signAs(carrier, dag.Draft{Creator: carrier, Body: dag.Body{Headers: []certificate.Header{c.newHeader(carrier, "")}}}))
	for _, isDeadline := range []bool{false, true} {
		c.deliver(carrier, 0, c.signAs(carrier, dag.Draft{Creator: forker, Deadline: isDeadline}))
	}
	publisher.Ready()
	c.RunFor(publisher.timing.TurnDelay(CarrierCount))
	publisher.Tick(c.Now())
	publisher.Ready()
	c.RunFor(publisher.timing.EventGap())
	c.submit(0, c.newHeader(0, ""))
	publisher.Ready()
	for index := range publisher.getOwnTip().GetHeight() {
		c.deliver(0, 1, publisher.graph.GetEvent(0, index+1))
	}
	if tip := receiver.graph.GetTip(0); tip == nil || !tip.View.AtLeast(lattice.Accept).Has(0) || !tip.View.AtLeast(lattice.Equivocation).Has(forker) {
		t.Errorf("the receiver has admitted %d of the publisher's %d events, expected the proof and the header", tip.GetHeight(), publisher.getOwnTip().GetHeight())
	}
}
