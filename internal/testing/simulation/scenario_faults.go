package simulation

import (
	"slices"
	"syscall"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
)

// faultKey identifies an occurrence of a scenario's fault.
type faultKey struct {
	index int
	round uint64
}

type diskKey struct {
	faultKey
	node genesis.Participant
}

type scenarioFaults struct {
	triggeredFaults map[faultKey]bool
	// pendingFaultCount counts the triggered faults that have yet to start, or to end.
	pendingFaultCount int
	oldDisks          map[diskKey]*disk
	twins             map[int]*node
}

// triggerFaults schedules the faults that a node's step triggers.
func (r *scenarioRun) triggerFaults(entry history.Entry) {
	s := r.scenario
	if entry.Kind == history.KindOpen && entry.Round > r.openedRound {
		r.openedRound = entry.Round
		r.Schedule(0, func() { r.handleRoundOpening(entry.Round) })
	}
	for index := range s.Faults {
		fault, key := &s.Faults[index], faultKey{index, entry.Round}
		if fault.Trigger != entry.Kind.GetTrigger() || r.triggeredFaults[key] || !s.IncludesRound(entry.Round) {
			continue
		}
		targets := fault.ListTargets(entry.Round, s.Labs)
		if targets != nil && (fault.Trigger != scenario.TriggerPublish || slices.Contains(targets, entry.Node)) {
			r.triggeredFaults[key] = true
			r.pendingFaultCount++
			r.Schedule(time.Duration(fault.Offset), func() { r.startFault(key, targets) })
		}
	}
}

func (r *scenarioRun) handleRoundOpening(round uint64) {
	s := r.scenario
	for index, fault := range s.Faults {
		if key := (faultKey{index, round + *fault.AgeRounds}); fault.Disk == scenario.DiskOld {
			for _, target := range fault.ListTargets(key.round, s.Labs) {
				r.oldDisks[diskKey{key, genesis.Participant(target)}] = r.nodes[target].disk.clone()
			}
		}
	}
	for index, original := range r.nodes {
		twin, hasTwin := r.twins[index], s.HasAdversary(index, round, scenario.AdversaryTwin)
		if twin != nil && !hasTwin {
			twin.kill()
			delete(r.twins, index)
		} else if twin == nil && hasTwin {
			twin = r.newScenarioNode(index)
			twin.disk, twin.host.IsBehindNAT, r.twins[index] = original.disk.clone(), true, twin
			twin.attacks.StartAttack(round, scenario.AdversaryTwin)
			twin.start()
		}
	}
	r.proposeChange(round)
}

func (r *scenarioRun) startFault(key faultKey, targets []int) {
	fault := &r.scenario.Faults[key.index]
	var endings []func()
	if fault.Kind == scenario.FaultPartition {
		mode := simnet.HoldTraffic
		if fault.OneWay {
			mode = simnet.HoldOutbound
		}
		endings = append(endings, r.Cut(r.listHosts(targets), mode))
	}
	for _, target := range targets {
		if fault.Kind != scenario.FaultPartition {
			endings = append(endings, r.startNodeFault(key, r.nodes[target]))
		}
		r.addEntry(history.Entry{Kind: history.KindFaultStart, Node: target, Index: key.index, Round: key.round})
	}
	if fault.Duration == nil {
		r.pendingFaultCount--
		return
	}
	r.Schedule(time.Duration(*fault.Duration), func() {
		for _, target := range targets {
			r.addEntry(history.Entry{Kind: history.KindFaultEnd, Node: target, Index: key.index, Round: key.round})
		}
		for _, end := range endings {
			end()
		}
		r.pendingFaultCount--
		r.lastProgressAt, r.finishedAt = r.Now(), r.Now()
	})
}

func (r *scenarioRun) startNodeFault(key faultKey, n *node) (end func()) {
	fault := &r.scenario.Faults[key.index]
	switch fault.Kind {
	case scenario.FaultPause:
		return n.host.Pause()
	case scenario.FaultDiskFull:
		n.writeError = syscall.ENOSPC
	case scenario.FaultStop:
		n.drain()
	case scenario.FaultKill:
		if fault.Disk == scenario.DiskKept {
			n.kill()
		} else {
			n.failHost()
		}
	case scenario.FaultPowerLoss:
		n.losePower()
	}
	return func() {
		n.stop() // The operator of a full disk restarts the node.
		switch n.writeError = nil; fault.Disk {
		case scenario.DiskOld:
			n.disk = r.oldDisks[diskKey{key, n.id}]
		case scenario.DiskEmpty:
			n.disk = newDisk()
		}
		r.startNode(n, fault.Disk != scenario.DiskKept)
	}
}
