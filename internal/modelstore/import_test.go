package modelstore

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
)

func TestCheckpointOfAnotherSizeIsRefusedBeforeItIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run, tensors := newTestRun(3, 0, nil), []genesis.Tensor{{Name: "weight", Shape: []int{100_000}}}
		node := run.startNode(t, 4, disk.Inject(run.newDisk(), func(operation, name string) error {
			if operation == "write" {
				t.Errorf("the node writes %s", name)
			}
			return nil
		}), 0)
		other := must(model.NewState(genesis.ProtocolVersion, tensors, make([]float32, 100_000)))
		err := node.RestorePin(0, must(model.NewCheckpointFile(tensors, genesis.NewFragmentHashes(other.GetHash()), other.NewReader())))
		if !errors.Is(err, ErrInvalidCheckpoint) || !strings.Contains(err.Error(), "100000 parameters") || len(must(node.ListPins())) > 0 {
			t.Errorf("the error is %v, expected ErrInvalidCheckpoint with the parameter count, and no pin", err)
		}
	})
}
