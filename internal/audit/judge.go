package audit

import (
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// An update is never called a copy or a replay unless its angle to the source is below these shares
// of the typical angle. In a run whose honest updates are all alike, such as one with very large
// batches or with a stalled model, a fixed bound would refuse them all.
const (
	copyAngleShare      = 0.45
	replayAngleShare    = 0.6
	aggregateAngleShare = 0.5
)

// exactCopyAngle, a cosine of 0.99, is the bound for copies while the typical angle is unknown. Honest
// first-round updates of a transformer have cosines of 0.9 and more.
const exactCopyAngle = 8 * math.Pi / 180

// match identifies the nearest sketch of some set.
type match struct {
	angle       float64
	participant genesis.Participant
	round       uint64
}

// noMatch is further than every real match that matters.
var noMatch = match{angle: math.Pi / 2}

// measurement holds the statistics of one update's sample.
type measurement struct {
	// hasDirection is false if the sample is zero. The fields below are then unset.
	hasDirection bool
	sketch       sketch
	// original is the nearest update with an earlier header, if one is near.
	original      *entry
	originalAngle float64
	// The nearest earlier update and the nearest earlier aggregate.
	replay, aggregateReplay match
	// lastAngle is the angle to the lab's own most recent update, and olderReplay the nearest of its older ones.
	lastAngle   float64
	olderReplay match
	scores      scores
	// isBorrowed is set if the values are another lab's or an earlier round's. They then stay out of the lab's trend.
	isBorrowed bool
	// isOnProbation is copied from the lab's profile.
	isOnProbation bool
	// isOutlier is set once the previous round's population has failed to clear the update.
	isOutlier bool
}

func (r *Round) measureEntry(e *entry) {
	if r.scratch == nil {
		r.scratch = r.sampler.newVector()
	}
	if e.hasDirection = r.view.behavior.decodeDirection(e.sample, r.scratch); !e.hasDirection {
		return
	}
	e.sketch = r.sampler.computeSketch(r.scratch)
	r.view.findNearest(r.sampler, e)
	r.view.behavior.computeScores(e.header.Participant, r.scratch, &e.scores)
	e.isOnProbation = r.view.behavior.isOnProbation(e.header.Participant)
	e.scores[scoreAgreement] = r.view.computeAgreement(r.sampler, e)
	for _, other := range r.measured {
		if !e.sketch.mayBeNear(&other.sketch) || !other.hasDirection || other.header.Participant == e.header.Participant {
			continue
		}
		earlier, later := other, e
		if later.order < earlier.order {
			earlier, later = later, earlier
		}
		if angle := r.sampler.computeAngle(&e.sketch, &other.sketch); later.original == nil || angle < later.originalAngle {
			later.original, later.originalAngle = earlier, angle
		}
	}
}

// population holds the medians of one round's statistics over the labs.
type population struct {
	// entryCount is the number of measured entries from which it was computed.
	entryCount int
	// isComplete reports whether it covers more than two-thirds of the members. Only then is each
	// median within the range of the honest labs, and only then may it cause a refusal.
	isComplete bool
	// blockNorm is the median norm per block of the home stripes. It is zero if reference norms exist.
	blockNorm                   float64
	replayAngle, aggregateAngle float64
	scores                      scores
	// pieceCosines holds the result of computeStripeMedians once the round is closed.
	pieceCosines map[int]float64
}

// covers reports whether p can judge every score of e. An incomplete population covers every update,
// so that a network in which many labs are absent does not wait for them in every round.
func (p *population) covers(e *entry) bool {
	for index := range e.scores {
		if p.isComplete && e.scores.has(index) && !p.scores.has(index) {
			return false
		}
	}
	return true
}

// listLabs returns one measured entry per participant.
func (r *Round) listLabs() []*entry {
	isListed := make([]bool, len(r.config.Members))
	labs := make([]*entry, 0, len(r.measured))
	for _, e := range r.measured {
		if participant := int(e.header.Participant); participant < len(isListed) && !isListed[participant] {
			isListed[participant] = true
			labs = append(labs, e)
		}
	}
	return labs
}

// getPopulation returns the population of the updates measured so far. It is recomputed when their
// number has grown by a sixteenth, which keeps the total cost linear.
func (r *Round) getPopulation() *population {
	count := len(r.measured)
	if cached := r.population; cached != nil && (count == cached.entryCount || (cached.isComplete && count < cached.entryCount*17/16)) {
		return cached
	}
	r.population = &population{entryCount: count}
	if 3*count <= 2*r.memberCount {
		return r.population
	}
	labs := r.listLabs()
	if 3*len(labs) <= 2*r.memberCount {
		return r.population
	}
	r.population.isComplete = true
	r.population.blockNorm = computeMedian(labs, func(e *entry) float64 { return r.computeBlockNorm(e, r.homeStripes) })
	labs = slices.DeleteFunc(labs, func(e *entry) bool { return !e.hasDirection })
	r.population.replayAngle = computeMedian(labs, func(e *entry) float64 { return e.replay.angle })
	r.population.aggregateAngle = computeMedian(labs, func(e *entry) float64 { return e.aggregateReplay.angle })
	for index := range r.population.scores {
		scored := slices.DeleteFunc(slices.Clone(labs), func(e *entry) bool { return !e.scores.has(index) })
		r.population.scores[index] = math.NaN()
		if 3*len(scored) > 2*r.memberCount {
			r.population.scores[index] = computeMedian(scored, func(e *entry) float64 { return e.scores[index] })
		}
	}
	return r.population
}

// computeMedian returns the median of getValue over entries, or zero if there are none.
func computeMedian(entries []*entry, getValue func(*entry) float64) float64 {
	if len(entries) == 0 {
		return 0
	}
	values := make([]float64, len(entries))
	for index, e := range entries {
		values[index] = getValue(e)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// computeBlockNorm returns the root mean square block norm of those pieces of stripes that have no reference norm.
func (r *Round) computeBlockNorm(e *entry, stripes availability.StripeSet) float64 {
	if e.norms == nil {
		return 0
	}
	squareSum, blockCount := 0.0, 0
	for index := range stripes.All() {
		squareSum += float64(e.norms[index]) * float64(e.norms[index])
		blockCount += r.layout.BlockCount(index)
	}
	return math.Sqrt(squareSum / float64(max(blockCount, 1)))
}

// checkUnreferencedNorms applies the norm bounds before a reference is certified, with this round's
// median in its place. Blocks are dealt round-robin, so the home stripes represent every stripe.
func (r *Round) checkUnreferencedNorms(e *entry, stripes availability.StripeSet) *Refusal {
	median := r.getPopulation().blockNorm
	if median == 0 {
		return nil
	}
	for index := range stripes.All() {
		// One small stripe may hold only frozen parameters, so the lower bound applies to the home stripes together.
		ratio := max(r.computeBlockNorm(e, availability.StripeSet(0).With(index)), r.computeBlockNorm(e, r.homeStripes)) / median
		if refusal := r.checkNorm(index, ratio); refusal != nil {
			return refusal
		}
	}
	return nil
}

// judgeEntry runs the checks on the sample. It reports false if it needs a population that is still
// incomplete, unless isFinal is set.
func (r *Round) judgeEntry(e *entry, isFinal bool) (refusal *Refusal, isDecided bool) {
	previous := r.view.population
	maxAngle := math.Acos(r.config.Settings.Audit.MaxSimilarity)
	mayBeCopy := e.original != nil && e.originalAngle < maxAngle
	if !e.isOutlier {
		if !mayBeCopy && previous.covers(e) && r.checkStatistics(e, previous) == nil {
			return nil, true
		}
		e.isOutlier = true
	}
	current := r.getPopulation()
	if !current.isComplete && !isFinal {
		return nil, false
	}
	if mayBeCopy {
		limit := min(maxAngle, copyAngleShare*r.computeTypicalAngle(e))
		if !current.isComplete {
			limit = min(limit, exactCopyAngle)
		}
		if e.originalAngle <= limit && e.isAuthorByTrend() {
			e.original.isBorrowed = true
		} else if e.originalAngle <= limit {
			return newSimilarityRefusal(ReasonCopy, match{e.originalAngle, e.original.header.Participant, r.number}, limit), true
		}
	}
	if current.isComplete {
		return r.checkStatistics(e, current), true
	}
	if previous.isComplete {
		return r.checkStatistics(e, previous), true
	}
	return nil, true
}

// isAuthorByTrend reports whether the values continue the trend of e's lab, and do so better than that
// of the original's lab. A copier with fast links may get its header to some nodes before the author's
// arrives; that may earn it the round's credit, but must not cost the author's.
func (e *entry) isAuthorByTrend() bool {
	const minPersistence = 0.15
	persistence := e.scores[scorePersistence]
	return persistence > minPersistence && !(e.original.scores[scorePersistence] > persistence)
}

// computeTypicalAngle returns the median angle between the original of e and the other updates.
func (r *Round) computeTypicalAngle(e *entry) float64 {
	var differences []int
	for _, other := range r.measured {
		if other != e && other != e.original && other.hasDirection {
			differences = append(differences, e.original.sketch.countDifferences(&other.sketch))
		}
	}
	if len(differences) == 0 {
		return noMatch.angle
	}
	return r.sampler.computeMedianAngle(differences)
}

// checkStatistics compares an update with a population. An incomplete population gives the
// strictest bounds, and its result only marks outliers.
func (r *Round) checkStatistics(e *entry, typical *population) *Refusal {
	if !e.hasDirection {
		return nil
	}
	replayLimit := math.Acos(r.config.Settings.Audit.MaxSimilarity)
	aggregateLimit := replayLimit
	if typical.isComplete {
		replayLimit = min(replayLimit, replayAngleShare*typical.replayAngle)
		aggregateLimit = min(aggregateLimit, aggregateAngleShare*typical.aggregateAngle)
	}
	if e.replay.angle < replayLimit {
		return newSimilarityRefusal(ReasonReplay, e.replay, replayLimit)
	}
	if e.aggregateReplay.angle < aggregateLimit {
		return newSimilarityRefusal(ReasonAggregateReplay, e.aggregateReplay, aggregateLimit)
	}
	if !typical.isComplete || !r.config.Settings.Audit.BehaviorChecks {
		return nil
	}
	return checkBehavior(e, &typical.scores, &r.config.Settings.Audit)
}

func newSimilarityRefusal(reason Reason, source match, angleLimit float64) *Refusal {
	return &Refusal{
		Reason: reason, Value: float32(math.Cos(source.angle)), Limit: float32(math.Cos(angleLimit)),
		Other: source.participant, OtherRound: source.round,
	}
}
