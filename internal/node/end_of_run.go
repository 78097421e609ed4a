package node

import (
	"context"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

// A full node serves an ended run until no peer has requested a blob for lastModelIdleTimeout, and for at most maxLastModelTime.
const (
	lastModelIdleTimeout = 10 * time.Second
	maxLastModelTime     = time.Hour
)

// ServeLastModel returns once the peers have stopped downloading from a full node whose run has ended, or ctx ends.
// On any other node it returns at once. If all full nodes exited with their trainers, slower labs would never get the last model.
func (n *Node) ServeLastModel(ctx context.Context) {
	if n.GetConfig().Settings.State != genesis.Ended || !n.GetStatus().Full {
		return
	}
	n.logger.Info("the run has ended; serving the last model until no peer requests it")
	ctx, cancel := context.WithTimeout(ctx, maxLastModelTime)
	defer cancel()
	for idleSince := n.now(); ctx.Err() == nil && n.now() < idleSince+lastModelIdleTimeout; {
		parallel.Sleep(ctx, idleSince+lastModelIdleTimeout-n.now())
		idleSince = max(idleSince, time.Duration(n.lastBlobRequestTime.Load()))
	}
}
