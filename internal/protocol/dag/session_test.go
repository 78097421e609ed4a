package dag

import (
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

func newRegistration(participant genesis.Participant, round uint64, generation uint32) certificate.Registration {
	registration := certificate.Registration{Participant: participant, Round: round, Generation: generation, Session: 1}
	return registration.Sign(network.Config.NetworkID, network.Keys[participant])
}

func TestOnlyASessionReplacesAnAbsenceInAnOrdinaryEvent(t *testing.T) {
	for _, session := range []certificate.Session{0, 1} {
		source, receiver := newTestNode(t), newTestNode(t)
		absence := certificate.NewAbsence(7, 2).Sign(network.Config.NetworkID, network.Keys[7])
		next := certificate.Registration{Participant: 7, Round: 2, Generation: 2, Session: session}.Sign(network.Config.NetworkID, network.Keys[7])
		carrier := source.create(Draft{Body: Body{Registrations: []certificate.Registration{absence}}})
		receiver.receiveEvents(0, carrier)
		receiver.receive(0, source.sign(Draft{SelfParent: carrier, Body: Body{Registrations: []certificate.Registration{next}}}))
		if count, expected := len(receiver.GetEvents()), 1+int(session); count != expected {
			t.Errorf("session %d: the receiver has %d events, expected %d", session, count, expected)
		}
	}
}

func TestValidityOfRegistrations(t *testing.T) {
	source, forged, stranger := newTestNode(t), newRegistration(7, 2, 2), newRegistration(7, 2, 2)
	forged.Signature[0]++
	stranger.Participant = 9
	carrier := source.create(Draft{Body: Body{Registrations: []certificate.Registration{newRegistration(7, 2, 2)}}})
	for name, test := range map[string]struct {
		draft         Draft
		registrations []certificate.Registration
		isValid       bool
	}{
		"banned lab":                  {Draft{}, []certificate.Registration{newRegistration(8, 2, 1)}, true},
		"greater in a deadline event": {Draft{Deadline: true}, []certificate.Registration{newRegistration(7, 2, 3)}, true},
		"greater in a cut":            {Draft{Witness: true}, []certificate.Registration{newRegistration(7, 2, 3)}, true},
		"greater in another event":    {Draft{}, []certificate.Registration{newRegistration(7, 2, 3)}, false},
		"equal in a cut":              {Draft{Witness: true}, []certificate.Registration{newRegistration(7, 2, 2)}, false},
		"replay of an earlier round":  {Draft{}, []certificate.Registration{newRegistration(6, 1, 1)}, false},
		"two of one lab":              {Draft{}, []certificate.Registration{newRegistration(6, 2, 1), newRegistration(6, 2, 2)}, false},
		"no member":                   {Draft{}, []certificate.Registration{stranger}, false},
		"forged copy of a known one":  {Draft{Creator: 1}, []certificate.Registration{forged}, false},
	} {
		if test.draft.Registrations = test.registrations; test.draft.Creator == carrier.Creator {
			test.draft.SelfParent = carrier
		}
		receiver := newTestNode(t)
		receiver.receiveEvents(0, carrier)
		if receiver.receive(0, source.sign(test.draft)); (len(receiver.GetEvents()) == 2) != test.isValid {
			t.Errorf("%s: the receiver has %d events, and isValid is %t", name, len(receiver.GetEvents()), test.isValid)
		}
	}
}
