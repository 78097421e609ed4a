package node

import (
	"context"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/update"
)

// The tests of whole networks are in package node_test, because nodetest imports this package.
const PayloadDirectory = payloadDirectory

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (n *Node) CountEvents() int {
	return must(callOnLoop(context.Background(), n, func(l *loop) (int, error) {
		return len(l.replica.FindConsensus(n.GetStatus().Round).GetGraph().GetEvents()), nil
	}))
}

func (n *Node) HasHeaderOf(participant genesis.Participant) bool {
	return must(callOnLoop(context.Background(), n, func(l *loop) (bool, error) {
		core := l.replica.FindConsensus(n.GetStatus().Round)
		return core != nil && len(core.GetGraph().GetHeaders(participant)) > 0, nil
	}))
}

// BeginClose stops the node without waiting for it.
func (n *Node) BeginClose() { n.stop(ErrClosed) }

// BeginStorePayload runs the part of StorePayload on the event loop, and returns the rest.
func (n *Node) BeginStorePayload(round uint64, payload *update.Payload) func() error {
	chunks := must(callOnLoop(context.Background(), n, func(l *loop) (*chunkstore.Round, error) { return l.storage.chunks, nil }))
	return func() error { return n.storePayloadIn(chunks, round, payload) }
}
