package simnet

import "time"

// heapArity is 4 because a shallower heap misses the cache less often. container/heap would allocate for each action.
const heapArity = 4

// Clock runs actions in the order of their times, and in the order of scheduling at equal times.
type Clock struct {
	now         time.Duration
	actionCount uint64
	heap        []action
}

type action struct {
	at       time.Duration
	sequence uint64
	run      func()
}

func (a *action) isBefore(other *action) bool {
	return a.at < other.at || a.at == other.at && a.sequence < other.sequence
}

// Now returns the simulated time.
func (c *Clock) Now() time.Duration { return c.now }

// Schedule calls run after delay, whatever the state of any host.
func (c *Clock) Schedule(delay time.Duration, run func()) { c.scheduleAt(c.now+max(delay, 0), run) }

// scheduleAt calls run at the time at. If that has passed, it calls it first at the current time.
func (c *Clock) scheduleAt(at time.Duration, run func()) {
	c.actionCount++
	added := action{at: at, sequence: c.actionCount, run: run}
	index := len(c.heap)
	c.heap = append(c.heap, added)
	for index > 0 {
		parent := (index - 1) / heapArity
		if !added.isBefore(&c.heap[parent]) {
			break
		}
		c.heap[index], index = c.heap[parent], parent
	}
	c.heap[index] = added
}

// Step runs the next action. It returns false if there is none.
func (c *Clock) Step() bool {
	count := len(c.heap) - 1
	if count < 0 {
		return false
	}
	next, moved := c.heap[0], c.heap[count]
	index := 0
	for first := 1; first < count; first = index*heapArity + 1 {
		least := first
		for child := first + 1; child < min(first+heapArity, count); child++ {
			if c.heap[child].isBefore(&c.heap[least]) {
				least = child
			}
		}
		if !c.heap[least].isBefore(&moved) {
			break
		}
		c.heap[index], index = c.heap[least], least
	}
	c.heap[index] = moved
	c.heap[count], c.heap = action{}, c.heap[:count]
	c.now = max(c.now, next.at)
	next.run()
	return true
}

// RunUntil runs all actions up to the time at.
func (c *Clock) RunUntil(at time.Duration) {
	for len(c.heap) > 0 && c.heap[0].at <= at {
		c.Step()
	}
	c.now = max(c.now, at)
}

// CountActions returns the number of scheduled actions.
func (c *Clock) CountActions() int { return len(c.heap) }

// RunFor is RunUntil for a time relative to now.
func (c *Clock) RunFor(duration time.Duration) { c.RunUntil(c.now + duration) }

// RunSteps calls step now and then once per interval, for duration.
func (c *Clock) RunSteps(duration, interval time.Duration, step func()) {
	for end := c.now + duration; c.now < end; c.RunFor(interval) {
		step()
	}
}
