package localnet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/worker"
)

// stopDelay lets SIGSTOP reach all threads of a process before its files are copied.
const stopDelay = 50 * time.Millisecond

type faultKey = worker.Fault

type faultState struct {
	triggeredFaults map[faultKey]bool
	// openedRound is the highest round that a correct local node has opened.
	openedRound uint64
	// pendingFaultCount counts the triggered faults that have yet to start, or to end.
	pendingFaultCount int
}

func newFaultState() faultState { return faultState{triggeredFaults: map[faultKey]bool{}} }

// triggerFaults schedules the faults that n's entry triggers. The caller holds the mutex.
func (l *launcher) triggerFaults(n *localNode, entry history.Entry) {
	if entry.Kind == history.KindOpen && entry.Round > l.openedRound {
		l.openedRound = entry.Round
		l.handleRoundOpening(entry.Round)
	}
	if !l.Scenario.IncludesRound(entry.Round) {
		return
	}
	for index := range l.Scenario.Faults {
		fault, key := &l.Scenario.Faults[index], faultKey{Index: index, Round: entry.Round}
		if fault.Trigger != entry.Kind.GetTrigger() || l.triggeredFaults[key] {
			continue
		}
		targets := fault.ListTargets(entry.Round, l.Scenario.Labs)
		localTargets := l.selectLocalNodes(targets)
		// A host without targets follows the schedule too, so that it outlasts the fault.
		if targets == nil || (fault.Trigger == scenario.TriggerPublish && len(localTargets) > 0 && !slices.Contains(targets, n.index)) {
			continue
		}
		l.triggeredFaults[key] = true
		l.pendingFaultCount++
		if fault.Offset == 0 && l.isListed {
			l.startFault(key, localTargets)
			continue
		}
		l.startTask(func() {
			l.sleep(time.Duration(fault.Offset))
			// A fault in round 1 must not look like a failed start.
			for isListed := false; !isListed && l.ctx.Err() == nil; l.sleep(10 * time.Millisecond) {
				l.runLocked(func() {
					if isListed = l.isListed; isListed {
						l.startFault(key, localTargets)
					}
				})
			}
		})
	}
}

// handleRoundOpening does what is due when the first local node opens round.
func (l *launcher) handleRoundOpening(round uint64) {
	for index, fault := range l.Scenario.Faults {
		if faultRound := round + *fault.AgeRounds; fault.Disk == scenario.DiskOld && l.Scenario.IncludesRound(faultRound) {
			for _, n := range l.selectLocalNodes(fault.ListTargets(faultRound, l.Scenario.Labs)) {
				l.copyDisk(n, n.getSnapshotPath(faultKey{Index: index, Round: faultRound}), func() {})
			}
		}
	}
	for _, n := range l.localNodes {
		if !l.Scenario.HasAdversary(n.index, round, "twin") {
			n.twin.sendSignal(syscall.SIGKILL)
		} else if !l.Scenario.HasAdversary(n.index, round-1, "twin") || round == 1 {
			l.copyDisk(n, filepath.Join(n.directory, worker.TwinDataDirectoryName), func() { l.startProcess(n, &n.twin) })
		}
	}
	l.proposeChanges(round)
}

func (l *launcher) selectLocalNodes(indexes []int) []*localNode {
	var nodes []*localNode
	for _, index := range indexes {
		if n := l.nodes[index]; n != nil && l.isMember(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// startTask runs task in a goroutine that the end of the run waits for. The caller holds the mutex.
func (l *launcher) startTask(task func()) { l.tasks.Go(task) }

// sleep returns early when the run ends.
func (l *launcher) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-l.ctx.Done():
	}
}

// startFault applies a fault to nodes and schedules its end. The caller holds the mutex.
func (l *launcher) startFault(key faultKey, nodes []*localNode) {
	fault := &l.Scenario.Faults[key.Index]
	// On a starved host the launcher may be descheduled for seconds between a signal and its entry.
	processes, startTime := make([]*process, len(nodes)), l.getTime()
	for index, n := range nodes {
		processes[index] = n.process
		switch fault.Kind {
		case scenario.FaultPause:
			n.pauseCount++
			n.process.sendSignal(syscall.SIGSTOP)
		case scenario.FaultPartition, scenario.FaultDiskFull:
			n.faults = append(n.faults, key)
			l.sendControl(n)
		default:
			l.takeDown(n, getEndSignal(fault))
		}
	}
	for _, n := range nodes {
		if fault.Kind == scenario.FaultPause || fault.EndsProcess() {
			l.addEntry(history.Entry{Time: startTime, Kind: history.KindFaultStart, Node: n.index, Index: key.Index, Round: key.Round})
		}
	}
	l.printFault(key, "starts")
	if fault.Duration == nil {
		l.pendingFaultCount--
		return
	}
	l.startTask(func() {
		timer := time.After(time.Duration(*fault.Duration))
		if fault.Kind == scenario.FaultDiskFull {
			l.sleep(time.Duration(*fault.Duration))
			// A node signs nothing after a failed write, so its operator frees space and restarts it.
			l.runLocked(func() {
				for index, n := range nodes {
					processes[index] = n.process
					l.takeDown(n, syscall.SIGTERM)
				}
			})
		}
		if fault.EndsProcess() || fault.Kind == scenario.FaultDiskFull {
			for index, n := range nodes {
				processes[index].terminate(getEndSignal(fault))
				err := n.applyDiskFault(key, fault)
				l.runLocked(func() { l.failRun(err) })
			}
		}
		select {
		case <-timer:
			l.runLocked(func() { l.endFault(key, nodes) })
		case <-l.ctx.Done():
		}
	})
}

func getEndSignal(fault *scenario.Fault) syscall.Signal {
	if fault.Kind == scenario.FaultKill || fault.Kind == scenario.FaultPowerLoss {
		return syscall.SIGKILL
	}
	return syscall.SIGTERM
}

func (l *launcher) takeDown(n *localNode, signal syscall.Signal) {
	n.downCount++
	if n.process != nil {
		n.process.isExitExpected = true
		n.process.sendSignal(signal)
	}
}

// endFault releases nodes from a fault. The caller holds the mutex.
func (l *launcher) endFault(key faultKey, nodes []*localNode) {
	fault := &l.Scenario.Faults[key.Index]
	for _, n := range nodes {
		if fault.Kind == scenario.FaultPartition {
			// A node that was down or paused throughout has not confirmed the start.
			l.addEntry(history.Entry{Kind: history.KindFaultStart, Node: n.index, Index: key.Index, Round: key.Round})
		}
		l.addEntry(history.Entry{Kind: history.KindFaultEnd, Node: n.index, Index: key.Index, Round: key.Round})
	}
	for _, n := range nodes {
		n.faults = slices.DeleteFunc(n.faults, func(other faultKey) bool { return other == key })
		switch fault.Kind {
		case scenario.FaultPause:
			l.resumeNode(n)
		case scenario.FaultPartition:
			l.sendControl(n)
		default:
			if fault.Disk != scenario.DiskKept {
				n.isRolledBack, n.decidedRounds = true, nil
			}
			if n.downCount--; n.downCount == 0 && n.process == nil && !n.isDownExternally {
				l.startProcess(n, &n.process)
				if n.pauseCount > 0 {
					n.process.sendSignal(syscall.SIGSTOP)
				}
			}
		}
	}
	l.pendingFaultCount--
	l.lastProgressTime = time.Now()
	l.printFault(key, "ends")
}

func (l *launcher) resumeNode(n *localNode) {
	if n.pauseCount--; n.pauseCount == 0 && n.process != nil && !n.process.isSuspended {
		n.process.sendSignal(syscall.SIGCONT)
	}
}

func (l *launcher) hasFullDisk(n *localNode) bool {
	return slices.ContainsFunc(n.faults, func(key faultKey) bool { return l.Scenario.Faults[key.Index].Kind == scenario.FaultDiskFull })
}

func (n *localNode) getSnapshotPath(key faultKey) string {
	return filepath.Join(n.directory, fmt.Sprintf("snapshot-%d-%d", key.Index, key.Round))
}

// copyDisk pauses n, copies its data directory to path, and then calls
// afterCopy with the mutex held. The caller holds the mutex.
func (l *launcher) copyDisk(n *localNode, path string, afterCopy func()) {
	n.pauseCount++
	n.process.sendSignal(syscall.SIGSTOP)
	// The holders of diskMutex never wait for the launcher's mutex.
	n.diskMutex.Lock()
	l.startTask(func() {
		time.Sleep(stopDelay)
		err := errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(n.getDataDirectory())))
		n.diskMutex.Unlock()
		l.runLocked(func() {
			l.failRun(err)
			l.resumeNode(n)
			afterCopy()
		})
	})
}

// applyDiskFault applies the fault's effect on the data directory of n, whose process has exited.
func (n *localNode) applyDiskFault(key faultKey, fault *scenario.Fault) error {
	n.diskMutex.Lock()
	defer n.diskMutex.Unlock()
	directory := n.getDataDirectory()
	if fault.Disk == scenario.DiskKept {
		if fault.Kind == scenario.FaultPowerLoss {
			return disk.DropUnsyncedWrites(directory)
		}
		return nil
	}
	if err := errors.Join(disk.RemoveMirror(directory), os.RemoveAll(directory)); err != nil {
		return err
	}
	if fault.Disk == scenario.DiskOld {
		return os.Rename(n.getSnapshotPath(key), directory)
	}
	return os.Mkdir(directory, 0o700)
}
