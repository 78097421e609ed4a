package nodetest

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

const minPollInterval = 5 * time.Millisecond

// WaitUntil polls isDone, at most 1% too late, and fails with every node's status at the test's timeout.
func (n *Network) WaitUntil(description string, isDone func() bool) {
	n.T.Helper()
	for start := time.Now(); !isDone(); {
		if parallel.Sleep(n.Context, max(minPollInterval, time.Since(start)/100)) {
			continue
		}
		for _, lab := range n.hosts {
			if lab.Node != nil {
				n.T.Logf("lab %d: %+v", lab.Index, lab.GetStatus())
			}
		}
		n.T.Fatalf("timeout while waiting until %s", description)
	}
}

func (n *Network) waitForRunningLabs(description string, isDone func(node.Status) bool) {
	n.T.Helper()
	pending := slices.Clone(n.Labs)
	n.WaitUntil(description, func() bool {
		pending = slices.DeleteFunc(pending, func(lab *Lab) bool { return !lab.IsRunning() || isDone(lab.GetStatus()) })
		return len(pending) == 0
	})
}

// WaitUntilAllSign waits for every running node, since one that misses round 1 abstains at first.
func (n *Network) WaitUntilAllSign() {
	n.T.Helper()
	n.waitForRunningLabs("all labs sign", func(status node.Status) bool {
		return status.NotSigningReason == "" && status.Phase != node.PhaseCatchingUp
	})
}

// WaitForRound waits until every running node holds the model of round.
func (n *Network) WaitForRound(round uint64) {
	n.T.Helper()
	n.waitForRunningLabs(fmt.Sprintf("round %d is finalized", round), func(status node.Status) bool { return status.FinalizedRound >= round })
}

// WaitForAccept waits for a new round that accepts lab's update, and returns it.
func (n *Network) WaitForAccept(lab *Lab) uint64 {
	n.T.Helper()
	var round uint64
	for _, other := range n.hosts {
		if other.Node != nil {
			round = max(round, other.GetStatus().DecidedRound+1)
		}
	}
	n.WaitUntil(fmt.Sprintf("an update of lab %d is accepted", lab.Index), func() bool {
		for ; ; round++ {
			record, err := lab.GetRound(round)
			if err != nil {
				return false
			}
			if table := record.Decision.Table; lab.Index < len(table) && table[lab.Index].Kind == certificate.Accept {
				return true
			}
		}
	})
	return round
}

// WaitForNotSigningReason waits until the reason for which lab does not sign contains expected.
func (n *Network) WaitForNotSigningReason(lab *Lab, expected string) {
	n.T.Helper()
	n.WaitUntil(fmt.Sprintf("lab %d reports %q", lab.Index, expected), func() bool {
		return strings.Contains(lab.GetStatus().NotSigningReason, expected)
	})
}
