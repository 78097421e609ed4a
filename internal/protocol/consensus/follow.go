package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// baseFollowCost is the number of known forkers' events that following one event
// may add to the own ancestry (journal/fork-floods.md).
const baseFollowCost = 8

// follower chooses what the next own event sees. Until a fork is known that is
// the newest event of every creator. After that it omits the forkers, and prefers
// the events that add few of their events to the ancestry (journal/fork-floods.md).
type follower struct {
	*roundState
	schedule *schedule
	tally    *verdictTally

	// released holds each creator's newest first-branch event that may be followed.
	released    dag.Frontier
	layerCounts []int // followed witnesses per layer

	ancestry *dag.Ancestry
	// hasNewForker says that followed may include too much. It is recomputed only before it is used.
	hasNewForker bool
	// costly holds the creators, not known forkers, whose newest event is not followed.
	costly        lattice.CreatorSet
	followRetryAt time.Duration
}

func newFollower(state *roundState, schedule *schedule, tally *verdictTally) *follower {
	creatorCount, ancestry := len(state.config.FullNodes), dag.NewAncestry(state.graph)
	for _, id := range state.options.BannedForkers {
		creator, _ := state.config.CreatorIndex(id)
		ancestry.BannedForkers.Add(creator)
	}
	return &follower{
		roundState: state, schedule: schedule, tally: tally,
		released: make(dag.Frontier, creatorCount), ancestry: ancestry, costly: lattice.NewCreatorSet(creatorCount),
	}
}

// getHonestCost bounds the cost of an honest event that was emitted before its creator knew of the forks.
func (f *follower) getHonestCost() int {
	return baseFollowCost + undelayedEventCount*f.graph.GetForkerCount()
}

// getFollowCost returns the cost up to which an event is followed although no quorum needs it.
// It grows without bound, because a wave may fail until the honest nodes follow each other.
func (f *follower) getFollowCost() int {
	const constantWaveCount = 3
	wave := f.getOwnTip().GetLayerCount() / 2
	if wave == 0 {
		return baseFollowCost
	}
	return f.getHonestCost() << min(max(wave-constantWaveCount, 0), 20)
}

// considerEvent follows a newly released first-branch event, or leaves it for retryCostly.
func (f *follower) considerEvent(event *dag.Event) {
	f.released[event.Creator] = event
	switch creator := event.Creator; {
	case creator == f.self:
		f.followEvent(event)
	case f.ancestry.IsExcluded(creator) || f.costly.Has(creator) || event.Sequence <= f.followed[creator].GetHeight():
	case f.graph.GetForkerCount() == 0 && f.ancestry.BannedForkers.IsEmpty() || f.hasNewForker || f.ancestry.Add(event, f.getFollowCost()):
		f.followEvent(event)
	default:
		f.costly.Add(creator)
	}
}

// followEvent advances the entry of event's creator to event, which may be nil.
func (f *follower) followEvent(event *dag.Event) {
	if event == nil {
		return
	}
	previous := f.followed[event.Creator]
	f.followed[event.Creator] = event
	f.followedView.Join(event.View)
	f.tally.countVerdicts(previous, event)
	if previous.GetLayerCount() == 0 && event.GetLayerCount() > 0 {
		f.tally.inheritAccepts(event.GetWitness(0))
	}
	for layer := previous.GetLayerCount(); layer < event.GetLayerCount(); layer++ {
		f.layerCounts = append(f.layerCounts, make([]int, max(0, layer+1-len(f.layerCounts)))...)
		f.layerCounts[layer]++
	}
}

func (f *follower) countWitnesses(layer int) int {
	if layer < len(f.layerCounts) {
		return f.layerCounts[layer]
	}
	return 0
}

// refreshFollowed retracts what newly known forks have made costly, and reports whether it ran.
func (f *follower) refreshFollowed() bool {
	if !f.hasNewForker {
		return false
	}
	f.hasNewForker, f.layerCounts = false, nil
	f.tally.resetCounts()
	clear(f.followed)
	clear(f.costly)
	f.followedView.Reset()
	f.ancestry.Reset(f.getOwnTip())
	for index, seen := range f.graph.GetFrontier(f.getOwnTip()) {
		creator := genesis.Creator(index)
		if f.followEvent(seen); creator != f.self && !f.ancestry.IsExcluded(creator) && seen.GetHeight() < f.released[creator].GetHeight() {
			f.costly.Add(creator)
		}
	}
	f.followCostly()
	return true
}

// followBannedForkers ends their exclusion for this round if the closing or the vote lacks a quorum without them. A ban
// can outlast the fault, so they and the nodes that are down may be more than f.
func (r *Round) followBannedForkers() {
	if r.follower.ancestry.BannedForkers.IsEmpty() {
		return
	}
	waitStart, count := r.schedule.closedAt, r.schedule.deadlineCount
	for creator := range r.follower.ancestry.BannedForkers.All() {
		if r.graph.GetTip(creator).GetDeadlineEvent() != nil {
			count--
		}
	}
	if layer := r.getOwnTip().GetLayerCount() - 1; layer >= 0 {
		waitStart, count = r.outbox.lastEvent, r.follower.countWitnesses(layer)
	}
	if count < r.config.Quorum() && r.checkOrArmTimerAfter(waitStart, r.timing.FallbackTimeout) {
		clear(r.follower.ancestry.BannedForkers)
		r.follower.hasNewForker = true
		r.follower.refreshFollowed()
	}
}

func (f *follower) retryCostly() {
	if !f.costly.IsEmpty() && f.checkOrArmTimer(f.followRetryAt) {
		if !f.refreshFollowed() {
			f.followCostly()
		}
		f.checkOrArmTimer(f.followRetryAt)
	}
}

// followCostly follows the cheapest events first, and doubles the cost limit only while the round needs more of them.
func (f *follower) followCostly() {
	f.followRetryAt = f.now + f.timing.MinRetryDelay
	for maxCost := f.getFollowCost(); ; maxCost *= 2 {
		var tips []*dag.Event
		for creator := range f.costly.All() {
			tips = append(tips, f.released[creator])
		}
		slices.SortFunc(tips, func(first, second *dag.Event) int { return cmp.Compare(first.Index, second.Index) })
		for _, tip := range tips {
			if f.ancestry.Add(tip, maxCost) {
				f.followEvent(tip)
				f.costly.Remove(tip.Creator)
			}
		}
		if !f.needsCostlierEvents(maxCost) {
			return
		}
	}
}

func (f *follower) needsCostlierEvents(maxCost int) bool {
	layer := f.getOwnTip().GetLayerCount() - 1
	if f.costly.IsEmpty() || layer >= 0 && f.countWitnesses(layer) >= f.config.Quorum() {
		return false
	}
	if f.graph.IncludesHonestCreator(f.costly.Count()) {
		return true
	}
	// Every node must fetch what this one follows, so the limit grows more slowly than the rate of fetching.
	stalledFor, honestCost := f.schedule.getStallDuration(), max(f.getFollowCost(), f.getHonestCost())
	if !f.schedule.hasCut {
		// Until the cut only verdicts are needed. The wait for the closing and for the first audits does not show that some are missing.
		start, isSet := f.schedule.firstVerdictAt.Get()
		if stalledFor = min(stalledFor, f.now-start); !isSet {
			return false
		}
	}
	return stalledFor >= f.timing.StallStep && 2*maxCost <= honestCost<<min(stalledFor/f.timing.FollowStallStep(), 20)
}
