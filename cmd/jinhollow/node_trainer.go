package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/jinhollow/jinhollow/internal/node"
)

// runTrainer runs the command arguments with the environment variables of the node's API, and sends it SIGTERM once ctx is
// cancelled.
func runTrainer(ctx context.Context, arguments []string, config *node.ConfigFile, token string) error {
	certificatePath := config.APICertificateFile
	if certificatePath != "" {
		certificatePath, _ = filepath.Abs(certificatePath) // The node has read the file.
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.Env = append(os.Environ(), "JINHOLLOW_API_URL="+getLocalAPIURL(config), "JINHOLLOW_API_TOKEN="+token, "JINHOLLOW_API_CA="+certificatePath)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	err := command.Run()
	if command.ProcessState != nil && command.ProcessState.Success() && err != nil {
		return fmt.Errorf("the trainer %s has stopped early, after SIGTERM", arguments[0])
	} else if err != nil {
		return fmt.Errorf("the trainer %s: %w", arguments[0], err)
	}
	return nil
}
