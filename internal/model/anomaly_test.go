package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// updateParts holds independent vectors of equal norm, from which a test combines one lab's update.
type updateParts struct {
	// common is the same for all labs and rounds, and response for all labs of a round.
	common, response []float32
	// own is the same in all rounds of a lab, and noise is new.
	own, noise []float32
	// momentum is the noise of the previous round.
	momentum []float32
	round    int
	// earlier holds the lab's earlier updates, and others the round's updates of the labs before it.
	earlier, others [][]float32
	// firstLabPrevious is the update of lab 0 in the previous round, or nil.
	firstLabPrevious []float32
}

func (p updateParts) combine(common, response, own, noise float32) []float32 {
	values := make([]float32, len(p.noise))
	for index := range values {
		values[index] = common*p.common[index] + response*p.response[index] + own*p.own[index] + noise*p.noise[index]
	}
	return values
}

// trainOn is combine for an optimizer with momentum.
func (p updateParts) trainOn(common, response, own, noise float32) []float32 {
	values := p.combine(common, response, own, noise)
	for index, value := range p.momentum {
		values[index] += noise * value
	}
	return values
}

func (p updateParts) train() []float32 { return p.trainOn(1, 0.6, 0.3, 1) }

// disguise returns factor times source, with noise of the given share of an honest update's norm.
func (p updateParts) disguise(source []float32, factor, noise float32) []float32 {
	values := p.combine(0, 0, 0, 1.6*noise)
	for index, value := range source {
		values[index] += factor * value
	}
	return values
}

func replayWith(age int, factor, noise float32) func(updateParts) []float32 {
	return func(p updateParts) []float32 {
		if p.round < age {
			return p.train()
		}
		return p.disguise(p.earlier[p.round%age], factor+float32(p.round)/100, noise)
	}
}

// The labs give only the scores that a node gives by itself. The unusual labs are the last ones, and give false scores.
func TestAnomaliesStopTheCreditOfForgedUpdatesOnly(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const parameterCount, roundCount = 6400, 8
	for name, test := range map[string]struct {
		getUpdate func(updateParts) []float32
		// isShared has all labs use getUpdate.
		isPaid, isShared bool
	}{
		"sign flip": {getUpdate: func(p updateParts) []float32 { return p.trainOn(-1, -0.6, -0.3, 1) }},
		"late sign flip": {getUpdate: func(p updateParts) []float32 {
			if p.round < roundCount-3 {
				return p.train()
			}
			return p.trainOn(-1, 0, -0.3, 1)
		}},
		"noise":            {getUpdate: func(p updateParts) []float32 { return p.noise }},
		"rescaled replay":  {getUpdate: replayWith(1, 0.7, 0)},
		"noisy replay":     {getUpdate: replayWith(1, 1, 0.1)},
		"cycle of replays": {getUpdate: replayWith(3, 1, 0.1)},
		"moderate noise":   {getUpdate: replayWith(1, 1, 0.3)},
		"strong noise":     {getUpdate: replayWith(1, 1, 1.2)},
		"noisy copy":       {getUpdate: func(p updateParts) []float32 { return p.disguise(p.others[0], 2, 0.2) }},

		"another language": {getUpdate: func(p updateParts) []float32 { return p.trainOn(-0.5, 0.1, 1.6, 0.7) }, isPaid: true},
		"steady adapter":   {getUpdate: func(p updateParts) []float32 { return p.trainOn(-1, 0.03, 1, 0.25) }, isPaid: true},
		"ignored language": {getUpdate: func(p updateParts) []float32 {
			if p.round == 0 {
				return p.combine(-0.5, 0, 1.6, 0)
			}
			return p.disguise(p.earlier[p.round-1], 1, []float32{0.3, 0.14}[min(p.round/3, 1)])
		}, isPaid: true},
		"ignored language whose updates converge": {getUpdate: func(p updateParts) []float32 {
			if p.round == 0 {
				return p.combine(-0.5, 0, 1.6, 0)
			}
			return p.disguise(p.earlier[p.round-1], 1, float32(2/math.Pow(1.7, float64(p.round))))
		}, isPaid: true},
		"momentum that lags behind a faster lab": {getUpdate: func(p updateParts) []float32 {
			values := p.trainOn(-1, 0, 1.6, 0)
			for index, value := range p.firstLabPrevious {
				values[index] += value
			}
			return values
		}, isPaid: true},
		"momentum that opposes the response": {getUpdate: func(p updateParts) []float32 { return p.trainOn(-0.5, -0.2, 1.6, 0.3) }, isPaid: true},
		"small batches":                      {getUpdate: func(p updateParts) []float32 { return p.trainOn(1, 0.6, 0.3, 3) }, isPaid: true},
		"fixed batch order on a model that hardly moves": {getUpdate: func(p updateParts) []float32 {
			if p.round < 2 {
				return p.combine(1, 0, 0.3, 1)
			}
			return p.disguise(p.earlier[p.round%2], 1, 0.05)
		}, isPaid: true, isShared: true},
		"dominant penalty":   {getUpdate: func(p updateParts) []float32 { return p.combine(1, 0, 0, 0.01) }, isPaid: true, isShared: true},
		"constant signs":     {getUpdate: func(p updateParts) []float32 { return p.disguise(p.own, float32(1+p.round), 0) }, isPaid: true, isShared: true},
		"no signal anywhere": {getUpdate: func(p updateParts) []float32 { return p.noise }, isPaid: true, isShared: true},
	} {
		for labCount, lastCount := range map[int]int{10: 3, 100: 1} {
			random, n := rand.New(rand.NewPCG(5, 6)), newScoredNetwork(labCount, parameterCount, 2)
			generate := func() []float32 { return generateValues(random, parameterCount, 1e-3) }
			labs, common := make([]updateParts, labCount), generate()
			for round := range roundCount {
				var vectors [][]float32
				response, scores := generate(), ComputeAnomalies(n.sketches, n.signatures).GetScores()
				for lab := range labs {
					p, getUpdate := &labs[lab], updateParts.train
					p.momentum = p.noise
					if round > 0 {
						p.firstLabPrevious = labs[0].earlier[round-1]
					}
					if p.common, p.response, p.noise, p.round, p.others = common, response, generate(), round, vectors; round == 0 {
						p.own = generate()
					}
					if test.isShared || lab >= labCount-lastCount {
						getUpdate = test.getUpdate
					}
					vectors = append(vectors, getUpdate(*p))
					p.earlier = append(p.earlier, vectors[lab])
				}
				n.runRound(vectors, func(lab int) []byte {
					if lab >= labCount-lastCount {
						return buildScores(labCount, lastCount, ratios{0, 0, 0, 60}, ratios{0, 0, 0, -60})
					}
					return scores
				})
				for lab := range labCount {
					standing, isHonest := n.standings.Get(genesis.Participant(lab)), test.isPaid || lab < labCount-lastCount
					if isHonest && standing.Harm > maxFreeHarm || !isHonest && round == roundCount-1 && (standing.IsPaid() || standing.Reputation > 128) {
						t.Errorf("%s by %d of %d labs: round %d has the standing %+v", name, lastCount, labCount, round+1, standing)
					}
				}
			}
		}
	}
}

func TestHonestFragmentsDoNotOffsetThePoisonInOne(t *testing.T) {
	n := newScoredNetwork(4, 640, 1)
	n.rules.FragmentCount = 4
	vectors := slices.Repeat([][]float32{generateValues(rand.New(rand.NewPCG(1, 2)), 640, 1e-3)}, 4)
	for round := range 32 {
		honest, last := ratios{1, 1, 1, -0.4}, ratios{1, 1, 1, -0.4}
		if round%4 == 0 {
			last = ratios{-1, -1, -1, 1}
		}
		n.runRound(vectors, func(int) []byte { return buildScores(4, 1, honest, last) })
	}
	if standing := n.standings.Get(3); standing.IsPaid() {
		t.Errorf("the lab that poisons one of 4 fragments has the standing %+v, expected no credit", standing)
	}
}

func TestFirstUpdateOfALabCanBeAReplay(t *testing.T) {
	random, n := rand.New(rand.NewPCG(1, 2)), newScoredNetwork(5, 6400, 1)
	var vectors [][]float32
	for range 8 {
		vectors = append(vectors, generateValues(random, 6400, 1e-3))
	}
	n.runRound(vectors[:4], func(int) []byte { return nil })
	n.runRound(append(vectors[4:], vectors[0]), func(int) []byte { return nil })
	if score := Score(ComputeAnomalies(n.sketches, n.signatures).GetScores()[4*codec.ScoreKindCount+int(codec.Anomaly)]); score != encodeScore(maxAnomaly) {
		t.Errorf("the anomaly of the new lab is %d, expected %d", score, encodeScore(maxAnomaly))
	}
}

func BenchmarkComputeAnomalies(b *testing.B) {
	const labCount, parameterCount = 600, 40_000
	random, n := rand.New(rand.NewPCG(1, 2)), newScoredNetwork(labCount, parameterCount, 30)
	for range 1 + HistoryCycles {
		vectors := make([][]float32, labCount)
		for lab := range vectors {
			vectors[lab] = generateValues(random, parameterCount, 1e-3)
		}
		n.runRound(vectors, func(int) []byte { return nil })
	}
	for name, sketches := range map[string]Sketches{"signatures": {}, "signatures and sketches": n.sketches} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				ComputeAnomalies(sketches, n.signatures)
			}
		})
	}
}
