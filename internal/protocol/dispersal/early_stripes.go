package dispersal

import (
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// minEarlyChunkBytes is the chunk size from which a lab's upload takes so long that the first results can travel during it (journal/fragments.md).
const minEarlyChunkBytes = 1 << 20

// EarlyStripes are those that a node can aggregate before its cut, for the case that the round decides Table.
type EarlyStripes struct {
	Table    certificate.Table
	Complete availability.StripeSet
	// IsLarge says that the chunks have at least minEarlyChunkBytes.
	IsLarge bool
}

func (r *roundState) hasEarlyStripes() bool { return r.Geometry.ChunkBytes >= minEarlyChunkBytes }

// reportEarlyStripes guesses the table: it accepts every timely update unless isLikelyExcluded. The audit goes first, and a saturated
// CPU has no time for a guess (journal/early-attestations.md).
func (r *Round) reportEarlyStripes() {
	if r.holders.demand != nil || !r.closedAt.IsSet() || r.isCPUSaturated() {
		return
	}
	var accepted []genesis.Participant
	stored, acceptable := r.Geometry.GetAllChunks(), r.Consensus.GetAcceptable()
	for slot := range r.Consensus.GetTimely().All() {
		if int(slot) >= len(r.entries) || !acceptable.Has(slot) && r.isLikelyExcluded(genesis.Participant(slot)) {
			continue
		}
		e := &r.entries[slot]
		if stored &= e.stored &^ (e.submitted &^ e.audited); !e.hasKey || stored == 0 {
			return
		}
		accepted = append(accepted, genesis.Participant(slot))
	}
	early := EarlyStripes{make(certificate.Table, len(r.entries)), r.getWholeStripes(stored), r.hasEarlyStripes()}
	for _, participant := range accepted {
		early.Table[participant] = certificate.Value{Kind: certificate.Accept, PayloadHash: r.entries[participant].id.PayloadHash}
	}
	if previous := r.holders.early; len(accepted) > 0 && early.Complete != 0 && (early.Complete != previous.Complete || !slices.Equal(early.Table, previous.Table)) {
		r.holders.early, r.ready.Early = early, &early
	}
}

// isLikelyExcluded reports whether the node's audit or half of a stripe's holders have refused participant's update, or it has stalled.
func (r *Round) isLikelyExcluded(participant genesis.Participant) bool {
	return r.entries[participant].state == stateExcluded || !r.deliveries.isAwaited(participant) ||
		2*r.Consensus.CountRefusals(participant) > r.Layout.GetReplicationFactor()
}
