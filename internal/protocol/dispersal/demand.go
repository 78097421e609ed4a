package dispersal

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
)

// unattestedTimeoutFactor times HolderTimeout is how long a node waits for a further attester while most holders have attested nothing.
const unattestedTimeoutFactor = 4

// spareSubstituteCount of the substitutes in selectHedgedStripes may be slow or fail too.
const spareSubstituteCount = 2

// Attestations is what the full nodes have attested for the table of SetDemand.
type Attestations interface {
	// ListAttestedStripes returns the stripes that each creator has attested.
	ListAttestedStripes() []availability.StripeSet
	// FindFailedAttesters returns the creators that cannot be expected to attest the right roots.
	FindFailedAttesters() lattice.CreatorSet
}

// demand is what the aggregation needs. As before the cut, a node is needed for the stripes in which it ranks within the depth
// that is enough without the failed creators: failed attesters, and those that lag or are overdue and have attested nothing.
type demand struct {
	attestations Attestations
	// unattested holds the chunks of the stripes that lack enough attestations, and needed those for which the node is needed.
	unattested, needed update.ChunkSet
	// attesterCount primary holders have attested anything. That was last a minority, or grew while it was one, at attesterAt.
	attesterCount int
	attesterAt    time.Duration
	// failed holds the stripes for which each creator has failed, and depth is the largest that is needed without them.
	failed []availability.StripeSet
	// held is the plan at the cut.
	held  []availability.StripeSet
	depth int
	// hedged is the union of the results of selectHedgedStripes.
	hedged availability.StripeSet
	// substituteLoad is the most stripes per Mbit/s that any creator has had to add.
	substituteLoad float64
	// resumeAt is when the node fetches pieces again, if it lacked those of over a quarter of the labs at its cut. Until then the
	// results have the whole link.
	resumeAt time.Duration
	// complete is the last Ready.Complete for the table, or nil.
	complete *availability.StripeSet
}

// SetDemand ends the audit. From now on the node fetches only the pieces that table accepts, of the stripes that lack enough attestations.
// See journal/fetch-rule.md.
func (r *Round) SetDemand(now time.Duration, table certificate.Table, unattested availability.StripeSet, attestations Attestations) {
	if r.holders.demand == nil {
		r.holders.demand = &demand{attesterAt: now, held: r.holders.activeByCreator}
		if r.holders.countIncompleteUpdates(table) > r.labCount/4 {
			r.holders.demand.resumeAt = now + r.timing.HolderTimeout()
		}
	}
	r.holders.demand.attestations, r.holders.demand.unattested, r.holders.demand.complete = attestations, r.getChunks(unattested), nil
	if r.holders.demand.needed == 0 {
		r.holders.readAttestations(now)
	}
	for index, value := range table {
		state := stateExcluded
		if value.Kind == certificate.Accept {
			state = stateAccepted
			r.selectPayload(update.ID{Participant: genesis.Participant(index), PayloadHash: value.PayloadHash})
		}
		r.entries[index].state = state
	}
	r.holders.reportCompleteStripes()
	r.scheduleStep(now)
}

// readAttestations finds the stripes for which the node is needed.
func (h *holders) readAttestations(now time.Duration) {
	d, timeout := h.demand, h.holderTimeout
	if d.unattested == 0 {
		return
	}
	attested, failedAttesters := d.attestations.ListAttestedStripes(), d.attestations.FindFailedAttesters()
	attesterCount, holderCount := 0, 0
	for creator := range genesis.Creator(len(h.isLagging)) {
		if h.Layout.IsPrimaryHolder(creator) {
			if holderCount++; attested[creator] != 0 {
				attesterCount++
			}
		}
	}
	if attesterCount != d.attesterCount && 2*min(attesterCount, d.attesterCount) <= holderCount {
		d.attesterAt = now
	}
	dueAt := d.attesterAt + timeout
	if d.attesterCount = attesterCount; 2*attesterCount <= holderCount {
		dueAt = d.attesterAt + unattestedTimeoutFactor*timeout
	}
	failed := make([]availability.StripeSet, len(h.isLagging))
	for creator, replaced := range h.replaced {
		if hasAttested := attested[creator] != 0; !hasAttested && now >= dueAt || failedAttesters.Has(genesis.Creator(creator)) {
			failed[creator] = h.Layout.GetStripes()
		} else if !hasAttested || !h.isLagging[creator] {
			failed[creator] = replaced
		}
	}
	if failed[h.creator] = 0; !slices.Equal(failed, d.failed) {
		d.failed = failed
		h.activeByCreator, d.depth = h.measured.AddHolders(d.held, d.held, func(stripe int, creator genesis.Creator) bool { return failed[creator].Contains(stripe) })
	}
	// Once the plan has substitutes of its own, further ones would take their links.
	isHedgeDue := 2*attesterCount > holderCount && now >= d.attesterAt+h.timing.Dissemination()/2+h.timing.ProcessingDelay
	if isHedgeDue && slices.Equal(h.activeByCreator, d.held) {
		d.hedged |= h.selectHedgedStripes(attested, failedAttesters)
	}
	active, depth := slices.Clone(h.activeByCreator), d.depth
	d.needed = h.activeChunks&^h.deferredChunks | h.getChunks(active[h.creator]&^d.held[h.creator]|d.hedged)
	h.linkToHolders((active[h.creator] | d.hedged) & h.getWholeStripes(d.unattested))
	for creator := range genesis.Creator(len(active)) {
		active[creator] &^= d.held[creator]
	}
	// A holder can attest some stripes and withhold others, so further ranks follow once the substitutes' estimated transfer time
	// has passed.
	d.substituteLoad = max(d.substituteLoad, h.measured.ComputeLoad(active))
	if lateness := now - dueAt - h.estimateTransferTime(d.substituteLoad/reliableLinkShare); lateness >= 0 {
		d.needed |= h.getReach(depth, lateness)
	}
}

// selectHedgedStripes returns the stripes for which the node is needed if the planned holders attest nothing more. It returns none while
// that takes more than one download per node, which would delay the vote and the results. The substitutes go by rank, so nodes that
// know different attestations still choose enough (journal/early-attestations.md).
func (h *holders) selectHedgedStripes(attested []availability.StripeSet, failedAttesters lattice.CreatorSet) (own availability.StripeSet) {
	downloadCount := 0
	for stripe := range h.getWholeStripes(h.demand.unattested).All() {
		var substitutes []genesis.Creator
		h.Layout.FindSufficientDepth(stripe, func(creator genesis.Creator) bool {
			switch {
			case attested[creator] == 0 || failedAttesters.Has(creator):
				return false
			case attested[creator].Contains(stripe):
				return true
			case (h.demand.held[creator] | h.replaced[creator]).Contains(stripe):
				return false
			}
			substitutes = append(substitutes, creator)
			return len(substitutes) > spareSubstituteCount
		})
		if downloadCount += len(substitutes); slices.Contains(substitutes, h.creator) {
			own = own.With(stripe)
		}
	}
	if downloadCount > h.Layout.GetNodeCount() {
		return 0
	}
	return own
}

// countIncompleteUpdates returns the number of updates that table accepts, and of which the node lacks a primary piece that it keeps.
func (h *holders) countIncompleteUpdates(table certificate.Table) (count int) {
	for _, participant := range table.Accepted() {
		if h.getKeptChunks()&^h.entries[participant].stored != 0 {
			count++
		}
	}
	return count
}

func (h *holders) reportCompleteStripes() {
	if h.demand == nil {
		return
	}
	stored := h.Geometry.GetAllChunks()
	for index := range h.entries {
		if e := &h.entries[index]; e.state == stateAccepted && e.hasKey {
			stored &= e.stored
		} else if e.state == stateAccepted {
			stored = 0
		}
	}
	if complete := h.getWholeStripes(stored); h.demand.complete == nil || complete != *h.demand.complete {
		h.demand.complete, h.ready.Complete = &complete, &complete
	}
}
