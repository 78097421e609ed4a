package signer

import (
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// No node has decided the round, but node 1 replies that it has.
func TestFalseClaimOfADecisionCostsARestartedLabNoFurtherRound(t *testing.T) {
	knownbug.ExpectFailure(t, "round 6 has permission 2, expected 3", func(t *testing.T) {
		c := newCluster(t, 4, 4)
		c.unreachable = []genesis.Participant{3}
		c.peers[1].rounds.hasDecided = true
		c.startProcess(c.newRecord(ModeActive)).requirePermissions(PermitEvents, PermitHeader)
	})
}
