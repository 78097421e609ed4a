package dispersal

import (
	"encoding/binary"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
)

// progressNoteCount bounds a node's progress notes in one round.
const progressNoteCount = 8

// holders decides for which stripes a full node is needed: those in which it ranks within the depth that is enough
// without the lagging creators. A creator's progress is its number of pieces divided by its number of sure stripes. It
// lags once that is below two thirds of the updates that this node had one HolderTimeout earlier, until it has caught up.
//
// That only orders the downloads. A holder that evades it is replaced piece by piece: see readEndorsements.
type holders struct {
	sureChunks, heldChunks update.ChunkSet
	// sureCounts, noted and isLagging are indexed by creator. noted is the progress in its last note.
	sureCounts, noted []int
	isLagging         []bool
	// samples holds the own progress. The first one is the reference.
	samples []progressSample
}

// progressSample counts the updates whose sure pieces were stored before closing, and those whose sure pieces are audited.
type progressSample struct {
	at                        time.Duration
	storedCount, auditedCount int
}

func (r *Round) initializeHolders() {
	nodeCount := r.Layout.NodeCount()
	r.holders = holders{
		sureChunks: r.getChunks(r.Layout.SureStripes(r.creator)), samples: make([]progressSample, 1),
		sureCounts: make([]int, nodeCount), noted: make([]int, nodeCount), isLagging: make([]bool, nodeCount),
	}
	r.heldChunks = r.sureChunks
	for stripe := range r.Layout.Count() {
		for _, creator := range r.Layout.Order(stripe)[:r.Layout.SureDepth()] {
			r.sureCounts[creator]++
		}
	}
}

// HeldStripes returns the stripes of which a full node fetches every update.
func (r *Round) HeldStripes() availability.StripeSet { return r.getWholeStripes(r.heldChunks) }

// AddProgressNote takes the body of a creator's Ready.ProgressNote: u16(progress).
func (r *Round) AddProgressNote(creator genesis.Participant, body []byte) {
	if index, isFull := r.Config.CreatorIndex(creator); isFull && len(body) == 2 {
		r.noted[index] = int(binary.BigEndian.Uint16(body))
	}
}

// getNoteStep returns the progress between two notes.
func (r *Round) getNoteStep() int { return (r.labCount-1)/progressNoteCount + 1 }

// sampleProgress returns the own progress of one HolderTimeout ago. Until endorsements can flow, it publishes notes instead.
func (r *Round) sampleProgress(now time.Duration) progressSample {
	sample, chunkCount, timely := progressSample{at: now}, 0, r.Consensus.Timely()
	for index := range r.entries {
		e := &r.entries[index]
		chunkCount += (e.stored & r.heldChunks).Count()
		if r.sureChunks&^e.stored == 0 {
			sample.storedCount++
		}
		if e.state == stateRevealed && e.endorsementsDue.IsSet() && timely.Has(index) {
			sample.auditedCount++
		}
	}
	progress := min(chunkCount/r.sureChunks.Count(), r.labCount)
	if r.closedAt.IsSet() {
		sample.storedCount = r.samples[len(r.samples)-1].storedCount
	} else if progress >= r.noted[r.creator]+r.getNoteStep() {
		r.noted[r.creator] = progress
		r.ready.ProgressNote = binary.BigEndian.AppendUint16(nil, uint16(progress))
	}
	r.samples = append(r.samples, sample)
	for r.samples[1].at+r.timing.HolderTimeout() <= now {
		r.samples = r.samples[1:]
	}
	return r.samples[0]
}

func (r *Round) updateHeldStripes(now time.Duration) {
	if r.sureChunks == r.Geometry.AllChunks() {
		return
	}
	reference, step, hasChanged := r.sampleProgress(now), r.getNoteStep(), false
	if max(reference.storedCount, reference.auditedCount) < step {
		return
	}
	for creator, wasLagging := range r.isLagging {
		thirds := 2
		if wasLagging {
			thirds = 3
		}
		endorsed := r.Consensus.CountEndorsedPieces(creator) / r.sureCounts[creator]
		storesTooFew := 3*max(r.noted[creator]+step, endorsed) < thirds*reference.storedCount
		endorsesTooFew := reference.auditedCount >= step && 3*endorsed < thirds*reference.auditedCount
		r.isLagging[creator] = creator != r.creator && (storesTooFew || endorsesTooFew)
		hasChanged = hasChanged || r.isLagging[creator] != wasLagging
	}
	if !hasChanged {
		return
	}
	r.heldChunks = r.sureChunks
	for stripe := range r.Layout.Count() {
		depth, _ := r.Layout.FindSufficientDepth(stripe, func(creator int) bool { return !r.isLagging[creator] })
		if r.Layout.Rank(stripe, r.creator) < depth {
			r.heldChunks |= r.Geometry.GetPieceChunks(stripe)
		}
	}
}

// readEndorsements finds the pieces that still lack enough endorsements, one HolderTimeout after this node gave its own.
func (r *Round) readEndorsements(now time.Duration) {
	if !r.closedAt.IsDue(now - r.timing.HolderTimeout()) {
		return
	}
	due := r.Consensus.Timely().Without(r.Consensus.Resolved())
	for slot := range due.All() {
		if e := &r.entries[slot]; e.state != stateRevealed || !e.endorsementsDue.IsDue(now) {
			due.Remove(slot)
		}
	}
	for slot, unendorsed := range r.listUnendorsedChunks(due) {
		e := &r.entries[slot]
		if e.unendorsed&^unendorsed != 0 {
			e.progressAt = now
		}
		e.unendorsed = unendorsed
	}
}

func (r *Round) listUnendorsedChunks(participants lattice.Bits) []update.ChunkSet {
	unendorsed := make([]update.ChunkSet, len(r.entries))
	for stripe := 0; stripe < r.Layout.Count() && !participants.IsEmpty(); stripe++ {
		chunks := r.Geometry.GetPieceChunks(stripe)
		for slot := range participants.Without(r.Consensus.EnoughEndorsed(stripe)).All() {
			unendorsed[slot] |= chunks
		}
	}
	return unendorsed
}
