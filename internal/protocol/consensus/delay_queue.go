package consensus

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// undelayedEventCount is the number of events that pass at once: two ordinary ones, a deadline event and a cut.
const undelayedEventCount = 4

// delayQueue delays the following of events that arrive faster than an honest creator emits them, and of their
// descendants. Gossip exposes a fork in that time. So an own event descends from only a few events of each forker that
// is still unknown, however many the forker has signed (journal/fork-floods.md).
type delayQueue struct {
	*roundState
	follower *follower

	// releaseTimes is indexed by Event.Index. No event is released before its parents.
	releaseTimes []time.Duration
	// releaseTokens limits each creator's ordinary events.
	releaseTokens []resource.Bucket
	delayed       []*dag.Event // in order of admission
	nextRelease   machine.Deadline
}

func newDelayQueue(state *roundState, follower *follower) *delayQueue {
	return &delayQueue{
		roundState: state, follower: follower,
		releaseTokens: make([]resource.Bucket, len(state.config.FullNodes)),
	}
}

// delayEvent takes every admitted event with its other-parents (journal/fork-floods.md).
func (q *delayQueue) delayEvent(event *dag.Event, parents []*dag.Event) {
	var releaseAt time.Duration
	if event.FirstBranch && !event.IsWitness() && event.GetDeadlineEvent() != event && !q.isRestoring {
		// Honest events are two intervals apart, and two of them may arrive together.
		tokens, limit := &q.releaseTokens[event.Creator], resource.Every(q.timing.EventGap()/2, 2)
		if releaseAt = q.now + q.timing.MaxFollowDelay(); tokens.GetDelay(q.now, limit, 1) < q.timing.MaxFollowDelay() {
			releaseAt = q.now + tokens.Charge(q.now, limit, 1)
		}
	}
	if len(q.delayed) > 0 {
		for _, parent := range parents {
			releaseAt = max(releaseAt, q.releaseTimes[parent.Index])
		}
		if event.SelfParent != nil {
			releaseAt = max(releaseAt, q.releaseTimes[event.SelfParent.Index])
		}
	}
	if event.Creator == q.self {
		releaseAt = 0
	}
	q.releaseTimes = append(q.releaseTimes, releaseAt)
	if !event.FirstBranch {
		return
	}
	if q.releaseEvents(); releaseAt <= q.now {
		q.follower.considerEvent(event)
		return
	}
	q.delayed = append(q.delayed, event)
	q.nextRelease.Arm(releaseAt)
}

func (q *delayQueue) releaseEvents() {
	if q.nextRelease.Expire(q.now) {
		q.delayed = slices.DeleteFunc(q.delayed, func(event *dag.Event) bool {
			if at := q.releaseTimes[event.Index]; at > q.now {
				q.nextRelease.Arm(at)
				return false
			}
			q.follower.considerEvent(event)
			return true
		})
	}
	q.wakeup.Merge(q.nextRelease.Get())
}
