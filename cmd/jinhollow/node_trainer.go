package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/jinhollow/jinhollow/internal/node"
)

// runTrainer runs the command arguments with the environment variables of the node's API. It sends SIGTERM once stopping
// is cancelled, and SIGKILL once aborted is.
func runTrainer(stopping, aborted context.Context, arguments []string, config *node.ConfigFile, token string) error {
	certificatePath := config.APICertificateFile
	if certificatePath != "" {
		certificatePath, _ = filepath.Abs(certificatePath) // The node has read the file.
	}
	command := exec.CommandContext(aborted, arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.Env = append(os.Environ(), "JINHOLLOW_API_URL="+getLocalAPIURL(config), "JINHOLLOW_API_TOKEN="+token, "JINHOLLOW_API_CA="+certificatePath)
	// The parent-death signal follows the thread that has started the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command.SysProcAttr = newTrainerAttributes()
	preexisting, err := adoptOrphans()
	if err == nil {
		err = command.Start()
	}
	if err == nil {
		stopReaping := startReaping(command.Process.Pid)
		defer context.AfterFunc(stopping, func() { _ = command.Process.Signal(syscall.SIGTERM) })()
		err = command.Wait()
		if stopReaping(); err != nil {
			stopOrphans(aborted, preexisting)
		}
	}
	switch {
	case err != nil:
		return fmt.Errorf("the trainer %s: %w", arguments[0], errors.Join(err, context.Cause(aborted)))
	case stopping.Err() != nil:
		return fmt.Errorf("the trainer %s has stopped early, after SIGTERM", arguments[0])
	}
	return nil
}
