package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/localnet"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

func init() {
	registerCommand("localnet", "Run a whole network on this machine, one process per node, and check the promises.", &localnetCommand{})
}

type scenarioFlags struct {
	Scenario  string            `placeholder:"FILE" help:"Scenario file (default: 10 labs, of which three cheat)."`
	Labs      *int              `placeholder:"N" help:"Number of labs."`
	FullNodes *int              `placeholder:"N" help:"Number of labs that run a full node."`
	Rounds    *uint64           `placeholder:"N" help:"Number of rounds; 0 runs until interrupted."`
	Seed      *uint64           `placeholder:"N" help:"Seed of keys, data and delays."`
	Scale     *int              `placeholder:"N" help:"Divide the parameter count and all link rates by N."`
	Setting   map[string]string `placeholder:"KEY=VALUE" help:"Override a genesis setting, such as round_period=30s. Repeatable."`
}

func (f *scenarioFlags) loadScenario() (*scenario.Scenario, error) {
	overrides := scenario.Overrides{Labs: f.Labs, FullNodes: f.FullNodes, Rounds: f.Rounds, Seed: f.Seed, Scale: f.Scale, Settings: parseSettingValues(f.Setting)}
	if f.Scenario == "" {
		return scenario.NewDefault(overrides)
	}
	return scenario.Load(f.Scenario, overrides)
}

type localnetCommand struct {
	scenarioFlags
	Directory string             `placeholder:"DIR" help:"Directory for keys, logs and data (default: a temporary one, kept only after a failure)."`
	Ports     localnet.PortRange `placeholder:"FIRST-LAST" help:"Loopback ports to listen on, of which a lab needs a little over two (default: 10000-32767)."`
	reportFlags

	Hosts      []string      `group:"Several hosts" placeholder:"HOST[:PORT]" help:"Hosts that share the nodes evenly. Run the same command on each."`
	LightHosts []string      `group:"Several hosts" placeholder:"HOST" help:"Further hosts that share the light nodes instead."`
	HostIndex  int           `group:"Several hosts" placeholder:"N" help:"This host's index in --hosts followed by --light-hosts."`
	Record     string        `group:"Several hosts" placeholder:"FILE" help:"The record for localnet-merge (default: DIR/record.jsonl)."`
	Linger     time.Duration `group:"Several hosts" default:"20s" help:"How long to keep serving other hosts after the last round."`

	StallTimeout time.Duration `group:"Debugging" placeholder:"DURATION" help:"Give up after this long without progress (default: the round period plus 90s)."`
	Profile      *scenario.Set `group:"Debugging" placeholder:"NODES" help:"Write cpu.pprof and heap.pprof into the directories of these nodes."`
	Trace        bool          `group:"Debugging" help:"Count every frame on the wire by type, and check the result."`
	Sample       bool          `group:"Debugging" help:"Sample the use of CPU, links and disk, for the timeline of the report."`
	LogLevel     slog.Level    `group:"Debugging" default:"info" help:"Level of the nodes' logs."`
}

func (c *localnetCommand) Run(ctx context.Context) error {
	options := localnet.Options{
		Progress: os.Stdout, Placement: localnet.Placement{Hosts: c.Hosts, LightHosts: c.LightHosts, Index: c.HostIndex},
		Ports: c.Ports, RecordPath: c.Record, Linger: c.Linger, StallTimeout: c.StallTimeout, ProfiledNodes: c.Profile, IsTraced: c.Trace, IsSampled: c.Sample, LogLevel: c.LogLevel,
	}
	var err error
	options.Scenario, err = c.loadScenario()
	if err = errors.Join(err, c.checkFlags()); err != nil {
		return inputError{err}
	}
	if c.JSON {
		options.Progress = os.Stderr
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	options.WorkerCommand = []string{executable, workerCommandName}
	if c.Directory == "" {
		options.Directory, err = os.MkdirTemp("", "jinhollow-localnet-")
	} else {
		options.Directory, err = filepath.Abs(c.Directory)
	}
	if err != nil {
		return err
	}

	report, err := localnet.Run(ctx, options)
	if report != nil {
		err = c.printReport(report, options.Progress)
	}
	isInputError := errors.As(err, &localnet.InputError{})
	if c.Directory == "" && c.Profile == nil && (err == nil || isInputError) {
		err = errors.Join(err, os.RemoveAll(options.Directory))
	}
	if isInputError {
		return inputError{err}
	}
	if err != nil {
		return fmt.Errorf("%w; the logs are in %s", err, options.Directory)
	}
	return nil
}

func (c *localnetCommand) checkFlags() error {
	if len(c.Hosts) > 0 && c.Report != "" {
		return errors.New("--report does not apply with --hosts; pass it to localnet-merge")
	}
	if len(c.Hosts) > 0 && c.Directory == "" {
		return errors.New("--hosts needs --directory")
	}
	if info, err := os.Stat(c.Report); err == nil && info.IsDir() {
		return fmt.Errorf("--report %s is a directory, expected a file", c.Report)
	}
	if directory := filepath.Dir(c.Report); directory != filepath.Clean(c.Directory) {
		if _, err := os.Stat(directory); err != nil {
			return fmt.Errorf("--report: %w", err)
		}
	}
	return nil
}
