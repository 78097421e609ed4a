// Package worker is the process of one localnet node: the production node and
// HTTP API, the built-in trainer, and the scenario's links, disk and adversaries.
package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/signing"
)

// Options selects the node to run.
type Options struct {
	// Directory is the directory of the run.
	Directory string
	Node      int
	// IsTwin runs a second instance with the node's key, which only dials out.
	IsTwin bool
}

// drainTimeout is below the time after which the launcher kills a node that it has stopped.
const drainTimeout = 8 * time.Second

type worker struct {
	Options
	plan     Plan
	scenario *scenario.Scenario
	settings scenario.NodeSettings
	config   *node.ConfigFile
	genesis  *genesis.Config
	key      *signing.PrivateKey
	token    string
	logger   *slog.Logger

	network    *link.Network
	fileSystem *disk.FS
	syncTimer  disk.SyncTimer
	launcher   *launcherConnection
	isRestart  bool
	startTime  time.Time
	// node is nil until node.Start has returned.
	node atomic.Pointer[node.Node]

	usageMutex      sync.Mutex
	reportedTraffic node.Traffic

	attacks *adversary.Factory
	// eventListeners are the adversaries' observers. They are constant once the node starts.
	eventListeners []func(node.Event)
	// lab, if not nil, publishes instead of the node.
	lab *adversary.Lab
	// reportedAttacks holds the attackKey values that the launcher has been told.
	reportedAttacks sync.Map
}

// Run runs the node until ctx is cancelled or its launcher exits. Without a
// launcher, it runs on its own.
func Run(ctx context.Context, options Options) error {
	w := &worker{Options: options}
	if err := w.loadFiles(); err != nil {
		return err
	}
	runtime.GOMAXPROCS(w.plan.ThreadCount)
	node.ConfigureRuntime(w.genesis)
	if err := w.openDisk(); err != nil {
		return err
	}
	if w.plan.IsSampled {
		w.syncTimer.Logger = w.logger
	}
	nodeOptions := node.Options{
		Genesis: w.genesis, Key: w.key, FS: &w.syncTimer, Logger: w.logger,
		Observer: w.observeEvent,
	}
	apiListener, err := w.bindPorts(&nodeOptions)
	if err != nil {
		return err
	}
	defer apiListener.Close()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w.connectToLauncher(ctx, cancel)
	if slices.Contains(w.plan.ProfiledNodes, w.Node) && !w.IsTwin {
		stopProfile, err := startProfile(GetNodeDirectory(w.Directory, w.Node))
		if err != nil {
			return err
		}
		defer stopProfile()
	}
	w.installAdversaries(&nodeOptions)
	if w.plan.IsTraced {
		nodeOptions.Trace = w.startTrace()
	}
	if ctx.Err() != nil {
		return nil
	}
	running, err := node.Start(nodeOptions)
	if err != nil {
		return err
	}
	w.node.Store(running)
	w.startTime = time.Now()
	w.reportEntry(history.Entry{Kind: history.KindStart, Round: running.GetStatus().FinalizedRound})

	server := api.NewServer(running, api.Tokens{Vote: w.token})
	if w.lab != nil {
		w.lab.Node, server.Publisher = running, w.lab
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(ctx, apiListener) })
	group.Go(func() error { return w.runTrainer(ctx, "http://"+apiListener.Addr().String()) })
	if w.plan.IsSampled {
		group.Go(func() error { return w.reportSamples(ctx) })
	}
	group.Go(func() error {
		select {
		case <-ctx.Done():
		case <-running.Done():
		}
		if cancel(); w.scenario.GetNodeSettings(w.Node).Drains {
			drainContext, cancelDrain := context.WithTimeout(context.Background(), drainTimeout)
			defer cancelDrain()
			_ = running.Drain(drainContext) // The table shows whether the update was delivered.
		}
		return running.Close()
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (w *worker) loadFiles() error {
	planText, err := os.ReadFile(filepath.Join(w.Directory, PlanFileName))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(planText, &w.plan); err != nil {
		return fmt.Errorf("decode %s: %w", PlanFileName, err)
	}
	if w.config, err = node.LoadConfigFile(filepath.Join(GetNodeDirectory(w.Directory, w.Node), ConfigFileName)); err != nil {
		return err
	}
	w.scenario = w.plan.Scenario
	w.settings = w.scenario.GetNodeSettings(w.Node)
	w.logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: w.config.LogLevel, ReplaceAttr: w.shiftLogTime}))
	if w.IsTwin {
		w.config.DataDirectory = filepath.Join(GetNodeDirectory(w.Directory, w.Node), TwinDataDirectoryName)
		w.config.ListenAddress, w.config.APIAddress = "", "127.0.0.1:0"
	}
	if w.genesis, err = genesis.Load(w.config.GenesisFile); err != nil {
		return err
	}
	if w.key, err = signing.ReadKeyFile(w.config.KeyFile); err != nil {
		return err
	}
	token, err := os.ReadFile(w.config.APITokenFile)
	w.token = string(token)
	return err
}

// shiftLogTime applies the host's clock offset. A node reads the wall clock only for its log.
func (w *worker) shiftLogTime(groups []string, attribute slog.Attr) slog.Attr {
	if groups == nil && attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
		attribute.Value = slog.TimeValue(attribute.Value.Time().Add(w.settings.ClockOffset))
	}
	return attribute
}

func (w *worker) openDisk() error {
	var fileSystem store.FS
	fileSystem, err := store.NewOSFS(w.config.DataDirectory)
	if err != nil {
		return err
	}
	// A second process for one node must fail here, before it has any effect.
	lock, err := fileSystem.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	if w.scenario.HasFault(w.Node, scenario.FaultPowerLoss) {
		fileSystem, err = disk.NewMirrorFS(w.config.DataDirectory)
	}
	w.fileSystem = disk.NewFS(fileSystem, w.settings.FsyncDelay)
	w.syncTimer.FS = w.fileSystem
	return err
}

// bindPorts sets the listener and the dialer of options, and returns the API's listener.
func (w *worker) bindPorts(options *node.Options) (net.Listener, error) {
	var err error
	if w.config.ListenAddress != "" {
		if options.Listener, err = net.Listen("tcp", w.config.ListenAddress); err != nil {
			return nil, err
		}
	}
	profiles := make([]link.Profile, w.scenario.Labs)
	for index := range profiles {
		settings := w.scenario.GetNodeSettings(index)
		profiles[index] = link.Profile{UploadMbit: settings.UploadMbit, DownloadMbit: settings.DownloadMbit, RoundTrip: settings.RoundTrip}
		profiles[index].LossPercent = settings.LossPercent
	}
	w.network = link.NewNetwork(w.Node, profiles, w.plan.Addresses)
	if w.scenario.NeedsLinkEmulation() {
		options.Dial = func(ctx context.Context, _ genesis.Participant, address string) (net.Conn, error) {
			return w.network.Dial(ctx, address)
		}
		if options.Listener != nil {
			options.Listener = w.network.WrapListener(options.Listener)
		}
	}
	return net.Listen("tcp", w.config.APIAddress)
}

// observeEvent reports a step of a round to the launcher and to the adversaries.
func (w *worker) observeEvent(event node.Event) {
	entry := history.Entry{Kind: history.Kind(event.Kind.String()), Round: event.Round, EventCount: event.EventCount, ModelHash: event.ModelHash}
	switch event.Kind {
	case node.EventDeadline:
		entry.TimeLeft = event.TimeLeft
	case node.EventPublish:
		entry.PayloadHash = event.Header.PayloadHash
		for _, piece := range event.Pieces {
			entry.ByteCount += len(piece)
		}
		if event.Round <= w.plan.RecordedRounds {
			entry.Pieces = event.Pieces
		}
	case node.EventDecision:
		entry.DecisionDigest = event.Decision.Statement.Digest()
	case node.EventModel:
		entry.Usage = w.takeUsage()
	}
	w.reportEntry(entry)
	for _, listener := range w.eventListeners {
		listener(event)
	}
}

// takeUsage returns the traffic since the previous call. The launcher adds CPU and memory.
func (w *worker) takeUsage() *history.Usage {
	running := w.node.Load()
	if running == nil {
		return nil
	}
	w.usageMutex.Lock()
	defer w.usageMutex.Unlock()
	previous, current := w.reportedTraffic, running.GetTraffic()
	// A large frame counts as control traffic until it is complete, so these counters can fall.
	current.ControlReceived = max(current.ControlReceived, previous.ControlReceived)
	current.ControlSent = max(current.ControlSent, previous.ControlSent)
	w.reportedTraffic = current
	return &history.Usage{
		PayloadBytesReceived: current.PayloadReceived - previous.PayloadReceived,
		PayloadBytesSent:     current.PayloadSent - previous.PayloadSent,
		ControlBytesReceived: current.ControlReceived - previous.ControlReceived,
		ControlBytesSent:     current.ControlSent - previous.ControlSent,
		NeighborCount:        running.GetStatus().NeighborCount,
		GoroutineCount:       runtime.NumGoroutine(),
	}
}
