package dispersal

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// minEarlyChunkBytes is the chunk size from which a lab's upload takes so long that the first results can travel during it (journal/fragments.md).
const minEarlyChunkBytes = 1 << 20

// An update is likely excluded once more than 1/refusalDivisor of a stripe's holders have refused it. The others audit that stripe later.
const refusalDivisor = 8

// EarlyStripes are those that a node can aggregate before its cut, for the case that the round decides Table.
type EarlyStripes struct {
	Table    certificate.Table
	Complete availability.StripeSet
	// IsLarge says that the chunks have at least minEarlyChunkBytes.
	IsLarge bool
	// IsFinal says that Complete has all active stripes, or that the transfer of the other holders is ending.
	IsFinal bool
}

func (r *roundState) hasEarlyStripes() bool { return r.Geometry.ChunkBytes >= minEarlyChunkBytes }

// reportEarlyStripes guesses the table: it accepts every timely update unless isLikelyExcluded. The audit of a piece
// goes first (journal/early-attestations.md).
func (r *Round) reportEarlyStripes(now time.Duration) {
	if r.holders.demand != nil || !r.closedAt.IsSet() {
		return
	}
	var accepted []genesis.Participant
	stored, acceptable := r.Geometry.GetAllChunks(), r.Consensus.GetAcceptable()
	for slot := range r.Consensus.GetTimely().All() {
		if int(slot) >= len(r.entries) || !acceptable.Has(slot) && r.isLikelyExcluded(now, genesis.Participant(slot)) {
			continue
		}
		e := &r.entries[slot]
		if stored &= e.stored &^ (e.submitted &^ e.audited); !e.hasKey || stored == 0 {
			return
		}
		accepted = append(accepted, genesis.Participant(slot))
	}
	isFinal := r.holders.activeChunks&^r.holders.deferredChunks&^stored == 0 || !acceptable.IsEmpty()
	early := EarlyStripes{make(certificate.Table, len(r.entries)), r.getWholeStripes(stored), r.hasEarlyStripes(), isFinal}
	for _, participant := range accepted {
		early.Table[participant] = certificate.Value{Kind: certificate.Accept, PayloadHash: r.entries[participant].id.PayloadHash}
	}
	if previous := r.holders.early; len(accepted) > 0 && early.Complete != 0 && (early.Complete != previous.Complete || early.IsFinal != previous.IsFinal || !slices.Equal(early.Table, previous.Table)) {
		r.holders.early, r.ready.Early = early, &early
	}
}

// isLikelyExcluded reports whether participant's update is refused, or has stopped before the node had its key and pieces. An unseen
// update stalls only after the whole transfer, so the age of its header counts here.
func (r *Round) isLikelyExcluded(now time.Duration, participant genesis.Participant) bool {
	e := &r.entries[participant]
	if e.state == stateExcluded || refusalDivisor*r.Consensus.CountRefusals(participant) > r.Layout.GetReplicationFactor() {
		return true
	}
	if e.hasKey && r.holders.getKeptChunks()&^e.stored == 0 {
		return false
	}
	return !r.deliveries.isAwaited(participant) || now >= e.headerAt+r.timing.StragglerTimeout() && r.deliveries.isUnseen(participant)
}
