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

// following chooses what the next own event sees. Until a fork is known that is
// the newest event of every creator. After that it omits the forkers, and prefers
// the events that add few of their events to the ancestry (journal/fork-floods.md).
type following struct {
	// followed is the frontier of the next own event, and followedView its view.
	followed     dag.Frontier
	followedView *lattice.Builder
	layerCounts  []int // followed witnesses per layer

	delayQueue
	ancestry *dag.Ancestry
	// hasNewForker says that followed may include too much. It is recomputed only before it is used.
	hasNewForker bool
	// costly holds the creators, not known forkers, whose newest event is not followed.
	costly        lattice.Bits
	followRetryAt time.Duration
}

func newFollowing(graph *dag.Graph, bannedForkers []genesis.Participant) following {
	creatorCount, ancestry := len(graph.Config.FullNodes), dag.NewAncestry(graph)
	for _, id := range bannedForkers {
		creator, _ := graph.Config.CreatorIndex(id)
		ancestry.BannedForkers.Add(creator)
	}
	return following{
		followed: make(dag.Frontier, creatorCount), followedView: graph.Space.NewBuilder(),
		delayQueue: newDelayQueue(creatorCount), ancestry: ancestry, costly: lattice.NewBits(creatorCount),
	}
}

// getHonestCost bounds the cost of an honest event that was emitted before its creator knew of the forks.
func (r *Round) getHonestCost() int {
	return baseFollowCost + undelayedEventCount*r.graph.GetForkerCount()
}

// getFollowCost returns the cost up to which an event is followed although no quorum needs it.
// It grows without bound, because a wave may fail until the honest nodes follow each other.
func (r *Round) getFollowCost() int {
	const constantWaveCount = 3
	wave := r.getOwnTip().GetLayerCount() / 2
	if wave == 0 {
		return baseFollowCost
	}
	return r.getHonestCost() << min(max(wave-constantWaveCount, 0), 20)
}

// considerEvent follows a newly released first-branch event, or leaves it for retryCostly.
func (r *Round) considerEvent(event *dag.Event) {
	r.released[event.Creator] = event
	switch creator := event.Creator; {
	case creator == r.self:
		r.followEvent(event)
	case r.ancestry.IsExcluded(creator) || r.costly.Has(creator) || event.Sequence <= r.followed[creator].GetHeight():
	case r.graph.GetForkerCount() == 0 && r.ancestry.BannedForkers.IsEmpty() || r.hasNewForker || r.ancestry.Add(event, r.getFollowCost()):
		r.followEvent(event)
	default:
		r.costly.Add(creator)
	}
}

// followEvent advances the entry of event's creator to event, which may be nil.
func (r *Round) followEvent(event *dag.Event) {
	if event == nil {
		return
	}
	previous := r.followed[event.Creator]
	r.followed[event.Creator] = event
	r.followedView.Join(event.View)
	r.countVerdicts(previous, event)
	if previous.GetLayerCount() == 0 && event.GetLayerCount() > 0 {
		r.inheritAccepts(event.GetWitness(0))
	}
	for layer := previous.GetLayerCount(); layer < event.GetLayerCount(); layer++ {
		r.layerCounts = append(r.layerCounts, make([]int, max(0, layer+1-len(r.layerCounts)))...)
		r.layerCounts[layer]++
	}
}

func (r *Round) countWitnesses(layer int) int {
	if layer < len(r.layerCounts) {
		return r.layerCounts[layer]
	}
	return 0
}

// refreshFollowed retracts what newly known forks have made costly, and reports whether it ran.
func (r *Round) refreshFollowed() bool {
	if !r.hasNewForker {
		return false
	}
	r.hasNewForker, r.layerCounts, r.resolution = false, nil, newResolution(r.graph)
	clear(r.followed)
	clear(r.costly)
	r.followedView.Reset()
	r.ancestry.Reset(r.getOwnTip())
	for creator, seen := range r.graph.GetFrontier(r.getOwnTip()) {
		if r.followEvent(seen); creator != r.self && !r.ancestry.IsExcluded(creator) && seen.GetHeight() < r.released[creator].GetHeight() {
			r.costly.Add(creator)
		}
	}
	r.followCostly()
	return true
}

// followBannedForkers ends their exclusion for this round if the closing or the vote lacks a quorum without them. A ban
// can outlast the fault, so they and the nodes that are down may be more than f.
func (r *Round) followBannedForkers() {
	if r.ancestry.BannedForkers.IsEmpty() {
		return
	}
	waitStart, count := r.closedAt, r.deadlineCount
	for creator := range r.ancestry.BannedForkers.All() {
		if r.graph.GetTip(creator).GetDeadlineEvent() != nil {
			count--
		}
	}
	if layer := r.getOwnTip().GetLayerCount() - 1; layer >= 0 {
		waitStart, count = r.lastEvent, r.countWitnesses(layer)
	}
	if count < r.config.Quorum() && r.checkOrArmTimerAfter(waitStart, r.timing.FallbackTimeout) {
		clear(r.ancestry.BannedForkers)
		r.hasNewForker = true
		r.refreshFollowed()
	}
}

func (r *Round) retryCostly() {
	if !r.costly.IsEmpty() && r.checkOrArmTimer(r.followRetryAt) {
		if !r.refreshFollowed() {
			r.followCostly()
		}
		r.checkOrArmTimer(r.followRetryAt)
	}
}

// followCostly follows the cheapest events first, and doubles the cost limit only while the round needs more of them.
func (r *Round) followCostly() {
	r.followRetryAt = r.now + r.timing.MinRetryDelay
	for maxCost := r.getFollowCost(); ; maxCost *= 2 {
		var tips []*dag.Event
		for creator := range r.costly.All() {
			tips = append(tips, r.released[creator])
		}
		slices.SortFunc(tips, func(first, second *dag.Event) int { return cmp.Compare(first.Index, second.Index) })
		for _, tip := range tips {
			if r.ancestry.Add(tip, maxCost) {
				r.followEvent(tip)
				r.costly.Remove(tip.Creator)
			}
		}
		if !r.needsCostlierEvents(maxCost) {
			return
		}
	}
}

func (r *Round) needsCostlierEvents(maxCost int) bool {
	layer := r.getOwnTip().GetLayerCount() - 1
	if r.costly.IsEmpty() || layer >= 0 && r.countWitnesses(layer) >= r.config.Quorum() {
		return false
	}
	if r.graph.IncludesHonestCreator(r.costly.Count()) {
		return true
	}
	// Every node must fetch what this one follows, so the limit grows more slowly than the rate of fetching.
	stalledFor, honestCost := r.getStallDuration(), max(r.getFollowCost(), r.getHonestCost())
	return stalledFor >= r.timing.StallStep && 2*maxCost <= honestCost<<min(stalledFor/r.timing.FollowStallStep(), 20)
}
