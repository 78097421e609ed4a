package simulation

import (
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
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

// simulation runs a Plan.
type simulation struct {
	*world
	Plan
	network  testnetwork.Network
	rounds   []*roundRecord // by round-1
	hasFired [AtFirstDecision + 1]bool
	result   Result
}

// Run executes plan. trace, if not nil, receives the nodes' logs.
func Run(plan Plan, trace io.Writer) Result { return newSimulation(plan, trace).run() }

func newSimulation(plan Plan, trace io.Writer) *simulation {
	s := &simulation{network: testnetwork.New(len(plan.Labs), plan.FullNodeCount, func(file *genesis.File) {
		file.Settings.FragmentCount = max(plan.FragmentCount, 1)
		file.Name, file.Model = fmt.Sprint("seed ", plan.Seed), buildModel(file.Model.ParameterCount()*file.Settings.FragmentCount, file.Settings.FragmentCount)
		file.Settings.RoundPeriod, file.Settings.Stripes = genesis.Duration(plan.Period), plan.StripeCount
	})}
	s.world, s.Plan = newWorld(plan.Seed, s.network.Config, trace), plan.resolveTargets(s.network.Config)
	s.handleEvent, s.DrawExtraDelay = s.checkEvent, s.drawExtraDelay
	s.GetLatency = func(_, _ *simnet.Host) time.Duration {
		return s.MaxLatency/3 + drawDuration(s.random, s.MaxLatency*2/3)
	}
	for index, key := range s.network.Keys {
		n := s.newNode(key, simnet.HostOptions{Participant: genesis.Participant(index), RoundTrip: s.MaxLatency})
		n.factory, n.isByzantine = planFactory{simulation: s, node: n}, s.Byzantine[index] != ""
		n.keepsWAL = slices.ContainsFunc(s.Faults, func(fault Fault) bool {
			return fault.Kind.replaysWAL() && slices.Contains(fault.Nodes, index)
		})
		s.nodes = append(s.nodes, n)
		s.Schedule(drawDuration(s.random, 4*s.MaxLatency), n.start)
	}
	for _, fault := range s.Faults {
		if fault.Trigger == AtTime {
			s.Schedule(fault.Start, func() { s.injectFault(fault) })
		}
	}
	return s
}

func (s *simulation) run() Result {
	s.runUntil(250*time.Millisecond, s.checkProgress)
	s.result.Violation = s.violation
	return s.result
}

func (k FaultKind) replaysWAL() bool { return k == PowerLoss || k == DiskError || k == Wipe }

func (s *simulation) drawExtraDelay() time.Duration {
	if s.Now() >= s.HealAt || s.random.Float64() >= s.DelayProbability {
		return 0
	}
	return min(drawDuration(s.random, s.MaxExtraDelay), s.HealAt-s.Now())
}

func (s *simulation) fireTrigger(trigger Trigger) {
	if s.hasFired[trigger] {
		return
	}
	s.hasFired[trigger] = true
	for _, fault := range s.Faults {
		if fault.Trigger == trigger && (s.Now() < s.HealAt || fault.Kind == Stop) {
			// The fault strikes before or after the fsync that precedes the node's messages.
			s.Schedule(min(choose(s.random, 0, 2*fsyncDelay), s.HealAt-s.Now()), func() { s.injectFault(fault) })
		}
	}
}

func (s *simulation) injectFault(fault Fault) {
	duration := max(min(fault.Duration, s.HealAt-s.Now()), 0)
	s.newLogger().Info("fault", "fault", fault)
	switch fault.Kind {
	case Partition:
		s.Schedule(duration, s.Cut(s.listHosts(fault.Nodes), simnet.CloseConnections))
	case Blackhole:
		s.Schedule(duration, s.Cut(s.listHosts(fault.Nodes), simnet.HoldTraffic))
	case Pause:
		for _, host := range s.listHosts(fault.Nodes) {
			s.Schedule(duration, host.Pause())
		}
	case DiskError:
		for _, index := range fault.Nodes {
			s.nodes[index].writeError = syscall.EIO
			s.Schedule(duration, func() { s.nodes[index].writeError = nil })
		}
	default:
		for _, index := range fault.Nodes {
			n := s.nodes[index]
			// A triggered fault strikes while the node's messages are in transit. Odd seeds deliver them, and even seeds drop them.
			if s.Seed%2 == 1 {
				n.kill()
				n.dropVolatileState()
			} else {
				n.losePower()
			}
			n.isStopped = n.isStopped || fault.Kind == Stop
			if fault.Kind == Wipe {
				n.disk, n.isWiped = newDisk(), true
			}
			if fault.Kind == Stop || fault.Kind == Wipe {
				for _, record := range s.rounds {
					delete(record.heldCutTimes, n.id)
				}
			}
			s.Schedule(drawDuration(s.random, duration), n.start)
		}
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
