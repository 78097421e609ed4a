package simnet

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/parallel"
)

// sharding divides time into windows that are no longer than any latency, so that no packet arrives in the window in which it
// is sent. Each host runs all its actions of a window in sequence, which keeps its state in the CPU's caches, and the shards
// run concurrently. The result does not depend on the number of cores. See journal/simulator-shards.md.
type sharding struct {
	shards []*shard
	window time.Duration
	// isInWindow says that the shards are running. A host then touches only its own state and that of its shard.
	isInWindow bool
}

type shard struct {
	hosts []*Host
	// outboxes holds the window's actions for other hosts, by their shard.
	outboxes [][]remoteAction
	index    int
	// serialSteps holds the window's arguments of RunSerially.
	serialSteps []action
}

type remoteAction struct {
	clock *Clock
	at    time.Duration
	run   func()
}

// EnableShards, which must precede AddHost, puts the host of participant p into shard p mod shardCount. No latency may be below window.
// The Network's own actions run between windows. Only RunUntil advances such a network.
func (n *Network) EnableShards(shardCount int, window time.Duration) {
	n.window = window
	for index := range shardCount {
		n.shards = append(n.shards, &shard{index: index, outboxes: make([][]remoteAction, shardCount)})
	}
}

func (n *Network) placeHost(h *Host) {
	if n.shards == nil {
		h.clock, h.random = &n.Clock, n.random
		return
	}
	h.clock, h.random = &Clock{now: n.now}, rand.New(rand.NewPCG(n.random.Uint64(), 0))
	h.shard = n.shards[int(h.Participant)%len(n.shards)]
	h.shard.hosts = append(h.shard.hosts, h)
}

// RunUntil runs all actions up to the time at.
func (n *Network) RunUntil(at time.Duration) {
	for n.shards != nil && n.now < at {
		end := min(n.now+n.window, at)
		if len(n.heap) > 0 {
			end = min(end, max(n.heap[0].at, n.now))
		}
		n.runWindow(end)
		n.Clock.RunUntil(end)
	}
	n.Clock.RunUntil(at)
}

func (n *Network) runWindow(end time.Duration) {
	n.isInWindow = true
	parallel.ForEach(len(n.shards), func(index int) {
		for _, h := range n.shards[index].hosts {
			h.clock.RunUntil(end)
		}
	})
	n.isInWindow = false
	parallel.ForEach(len(n.shards), func(index int) {
		for _, source := range n.shards {
			for _, remote := range source.outboxes[index] {
				remote.clock.scheduleAt(remote.at, remote.run)
			}
			clear(source.outboxes[index])
			source.outboxes[index] = source.outboxes[index][:0]
		}
	})
	var steps []action
	for _, s := range n.shards {
		steps, s.serialSteps = append(steps, s.serialSteps...), nil
	}
	slices.SortStableFunc(steps, func(first, second action) int { return cmp.Compare(first.at, second.at) })
	for _, step := range steps {
		n.now = step.at
		step.run()
	}
	n.now = end
}

// RunSerially calls run, which may touch any state but must run no input. Inside a window it does so at the window's end, with Now
// as at this call. What run schedules for a time within that window happens at its end.
func (h *Host) RunSerially(run func()) {
	if h.network.isInWindow {
		h.shard.serialSteps = append(h.shard.serialSteps, action{at: h.clock.now, run: run})
	} else {
		run()
	}
}

// Now returns the simulated time at the host.
func (h *Host) Now() time.Duration {
	if h.network.isInWindow {
		return h.clock.now
	}
	return h.network.now
}

// schedule calls run, which touches only the state of h, after delay.
func (h *Host) schedule(delay time.Duration, run func()) {
	h.clock.scheduleAt(h.Now()+max(delay, 0), run)
}

// scheduleOn calls run, which touches only the state of target, at a time that is at least one latency away.
func (h *Host) scheduleOn(target *Host, at time.Duration, run func()) {
	if !h.network.isInWindow {
		target.clock.scheduleAt(at, run)
		return
	}
	outbox := &h.shard.outboxes[target.shard.index]
	*outbox = append(*outbox, remoteAction{target.clock, at, run})
}
