package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// From round 3 on the node adds scores to an update that has none. See journal/bugs/bug-different-update-gets-202.md.
func TestRetryWithAnotherStepCountIsRefusedIfTheNodeAddsScores(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		w.RunRound(2)
		lab := w.Labs[0]
		publishUpdate := func(stepCount int) error {
			var body bytes.Buffer
			w.Require(safetensors.WriteUpdate(&body, nodetest.Tensors, nodetest.BuildVector(3, 1, 0.01), safetensors.UpdateMetadata{StepCount: stepCount}))
			_, err := lab.Publish(w.Context, 3, &body)
			return err
		}
		w.Require(publishUpdate(5))
		w.RequireErrorIs(publishUpdate(6), node.ErrAlreadyPublished)
		w.WaitForRound(3)
		w.Require(lab.Kill())
		lab.Start()
		w.RequireErrorIs(publishUpdate(6), node.ErrAlreadyPublished)
		w.Require(publishUpdate(5))
	})
}
