package api

import (
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/transport"
)

func TestKeyIsRefusedOnlyByMoreThanFaultBound(t *testing.T) {
	config := testnetwork.New(6, 4, func(*genesis.File) {}).Config
	const refusal, timeout = "remote error: tls: bad certificate", "i/o timeout"
	for _, test := range []struct {
		errors        map[genesis.Participant]string
		neighborCount int
		expected      bool
	}{
		{map[genesis.Participant]string{0: refusal, 1: refusal}, 0, true},
		{map[genesis.Participant]string{0: refusal, 1: refusal}, 1, false},
		{map[genesis.Participant]string{0: refusal, 1: timeout, 4: refusal}, 0, false},
	} {
		status := Status{NeighborCount: test.neighborCount}
		for participant, text := range test.errors {
			status.DialErrors = append(status.DialErrors, transport.DialFailure{Participant: participant, Error: text})
		}
		if isKeyRefused(status, config) != test.expected {
			t.Errorf("%+v: isKeyRefused is %t", test, !test.expected)
		}
	}
}
