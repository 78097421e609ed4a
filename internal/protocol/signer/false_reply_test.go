package signer

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// No node has decided the round, but f nodes reply that they have.
func TestFalseClaimOfADecisionCostsARestartedLabNoFurtherRound(t *testing.T) {
	for _, fullNodeCount := range []int{4, 7, 31} {
		for first := 1; first <= 3; first++ {
			c := newCluster(t, fullNodeCount, 4)
			for _, peer := range c.peers[first:][:c.Config.FaultBound()] {
				peer.rounds.hasDecided = true
			}
			c.startProcess(c.newRecord(ModeActive)).requirePermissions(PermitNotes, PermitHeader)
		}
	}
}

// Node 1 may be honest, and have certified the model with node 3 and the earlier process. Only node 3 can exclude that.
func TestClaimOfADecisionHoldsUntilAQuorumRefutesIt(t *testing.T) {
	for name, test := range map[string]struct {
		isReturning, hasDecided, isInNextRound bool
		expected                               Permission
	}{
		"node 3 stays away":                {expected: PermitEvents},
		"node 3 returns undecided":         {isReturning: true, expected: PermitHeader},
		"node 3 returns decided":           {isReturning: true, hasDecided: true, expected: PermitEvents},
		"node 3 returns in the next round": {isReturning: true, isInNextRound: true, expected: PermitEvents},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, 4)
			c.unreachable = []genesis.Participant{3}
			c.peers[1].rounds.hasDecided, c.peers[3].rounds.hasDecided = true, test.hasDecided
			p := c.startProcess(c.newRecord(ModeActive))
			if test.isInNextRound {
				c.advanceRound(p)
			}
			if test.isReturning {
				c.unreachable = nil
			}
			if p.runFor(2 * time.Second); !test.isInNextRound {
				c.advanceRound(p)
			}
			p.requirePermissions(test.expected)
		})
	}
}
