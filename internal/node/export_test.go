package node

import (
	"context"

	"github.com/jinhollow/jinhollow/genesis"
)

// The tests of whole networks are in package node_test, because nodetest imports this package.
const (
	PayloadDirectory = payloadDirectory
	WALDirectory     = walDirectory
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
	return must(callOnLoop(context.Background(), n, func() (bool, error) {
		return n.round != nil && len(n.round.protocol.Consensus().Graph().Headers(participant)) > 0, nil
	}))
}

// BeginClose stops the node without waiting for it.
func (n *Node) BeginClose() { n.stop(ErrClosed) }
