package localnet

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/worker"
)

// diskScanIntervalFactor is the least time between two scans of a data directory, in units of a scan's duration.
// A scan of thousands of files can outlast a round, and the worker's next entries wait for it.
const diskScanIntervalFactor = 50

func (l *launcher) acceptWorkers() {
	for {
		connection, err := l.listener.Accept()
		if err != nil {
			return
		}
		go l.serveWorker(connection)
	}
}

// serveWorker records a worker's entries until it exits.
func (l *launcher) serveWorker(connection net.Conn) {
	defer connection.Close()
	var hello worker.Hello
	// A worker sends nothing after its Hello until it is answered.
	err := json.NewDecoder(io.LimitReader(connection, 1024)).Decode(&hello)
	if err != nil || hello.Token != l.plan.LauncherToken || hello.Node < 0 || hello.Node >= len(l.nodes) || l.nodes[hello.Node] == nil {
		return
	}
	n, encoder := l.nodes[hello.Node], json.NewEncoder(connection)
	var p *process
	if encoder.Encode(true) == nil {
		l.runLocked(func() { p = l.attachWorker(n, hello, encoder) })
	}
	if p == nil {
		return
	}
	for decoder := json.NewDecoder(connection); ; {
		var entry history.Entry
		if decoder.Decode(&entry) != nil {
			break
		}
		// On a busy machine an entry can wait in the socket for half a second, which is subtracted.
		entry.Time, entry.Node = l.getTime()-max(0, worker.ReadHostClock()-entry.Time), n.index
		if entry.Usage != nil {
			l.measureUsage(n, p, entry.Usage)
		}
		l.runLocked(func() { l.handleEntry(n, p, entry) })
	}
	if !p.isChild {
		l.handleExit(n, p, "")
	}
}

func (l *launcher) attachWorker(n *localNode, hello worker.Hello, encoder *json.Encoder) *process {
	if hello.IsTwin {
		_ = encoder.Encode(worker.Control{})
		return n.twin
	}
	if n.process != nil && n.process.pid != hello.PID {
		// The new process holds the node's ports, so the old one has exited.
		l.recordExit(n, "")
	}
	if n.process == nil {
		n.process = &process{pid: hello.PID, exited: make(chan struct{})}
	}
	p := n.process
	p.encoder, p.cpuTime, p.isIsolated = encoder, readCPUTime(p.pid), len(n.decidedRounds) > 0
	n.lastPID, l.isNodesFileStale = p.pid, true
	if l.isReleased {
		l.sendControl(n)
	} else if !slices.ContainsFunc(l.localNodes, func(other *localNode) bool { return l.isMember(other) && other.lastPID == 0 }) {
		// Starting all nodes at once spares them failed dials and their backoff.
		l.isReleased = true
		for _, other := range l.localNodes {
			l.sendControl(other)
		}
	}
	return p
}

// sendControl tells n's worker which faults are in force. The caller holds the mutex.
func (l *launcher) sendControl(n *localNode) {
	if n.process != nil && n.process.encoder != nil {
		// serveWorker and watchChild handle a worker that has exited.
		_ = n.process.encoder.Encode(worker.Control{Faults: n.faults, IsIsolated: n.process.isIsolated, IsRestart: n.hasServed})
	}
}

// handleEntry records a worker's entry and reacts to it. The caller holds the mutex.
func (l *launcher) handleEntry(n *localNode, p *process, entry history.Entry) {
	// The faults come first, so that they hit as soon as possible after their trigger.
	l.triggerFaults(n, entry)
	isCurrent := n.process == p
	switch entry.Kind {
	case history.KindStart:
		if !isCurrent {
			return
		}
		entry.IsRolledBack, n.isRolledBack = n.isRolledBack || n.isDownExternally, false
		p.isServing, n.hasServed, n.isDownExternally, n.modelRound = true, true, false, entry.Round
		l.lastProgressTime = time.Now()
		if p.isIsolated {
			l.probeRestartedNode(n, p)
		}
	case history.KindFaultStart:
		// A worker that was paused confirms a fault that has ended meanwhile.
		if !slices.Contains(n.faults, faultKey{Index: entry.Index, Round: entry.Round}) {
			return
		}
	case history.KindDecision:
		if isCurrent {
			n.decidedRounds = append(n.decidedRounds, entry.Round)
		}
	case history.KindModel:
		n.modelRound = max(n.modelRound, entry.Round)
		if l.Scenario.IncludesRound(entry.Round) {
			l.lastProgressTime = time.Now()
		}
	}
	l.addEntry(entry)
	l.probeAfterEntry(n, entry)
}

// measureUsage adds what the operating system knows about p. Only p's serveWorker calls it.
func (l *launcher) measureUsage(n *localNode, p *process, usage *history.Usage) {
	cpuTime := max(p.cpuTime, readCPUTime(p.pid))
	usage.CPUSeconds, p.cpuTime = (cpuTime - p.cpuTime).Seconds(), cpuTime
	readMemoryUsage(p.pid, usage)
	if !l.isSmallRun() {
		return
	}
	usage.OpenFileCount = countOpenFiles(p.pid)
	if start := time.Now(); start.After(p.nextDiskScan) {
		p.diskBytes = sumFileSizes(n.getDataDirectory())
		p.nextDiskScan = start.Add(diskScanIntervalFactor * time.Since(start))
	}
	usage.DiskBytes = p.diskBytes
}

// sumFileSizes skips the files that are deleted meanwhile.
func sumFileSizes(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
