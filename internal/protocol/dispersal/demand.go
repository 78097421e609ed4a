package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/update"
)

// unattestedTimeoutFactor times HolderTimeout is how long a node that cannot attest its own stripes fetches no others.
const unattestedTimeoutFactor = 4

// demand is what the aggregation needs.
type demand struct {
	// unattested holds the chunks of the stripes that lack enough attestations. Before attestationsDue only the held ones count.
	unattested      update.ChunkSet
	attestationsDue time.Duration
	// contested holds those for which attestations conflict. They count from contestedAt on.
	contested   update.ChunkSet
	contestedAt time.Duration
	// resumeAt is when a node that was far behind at its cut fetches again. Until then its link is free for the results.
	resumeAt time.Duration
	// complete is the last Ready.Complete for the table, or nil.
	complete *availability.StripeSet
}

// SetDemand ends the audit. From now on the node fetches only the pieces that table accepts, of the stripes that lack
// enough attestations. hasAttested says that the node has attested its own stripes, so that the others' attestations are due.
func (r *Round) SetDemand(now time.Duration, table certificate.Table, unattested availability.StripeSet, hasAttested bool) {
	if r.demand == nil {
		r.demand = &demand{attestationsDue: now + unattestedTimeoutFactor*r.timing.HolderTimeout()}
		if r.countIncompleteUpdates(table) > r.labCount/4 {
			r.demand.resumeAt = now + r.timing.HolderTimeout()
		}
	}
	if hasAttested {
		r.demand.attestationsDue = min(r.demand.attestationsDue, now+r.timing.HolderTimeout())
	}
	r.demand.unattested, r.demand.complete = r.getChunks(unattested), nil
	for index, value := range table {
		state := stateExcluded
		if value.Kind == certificate.Accept {
			state = stateAccepted
			r.selectPayload(update.ID{Participant: genesis.Participant(index), PayloadHash: value.PayloadHash})
		}
		r.entries[index].state = state
	}
	r.reportCompleteStripes()
	r.scheduleStep(now)
}

// SetContested reports the stripes with conflicting attestations, for which further holders are certain to be needed.
func (r *Round) SetContested(now time.Duration, stripes availability.StripeSet) {
	if r.demand.contested == 0 {
		r.demand.contestedAt = now
	}
	r.demand.contested = r.getChunks(stripes)
}

// countIncompleteUpdates returns the number of updates that table accepts, and of which the node lacks a sure piece.
func (r *Round) countIncompleteUpdates(table certificate.Table) (count int) {
	for _, participant := range table.Accepted() {
		if r.sureChunks&^r.entries[participant].stored != 0 {
			count++
		}
	}
	return count
}

// getDemandedChunks returns the chunks that the node needs of every accepted update.
func (r *Round) getDemandedChunks(now time.Duration) update.ChunkSet {
	d := r.demand
	if d == nil {
		return 0
	}
	chunks := r.heldChunks | d.contested&r.getReach(now-d.contestedAt, r.Layout.NodeCount())
	if now >= d.attestationsDue {
		chunks |= r.getReach(now-d.attestationsDue, r.Layout.NodeCount())
	}
	return chunks & d.unattested
}

func (r *Round) reportCompleteStripes() {
	if r.demand == nil {
		return
	}
	stored := r.Geometry.AllChunks()
	for index := range r.entries {
		if e := &r.entries[index]; e.state == stateAccepted && e.hasKey {
			stored &= e.stored
		} else if e.state == stateAccepted {
			stored = 0
		}
	}
	if complete := r.getWholeStripes(stored); r.demand.complete == nil || complete != *r.demand.complete {
		r.demand.complete, r.ready.Complete = &complete, &complete
	}
}
