package consensus

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/signing"
)

// signTicketEvent returns the envelope of creator 1's first event, which carries its ticket after editProof.
func (c *cluster) signTicketEvent(editProof func(*signing.VRFProof)) []byte {
	options := c.nodes[1].options
	ticket := options.NewTicket(options.Self, c.Keys[options.Self])
	editProof(&ticket.Proof)
	return c.nodes[1].graph.Sign(dag.Draft{Creator: 1, Body: dag.Body{Ticket: &ticket}}, c.Keys[options.Self])
}

// setUndecodableProof sets Gamma's y-coordinate to 2, which no point of the curve has.
func setUndecodableProof(proof *signing.VRFProof) { *proof = signing.VRFProof{2} }

func TestPeerEventWithUndecodableProofIsInvalid(t *testing.T) {
	c := newCluster(t, 5, 4, nil)
	receiver := c.nodes[0]
	if receipt := receiver.AddEvents(c.Now(), 1, [][]byte{c.signTicketEvent(setUndecodableProof)}); receipt != (dag.Receipt{Invalid: 1}) {
		t.Errorf("an undecodable proof gives %+v, expected 1 invalid event", receipt)
	}
	if receipt := receiver.AddEvents(c.Now(), 1, [][]byte{c.signTicketEvent(func(*signing.VRFProof) {})}); receipt.New != 1 {
		t.Errorf("a valid proof gives %+v, expected 1 new event", receipt)
	}
}

func TestRestoreRejectsUndecodableProof(t *testing.T) {
	c := newCluster(t, 5, 4, nil)
	record := append([]byte{recordEvent}, c.signTicketEvent(setUndecodableProof)...)
	if err := New(c.nodes[0].options).Restore([][]byte{record}); err == nil {
		t.Error("Restore accepts an event with an undecodable proof, expected an error")
	}
}
