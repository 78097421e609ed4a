package signer

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// A process with an empty disk registers in round 6.
func TestAbstentionIsShortenedOnlyAfterARoundEndedDuringTheCatchUp(t *testing.T) {
	for name, test := range map[string]struct {
		startsInRound6, hasUnreachablePeer, hasDecided, hasUnknownEvent bool
		roundTime                                                       time.Duration
		expected                                                        Permission // in round 7
	}{
		"all nodes reply":             {expected: PermitHeader},
		"start in round 6":            {startsInRound6: true},
		"a reply has decided":         {hasDecided: true},
		"round ends before timeout":   {hasUnreachablePeer: true},
		"round ends after timeout":    {hasUnreachablePeer: true, roundTime: timing.Defaults.CallTimeout, expected: PermitHeader},
		"earlier process still signs": {hasUnreachablePeer: true, roundTime: timing.Defaults.CallTimeout, hasUnknownEvent: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, 4)
			startTime := c.Now()
			c.RunFor(time.Second)
			if c.advanceRound(); test.startsInRound6 {
				startTime = c.Now()
			}
			if test.hasUnreachablePeer {
				c.unreachable = []genesis.Participant{1}
			}
			c.peers[2].rounds.hasDecided = test.hasDecided
			p := &process{Signer: New(startTime, Options{Key: c.Keys[0], Head: c.head, Random: c.random}), cluster: c}
			p.followCluster()
			p.HandleRoundOutput(c.Now(), consensus.Ready{UnknownOwnEvent: test.hasUnknownEvent})
			p.runFor(test.roundTime)
			p.requirePermissions(PermitNothing, test.expected, PermitHeader)
		})
	}
}

// The process starts in round 5 and registers in round 7. See journal/bugs/bug-recovery-loses-third-round.md.
func TestLostDiskCostsTwoRoundsIfTwoRoundsEndDuringTheCatchUp(t *testing.T) {
	knownbug.ExpectFailure(t, "round 7 has permission 0", func(t *testing.T) {
		c := newCluster(t, 4, 4)
		p := &process{Signer: New(c.Now(), Options{Key: c.Keys[0], Head: c.head, Random: c.random}), cluster: c}
		c.RunFor(time.Second)
		c.advanceRound()
		c.advanceRound(p)
		p.requirePermissions(PermitHeader)
	})
}
