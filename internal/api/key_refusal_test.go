package api

import (
	"testing"
	"time"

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
		// expected holds the results at intervals of a minute.
		expected [3]bool
	}{
		{map[genesis.Participant]string{0: refusal, 1: refusal}, 0, [3]bool{true, true, true}},
		{map[genesis.Participant]string{0: refusal, 1: refusal}, 1, [3]bool{false, false, true}},
		{map[genesis.Participant]string{0: refusal, 1: timeout, 4: refusal}, 0, [3]bool{}},
	} {
		status := Status{NeighborCount: test.neighborCount}
		for participant, text := range test.errors {
			status.DialErrors = append(status.DialErrors, transport.DialFailure{Participant: participant, Error: text})
		}
		if new(keyRefusal).observeStatus(status, config, time.Unix(0, 0)) {
			t.Errorf("%+v: KeyRefused is true at once on a node that a vote has just added", test)
		}
		series := keyRefusal{startedAsMember: true}
		for minute, expected := range test.expected {
			if series.observeStatus(status, config, time.Unix(60*int64(minute), 0)) != expected {
				t.Errorf("%+v: KeyRefused is %t after %d minutes", test, !expected, minute)
			}
		}
		if status.Current = true; series.observeStatus(status, config, time.Unix(180, 0)) {
			t.Errorf("%+v: KeyRefused is true on a current node", test)
		}
	}
}
