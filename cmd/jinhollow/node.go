package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhollow/jinhollow"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

func init() { registerCommand("node", "Run one lab's node.", &nodeCommand{}) }

type nodeCommand struct {
	Config       string `short:"c" env:"JINHOLLOW_CONFIG" default:"node.toml" placeholder:"FILE" help:"The node.toml that init wrote (default: ${default})."`
	Restored     bool   `xor:"recovery" help:"The data directory comes from a backup: abstain from signing as after a lost disk."`
	ForceSigning bool   `xor:"recovery" help:"End the abstention after a lost disk. Use it only if a third or more of the full nodes lost theirs: the node may contradict its earlier signatures."`

	StopTimeout *time.Duration `placeholder:"DURATION" help:"After SIGINT or SIGTERM, the longest time for which the node first delivers the update that it has acknowledged (default: until its round ends). A second signal stops it at once."`

	Trainer []string `arg:"" optional:"" help:"After --, a command to run with the environment variables of the API. It gets SIGTERM at the first signal, and the node stops once it has exited. Only SIGINT then counts as a second signal; that or --stop-timeout kills it."`
}

func (c *nodeCommand) Run() error {
	hasTrainer := len(c.Trainer) > 0
	if hasTrainer {
		if _, err := exec.LookPath(c.Trainer[0]); err != nil {
			return inputErrorf("the trainer: %w", err)
		}
	}
	firstSignal, secondSignal := newStopContexts(hasTrainer)
	// A closed terminal, a log rotation or the exit of the log's reader must not stop the node.
	// The trainer inherits an ignored signal, and its pipelines need SIGPIPE.
	signal.Ignore(syscall.SIGHUP)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	// The runtime's own exit code is 2, which stands for an invalid configuration.
	debug.SetTraceback("crash")
	config, err := node.LoadConfigFile(c.Config)
	if err != nil {
		return inputError{err}
	}
	if err := checkListenAddresses(config); err != nil {
		return err
	}
	log := &logQueue{output: os.Stderr, reportLoss: func(droppedCount int) {
		config.NewLogger(os.Stderr).Error("log records were dropped, because standard error was blocked", "count", droppedCount)
	}}
	defer log.flush()
	options, err := c.buildOptions(config, config.NewLogger(log))
	if err != nil {
		return err
	}
	tokens, err := loadTokens(config, options.Logger)
	if err != nil {
		return err
	}
	apiListener, err := listenForAPI(config)
	if err != nil {
		return err
	}
	defer apiListener.Close()
	peers := newPeerListener(config)
	defer peers.Close()
	// An address from node.toml does not depend on the roster, so its error need not wait for the catch-up.
	if err := peers.bind(""); err != nil {
		return err
	}
	options.Listener, options.SetRosterAddress = peers, peers.bind
	node.ConfigureRuntime(options.Genesis)
	running, err := node.Start(options)
	if err != nil {
		return err
	}
	if _, found := running.GetConfig().FindParticipant(options.Key.Public()); !found {
		options.Logger.Warn("the key is not in the roster that the node knows; it signs nothing until a roster change adds it",
			"key_file", config.KeyFile, "public_key", options.Key.Public())
	}
	options.Logger.Info("API listening", "url", getLocalAPIURL(config))

	// The API serves the trainer until the node has drained.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	server := api.NewServer(running, tokens)
	server.Version = jinhollow.Version
	group.Go(func() error { return server.Serve(ctx, apiListener) })
	stopping, beginStop := context.WithCancel(firstSignal)
	defer beginStop()
	aborted, abortStop := context.WithCancelCause(secondSignal)
	defer abortStop(nil)
	abortAfter := func(timeout time.Duration, cause error) { time.AfterFunc(timeout, func() { abortStop(cause) }) }
	if timeout := c.StopTimeout; timeout != nil {
		context.AfterFunc(stopping, func() { abortAfter(*timeout, fmt.Errorf("--stop-timeout of %v has expired", *timeout)) })
	}
	group.Go(func() error {
		select {
		case <-running.Done():
			cancel()
		case <-ctx.Done():
		}
		beginStop()
		abortAfter(shutdownTimeout, errors.New("the node has stopped"))
		return nil
	})
	group.Go(func() (err error) {
		if hasTrainer {
			err = runTrainer(stopping, aborted, c.Trainer, config, tokens.Train)
			running.ServeLastModel(stopping)
			beginStop()
		}
		<-stopping.Done()
		if ctx.Err() == nil {
			err = errors.Join(running.Drain(aborted), err)
			go exitAfterShutdownTimeout()
		}
		cancel()
		return errors.Join(running.Close(), err)
	})
	return group.Wait()
}

func (c *nodeCommand) buildOptions(config *node.ConfigFile, logger *slog.Logger) (node.Options, error) {
	options := node.Options{Logger: logger, Retention: config.Retention, AdvertisedAddress: config.AdvertisedAddress}
	switch {
	case c.Restored:
		options.Recovery = signer.RecoveryRestored
	case c.ForceSigning:
		options.Recovery = signer.RecoveryForceSigning
	}
	var err error
	if options.Genesis, options.Key, err = loadIdentity(config.GenesisFile, config.KeyFile); err != nil {
		return options, err
	}
	options.PeerAddresses = config.PeerAddresses
	if options.Bootstrap, err = config.LoadBootstrap(options.Genesis); err != nil {
		return options, inputError{err}
	}
	if options.FS, err = store.NewOSFS(config.DataDirectory); err != nil {
		return options, inputErrorf("data_directory: %w", err)
	}
	return options, nil
}

func loadIdentity(genesisPath, keyPath string) (*genesis.Config, *signing.PrivateKey, error) {
	config, err := genesis.Load(genesisPath)
	if err != nil {
		return nil, nil, inputError{err}
	}
	key, err := signing.ReadKeyFile(keyPath)
	if err != nil {
		return nil, nil, inputError{err}
	}
	return config, key, nil
}
