package signer

import (
	"math/rand/v2"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// requireOneOfOriginalAndCopyStops copies the directory of a process roundCount rounds after its start.
func requireOneOfOriginalAndCopyStops(t *testing.T, roundCount int) {
	for seed := range uint64(16) {
		c := newCluster(t, 4, 4, useVersionWithoutSessions)
		c.random = rand.New(rand.NewPCG(seed, 0))
		original := c.startProcess(c.newFirstRecord())
		for range roundCount {
			c.advanceRound(original)
		}
		replacement := c.startProcess(original.encodeAndDecode(original.disk))
		c.advanceRound(replacement)
		for range 12 {
			c.advanceRound(replacement, original)
			c.peers[1].AddPeer(c.Now(), 0)
			replacement.receiveFrom(1)
		}
		if (original.GetStopCause() == nil) == (replacement.GetStopCause() == nil) {
			t.Fatalf("seed %d: the stop causes are %v and %v, expected exactly one", seed, original.GetStopCause(), replacement.GetStopCause())
		}
	}
}

func TestOriginalOrLaterCopyStopsIfNoDecisionNamesASession(t *testing.T) {
	requireOneOfOriginalAndCopyStops(t, 1)
}

// See journal/bugs/bug-same-round-copy-never-exits.md.
func TestOriginalOrCopyOfTheSameRoundStopsIfNoDecisionNamesASession(t *testing.T) {
	knownbug.ExpectFailure(t, "the stop causes are <nil> and <nil>", func(t *testing.T) { requireOneOfOriginalAndCopyStops(t, 0) })
}
