package node_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// See journal/bugs/bug-end-of-run-strands-slow-labs.md.
func TestFullNodesServeTheLastModelToASlowLab(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(1)
		slow := w.Labs[4]
		slow.Stop()
		applyAmendment(w, genesis.Amendment{Settings: map[string]any{"state": genesis.Ended}}, w.Labs[:3]...)
		ctx, cancel := context.WithTimeout(w.Context, time.Minute)
		defer cancel()
		var servers sync.WaitGroup
		for _, lab := range w.Labs[:4] {
			w.WaitUntil("the run has ended", func() bool { return lab.GetStatus().Phase == node.PhaseEnded })
			servers.Go(func() { lab.ServeLastModel(ctx) })
		}
		start := time.Now()
		time.Sleep(8 * time.Second)
		slow.Start()
		servers.Wait()
		if duration, phase := time.Since(start), slow.GetStatus().Phase; duration < 18*time.Second || ctx.Err() != nil || phase != node.PhaseEnded {
			t.Errorf("the full nodes serve for %v, and leave the slow lab in phase %s; expected 10 s after its download, and ended", duration, phase)
		}
	})
}
