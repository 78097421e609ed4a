package dag

import (
	"bytes"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

const bannedLab = 8

func newWideGraph() *Graph {
	bans := certificate.Bans{bannedLab: {PunishedRound: 1, LastRound: 9}}
	context := certificate.RoundContext{Config: testnetwork.New(600, 4).Config, Round: 2, Bans: bans}
	return NewGraph(Parameters{RoundContext: context, StripeCount: 64}, testNode{})
}

func TestParticipantsTakeTheShortestForm(t *testing.T) {
	g := newWideGraph()
	few, odd := g.Space.NewBits(), g.Space.NewBits()
	for _, participant := range []int{0, 255, 599} {
		few.Add(lattice.Slot(participant))
	}
	for index := range 300 {
		odd.Add(lattice.Slot(2*index + 1))
	}
	for _, test := range []struct {
		body     Body
		expected []byte
	}{
		{Body{Approvals: few}, []byte{0x47, 4, 1, 255, 0, 89}},
		{Body{Approvals: g.eligible.Without(few)}, []byte{0x87, 4, 1, 255, 0, 89}},
		{Body{Approvals: g.eligible}, []byte{0x87, 0}},
		{Body{Approvals: odd}, append([]byte{0x07}, bytes.Repeat([]byte{0xaa}, 75)...)},
	} {
		data := g.appendBody(nil, test.body)
		if body, err := g.decodeBody(data); !bytes.Equal(data, test.expected) || err != nil || !slices.Equal(body.Approvals, test.body.Approvals) {
			t.Errorf("encoding is %x, expected %x; it decodes to %x with error %v", data, test.expected, body.Approvals, err)
		}
	}
	for name, data := range map[string][]byte{
		"banned participant": {0x47, 1, bannedLab + 1}, "beyond the roster": {0x87, 3, 0, 0, 91}, "truncated list": {0x47, 2, 1},
		"unknown form": {0xc7, 0}, "form of a signature": append([]byte{0x46}, make([]byte, 64)...),
	} {
		if _, err := g.decodeBody(data); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzParticipants(f *testing.F) {
	g := newWideGraph()
	f.Add([]byte{0x47, 4, 1, 255, 0, 89})
	f.Add([]byte{0x83, 0, 0, 0, 0, 0, 0, 0, 1, 1, 3, 0x87, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		body, err := g.decodeBody(data)
		if err != nil {
			return
		}
		decoded, err := g.decodeBody(g.appendBody(nil, body))
		isEqual := func(first, second Endorsement) bool {
			return first.Stripes == second.Stripes && slices.Equal(first.Participants, second.Participants)
		}
		if err != nil || !slices.Equal(decoded.Approvals, body.Approvals) || !slices.EqualFunc(decoded.Endorsements, body.Endorsements, isEqual) {
			t.Fatalf("%+v decodes to %+v with error %v", body, decoded, err)
		}
	})
}
