package node_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// measureStep returns the largest change of a weight in round.
func measureStep(w *nodetest.Network, round uint64) (largest float32) {
	readWeights := func(round uint64) []float32 {
		_, weights, err := safetensors.Read(bytes.NewReader(nodetest.Must(w.Labs[0].ReadModel(round))), nil)
		w.Require(err)
		return weights
	}
	before, after := readWeights(round-1), readWeights(round)
	for index := range before {
		largest = max(largest, after[index]-before[index], before[index]-after[index])
	}
	return largest
}

// runScaledRound has lab i publish an update of magnitude scales[i], and returns the number of accepted updates.
func runScaledRound(w *nodetest.Network, round uint64, scales ...float64) int {
	for index, scale := range scales {
		_, err := w.Labs[index].Publish(w.Context, round, nodetest.EncodeVector(nodetest.BuildVector(round, uint64(1+index), scale)))
		w.Require(err)
	}
	w.WaitForRound(round)
	return len(nodetest.Must(w.Labs[0].GetRound(round)).Decision.Table.Accepted())
}

func TestTwoLabsDoNotSetTheStepWhileOthersAreAbsent(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 10, FullNodes: 10, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		if runScaledRound(w, 1, 20, 20, 0.01); measureStep(w, 1) != 0 {
			t.Errorf("3 of 10 labs change a weight by %v, expected 0", measureStep(w, 1))
		}
		runScaledRound(w, 2, 20, 20, 0.01, 0.01, 0.01)
		acceptedCount := runScaledRound(w, 3, slices.Repeat([]float64{0.01}, 10)...)
		if step := max(measureStep(w, 2), measureStep(w, 3)); step == 0 || step > 0.1 || acceptedCount != 10 {
			t.Errorf("a weight changes by %v and %d honest updates are accepted, expected up to 0.1 and 10", step, acceptedCount)
		}
	})
}

func TestASharedChangeOfTheNormExcludesNobody(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		for index, scale := range []float64{1e-5, 0.1, 1e-4} {
			round := uint64(1 + index)
			acceptedCount := runScaledRound(w, round, scale, scale, scale, scale)
			if step := measureStep(w, round); acceptedCount != 4 || step < float32(scale)/4 {
				t.Errorf("%d updates of magnitude %v are accepted and change a weight by %v, expected 4 and about as much",
					acceptedCount, scale, step)
			}
		}
	})
}
