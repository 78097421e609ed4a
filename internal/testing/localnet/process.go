package localnet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/worker"
)

// shutdownTimeout is the time between SIGTERM and SIGKILL.
const shutdownTimeout = 10 * time.Second

// localNode is a node of this host, across all its processes.
type localNode struct {
	index      int
	directory  string
	apiAddress string
	token      string
	client     *api.Client
	// diskMutex is held while the launcher copies or replaces the data directory.
	diskMutex sync.Mutex

	// process and twin are nil while no such process runs.
	process, twin *process
	lastPID       int
	// hasServed is set once any process of the node has served its API.
	hasServed bool
	// modelRound is the last round whose model the node's latest process has held.
	modelRound uint64
	// decidedRounds are the rounds whose decision the node's disk must hold.
	decidedRounds []uint64
	// downCount and pauseCount are the numbers of faults that keep the node down or paused.
	downCount, pauseCount int
	// faults are the partitions and full disks in force.
	faults []worker.Fault
	// isRolledBack is set from the replacement of the disk until the next start.
	isRolledBack bool
	// isDownExternally is set from a kill that the scenario did not cause until the next start.
	isDownExternally bool
}

// process is one worker. It need not be a child: anybody may run a node's command.
type process struct {
	pid     int
	isChild bool
	// encoder is nil until the worker has sent its Hello.
	encoder   *json.Encoder
	isServing bool
	// isIsolated is set until the launcher has checked a restarted node's disk.
	isIsolated     bool
	isSuspended    bool
	isExitExpected bool
	// cpuTime is the process's CPU time at its last Usage.
	cpuTime time.Duration
	// diskBytes is the size of the data directory, which is scanned again after nextDiskScan.
	diskBytes    int64
	nextDiskScan time.Time
	exited       chan struct{}
}

func (n *localNode) getAPIURL() string { return "http://" + n.apiAddress }

func (n *localNode) getDataDirectory() string {
	return filepath.Join(n.directory, worker.DataDirectoryName)
}

func (n *localNode) getLogPath() string { return filepath.Join(n.directory, "node.log") }

// sendSignal does nothing for a nil process or one that has exited.
func (p *process) sendSignal(signal syscall.Signal) {
	if p == nil {
		return
	}
	select {
	case <-p.exited:
	default:
		_ = syscall.Kill(p.pid, signal)
	}
}

func (l *launcher) buildCommand(n *localNode) []string {
	return slices.Concat(l.WorkerCommand, []string{"--directory", l.Directory, "--index", strconv.Itoa(n.index)})
}

// startFounders also starts the added labs of a host without a founder, which has no other way to learn of the change.
func (l *launcher) startFounders() {
	hasFounder := l.localNodes[0].index < len(l.genesis.Members)
	for _, n := range l.localNodes {
		l.runLocked(func() {
			if l.err == nil && (l.isMember(n) || !hasFounder) {
				l.startProcess(n, &n.process)
			}
		})
	}
}

// maxInteractiveNodesPerCore is the density above which workers are scheduled for throughput.
const maxInteractiveNodesPerCore = 8

// startProcess starts a worker and stores it in slot, which is &n.process or
// &n.twin. The caller holds the mutex.
func (l *launcher) startProcess(n *localNode, slot **process) {
	command, logPath := l.buildCommand(n), n.getLogPath()
	if slot == &n.twin {
		command, logPath = append(command, "--twin"), filepath.Join(n.directory, "twin.log")
	}
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		l.failRun(err)
		return
	}
	defer logFile.Close()
	if len(l.plan.LocalNodes) > maxInteractiveNodesPerCore*runtime.NumCPU() {
		defer useBatchScheduling()()
	}
	child, err := os.StartProcess(command[0], command, &os.ProcAttr{
		Env:   append([]string{"GOMAXPROCS=" + strconv.Itoa(l.plan.ThreadCount)}, os.Environ()...),
		Files: []*os.File{nil, logFile, logFile},
		Sys:   newProcessAttributes(),
	})
	if err != nil {
		l.failRun(fmt.Errorf("start node %d: %w", n.index, err))
		return
	}
	p := &process{pid: child.Pid, isChild: true, exited: make(chan struct{})}
	*slot = p
	// watchChild also needs stops and continuations, which Process.Wait hides.
	_ = child.Release()
	go l.watchChild(n, p)
}

func (l *launcher) watchChild(n *localNode, p *process) {
	for {
		var status syscall.WaitStatus
		_, err := syscall.Wait4(p.pid, &status, syscall.WUNTRACED|syscall.WCONTINUED, nil)
		if errors.Is(err, syscall.EINTR) {
			continue
		}
		if err != nil || status.Exited() || status.Signaled() {
			failure := ""
			if status.Exited() && status.ExitStatus() != 0 {
				failure = fmt.Sprintf("exit status %d: %s", status.ExitStatus(), readFailure(n.getLogPath()))
			}
			l.handleExit(n, p, failure)
			return
		}
		// The launcher may have ended a pause of its own since this notification.
		l.runLocked(func() { l.recordSuspension(n, p, status.Stopped() && isProcessStopped(p.pid)) })
	}
}

// recordSuspension notes a stop or continuation of p that the scenario did not cause. The caller holds the mutex.
func (l *launcher) recordSuspension(n *localNode, p *process, isStopped bool) {
	if isSuspended := isStopped && n.pauseCount == 0; isSuspended != p.isSuspended && n.process == p {
		p.isSuspended = isSuspended
		kind := history.KindResume
		if isSuspended {
			kind = history.KindSuspend
		}
		l.addEntry(history.Entry{Kind: kind, Node: n.index})
	}
}

// pollForeignProcesses does for processes that somebody else started what watchChild does for children.
func (l *launcher) pollForeignProcesses() {
	for _, n := range l.localNodes {
		if p := n.process; p != nil && !p.isChild {
			l.recordSuspension(n, p, isProcessStopped(p.pid))
		}
	}
}

// readFailure returns the first line of the last panic in a log, or else its last line.
func readFailure(logPath string) string {
	text, _ := os.ReadFile(logPath)
	text = bytes.TrimSpace(text)
	start := max(bytes.LastIndex(text, []byte("panic: ")), bytes.LastIndex(text, []byte("fatal error: ")))
	if start < 0 {
		start = bytes.LastIndexByte(text, '\n') + 1
	}
	line, _, _ := bytes.Cut(text[start:], []byte("\n"))
	return fmt.Sprintf("%.300s (see %s)", line, logPath)
}

func (l *launcher) handleExit(n *localNode, p *process, failure string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(p.exited)
	if n.twin == p {
		n.twin = nil
	}
	if n.process == p {
		l.recordExit(n, failure)
	}
}

// recordExit notes the end of n.process. The caller holds the mutex.
func (l *launcher) recordExit(n *localNode, failure string) {
	isExpected := n.process.isExitExpected || l.hasFullDisk(n)
	n.process = nil
	defer l.notifyStateChange()
	if l.isStopping {
		return
	}
	entry := history.Entry{Kind: history.KindExit, Node: n.index}
	switch {
	case isExpected:
	case !l.isListed:
		l.failRun(fmt.Errorf("node %d ended before the network was up: %s", n.index, failure))
	case failure != "":
		entry.Error, entry.Round = failure, n.modelRound+1
		l.printLine("node %d failed: %s", n.index, failure)
	default:
		entry.IsExternal, n.isDownExternally = true, true
		// Whoever restarts the node may also replace its disk.
		n.decidedRounds = nil
		l.printLine("node %d was stopped from outside", n.index)
	}
	l.addEntry(entry)
}

// stopNodes ends the record and every process.
func (l *launcher) stopNodes(isInterrupted bool, cancelTasks func()) {
	var processes []*process
	l.runLocked(func() {
		l.addEntry(history.Entry{Kind: history.KindEnd, Node: l.localNodes[0].index, IsExternal: isInterrupted})
		l.isStopping = true
		for _, n := range l.localNodes {
			processes = append(processes, n.process, n.twin)
			n.client.Close()
		}
	})
	cancelTasks()
	var group sync.WaitGroup
	for _, p := range processes {
		group.Go(func() { p.terminate(syscall.SIGTERM) })
	}
	group.Wait()
	l.tasks.Wait()
}

// terminate sends signal, then SIGKILL after shutdownTimeout, and waits for the exit.
func (p *process) terminate(signal syscall.Signal) {
	if p == nil {
		return
	}
	p.sendSignal(signal)
	p.sendSignal(syscall.SIGCONT)
	defer time.AfterFunc(shutdownTimeout, func() { p.sendSignal(syscall.SIGKILL) }).Stop()
	<-p.exited
}
