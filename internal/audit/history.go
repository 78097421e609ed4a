package audit

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

const (
	// DefaultMaxHistorySamples takes 15 MB, and covers three rounds of 600 labs.
	DefaultMaxHistorySamples = 1850
	// momentumParticipant marks the outer momentum of a round's base model among its sources.
	momentumParticipant = genesis.Participant(math.MaxUint32)
)

// source is a public vector from which a lab could derive an update without training.
type source struct {
	participant genesis.Participant
	round       uint64
	sketch      sketch
	// sample is nil for an old source, and after the loss of its round's sample file. The flags are stored with it.
	sample     sample
	isAccepted bool
	// isOpposed reports that this node refused the update as opposed, and that it was not accepted.
	isOpposed bool
}

func compareParticipant(update source, participant genesis.Participant) int {
	return cmp.Compare(update.participant, participant)
}

// roundRecord holds the sources of one round, ordered by participant.
type roundRecord struct {
	round, samplerID uint64
	sources          []source
	// prefixes holds the first words of each source's sketch, so that a search reads an eighth of the memory.
	prefixes []sketchPrefix
}

func (r *roundRecord) addSource(update source) {
	r.sources, r.prefixes = append(r.sources, update), append(r.prefixes, sketchPrefix(update.sketch[:]))
}

func (r *roundRecord) hasSamples() bool { return len(r.sources) > 0 && r.sources[0].sample != nil }

// history is what a node remembers of earlier rounds. It is immutable, so that workers read it without a lock.
// Only the sketches are durable. After a power loss a node regains the rest within a few rounds.
type history struct {
	rounds []roundRecord // Oldest first.
	// firstUnappliedRound is the first of the rounds before the open one that had its base model. selectFor sets it.
	firstUnappliedRound uint64
	// pieces holds the newest pieces that the node has audited, whichever stripes it held then.
	pieces map[pieceKey][]earlierPiece
	// momentum holds the last round's Round.momentum and Round.momentumError, or nothing.
	momentum []sample
	// innovations are those of the newest accepted updates.
	innovations references
	// exclusions holds each lab's last exclusion as an outlier.
	exclusions map[genesis.Participant]exclusion
	// commonDataLabs holds the labs that have shown common data.
	commonDataLabs map[genesis.Participant]bool
}

func newHistory() history {
	return history{
		pieces: map[pieceKey][]earlierPiece{}, exclusions: map[genesis.Participant]exclusion{}, commonDataLabs: map[genesis.Participant]bool{},
	}
}

// selectFor returns the part of the history that applies to a round.
func (h history) selectFor(r *Round, rollbackRound uint64) history {
	firstRound := r.number - min(r.number, uint64(r.config.Settings.Audit.SketchRounds))
	// Honest updates after a rollback resemble those that followed the same model before.
	firstRound = max(firstRound, rollbackRound+1)
	// A node whose other files were rolled back may audit a round again, whose updates must not match themselves.
	isUnusable := func(record roundRecord) bool {
		return record.samplerID != r.sampler.id || record.round < firstRound || record.round >= r.number
	}
	if len(h.rounds) > 0 && isUnusable(h.rounds[len(h.rounds)-1]) {
		h.pieces, h.innovations, h.momentum = nil, nil, nil
	}
	h.rounds = slices.DeleteFunc(slices.Clone(h.rounds), isUnusable)
	// Every outer step changes the momentum, whose sketch is the last source of a record.
	h.firstUnappliedRound = r.number
	for _, record := range slices.Backward(h.rounds) {
		if len(record.sources) == 0 || record.sources[len(record.sources)-1].sketch != r.momentumSketch {
			break
		}
		h.firstUnappliedRound = record.round
	}
	return h
}

// isCarried reports whether update is one of participant that the model has not taken. A lab keeps that work, so its
// next update contains it.
func (h history) isCarried(update *source, participant genesis.Participant) bool {
	return update.participant == participant && update.round >= h.firstUnappliedRound
}

func (h history) countCarried(participant genesis.Participant) int {
	newest := h.listNewest(participant, len(h.rounds))
	return len(slices.DeleteFunc(newest, func(update *source) bool { return !h.isCarried(update, participant) }))
}

// listApplied is listNewest without the carried updates.
func (h history) listApplied(participant genesis.Participant, count int) []*source {
	for len(h.rounds) > 0 && h.rounds[len(h.rounds)-1].round >= h.firstUnappliedRound {
		h.rounds = h.rounds[:len(h.rounds)-1]
	}
	return h.listNewest(participant, count)
}

// findPrevious returns the sample of participant's update of the history's last round, or nil.
func (h history) findPrevious(participant genesis.Participant) sample {
	if newest := h.listNewest(participant, 1); len(newest) > 0 && newest[0].round == h.rounds[len(h.rounds)-1].round {
		return newest[0].sample
	}
	return nil
}

// hasRegressedRound reports whether the updates of the last round were regressed on samples of the one before.
func (h history) hasRegressedRound() bool {
	return len(h.rounds) >= 2 && h.rounds[len(h.rounds)-2].hasSamples()
}

// listNewest returns up to count sources of participant, newest first.
func (h history) listNewest(participant genesis.Participant, count int) (sources []*source) {
	for position := len(h.rounds) - 1; position >= 0 && len(sources) < count; position-- {
		if index, found := slices.BinarySearchFunc(h.rounds[position].sources, participant, compareParticipant); found {
			sources = append(sources, &h.rounds[position].sources[index])
		}
	}
	return sources
}

// hasOpposedRecord reports whether the newest opposedRecordLength updates of participant were all excluded as opposed.
func (h history) hasOpposedRecord(participant genesis.Participant) bool {
	newest := h.listNewest(participant, opposedRecordLength)
	return len(newest) == opposedRecordLength && !slices.ContainsFunc(newest, func(update *source) bool { return !update.isOpposed })
}

// addRound returns the history after r. It has refused updates too, because their values are public from now on.
func (h history) addRound(r *Round, table certificate.Table) history {
	next := newHistory()
	maps.Copy(next.commonDataLabs, h.commonDataLabs)
	maps.Copy(next.pieces, h.pieces)
	maps.Copy(next.exclusions, h.exclusions)
	for _, e := range r.entries {
		for _, piece := range e.pieces {
			key := pieceKey{e.header.Participant, piece.stripe}
			earlier := h.pieces[key]
			next.pieces[key] = slices.Concat([]earlierPiece{{r.number, piece.sketch}}, earlier[:min(len(earlier), pieceHistoryLength-1)])
		}
	}

	record, labs := roundRecord{round: r.number, samplerID: r.sampler.id}, r.listLabs()
	slices.SortFunc(labs, func(first, second *entry) int {
		return cmp.Compare(first.header.Participant, second.header.Participant)
	})
	var accepted []*entry
	for _, e := range labs {
		participant := e.header.Participant
		isAccepted := int(participant) < len(table) && table[participant].Kind == certificate.Accept
		if !e.isZero {
			record.addSource(source{participant, r.number, e.sketch, e.sample, isAccepted, e.isOpposed && !isAccepted})
		}
		if e.hasShownCommonData {
			next.commonDataLabs[participant] = true
		}
		if isAccepted && !e.isZero {
			accepted = append(accepted, e)
		}
		if last := h.exclusions[participant]; isAccepted && last.isActive {
			last.isActive = false
			next.exclusions[participant] = last
		} else if !isAccepted && e.isInConflict {
			next.exclusions[participant] = last.addConflict(r.number)
		}
	}
	next.innovations = r.newReferences(r.drawPeers(accepted))
	next.momentum = []sample{r.momentum, r.momentumError}
	// The innovations of a history's first round are whole updates. The regression removes those from later
	// updates, so as references they would only lower every signal.
	if h.hasRegressedRound() {
		next.innovations.fillFrom(h.innovations)
	}
	record.addSource(source{participant: momentumParticipant, round: r.number, sketch: r.momentumSketch, sample: r.momentum})
	next.rounds = slices.Concat(h.rounds, []roundRecord{record})
	next.dropOldSamples(r.auditor.maxHistorySamples)
	return next
}

// countExpiredRounds returns the number of oldest rounds whose samples exceed maxHistorySamples. Only their files hold those.
func (h history) countExpiredRounds(maxHistorySamples int) int {
	sampleCount := 0
	for position, record := range slices.Backward(h.rounds) {
		if sampleCount += len(record.sources); sampleCount > maxHistorySamples && position < len(h.rounds)-2 {
			return position + 1
		}
	}
	return 0
}

func (h history) dropOldSamples(maxHistorySamples int) {
	for position := range h.countExpiredRounds(maxHistorySamples) {
		if record := &h.rounds[position]; record.hasSamples() {
			record.sources = slices.Clone(record.sources)
			for index := range record.sources {
				record.sources[index].sample = nil
			}
		}
	}
}
