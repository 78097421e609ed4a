package audit

import (
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// sampleRecordVersion marks the record of a pendingSample in pendingLogName, with big-endian integers:
//
//	version (1) | round (8) | sampler id (8) | participant (4) | count (4) | count x sample | count (4) | count x [stripe (1) | sketch (32)]
const sampleRecordVersion = 2

// pendingSample holds the inputs of one measurement, from which a round that ended without Round.Close is added to the history.
type pendingSample struct {
	round, samplerID uint64
	participant      genesis.Participant
	// samples is the update's sample. For momentumParticipant it is Round.weights, Round.momentum and Round.momentumError.
	samples []sample
	// pieces has only the stripes and the sketches.
	pieces []pieceStatistics
}

func encodePendingSample(pending pendingSample) []byte {
	data := signing.Message{sampleRecordVersion}.Uint64(pending.round).Uint64(pending.samplerID).Uint32(uint32(pending.participant))
	data = data.Uint32(uint32(len(pending.samples)))
	for _, values := range pending.samples {
		data = appendSample(data, values)
	}
	data = data.Uint32(uint32(len(pending.pieces)))
	for _, piece := range pending.pieces {
		data = data.Uint8(piece.stripe)
		for _, word := range piece.sketch {
			data = data.Uint64(word)
		}
	}
	return data
}

func decodePendingSample(data []byte) (pendingSample, error) {
	reader := wire.NewReader(data)
	reader.Version(sampleRecordVersion)
	pending := pendingSample{round: reader.Uint64(), samplerID: reader.Uint64(), participant: genesis.Participant(reader.Uint32())}
	for range reader.Count(4) {
		pending.samples = append(pending.samples, readSample(reader))
	}
	for range reader.Count(1 + 8*pieceSketchWords) {
		piece := pieceStatistics{stripe: reader.Uint8()}
		for word := range piece.sketch {
			piece.sketch[word] = reader.Uint64()
		}
		pending.pieces = append(pending.pieces, piece)
	}
	expectedCount := 1
	if pending.participant == momentumParticipant {
		expectedCount = 3
	}
	if len(pending.samples) != expectedCount {
		reader.Fail("participant %d has %d samples, expected %d", pending.participant, len(pending.samples), expectedCount)
	}
	if err := reader.Finish(); err != nil {
		return pendingSample{}, fmt.Errorf("decode a pending audit sample: %w", err)
	}
	return pending, nil
}

// insertSample keeps the first sample of each participant in the newest round, and reports whether pending is one of those.
func (p *pendingLog) insertSample(pending pendingSample) bool {
	p.samples = slices.DeleteFunc(p.samples, func(other pendingSample) bool { return other.round < pending.round })
	if slices.ContainsFunc(p.samples, func(other pendingSample) bool {
		return other.round > pending.round || other.participant == pending.participant && other.samplerID == pending.samplerID
	}) {
		return false
	}
	p.samples = append(p.samples, pending)
	return true
}

// addPendingSamples requires r.mutex and Auditor.mutex.
func (r *Round) addPendingSamples() {
	addSample := func(participant genesis.Participant, pieces []pieceStatistics, samples ...sample) {
		pending := &r.auditor.pendingLog
		if added := (pendingSample{r.number, r.sampler.id, participant, samples, pieces}); pending.insertSample(added) {
			pending.unsaved = append(pending.unsaved, encodePendingSample(added))
		}
	}
	addSample(momentumParticipant, nil, r.weights, r.momentum, r.momentumError)
	for _, e := range r.measured[r.pendingCount:] {
		addSample(e.header.Participant, slices.Clone(e.pieces), e.sample)
	}
	r.pendingCount = len(r.measured)
}

// restoreEntries measures the pending samples of r whose labs r has not measured. It requires r.mutex and Auditor.mutex.
func (r *Round) restoreEntries() {
	for _, pending := range r.auditor.pendingLog.samples {
		isMeasured := func(e *entry) bool { return e.header.Participant == pending.participant }
		if pending.round == r.number && pending.participant != momentumParticipant && !slices.ContainsFunc(r.measured, isMeasured) {
			e := &entry{
				header: certificate.Header{Participant: pending.participant}, weight: r.config.Weight(pending.participant),
				pieces: pending.pieces, sample: slices.Clone(pending.samples[0]),
			}
			e.measurement = r.measureUpdate(pending.participant, e.sample)
			r.entries[entryKey{participant: pending.participant}], r.measured = e, append(r.measured, e)
		}
	}
}

// restorePendingRound adds an earlier round that has ended without Round.Close to the history, and keeps only the pending samples
// of next. It requires a.mutex.
func (a *Auditor) restorePendingRound(next *Round, rollbackRound uint64) {
	pending := &a.pendingLog
	pending.samples = slices.DeleteFunc(pending.samples, func(other pendingSample) bool {
		return other.samplerID != next.sampler.id || other.round > next.number ||
			slices.ContainsFunc(other.samples, func(values sample) bool { return len(values) != len(next.weights) })
	})
	index := slices.IndexFunc(pending.samples, func(other pendingSample) bool { return other.participant == momentumParticipant })
	if index < 0 || pending.samples[index].round == next.number {
		return
	}
	defer func() { pending.samples = nil }()
	base := pending.samples[index]
	if slices.ContainsFunc(a.history.rounds, func(record roundRecord) bool { return record.round >= base.round }) {
		return
	}
	table, err := a.acceptedFingerprints.getTable(base.round)
	if err == nil {
		r := &Round{
			auditor: a, config: next.config, number: base.round, sampler: next.sampler, entries: map[entryKey]*entry{},
			weights: base.samples[0], momentum: base.samples[1], momentumError: base.samples[2],
		}
		r.sampler.projectSigns(r.momentum, r.momentumSketch[:])
		r.history = a.history.selectFor(r, rollbackRound)
		err = r.addToHistory(table)
	}
	if err != nil {
		a.sampleFiles.options.Logger.Warn("restore the audit history of an interrupted round", "round", base.round, "error", err)
	}
}
