// Package localnet runs a whole network as real processes, injects a scenario's
// faults, and records what the nodes report. Package history checks the record.
package localnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/worker"
)

// Options configures Run.
type Options struct {
	Scenario *scenario.Scenario
	// Directory is an absolute path that holds all files of the run.
	Directory string
	// WorkerCommand, followed by --directory, --index and possibly --twin, calls worker.Run.
	WorkerCommand []string
	// Progress receives one line per round and per fault.
	Progress  io.Writer
	Placement Placement
	// Ports holds every loopback port on which the run listens.
	Ports PortRange
	// RecordPath defaults to record.jsonl in Directory.
	RecordPath string
	// Linger is how long a host of a multi-host run keeps serving the other hosts after its nodes have finished.
	Linger time.Duration
	// StallTimeout ends a run without progress. 0 derives it from the round period.
	StallTimeout  time.Duration
	ProfiledNodes *scenario.Set
	IsTraced      bool
	IsSampled     bool
	LogLevel      slog.Level
}

// InputError marks an error that the scenario or the options caused.
type InputError struct{ error }

func (e InputError) Unwrap() error { return e.error }

// launcher runs the nodes of one host.
type launcher struct {
	Options
	plan        worker.Plan
	initial     initialModel
	genesis     *genesis.Config
	genesisText []byte
	ports       *portLease
	listener    net.Listener
	startTime   time.Time
	// ctx is cancelled when the run ends. tasks counts the goroutines that use it.
	ctx   context.Context
	tasks sync.WaitGroup
	// nodes is indexed by node, and nil for those of other hosts.
	nodes      []*localNode
	localNodes []*localNode
	// stateChanged wakes waitForEnd.
	stateChanged chan struct{}

	// mutex guards the fields below and the state of all nodes.
	mutex   sync.Mutex
	history *history.History
	record  *recordWriter
	err     error
	// isReleased is set once all founders are bound to their ports, and isListed once all serve their API.
	isReleased, isListed bool
	isStopping           bool
	isNodesFileStale     bool
	lastProgressTime     time.Time
	probeState
	faultState
}

// Run runs the scenario until its last round has finished, it stalls, or ctx is
// cancelled. It leaves no process behind. For a host of a multi-host run it
// returns no report; Merge builds that from the hosts' records.
func Run(ctx context.Context, options Options) (*history.Report, error) {
	l := &launcher{
		Options: options, startTime: time.Now(), nodes: make([]*localNode, options.Scenario.Labs),
		stateChanged: make(chan struct{}, 1), probeState: newProbeState(), faultState: newFaultState(),
	}
	defer l.releaseResources()
	if err := l.prepareRun(); err != nil {
		return nil, err
	}
	var cancelTasks context.CancelFunc
	l.ctx, cancelTasks = context.WithCancel(context.Background())
	defer cancelTasks()
	go l.acceptWorkers()
	l.startFounders()
	isFinished := l.waitForEnd(ctx)
	l.probeAllNodes()
	if isFinished && l.Placement.isMultiHost() {
		select {
		case <-time.After(l.Linger):
		case <-ctx.Done():
		}
	}
	l.stopNodes(ctx.Err() != nil && !isFinished, cancelTasks)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil {
		return nil, l.err
	}
	if !l.Placement.isMultiHost() {
		return l.history.BuildReport(l.initial.weights), nil
	}
	if !isFinished && l.Scenario.Rounds != 0 {
		return nil, fmt.Errorf("the nodes of this host did not all finish round %d", l.Scenario.Rounds)
	}
	return nil, nil
}

func (l *launcher) prepareRun() (err error) {
	if err := worker.CheckScenario(l.Scenario); err != nil {
		return InputError{err}
	}
	if err := os.MkdirAll(l.Directory, 0o700); err != nil {
		return InputError{err}
	}
	// Only a host of a multi-host run may resume, because its addresses do not change.
	if _, err := os.Stat(filepath.Join(l.Directory, worker.GenesisFileName)); err == nil && !l.Placement.isMultiHost() {
		return InputError{fmt.Errorf("directory %s already holds a network; delete it or choose another", l.Directory)}
	}
	defer l.initial.release()
	if l.initial, err = buildInitialModel(l.Scenario); err != nil {
		return InputError{err}
	}
	if err := l.buildPlan(); err != nil {
		return err
	}
	if err := l.writeFiles(); err != nil {
		return err
	}
	if l.plan.RecordedRounds == 0 {
		l.initial.weights = nil
	}
	return l.startRecord()
}

func (l *launcher) releaseResources() {
	if l.ports != nil {
		l.ports.release()
	}
	if l.listener != nil {
		l.listener.Close()
	}
	if l.record != nil {
		l.record.close()
	}
}

func (l *launcher) getTime() history.Time {
	return history.Time(l.startTime.UnixNano() + int64(time.Since(l.startTime)))
}

// failRun ends the run with err, unless err is nil. The caller holds the mutex.
func (l *launcher) failRun(err error) {
	if err != nil && l.err == nil {
		l.err = err
		l.notifyStateChange()
	}
}

func (l *launcher) notifyStateChange() {
	select {
	case l.stateChanged <- struct{}{}:
	default:
	}
}

// runLocked calls action with the mutex held, unless the run is stopping.
func (l *launcher) runLocked(action func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isStopping {
		action()
		l.notifyStateChange()
	}
}

// Merge checks the records at paths, which are those of one run's hosts, and
// returns the report. outages are failures that the hosts could not observe.
func Merge(paths []string, outages []Outage) (*history.Report, error) {
	var entries []history.Entry
	for _, path := range paths {
		hostEntries, err := history.ReadRecordFile(path)
		if err != nil {
			return nil, InputError{err}
		}
		if len(hostEntries) == 0 || hostEntries[0].Kind != history.KindRun {
			return nil, InputError{errors.New(path + " is not a localnet record")}
		}
		entries = append(entries, hostEntries...)
	}
	for _, outage := range outages {
		entries = append(entries, outage.listEntries()...)
	}
	merged, err := history.Merge(entries)
	if err != nil {
		return nil, InputError{err}
	}
	// Without the file of an external initial model, the report has no recomputation.
	initial, _ := buildInitialModel(merged.GetScenario())
	defer initial.release()
	return merged.BuildReport(initial.weights), nil
}
