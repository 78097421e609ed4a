package node

import (
	"context"
	"errors"
	"testing"

	"github.com/jinhollow/jinhollow/internal/node/inbox"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

func TestCallOnStoppedNodeReturnsErrClosed(t *testing.T) {
	n := &Node{tasks: inbox.New[task]()}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.stop(signer.ErrKeyInUse)
	// The command's errgroup cancels every request with the node's error as the cause.
	ctx, cancel := context.WithCancelCause(context.Background())
	cancel(signer.ErrKeyInUse)
	if _, err := callOnLoop(ctx, n, func(*loop) (int, error) { return 0, nil }); !errors.Is(err, ErrClosed) {
		t.Fatalf("callOnLoop returned %v, expected ErrClosed", err)
	}
}
