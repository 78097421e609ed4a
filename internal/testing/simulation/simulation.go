package simulation

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// Result summarizes a run.
type Result struct {
	// Violation is the first broken promise, or nil.
	Violation error
	// Finality is the longest time from a deadline or the healing to an honest node's certificate.
	Finality time.Duration
	// Duration is the simulated time until the last honest node has the last certificate, and
	// VotingTime the longest from a round's first honest cut, or the healing, to an honest node's certificate.
	Duration, VotingTime time.Duration
	// LayerCount is the most layers that an honest node emitted in one round.
	LayerCount int
	// EventCount is the largest DAG of an honest node.
	EventCount int
	// ReceivedBytes is the most gossip bytes that an honest node received.
	ReceivedBytes int
	// ChangeCount is the number of rounds that agreed on a change.
	ChangeCount int
	// Digest is that of the last round's statement.
	Digest signing.Hash
}

type action struct {
	at       time.Duration
	sequence uint64
	run      func()
}

type actionQueue []action

func (q actionQueue) Len() int      { return len(q) }
func (q actionQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q actionQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q *actionQueue) Push(value any) { *q = append(*q, value.(action)) }
func (q *actionQueue) Pop() any {
	last := len(*q) - 1
	value := (*q)[last]
	(*q)[last], *q = action{}, (*q)[:last]
	return value
}

type simulation struct {
	Plan
	network testnetwork.Network
	random  *rand.Rand
	now     time.Duration
	queue   actionQueue
	count   uint64
	cache   *dag.SignatureCache

	nodes      []*node
	rounds     []*roundRecord // by round-1
	topologies map[signing.Hash]*gossip.Topology
	cuts       []*networkCut
	hasFired   [AtFirstDecision + 1]bool
	result     Result
	// trace, if set, receives a line for each step of each node.
	trace func(format string, arguments ...any)
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.count++
	heap.Push(&s.queue, action{s.now + max(delay, 0), s.count, run})
}

func (s *simulation) fail(format string, arguments ...any) {
	if s.result.Violation == nil {
		s.result.Violation = fmt.Errorf("at %v: %s", s.now, fmt.Sprintf(format, arguments...))
	}
}

// Run executes plan. trace may be nil.
func Run(plan Plan, trace func(format string, arguments ...any)) Result {
	return newSimulation(plan, trace).run()
}

func newSimulation(plan Plan, trace func(format string, arguments ...any)) *simulation {
	s := &simulation{
		Plan: plan, random: rand.New(rand.NewPCG(plan.Seed, 2)), cache: dag.NewSignatureCache(),
		topologies: map[signing.Hash]*gossip.Topology{}, trace: trace,
	}
	s.network = testnetwork.New(len(plan.Labs), plan.FullNodeCount, func(file *genesis.File) {
		file.Name = fmt.Sprint("seed ", plan.Seed)
		file.Settings.RoundPeriod, file.Settings.Stripes = genesis.Duration(plan.Period), plan.StripeCount
	})
	s.Plan = plan.resolveTargets(s.network.Config)
	for index := range plan.Labs {
		s.nodes = append(s.nodes, newNode(s, index))
	}
	return s
}

func (s *simulation) run() Result {
	for _, n := range s.nodes {
		s.schedule(drawDuration(s.random, 4*s.MaxLatency), n.start)
	}
	for _, fault := range s.Faults {
		if fault.Trigger == AtTime {
			s.schedule(fault.Start, func() { s.inject(fault) })
		}
	}
	isFinished := false
	var poll func()
	poll = func() {
		isFinished = s.checkProgress()
		s.schedule(time.Second, poll)
	}
	s.schedule(time.Second, poll)
	for !isFinished && s.result.Violation == nil {
		next := heap.Pop(&s.queue).(action)
		s.now = next.at
		next.run()
	}
	return s.result
}

func (s *simulation) fire(trigger Trigger) {
	if s.hasFired[trigger] {
		return
	}
	s.hasFired[trigger] = true
	for _, fault := range s.Faults {
		if fault.Trigger == trigger && (s.now < s.HealAt || fault.Kind == Stop) {
			s.schedule(0, func() { s.inject(fault) })
		}
	}
}

func (s *simulation) inject(fault Fault) {
	duration := min(fault.Duration, s.HealAt-s.now)
	if s.trace != nil {
		s.trace("%v: fault %+v", s.now, fault)
	}
	if fault.Kind == Partition || fault.Kind == Blackhole {
		s.cutNetwork(fault.Nodes, fault.Kind == Blackhole, duration)
		return
	}
	for _, index := range fault.Nodes {
		n := s.nodes[index]
		if fault.Kind == Pause {
			n.pause(duration)
			continue
		}
		n.losePower()
		n.isStopped = n.isStopped || fault.Kind == Stop
		if fault.Kind == Wipe {
			n.disk, n.isWiped = disk{}, true
		}
		s.schedule(drawDuration(s.random, max(duration, 0)), n.start)
	}
}

func formatSettingChange(banRounds int) string {
	return fmt.Sprintf("[settings]\nban_rounds = %d\n", banRounds)
}

func formatPromotion(participant int) string {
	return fmt.Sprintf("[[promote]]\nparticipant = %d\naddress = \"127.0.0.1:%d\"\n", participant, 1+participant)
}

func formatDeparture(key string, participant int) string {
	return fmt.Sprintf("%s = [%d]\n", key, participant)
}
