package audit

import (
	"cmp"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

const (
	// An update is regressed on the ownSourceCount newest updates of its lab and on the nearestSourceCount
	// other sources whose cosines to it are largest in magnitude.
	ownSourceCount     = 2
	nearestSourceCount = 6

	// Of a source whose sample is not in memory, only the cosine is known. It marks a replay above maxSketchCosine,
	// or above minRewindCosine if that is rewindGap more than the cosine to the newest update of the source's lab.
	maxSketchCosine = 0.9
	minRewindCosine = 0.55
	rewindGap       = 0.12

	// An update that adds one round's work to a carried one has a cosine of at least 0.7 to that.
	minCarriedCosine = 0.5
)

// match is a source with its cosine to an update. The zero value is no match.
type match struct {
	source *source
	cosine float64
}

// measurement holds the statistics of one update's audit-stripe sample.
type measurement struct {
	// isZero reports that the sample is zero. The fields below are then unset.
	isZero bool
	// blockCount is the number of nonzero blocks.
	blockCount int
	sketch     sketch
	// momentumCosine and weightCosine compare the update with the base model.
	momentumCosine, weightCosine float64
	// nearest is the most similar source, and opposite the least similar accepted update of another lab.
	nearest, opposite match
	// rewound is a source without a sample that the update repeats, and rewoundLimit the bound that its cosine exceeds.
	rewound      match
	rewoundLimit float64
	// hasExpiredSamples reports that rewound is set, and that the regression has the samples of all nearest sources from their files.
	hasExpiredSamples bool
	// hasOwnSource reports that the history has the sample of an update of the lab in its last round, and that the model has moved since.
	hasOwnSource bool
	// hasOwnSample reports that the history has the sample of the lab's newest update that is not carried, of whichever round.
	hasOwnSample bool
	isNewLab     bool
	// hasOpposedRecord is history.hasOpposedRecord of the lab, and isOpposed reports that checkOpposition refuses this update.
	hasOpposedRecord, isOpposed bool
	// ownCosine is the cosine to the lab's newest update, or 0.
	ownCosine float64
	// carriedCount is the number of the lab's carried updates if this one continues them, and otherwise 0.
	carriedCount int
	// hasShownCommonData reports that this or an earlier update of the lab has met showsCommonData.
	hasShownCommonData bool
	// replaySources are the samples of the weights, of the lab's own sources in the regression, and of nearest.
	replaySources []sample
	regression
	comparison
}

// measureUpdate compares a complete audit-stripe sample with the base model and the history. It sets the sample's weights, and needs no lock.
func (r *Round) measureUpdate(participant genesis.Participant, values sample) *measurement {
	blockCount := values.setWeights()
	if blockCount == 0 {
		return &measurement{isZero: true}
	}
	m := &measurement{blockCount: blockCount}
	m.momentumCosine, m.weightCosine = values.computeCosine(r.momentum), values.computeCosine(r.weights)
	r.sampler.projectSigns(values, m.sketch[:])
	m.searchSketches(r.history, participant)

	own := r.history.listApplied(participant, ownSourceCount)
	m.hasOwnSample = len(own) > 0 && own[0].sample != nil
	m.hasOwnSource = m.hasOwnSample && own[0].round == r.history.rounds[len(r.history.rounds)-1].round
	newest := r.history.listNewest(participant, 1)
	if len(newest) > 0 {
		m.ownCosine = m.matchSource(newest[0]).cosine
	}
	m.hasShownCommonData = r.history.commonDataLabs[participant]
	m.isNewLab, m.hasOpposedRecord = r.history.isNewLab(participant), r.history.hasOpposedRecord(participant)
	var foreign []*source
	m.hasExpiredSamples = m.rewound.source != nil
	for _, candidate := range m.searchSamples(r.history, participant, slices.Concat(own, r.history.listNewest(momentumParticipant, 1))) {
		if candidate.sample == nil {
			candidate = r.loadExpiredSource(*candidate)
			m.hasExpiredSamples = m.hasExpiredSamples && candidate.sample != nil
		}
		if candidate.participant == participant {
			own = append(own, candidate)
		} else {
			foreign = append(foreign, candidate)
		}
	}
	// An update continues an accepted one if no other source is nearer. The flag of a source without a sample is unknown.
	isCarried := len(newest) > 0 && r.history.isCarried(newest[0], participant)
	if isCarried && (newest[0].isAccepted || newest[0].sample == nil) && m.ownCosine > max(m.nearest.cosine, minCarriedCosine) {
		m.carriedCount = r.history.countCarried(participant)
	}
	// The last two values of the momentum span the previous aggregate.
	momenta := append([]sample{r.momentum, r.momentumError}, r.history.momentum...)
	m.regression = regressSample(values, appendSamples([]sample{r.weights}, own), appendSamples(momenta, foreign))
	if m.replaySources = appendSamples([]sample{r.weights}, own); m.nearest.source != nil && m.nearest.source.participant != participant {
		m.replaySources = appendSamples(m.replaySources, []*source{m.nearest.source})
	}
	return m
}

// loadExpiredSource returns a copy of a source of r.history with the sample from its file, which is nil if that is unreadable.
func (r *Round) loadExpiredSource(expired source) *source {
	record := r.history.rounds[slices.IndexFunc(r.history.rounds, func(record roundRecord) bool { return record.round == expired.round })]
	index, _ := slices.BinarySearchFunc(record.sources, expired.participant, compareParticipant)
	expired.sample = r.auditor.sampleFiles.readExpiredSample(r.sampler, record, index)
	return &expired
}

func appendSamples(samples []sample, sources []*source) []sample {
	for _, source := range sources {
		if source.sample != nil {
			samples = append(samples, source.sample)
		}
	}
	return samples
}

// searchSamples sets m.opposite and updates m.nearest from the sources that have a sample. It returns the
// nearestSourceCount of them, excluded ones aside, whose cosines are largest in magnitude. If m.rewound is set,
// the result also draws on the sources without a sample.
func (m *measurement) searchSamples(h history, participant genesis.Participant, excluded []*source) (sources []*source) {
	// candidate holds the number of agreeing bits less that of unrelated sketches.
	type candidate struct {
		source *source
		excess int
	}
	var nearest, opposite candidate
	best := make([]candidate, nearestSourceCount)
	for _, record := range h.rounds {
		if !record.hasSamples() && m.rewound.source == nil {
			continue
		}
		for index := range record.sources {
			source := &record.sources[index]
			if h.isCarried(source, participant) {
				continue
			}
			excess := 32*sketchWords - m.sketch.countDifferences(&source.sketch)
			if excess > nearest.excess {
				nearest = candidate{source, excess}
			}
			// A refused update could be the negated prediction of an honest lab's next one.
			if excess < opposite.excess && source.sample != nil && source.isAccepted && source.participant != participant {
				opposite = candidate{source, excess}
			}
			if magnitude := max(excess, -excess); magnitude > best[0].excess && (source.sample == nil || !slices.Contains(excluded, source)) {
				best[0] = candidate{source, magnitude}
				slices.SortFunc(best, func(first, second candidate) int { return cmp.Compare(first.excess, second.excess) })
			}
		}
	}
	if sampled := m.matchSource(nearest.source); sampled.cosine > m.nearest.cosine {
		m.nearest = sampled
	}
	m.opposite = m.matchSource(opposite.source)
	for _, candidate := range best {
		if candidate.source != nil {
			sources = append(sources, candidate.source)
		}
	}
	return sources
}

func (m *measurement) matchSource(source *source) match {
	if source == nil {
		return match{}
	}
	return match{source, estimateCosine(m.sketch[:], source.sketch[:])}
}

// searchSketches sets m.nearest and m.rewound from the sources that have no sample.
func (m *measurement) searchSketches(h history, participant genesis.Participant) {
	for _, record := range h.rounds {
		if record.hasSamples() {
			continue
		}
		for index := 0; ; index++ {
			if index = findNearPrefix(record.prefixes, index, sketchPrefix(m.sketch[:])); index == len(record.prefixes) {
				break
			}
			if candidate := m.matchSource(&record.sources[index]); candidate.cosine > m.nearest.cosine && !h.isCarried(candidate.source, participant) {
				m.nearest = candidate
			}
		}
	}
	if m.nearest.source == nil {
		return
	}
	newest := m.matchSource(h.listNewest(m.nearest.source.participant, 1)[0])
	if limit := min(max(newest.cosine+rewindGap, minRewindCosine), maxSketchCosine); m.nearest.cosine > limit {
		m.rewound, m.rewoundLimit = m.nearest, limit
	}
}
