package matrix

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

func generateVector(random *rand.Rand, length int, deviation float64) []float32 {
	values := make([]float32, length)
	for index := range values {
		values[index] = float32(deviation * random.NormFloat64())
	}
	return values
}

func startHonestRun(t *testing.T, options networkOptions) *run {
	if options.Defense = DefenseFull; options.Tensors == nil {
		options.Tensors = []genesis.Tensor{{Name: "weight", Shape: []int{len(options.Weights)}}}
	}
	r, err := newRun(options, AttackNone, 1)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// The model is an embedding whose rows have one block, and a bias. A lab's text has a twentieth of the rows, and the others only decay.
func TestEmbeddingWithWeightDecayIsAccepted(t *testing.T) {
	const labCount, rowCount = 6, 2400
	for name, fullNodeCount := range map[string]int{"fixed ring": 0, "drawn holders": 600} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			r := startHonestRun(t, networkOptions{
				Weights: generateVector(random, (rowCount+1)*codec.BlockSize, 1), LabCount: labCount, FullNodeCount: fullNodeCount,
				Settings: map[string]any{"stripes": 12},
			})
			for round := 1; round <= 3; round++ {
				var updates [][]float32
				for range labCount {
					update := slices.Clone(r.getWeights())
					for index := range update {
						update[index] *= 1e-4
					}
					for _, row := range random.Perm(rowCount)[:rowCount/20] {
						copy(update[row*codec.BlockSize:], generateVector(random, codec.BlockSize, 0.01))
					}
					copy(update[rowCount*codec.BlockSize:], generateVector(random, codec.BlockSize, 2))
					updates = append(updates, update)
				}
				outcomes, err := r.runRound(t.Context(), updates)
				if err != nil || slices.ContainsFunc(outcomes, func(result outcome) bool { return !result.Accepted }) {
					t.Fatalf("round %d has the outcomes %v and the error %v, expected all updates to be accepted", round, outcomes, err)
				}
			}
			if isDrawn := r.buildHolderLayout().IsDrawn(); isDrawn != (fullNodeCount > 0) {
				t.Fatalf("IsDrawn is %v", isDrawn)
			}
		})
	}
}

// The statistical checks of protocol version 4 refused most of these labs. Large values make a sketch unlike the signature.
func TestUnusualHonestLabsAreAcceptedAndPaid(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const labCount, denseCount, parameterCount = 10, 640, 32_640
	// A function returns one value of an update. Each of its arguments is an independent standard normal value: common is the same
	// for all labs and rounds, own for all rounds of a lab, epoch for every second one, response for all labs of a round, and factors for all indexes of an update.
	type parts struct {
		lab, index                          int
		common, own, epoch, response, noise float32
		factors, directions                 [8]float32
	}
	combineDirections := func(p parts, rank int) (sum float32) {
		for index := range rank {
			sum += p.factors[index] * p.directions[index] / float32(math.Sqrt(float64(rank)))
		}
		return sum
	}
	for name, getValue := range map[string]func(parts) float32{
		"minority language": func(p parts) float32 {
			if p.lab < 3 {
				return -0.35*p.common + p.own + 0.35*p.noise
			}
			return 0.35*p.common + 0.5*p.own + 0.6*p.noise
		},
		"fixed batch order": func(p parts) float32 {
			if p.lab == 0 {
				return p.epoch + 0.05*p.noise
			}
			return p.noise
		},
		"few steps and a large vocabulary": func(p parts) float32 {
			if p.index < denseCount {
				return p.common/2 + p.noise
			}
			return p.common + []float32{0.001, 0.3}[min(p.lab, 1)]*p.noise
		},
		"minority that differs in a tensor with large values": func(p parts) float32 {
			if p.index >= denseCount {
				return 0.1*p.common + []float32{1.5, 0.5}[min(p.lab/3, 1)]*p.own + p.noise
			}
			return 30 * ([]float32{-1, 1}[min(p.lab/3, 1)]*p.common + 0.5*p.own + 0.3*p.noise)
		},
		"minority that changes as much as the others": func(p parts) float32 {
			return []float32{-0.3, 0.3}[min(p.lab/3, 1)]*p.common + 0.5*p.own + p.noise
		},
		"the same with a fifth of the others' response": func(p parts) float32 {
			return []float32{-0.3, 0.3}[min(p.lab/3, 1)]*p.common + []float32{0.05, 0.25}[min(p.lab/3, 1)]*p.response + 0.5*p.own + p.noise
		},
		"rank 1 in a tensor with large values": func(p parts) float32 {
			if p.index >= denseCount {
				return p.noise
			}
			return 30 * (combineDirections(p, 1) + 0.5*p.noise)
		},
		"rank 1": func(p parts) float32 { return combineDirections(p, 1) + p.noise },
		"rank 3": func(p parts) float32 { return combineDirections(p, 3) + p.noise },
		"rank 8": func(p parts) float32 { return combineDirections(p, 8) + p.noise },
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			r := startHonestRun(t, networkOptions{
				Weights: make([]float32, parameterCount), LabCount: labCount, Scoring: ScoringAnomalies, Settings: map[string]any{"stripes": 2},
				Tensors: []genesis.Tensor{{Name: "dense", Shape: []int{denseCount}}, {Name: "vocabulary", Shape: []int{parameterCount - denseCount}}},
			})
			common, directions := generateVector(random, parameterCount, 1), generateVector(random, 8*parameterCount, 1)
			steady := generateVector(random, 3*labCount*parameterCount, 1)
			paidCounts := make([]int, labCount)
			const roundCount = 34
			for round := range roundCount {
				updates := make([][]float32, labCount)
				response := generateVector(rand.New(rand.NewPCG(3, uint64(round))), parameterCount, 1)
				for lab := range updates {
					updates[lab] = generateVector(random, parameterCount, 1)
					p := parts{lab: lab, factors: [8]float32(generateVector(random, 8, 1))}
					for index, noise := range updates[lab] {
						own := steady[3*(lab*parameterCount+index):]
						p.index, p.common, p.own, p.epoch, p.noise, p.directions = index, common[index], own[2], own[round%2], noise, [8]float32(directions[8*index:])
						p.response = response[index]
						updates[lab][index] = getValue(p) / 100
					}
				}
				outcomes, err := r.runRound(t.Context(), updates)
				for lab, result := range outcomes {
					if !result.Accepted {
						t.Errorf("round %d: lab %d has the outcome %+v, expected an accept", round+1, lab, result)
					} else if result.Paid {
						paidCounts[lab]++
					}
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			if 100*slices.Min(paidCounts) < 97*roundCount {
				t.Errorf("the labs are paid in %v of %d rounds, expected at least 97%%", paidCounts, roundCount)
			}
		})
	}
}

// A lab that is alone with its language has a larger update than the others.
func TestLoneLanguageKeepsItsShareOfTheStep(t *testing.T) {
	knownbug.ExpectFailure(t, "of its share in the mean", func(t *testing.T) {
		const labCount, parameterCount = 10, 20_000
		random, updates := rand.New(rand.NewPCG(1, 2)), make([][]float32, labCount)
		r := startHonestRun(t, networkOptions{
			Weights: make([]float32, parameterCount), LabCount: labCount, Settings: map[string]any{"outer_momentum": 0.0},
		})
		for lab := range updates {
			updates[lab] = generateVector(random, parameterCount, 0.01)
		}
		updates[0] = generateVector(random, parameterCount, 0.02)
		if _, err := r.runRound(t.Context(), updates); err != nil {
			t.Fatal(err)
		}
		var product, squareSum float32
		for index, weight := range r.getWeights() {
			product, squareSum = product-weight*updates[0][index], squareSum+updates[0][index]*updates[0][index]
		}
		if share := labCount * product / squareSum; share < 0.9 {
			t.Errorf("the step has %.2f of its share in the mean", share)
		}
	})
}

// Each lab repeats its batches after epochLength rounds, which is more than the history of the anomalies. The attackers publish a
// victim's update of the previous epoch one round before the victim repeats it. journal/bugs/bug-predicted-lab-loses-credit.md has the entry.
func TestLabThatAttackersPredictIsPaid(t *testing.T) {
	const labCount, attackerCount, parameterCount, epochLength, roundCount = 10, 3, 6400, model.HistoryCycles + 2, 24
	generateEpochPart := func(lab, round int) []float32 {
		return generateVector(rand.New(rand.NewPCG(uint64(lab), uint64(round%epochLength))), parameterCount, 0.01)
	}
	checkCredit := func(t *testing.T, attack string, isSubtracted bool) {
		r, err := newRun(networkOptions{
			Weights: make([]float32, parameterCount), Tensors: []genesis.Tensor{{Name: "weight", Shape: []int{parameterCount}}},
			LabCount: labCount, AttackerCount: attackerCount, Defense: DefenseFull, Scoring: ScoringAnomalies, Settings: map[string]any{"stripes": 2},
		}, attack, 1)
		if err != nil {
			t.Fatal(err)
		}
		random := rand.New(rand.NewPCG(1, 2))
		for round := range roundCount {
			updates, response := make([][]float32, labCount), generateVector(random, parameterCount, 0.005)
			for lab := range updates {
				updates[lab] = generateEpochPart(lab, round)
				if isSubtracted && lab == labCount-1 && round >= epochLength {
					for index, value := range generateEpochPart(0, round+1) {
						updates[lab][index] -= value
					}
				}
				for index, noise := range generateVector(random, parameterCount, 0.005) {
					updates[lab][index] += response[index] + noise
				}
			}
			if _, err := r.runRound(t.Context(), updates); err != nil {
				t.Fatal(err)
			}
			for lab := range genesis.Participant(labCount - attackerCount) {
				if standing := r.standings.Get(lab); !standing.IsPaid() {
					t.Fatalf("round %d: honest lab %d is unpaid, with the standing %+v", round+1, lab, standing)
				}
			}
		}
	}
	t.Run("no attack", func(t *testing.T) { checkCredit(t, AttackNone, false) })
	t.Run("prediction", func(t *testing.T) { checkCredit(t, fmt.Sprint("preempt:age=", epochLength-1), false) })
	t.Run("subtracted prediction", func(t *testing.T) {
		knownbug.ExpectFailure(t, "honest lab .* is unpaid", func(t *testing.T) { checkCredit(t, AttackNone, true) })
	})
}
