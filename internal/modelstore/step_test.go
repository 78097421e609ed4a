package modelstore

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

func TestStepTakesItsPartsAsTheyArrive(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	// The model has two batches of ApplyArriving, tensors of every kind, and parts of several chunks.
	tensors := []genesis.Tensor{
		{Name: "a", Shape: []int{70_001}, Kind: genesis.Frozen}, {Name: "b", Shape: []int{100}, Kind: genesis.Averaged}, {Name: "c", Shape: []int{8_500_003}},
		{Name: "d", Shape: []int{70_001}, Kind: genesis.Frozen},
	}
	run := newTestRunOf(tensors, 1, nil, func(settings *genesis.Settings) { settings.Stripes, settings.UpdateBits, settings.ResultBits = 3, 1, 2 })
	round, random := run.rounds[1], rand.New(rand.NewPCG(1, 1))
	for _, isAbandoned := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			node := run.startNode(t, 4, run.newDisk(), 1)
			node.Execute(&aggregation.Jobs{Step: &aggregation.Step{Round: 1, Parts: round.listParts()}})
			var arrivals []func()
			for _, part := range round.parts {
				for chunk := range part.Layout.GetChunkCount() {
					arrivals = append(arrivals, func() { must(0, node.getBuffer(part.id).AddChunk(chunk, must(serveFromBuffer(part.Buffer, chunk)))) })
				}
			}
			// The last chunk of the last part, which has the second batch, comes last.
			lastArrival := arrivals[len(arrivals)-1]
			for _, index := range random.Perm(len(arrivals) - 1) {
				arrivals[index]()
				synctest.Wait()
			}
			if len(node.results) > 0 {
				t.Fatalf("the step ends with error %v before its last chunk", <-node.results)
			}
			if isAbandoned {
				node.Execute(&aggregation.Jobs{Releases: round.listParts()})
				if err := <-node.results; !errors.Is(err, blob.ErrAbandoned) || node.files.exists(newAggregateID(1)) {
					t.Fatalf("the error is %v, expected ErrAbandoned and no aggregate file", err)
				}
				node.advanceTo(1)
			} else {
				lastArrival()
				must(0, <-node.results)
				node.finalizeRound(round)
			}
			node.current.take() // The model must also follow from the files.
			node.requireModels(1)
		})
	}
}
