package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func setWeights(weights ...int) func(*genesis.File) {
	return func(file *genesis.File) {
		for index := range weights {
			file.Members[index].Weight = &weights[index]
		}
	}
}

func TestNoRoundWaitsForAMemberThatOnlyVotes(t *testing.T) {
	options := nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod, EditGenesis: setWeights(1, 1, 0, 0, 1)}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		for round := uint64(1); round <= 2; round++ {
			_, err := w.Labs[2].PublishVariant(round, 0)
			w.RequireErrorIs(err, node.ErrInvalidUpdate)
			header := certificate.Header{Participant: 3, Round: round, BaseModelHash: w.Labs[3].GetStatus().ModelHash}
			w.Labs[3].SendHeader(header.Sign(w.Config.NetworkID, w.Labs[3].Key), 0, 1, 2, 3)
			for _, index := range []int{0, 1, 4} {
				w.Labs[index].MustPublish(round)
			}
			w.WaitForRound(round)
			table := nodetest.Must(w.Labs[0].GetRound(round)).Decision.Table
			if len(table.Accepted()) != 3 || table[2].Kind != certificate.Missing || table[3].Kind != certificate.Missing || measureStep(w, round) == 0 {
				t.Errorf("round %d has table %v and a step of %v, expected 3 accepted updates that move the model", round, table, measureStep(w, round))
			}
		}
	})
}

func TestLightNodeLearnsItsClippingUntilAVoteGivesItWeight(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runRound := func(round uint64) model.Contribution {
			for index, lab := range w.Labs {
				scale, stepCount := []float64{0.01, 0.04}[index/4], []int{16, 128}[index/4]
				var body bytes.Buffer
				w.Require(safetensors.WriteUpdate(&body, nodetest.Tensors, nodetest.BuildVector(round, uint64(1+index), scale), safetensors.UpdateMetadata{StepCount: stepCount}))
				nodetest.Must(lab.Publish(w.Context, round, &body))
			}
			w.WaitForRound(round)
			contributions := nodetest.Must(w.Labs[4].ListContributions(round))
			if expected := (model.Contribution{Participant: 1, Weight: 1, StepCount: 16, ClipFactor: 1, Reputation: 1}); len(contributions) != 5 || contributions[1] != expected {
				t.Fatalf("round %d has the contributions %v, expected 5 with %v", round, contributions, expected)
			}
			return contributions[4]
		}
		if fast := runRound(1); fast.StepCount != 128 || fast.ClipFactor > 0.3 {
			t.Errorf("the fast lab's contribution is %+v, expected 128 steps and a clip factor near 0.25", fast)
		}
		edit := genesis.MemberEdit{Participant: 4, Resources: genesis.Resources{Weight: new(8)}}
		round := applyAmendment(w, genesis.Amendment{SetMember: []genesis.MemberEdit{edit}}, w.Labs[:3]...).FirstRound
		if fast := runRound(round); fast.Weight != 8 || fast.ClipFactor != 1 || measureStep(w, round) < 2*measureStep(w, 1) {
			t.Errorf("the contribution is %+v and the step %v, expected no clipping and twice %v", fast, measureStep(w, round), measureStep(w, 1))
		}
	})
}

func TestEveryWidthGivesASimilarStep(t *testing.T) {
	steps := make([]float32, 3)
	t.Cleanup(func() { // It runs after the parallel subtests.
		if slices.Min(steps) < slices.Max(steps)/2 || slices.Max(steps) == 0 {
			t.Errorf("the largest changes of a weight are %v, expected similar ones", steps)
		}
	})
	for index := range steps {
		editGenesis := func(file *genesis.File) { file.Settings.UpdateBits = index + 1 }
		t.Run(fmt.Sprint("update_bits=", index+1), func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 10 * time.Second, EditGenesis: editGenesis}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				if acceptedCount := runScaledRound(w, 1, slices.Repeat([]float64{0.01}, 5)...); acceptedCount != 5 {
					t.Errorf("%d of 5 updates are accepted", acceptedCount)
				}
				steps[index] = measureStep(w, 1)
			})
		})
	}
}

func TestScaledStepMovesTheModelWithFewLabs(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 7, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		if runScaledRound(w, 1, 0.01, 0.01, 0.01); measureStep(w, 1) != 0 {
			t.Errorf("3 of 7 labs change a weight by %v without scaled_step, expected 0", measureStep(w, 1))
		}
		round := applyAmendment(w, genesis.Amendment{Settings: map[string]any{"scaled_step": true}}, w.Labs[:3]...).FirstRound
		if runScaledRound(w, round, 0.01, 0.01, 0.01); measureStep(w, round) == 0 {
			t.Error("3 of 7 labs do not move the model with scaled_step")
		}
	})
}
