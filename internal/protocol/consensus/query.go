package consensus

import (
	"iter"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/voting"
)

// GetGraph returns the DAG, for reading only.
func (r *Round) GetGraph() *dag.Graph { return r.graph }

// GetDecision returns the certified Decision, or nil.
func (r *Round) GetDecision() *certificate.Decision { return r.certification.decision }

// GetSelf returns the node's creator index.
func (r *Round) GetSelf() genesis.Creator { return r.self }

// GetTimely returns the participants whose header f+1 deadline events see. The caller must not modify the result.
func (r *Round) GetTimely() lattice.Bits { return r.schedule.timely }

// IsDeadlineWithin reports whether the own deadline event is still to come, and its timer expires at most margin after now.
func (r *Round) IsDeadlineWithin(now, margin time.Duration) bool {
	return !r.schedule.hasMarkedDeadline && r.schedule.timer.IsDue(now+margin)
}

// GetLayout returns Options.Layout.
func (r *Round) GetLayout() *availability.Layout { return r.layout }

// GetShortfall returns the stripes of header's payload that lack enough endorsements.
func (r *Round) GetShortfall(header certificate.Header) availability.StripeSet {
	var shortfall availability.StripeSet
	for stripe := range r.layout.GetStripeCount() {
		if !r.graph.IsEligible(header.Participant) || !r.GetEnoughEndorsed(stripe).Has(lattice.Slot(header.Participant)) {
			shortfall = shortfall.With(stripe)
		}
	}
	return shortfall
}

// GetEndorsedStripes returns, per creator, the stripes of participant's update that it endorses.
func (r *Round) GetEndorsedStripes(participant genesis.Participant) []availability.StripeSet {
	sets := make([]availability.StripeSet, len(r.followed))
	if !r.graph.IsEligible(participant) {
		return sets
	}
	for creator, event := range r.followed {
		for _, endorsement := range event.GetEndorsements() {
			if endorsement.Participants.Has(lattice.Slot(participant)) {
				sets[creator] |= endorsement.Stripes
			}
		}
	}
	return sets
}

// CountRefusals returns the number of creators that refuse participant's update.
func (r *Round) CountRefusals(participant genesis.Participant) int {
	if !r.graph.IsEligible(participant) {
		return 0
	}
	return r.tally.refusalCounts[participant/64].Get(int(participant % 64))
}

// IsContested reports whether the audits of so many creators refuse participant's update that the others, without f of them, are
// too few to approve it.
func (r *Round) IsContested(participant genesis.Participant) bool {
	if !r.graph.IsEligible(participant) {
		return false
	}
	otherCount := len(r.followed) - r.tally.auditRefusalCounts[participant/64].Get(int(participant%64))
	return otherCount-r.config.FaultBound() < voting.GetApprovalThreshold(len(r.followed))
}

// HasDeclined reports whether creator has refused participant's update without endorsing its piece of stripe.
func (r *Round) HasDeclined(creator genesis.Creator, participant genesis.Participant, stripe int) bool {
	event := r.followed[creator]
	return event.GetRefused().Has(lattice.Slot(participant)) && !event.GetEndorsed(stripe).Has(lattice.Slot(participant))
}

// CountApprovals returns the number of creators that approve participant's update.
func (r *Round) CountApprovals(participant genesis.Participant) int {
	if !r.graph.IsEligible(participant) {
		return 0
	}
	return r.tally.approvalCounts[participant/64].Get(int(participant % 64))
}

// Explanation is what this node's DAG says about one participant's update.
type Explanation struct {
	IsBanned bool
	// Headers lists the known headers, the first one first.
	Headers  []certificate.Header
	IsTimely bool
	// Endorsers and Refusers are in roster order.
	Endorsers     []Endorser
	Refusers      []Refuser
	ApprovalCount int
	Shortfall     availability.StripeSet
	Evidence      *certificate.Evidence
	// IsDuplicate says that the decision rejects the update, and accepts another one with its verified certificate.ValueDigest.
	IsDuplicate bool
	// IsPartial says that the node's own DAG has not decided the round, so it may lack the verdicts behind an adopted decision.
	IsPartial bool
}

// Endorser is a full node and the stripes that it endorses.
type Endorser struct {
	Participant genesis.Participant
	Stripes     availability.StripeSet
}

// Refuser is a full node and the reason that it signed.
type Refuser struct {
	Participant genesis.Participant
	Reason      []byte
}

// Explain returns the Explanation of one participant.
func (r *Round) Explain(participant genesis.Participant) Explanation {
	explanation := r.explainEndorsements(participant, nil)
	if r.CountRefusals(participant) > 0 {
		r.visitRefusals(func(refused genesis.Participant, refuser Refuser) {
			if refused == participant {
				explanation.Refusers = append(explanation.Refusers, refuser)
			}
		})
	}
	return explanation
}

// ExplainAll yields every participant's Explanation, and decodes each refusal only once. The
// Endorsers of one Explanation are overwritten by the next.
func (r *Round) ExplainAll() iter.Seq2[genesis.Participant, Explanation] {
	return func(yield func(genesis.Participant, Explanation) bool) {
		refusers, buffer := make([][]Refuser, len(r.config.Members)), make([]Endorser, 0, len(r.followed))
		r.visitRefusals(func(refused genesis.Participant, refuser Refuser) {
			refusers[refused] = append(refusers[refused], refuser)
		})
		for participant := range genesis.Participant(len(refusers)) {
			explanation := r.explainEndorsements(participant, buffer)
			if explanation.Refusers = refusers[participant]; !yield(participant, explanation) {
				return
			}
		}
	}
}

func (r *Round) explainEndorsements(participant genesis.Participant, buffer []Endorser) Explanation {
	if !r.config.IsActive(participant) {
		return Explanation{}
	}
	explanation := Explanation{
		IsBanned: !r.graph.IsEligible(participant), Headers: slices.Clone(r.graph.GetHeaders(participant)),
		IsTimely:  r.schedule.timely.Has(lattice.Slot(participant)),
		Shortfall: r.GetShortfall(certificate.Header{Participant: participant}), Evidence: r.graph.GetEvidence(participant), Endorsers: buffer,
		ApprovalCount: r.CountApprovals(participant), IsPartial: r.certification.decided == nil,
	}
	explanation.IsDuplicate = explanation.Shortfall == 0 && len(explanation.Headers) > 0 && r.isRejectedDuplicate(explanation.Headers[0])
	for creator, stripes := range r.GetEndorsedStripes(participant) {
		if stripes != 0 {
			explanation.Endorsers = append(explanation.Endorsers, Endorser{r.config.FullNodes[creator], stripes})
		}
	}
	return explanation
}

func (r *Round) isRejectedDuplicate(header certificate.Header) bool {
	decision, digest := r.GetDecision(), header.ValueDigest
	if decision == nil || decision.Table[header.Participant].Kind != certificate.Rejected || digest == (certificate.ValueDigest{}) {
		return false
	}
	return slices.ContainsFunc(decision.Table.Accepted(), func(accepted genesis.Participant) bool {
		headers := r.graph.GetHeaders(accepted)
		return len(headers) == 1 && headers[0].ValueDigest == digest
	})
}

func (r *Round) visitRefusals(visit func(refused genesis.Participant, refuser Refuser)) {
	for creator, event := range r.followed {
		for refusal := range r.listRefusals(nil, event) {
			// An empty reason, which protocol version 4 signed, explains nothing.
			if len(refusal.Reason) > 0 {
				visit(refusal.Participant, Refuser{r.config.FullNodes[creator], slices.Clone(refusal.Reason)})
			}
		}
	}
}

// Status summarizes a Round.
type Status struct {
	Phase     Phase
	IsSigning bool
	// LacksQuorum says that the own deadline has passed, and the node waits for a quorum of
	// deadline events, of its newest witness's layer, or of signatures.
	LacksQuorum bool

	EventCount, PendingCount, ForkerCount int
	// HeaderCount and ResolvedCount count participants; HeaderCount includes those with evidence.
	HeaderCount, ResolvedCount int
	// DeadlineCount, WitnessCounts (by layer) and SignatureCount count creators.
	DeadlineCount, SignatureCount int
	WitnessCounts                 []int
	// IsAwaitingMarkers says that the node waits at the end of a step of the grace period, which MarkerCount creators have ended.
	IsAwaitingMarkers bool
	MarkerCount       int
}

// GetStatus returns the current Status.
func (r *Round) GetStatus() Status {
	eligible, quorum := r.graph.GetEligible(), r.config.Quorum()
	status := Status{
		Phase: r.GetPhase(), IsSigning: r.author.MaySign(),
		EventCount: len(r.graph.GetEvents()), PendingCount: r.buffer.Len(), ForkerCount: r.graph.GetForkerCount(),
		HeaderCount:   eligible.Count() - eligible.Without(r.graph.GetKnown().AtLeast(lattice.Accept)).Count(),
		ResolvedCount: r.tally.refreshResolved().Count(),
		DeadlineCount: r.schedule.deadlineCount, SignatureCount: r.certification.validCount + len(r.certification.unverified), WitnessCounts: slices.Clone(r.follower.layerCounts),
	}
	if r.grace.isAwaitingMarkers() {
		status.IsAwaitingMarkers, status.MarkerCount = true, r.grace.endedCounts[r.grace.graceStep]
	}
	switch status.Phase {
	case PhaseDeadline, PhaseDecided:
		status.LacksQuorum = true
	case PhaseVoting:
		status.LacksQuorum = r.follower.countWitnesses(max(r.getOwnTip().GetLayerCount()-1, 0)) < quorum
	}
	return status
}

// GetRank returns this node's rank in an estimate layer, which is even and at least 2. Rank 0 is the best.
func (r *Round) GetRank(layer int) int { return r.evaluator.GetRanks(layer)[r.self] }

// IsExcluded reports whether the node ignores creator's verdicts for a fork in this round, or in one for which it is banned.
func (r *Round) IsExcluded(creator genesis.Creator) bool {
	return r.follower.ancestry.IsExcluded(creator)
}
