// Command jinhollow runs a Jinhollow node and the tools around it.
//
// Each command is in its own file and calls registerCommand from an init function.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/jinhollow/jinhollow"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

const (
	shutdownTimeout = 20 * time.Second

	exitFailure    = 1 // The command ran and failed.
	exitInputError = 2 // An argument, a flag or an input file is invalid.
	exitKeyInUse   = 3 // Another process runs with the node's key, so a supervisor must not restart this one.
)

var commands = map[string]func(group string) kong.Option{}

// commandGroups divides the help into sections, and lists each one's commands in the order of their use.
var commandGroups = []struct {
	title string
	names []string
}{
	{"Found or join a network", []string{"keygen", "measure-links", "genesis", "init"}},
	{"Operate a node", []string{"node", "train", "status", "explain", "roster", "model", "ledger", "verify"}},
	{"Test tools", []string{"localnet", "localnet-merge", "localnet-worker", "simulate", "attack-matrix", "matrix-server"}},
}

// registerCommand adds a top-level command that commandGroups lists. command is a pointer to a kong struct that has subcommands or a
// method Run() error or Run(context.Context) error. The context is cancelled by SIGINT and SIGTERM.
// tags are additional kong tags, such as `hidden:""`.
func registerCommand(name, help string, command any, tags ...string) {
	commands[name] = func(group string) kong.Option { return kong.DynamicCommand(name, help, group, command, tags...) }
}

// inputError selects exit code exitInputError, unless isSystemFailure holds. So does a request that the node refuses as malformed.
type inputError struct{ error }

func (e inputError) Unwrap() error { return e.error }

// inputErrorf is fmt.Errorf for an invalid argument, flag or input file.
func inputErrorf(format string, args ...any) error {
	return inputError{fmt.Errorf(format, args...)}
}

func main() {
	err := runCommand(os.Args[1:])
	if err == nil {
		return
	}
	exitWithError(err)
}

// exitWithError also exits if standard error is blocked.
func exitWithError(err error) {
	time.AfterFunc(flushTimeout, func() { os.Exit(getExitCode(err)) })
	fmt.Fprintln(os.Stderr, "jinhollow:", err)
	os.Exit(getExitCode(err))
}

func getExitCode(err error) int {
	apiError, isAPIError := errors.AsType[*api.Error](err)
	if errors.As(err, &inputError{}) && !isSystemFailure(err) || isAPIError && apiError.Code == api.CodeBadRequest {
		return exitInputError
	}
	if errors.Is(err, signer.ErrKeyInUse) {
		return exitKeyInUse
	}
	return exitFailure
}

// isSystemFailure reports whether err is an I/O error or an exhausted resource, which a valid argument can cause too.
func isSystemFailure(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EIO, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, errno)
}

// newSignalContext returns a context that SIGINT and SIGTERM cancel. A second signal, or shutdownTimeout,
// terminates the process. A command without a context keeps the default handlers.
func newSignalContext() (context.Context, error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() {
		stop()
		exitAfterShutdownTimeout()
	})
	return ctx, nil
}

func exitAfterShutdownTimeout() {
	time.Sleep(shutdownTimeout)
	exitWithError(fmt.Errorf("the command did not stop within %s", shutdownTimeout))
}

func runCommand(args []string) error {
	options := []kong.Option{
		kong.Name("jinhollow"),
		kong.Description("Byzantine fault-tolerant federated training."),
		kong.Vars{"version": "jinhollow " + jinhollow.Version},
		kong.BindSingletonProvider(newSignalContext),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
	}
	options = append(options, listIntegerMappers()...)
	for _, group := range commandGroups {
		for _, name := range group.names {
			options = append(options, commands[name](group.title))
		}
	}
	var globalFlags struct {
		Version kong.VersionFlag `help:"Print the version."`
	}
	parsed, err := kong.Must(&globalFlags, options...).Parse(args)
	if err != nil {
		return inputErrorf("%w (see jinhollow --help)", err)
	}
	return parsed.Run()
}
