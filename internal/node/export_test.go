package node

import (
	"context"
	"fmt"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
)

// The tests of whole networks are in package node_test, because nodetest imports this package.
const (
	AbstentionRounds   = abstentionRounds
	CheckpointInterval = checkpointInterval
	FirstSyncTimeout   = firstSyncTimeout
	SyncingReason      = syncingReason
	PayloadDirectory   = payloadDirectory
	WALDirectory       = walDirectory
)

var FormatWALName = formatWALName

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (n *Node) CountEvents() int {
	return must(callOnLoop(context.Background(), n, func() (int, error) { return len(n.round.protocol.Consensus().Events()), nil }))
}

func (n *Node) HasHeaderOf(participant genesis.Participant) bool {
	return must(callOnLoop(context.Background(), n, func() (bool, error) { return len(n.describeCaller(participant).CallerHeader) > 0, nil }))
}

// BeginClose stops the node without waiting for it.
func (n *Node) BeginClose() { n.stop(ErrClosed) }

func (n *Node) KeyCheckPassed() <-chan struct{} { return n.keyCheck.isPassed }

func (n *Node) CheckAbstentionOfSecondProcess() error {
	_, err := callOnLoop(context.Background(), n, func() (struct{}, error) {
		n.abstainThrough(5, "the data directory was empty")
		n.handleUnknownOwnMessage(4, "an event") // The lost disk explains this one.
		if reason := n.getAbstention(6); reason != "" {
			return struct{}{}, fmt.Errorf("round 6: %s", reason)
		}
		for round := uint64(5); round < 9; round++ {
			n.handleUnknownOwnMessage(round, "an event")
			if reason := n.getAbstention(round + 1); !strings.Contains(reason, "another process") {
				return struct{}{}, fmt.Errorf("after a message in round %d the abstention is %q", round, reason)
			}
		}
		return struct{}{}, nil
	})
	return err
}
