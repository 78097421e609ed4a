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
	// released holds each creator's newest first-branch event that may be followed.
	released dag.Frontier
	// releaseTimes is indexed by Event.Index. No event is released before its parents.
	releaseTimes []time.Duration
	// releaseTokens limits each creator's ordinary events.
	releaseTokens []resource.Bucket
	delayed       []*dag.Event // in order of admission
	nextRelease   machine.Deadline
}

func newDelayQueue(creatorCount int) delayQueue {
	return delayQueue{released: make(dag.Frontier, creatorCount), releaseTokens: make([]resource.Bucket, creatorCount)}
}

// delayEvent takes every admitted event with its other-parents (journal/fork-floods.md).
func (r *Round) delayEvent(event *dag.Event, parents []*dag.Event) {
	var releaseAt time.Duration
	if event.FirstBranch && !event.IsWitness() && event.GetDeadlineEvent() != event && !r.isRestoring {
		// Honest events are two intervals apart, and two of them may arrive together.
		tokens, limit := &r.releaseTokens[event.Creator], resource.Every(r.timing.EventGap()/2, 2)
		if releaseAt = r.now + r.timing.MaxFollowDelay(); tokens.GetDelay(r.now, limit, 1) < r.timing.MaxFollowDelay() {
			releaseAt = r.now + tokens.Charge(r.now, limit, 1)
		}
	}
	if len(r.delayed) > 0 {
		for _, parent := range parents {
			releaseAt = max(releaseAt, r.releaseTimes[parent.Index])
		}
		if event.SelfParent != nil {
			releaseAt = max(releaseAt, r.releaseTimes[event.SelfParent.Index])
		}
	}
	if event.Creator == r.self {
		releaseAt = 0
	}
	r.releaseTimes = append(r.releaseTimes, releaseAt)
	if !event.FirstBranch {
		return
	}
	if r.releaseEvents(); releaseAt <= r.now {
		r.considerEvent(event)
		return
	}
	r.delayed = append(r.delayed, event)
	r.nextRelease.Arm(releaseAt)
}

func (r *Round) releaseEvents() {
	if r.nextRelease.Expire(r.now) {
		r.delayed = slices.DeleteFunc(r.delayed, func(event *dag.Event) bool {
			if at := r.releaseTimes[event.Index]; at > r.now {
				r.nextRelease.Arm(at)
				return false
			}
			r.considerEvent(event)
			return true
		})
	}
	r.wakeup.Merge(r.nextRelease.Get())
}
