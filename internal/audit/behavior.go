package audit

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
)

// Indexes of scores.
const (
	// scoreDirection is the larger of the cosines to the outer momentum and to the previous aggregate.
	scoreDirection = iota
	// scoreAgreement is the median cosine to the other labs' previous updates.
	scoreAgreement
	// scorePersistence is the cosine to the lab's trend.
	scorePersistence
	// scoreSignal is the mean squared cosine between the update's innovation and those of the
	// references, as a multiple of its expected value for noise with the same block norms. Gradients
	// of one model share a subspace of few dimensions, so it is well above 1 for real training.
	scoreSignal
	// scoreMeanSignal is the moving average of scoreSignal, this update included.
	scoreMeanSignal
	scoreCount
)

// scores holds the behavior statistics of an update. A score is NaN if the history lacks its inputs.
type scores [scoreCount]float64

func (s *scores) has(index int) bool { return !math.IsNaN(s[index]) }

const (
	maxReferenceCount = 32
	// echoDirection is the direction above which the signal is also computed without removing the trend.
	echoDirection = 0.35
	// clipCodeMargin puts the bound on a block's scale at 1.4 times the median: 8 codes double a scale.
	clipCodeMargin  = 4
	trendDecay      = 0.7
	meanSignalDecay = 0.5
	// signalCeiling bounds a signal's weight in averages and thresholds. Colluders can raise every
	// lab's signal by steering the model, and one real update must not pay for many forged ones.
	signalCeiling = 4
)

// profile is what a node remembers of one lab.
type profile struct {
	// trend is the sum of the lab's unit updates, each weighted by trendDecay to the power of its age.
	// Its values are in multiples of trendUnit: at 8 bits, 600 trends take at most 10 MB.
	trend      []int8
	trendUnit  float64
	meanSignal float64
	// isOnProbation is set if this node refused the lab's last update for its behavior, and the network excluded it.
	isOnProbation bool
}

// reference is the innovation of an accepted update of the previous round: the part that is
// orthogonal to its lab's trend and to behavior.basis.
type reference struct {
	participant genesis.Participant
	innovation  vector
}

// behavior holds the sampled vectors from which scores are computed. It is not persisted: every
// part has a memory of a few rounds, and a restarted node skips a check until it has the inputs.
type behavior struct {
	sampler *sampler
	round   uint64
	// rawMomentum is the base model's outer momentum. momentum and aggregate have norm 1, or are nil.
	rawMomentum, momentum, aggregate vector
	// basis spans, orthonormally, what a lab can know without training: momentum, aggregate and weights.
	basis      []vector
	references []reference
	// blockEnergies holds each block's mean share of the references' squared norm.
	blockEnergies []float64
	// maxScaleCodes bounds the scale of each sampled block. It is nil until a round has accepted enough updates.
	maxScaleCodes []uint8
	profiles      map[genesis.Participant]*profile
	scratch       vector
}

func newBehavior(sampler *sampler) *behavior {
	return &behavior{sampler: sampler, profiles: map[genesis.Participant]*profile{}, scratch: sampler.newVector()}
}

// toDirection returns a copy of v with norm 1, or nil if v is zero.
func (v vector) toDirection() vector {
	if direction := slices.Clone(v); direction.normalize() > 0 {
		return direction
	}
	return nil
}

func (v vector) computeBlockEnergy(slot int) float64 {
	block := vector(v.getBlock(slot)[:])
	return block.dot(block)
}

func (b *behavior) openRound(round uint64, base *model.State, outerMomentum float64) {
	momentum := b.sampler.readModel(base.DecodeMomentum)
	b.aggregate = nil
	if b.rawMomentum != nil && b.round+1 == round && !slices.Equal(momentum, b.rawMomentum) {
		aggregate := slices.Clone(momentum)
		aggregate.addScaled(-outerMomentum, b.rawMomentum)
		b.aggregate = aggregate.toDirection()
	}
	b.round, b.rawMomentum, b.momentum, b.basis = round, momentum, momentum.toDirection(), nil
	for _, direction := range []vector{b.momentum, b.aggregate, b.sampler.readModel(base.DecodeWeights).toDirection()} {
		if orthogonal := slices.Clone(direction); orthogonal != nil {
			if b.removeBasis(orthogonal); orthogonal.normalize() > 1e-3 {
				b.basis = append(b.basis, orthogonal)
			}
		}
	}
	b.blockEnergies = make([]float64, len(b.sampler.blocks))
	for _, reference := range b.references {
		b.removeBasis(reference.innovation)
		reference.innovation.normalize()
		for slot := range b.blockEnergies {
			b.blockEnergies[slot] += reference.innovation.computeBlockEnergy(slot) / float64(len(b.references))
		}
	}
}

func (b *behavior) removeBasis(values vector) {
	for _, direction := range b.basis {
		values.addScaled(-values.dot(direction), direction)
	}
}

// loadTrend returns the trend of lab in multiples of its unit. The next call overwrites the result.
func (b *behavior) loadTrend(lab *profile) vector {
	values := b.scratch[:len(lab.trend)]
	for index, level := range lab.trend {
		values[index] = levelValues[uint8(level)]
	}
	return values
}

// levelValues converts an int8 to float32 faster than the CPU's scalar conversion.
var levelValues = func() (table [256]float32) {
	for index := range table {
		table[index] = float32(int8(index))
	}
	return table
}()

// storeTrend quantizes values, which are not zero.
func (p *profile) storeTrend(values vector) {
	const signBit = 1 << 31
	var largest uint32
	for _, value := range values {
		largest = max(largest, math.Float32bits(value)&^signBit)
	}
	// Adding 1.5 * 2^23 rounds a small float32 to an integer, which its low bits then hold.
	const roundingOffset = 3 << 22
	factor, levels := math.MaxInt8/math.Float32frombits(largest), p.trend[:len(values)]
	for index, value := range values {
		levels[index] = int8(math.Float32bits(value*factor + roundingOffset))
	}
	p.trendUnit = 1 / float64(factor)
}

// removeComponent makes a unit vector orthogonal to other, which is not zero, and returns their earlier cosine.
func (v vector) removeComponent(other vector) float64 {
	norm := math.Sqrt(other.dot(other))
	cosine := v.dot(other) / norm
	v.addScaled(-cosine/norm, other)
	return cosine
}

// computeScores sets every score but scoreAgreement. It overwrites update, which has norm 1.
func (b *behavior) computeScores(participant genesis.Participant, update vector, result *scores) {
	for index := range result {
		result[index] = math.NaN()
	}
	if b.aggregate != nil && b.momentum != nil {
		result[scoreDirection] = max(update.dot(b.momentum), update.dot(b.aggregate))
	}
	lab, signalBound := b.profiles[participant], math.Inf(1)
	if lab != nil && result[scoreDirection] > echoDirection {
		// Removing the trend from a replayed aggregate would add the signal of the older aggregates in it.
		withTrend := slices.Clone(update)
		b.removeBasis(withTrend)
		signalBound = b.computeSignal(participant, withTrend)
	}
	if lab != nil {
		result[scorePersistence] = update.removeComponent(b.loadTrend(lab))
	}
	b.removeBasis(update)
	result[scoreSignal] = min(b.computeSignal(participant, update), signalBound)
	result[scoreMeanSignal] = min(result[scoreSignal], signalCeiling)
	if lab != nil && !math.IsNaN(lab.meanSignal) {
		result[scoreMeanSignal] += meanSignalDecay * (lab.meanSignal - result[scoreMeanSignal])
	}
}

func (b *behavior) isOnProbation(participant genesis.Participant) bool {
	lab := b.profiles[participant]
	return lab != nil && lab.isOnProbation
}

func (b *behavior) computeSignal(participant genesis.Participant, innovation vector) float64 {
	const minReferenceCount = 6
	squareSum, count := 0.0, 0
	for _, reference := range b.references {
		if reference.participant != participant {
			product := innovation.dot(reference.innovation)
			squareSum += product * product
			count++
		}
	}
	expected := 0.0
	for slot, energy := range b.blockEnergies {
		expected += energy * innovation.computeBlockEnergy(slot) / codec.BlockSize
	}
	if count < minReferenceCount || expected == 0 {
		return math.NaN()
	}
	return squareSum / float64(count) / expected
}

// closeRound updates the profiles of labs, refused ones too, so that a lab can recover. It chooses
// the next references among the accepted labs, so that excluded colluders cannot vouch for each other.
func (b *behavior) closeRound(labs []*entry, table certificate.Table) {
	b.references = nil
	var referenceSamples [][]codec.Block
	update := b.sampler.newVector()
	for _, index := range rand.New(rand.NewPCG(b.sampler.id, b.round)).Perm(len(labs)) {
		e := labs[index]
		if e.isBorrowed || !b.decodeDirection(e.sample, update) {
			continue
		}
		participant := e.header.Participant
		lab := b.profiles[participant]
		isAccepted := int(participant) < len(table) && table[participant].Kind == certificate.Accept
		if len(b.references) < maxReferenceCount && isAccepted {
			innovation := slices.Clone(update)
			if lab != nil {
				innovation.removeComponent(b.loadTrend(lab))
			}
			b.references = append(b.references, reference{participant, innovation})
			referenceSamples = append(referenceSamples, e.sample)
		}
		if lab == nil {
			lab = &profile{trend: make([]int8, len(update))}
			b.profiles[participant] = lab
		}
		if update.addScaled(trendDecay*lab.trendUnit, b.loadTrend(lab)); update.dot(update) < 1e-6 {
			delete(b.profiles, participant)
			continue
		}
		lab.storeTrend(update)
		lab.meanSignal = e.scores[scoreMeanSignal]
		lab.isOnProbation = !isAccepted && slices.Contains([]Reason{ReasonReplay, ReasonOpposed, ReasonEcho, ReasonOutlier, ReasonPersistent}, e.reason)
	}
	b.setMaxScaleCodes(referenceSamples)
}

func (b *behavior) setMaxScaleCodes(samples [][]codec.Block) {
	b.maxScaleCodes = nil
	if len(samples) < 3 {
		return
	}
	codes := make([]uint8, len(samples))
	for slot := range b.sampler.blocks {
		for index, sample := range samples {
			codes[index] = sample[slot].ScaleCode
		}
		slices.Sort(codes)
		b.maxScaleCodes = append(b.maxScaleCodes, uint8(min(int(codes[len(codes)/2])+clipCodeMargin, math.MaxUint8)))
	}
}

// decodeDirection writes sample, scaled to norm 1, to values, and reports false if it is zero. It
// clips the blocks much as the aggregate will. Otherwise a few large blocks, which have no effect
// on the model, could decide every cosine.
func (b *behavior) decodeDirection(sample []codec.Block, values vector) bool {
	for slot, block := range sample {
		if b.maxScaleCodes != nil {
			block.ScaleCode = min(block.ScaleCode, b.maxScaleCodes[slot])
		}
		block.Decode(values.getBlock(slot))
	}
	return values.normalize() > 0
}
