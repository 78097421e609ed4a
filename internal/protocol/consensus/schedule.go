package consensus

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/voting"
)

const progressCredit = 20 * time.Second

// schedule tracks a round from its opening to the own cut.
type schedule struct {
	deadlineTimer instant
	// deadline and graceStart are when the own deadline passed and when a quorum of deadline events was seen.
	deadline, graceStart instant
	// progressAt is when the node last entered a phase or emitted a witness, plus a credit for the witnesses admitted since.
	progressAt time.Duration
	// isClosed says that the node endorses nothing more, and that its cut is due.
	isClosed bool
	timely   lattice.Bits
	// sightings counts, for each header that is not timely, the deadline events that see it.
	sightings []int
	// deadlineCount is the number of creators with a deadline event on their first branch.
	deadlineCount int
}

func newSchedule(graph *dag.Graph) schedule {
	return schedule{timely: graph.Space.NewBits(), sightings: make([]int, len(graph.Config.Members))}
}

func (r *Round) getStallDuration() time.Duration {
	if !r.deadline.isSet && !r.isClosed {
		return 0
	}
	return max(0, r.now-r.progressAt)
}

func (r *Round) markTimely(slot int) {
	if headers := r.graph.Headers(genesis.Participant(slot)); len(headers) > 0 {
		r.timely.Add(slot)
		r.ready.TimelyHeaders = append(r.ready.TimelyHeaders, headers[0])
	}
}

func (r *Round) passDeadline() {
	if r.deadline.setOnce(r.now) {
		r.ready.Deadline, r.progressAt = true, r.now
		r.appendRecord([]byte{recordDeadline})
	}
}

func (r *Round) closeEndorsements() {
	if !r.isClosed {
		r.passDeadline()
		r.isClosed, r.ready.Cut, r.progressAt = true, true, r.now
		r.appendRecord([]byte{recordClosed})
	}
}

// recordProgress takes a first-branch event. A round in which witnesses keep arriving
// is slow and not stalled, but f creators together can claim only a third of progressCredit per layer.
func (r *Round) recordProgress(event *dag.Event) {
	isDeadline := event.DeadlineEvent() == event
	if isDeadline || event.IsWitness() {
		r.progressAt += min(r.getStallDuration(), progressCredit/time.Duration(len(r.followed)))
	}
	if isDeadline {
		r.countDeadlineEvent(event)
	}
}

// countDeadlineEvent runs at admission, so that a header admitted after f+1 deadline events is late.
func (r *Round) countDeadlineEvent(event *dag.Event) {
	r.deadlineCount++
	if r.deadline.isSet {
		for slot := range event.View.AtLeast(lattice.Accept).Without(r.timely).All() {
			if slot < len(r.sightings) {
				if r.sightings[slot]++; r.sightings[slot] == r.config.FaultBound()+1 {
					r.markTimely(slot)
				}
			}
		}
	}
	if r.deadlineCount > r.config.FaultBound() || event.Creator == r.self {
		r.passDeadline()
	}
}

func (r *Round) updateSchedule() {
	if !r.deadline.isSet && r.deadlineTimer.isSet && r.isDue(r.deadlineTimer.at) {
		r.passDeadline()
	}
	if r.deadlineCount >= r.config.Quorum() && r.hasTime && r.graceStart.setOnce(r.now) {
		// Any lab can make the round wait for refusals, so that alone is no stall.
		r.ready.DeadlineQuorum, r.progressAt = true, r.now+r.timing.Grace()/2
	}
	if !r.isClosed && r.isCutDue() && (!r.refreshFollowed() || r.isCutDue()) {
		r.closeEndorsements()
	}
}

func (r *Round) isCutDue() bool {
	if r.countWitnesses(0) > r.config.FaultBound() || r.getOwnTip().LayerCount() > 0 {
		return true
	}
	if eligible := r.graph.Eligible(); r.hasAllHeaders() && !eligible.IsEmpty() && eligible.IsSubset(r.getResolved()) {
		return true
	}
	if !r.graceStart.isSet {
		return false
	}
	if r.isDue(r.graceStart.at + r.timing.Grace()) {
		return true
	}
	// After a partition, the deadline events that make the other side's headers timely
	// arrive just after the one that completes the quorum.
	return r.timely.IsSubset(r.getResolved()) && (!r.hasContestedHeader() || r.isDue(r.graceStart.at+min(r.timing.Grace()/3, 5*time.Second)))
}

// hasAllHeaders reports whether every eligible participant has a known header, or evidence against it.
func (r *Round) hasAllHeaders() bool {
	return r.graph.Eligible().IsSubset(r.graph.Known().AtLeast(lattice.Accept))
}

// hasContestedHeader reports whether an unresolved header that some deadline event sees can still become timely.
func (r *Round) hasContestedHeader() bool {
	absentCount := len(r.followed) - r.deadlineCount
	for slot := range r.graph.Known().AtLeast(lattice.Accept).Without(r.timely, r.getResolved()).All() {
		if slot < len(r.sightings) && r.sightings[slot] > 0 && r.sightings[slot]+absentCount > r.config.FaultBound() {
			return true
		}
	}
	return false
}

// resolution tracks which headers need no further verdict, as the next own event would see them.
type resolution struct {
	// endorsed holds the slots with enough endorsements, and refused those that half of all full nodes refuse.
	endorsed, refused lattice.Bits
	refusalCounts     []int
	// judgeCounts counts, per slot, the creators with a verdict.
	judgeCounts        []lattice.Counter
	hasNewEndorsements bool
}

func newResolution(graph *dag.Graph) resolution {
	return resolution{
		endorsed: graph.Space.NewBits(), refused: graph.Space.NewBits(), refusalCounts: make([]int, len(graph.Config.Members)),
		judgeCounts: make([]lattice.Counter, len(graph.Eligible())),
	}
}

// countVerdicts counts what a followed chain has added between previous and event.
func (r *Round) countVerdicts(previous, event *dag.Event) {
	hasEndorsed, hasRefused := event.EndorsingEventCount() > previous.EndorsingEventCount(), !slices.Equal(event.Refused(), previous.Refused())
	if !hasEndorsed && !hasRefused {
		return
	}
	r.hasNewEndorsements = r.hasNewEndorsements || hasEndorsed
	for slot := range event.Refused().Without(previous.Refused()).All() {
		if r.refusalCounts[slot]++; 2*r.refusalCounts[slot] >= len(r.followed) {
			r.refused.Add(slot)
		}
	}
	for index, word := range r.getJudged(event).Without(r.getJudged(previous)) {
		r.judgeCounts[index].Add(word)
	}
}

// getJudged returns the slots on which the chain that ends in event has a verdict.
func (r *Round) getJudged(event *dag.Event) lattice.Bits {
	judged := r.graph.Space.NewBits()
	judged.AddAll(event.Refused())
	for _, endorsement := range event.Endorsements() {
		judged.AddAll(endorsement.Participants)
	}
	return judged
}

// isAwaited reports whether more than f creators have given a verdict on one of slots, which is still unresolved.
func (r *Round) isAwaited(slots lattice.Bits) bool {
	for index, word := range slots.Without(r.getResolved()) {
		if word&r.judgeCounts[index].AtLeast(r.config.FaultBound()+1) != 0 {
			return true
		}
	}
	return false
}

// getResolved returns the slots with enough endorsements, evidence, or refusals from half of all full nodes.
func (r *Round) getResolved() lattice.Bits {
	if r.hasNewEndorsements {
		r.hasNewEndorsements = false
		candidates := r.followedView.AtLeast(lattice.Accept).Without(r.endorsed)
		r.endorsed.AddAll(candidates.Without(voting.FindUnendorsed(r.graph.Layout, r.followed, candidates)))
	}
	resolved := r.endorsed.Clone()
	resolved.AddAll(r.refused)
	resolved.AddAll(r.graph.Known().AtLeast(lattice.Equivocation))
	return resolved
}
