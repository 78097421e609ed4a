package localnet

import (
	"context"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
)

// isMember reports whether n is in the newest known roster. The caller holds the mutex.
func (l *launcher) isMember(n *localNode) bool {
	return l.history.GetConfig(l.history.GetFinalizedRound() + 1).IsActive(genesis.Participant(n.index))
}

// startJoiners starts the labs that a change has added. The caller holds the mutex.
func (l *launcher) startJoiners() {
	for _, n := range l.localNodes {
		if n.index >= len(l.genesis.Members) && n.lastPID == 0 && n.process == nil && l.isMember(n) {
			l.startProcess(n, &n.process)
		}
	}
}

// proposeChanges has the local full nodes approve the first change that is due
// and not yet in force, as their operators would. The caller holds the mutex.
func (l *launcher) proposeChanges(round uint64) {
	index := l.history.CountChanges()
	if index >= len(l.Scenario.Changes) || l.Scenario.Changes[index].Round > round {
		return
	}
	text, err := l.Scenario.BuildAmendment(&l.Scenario.Changes[index], l.plan.Addresses).Encode()
	l.failRun(err)
	for _, n := range l.localNodes {
		if !l.history.GetConfig(round).IsFull(genesis.Participant(n.index)) || l.Scenario.IsByzantine(n.index, round) {
			continue
		}
		l.startTask(func() {
			ctx, cancel := context.WithTimeout(l.ctx, probeTimeout)
			defer cancel()
			// Submitting a known proposal approves it. A node that is down is asked again in the next round.
			_, err := n.client.Propose(ctx, string(text))
			if api.GetErrorCode(err) != "" && round == l.Scenario.Changes[index].Round {
				l.runLocked(func() { l.printLine("node %d refuses change %d: %v", n.index, index+1, err) })
			}
		})
	}
}
