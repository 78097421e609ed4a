package main

import (
	"bytes"
	"context"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// orphanTimeout is torchrun's default time between SIGTERM and SIGKILL.
	orphanTimeout      = 30 * time.Second
	orphanPollInterval = 100 * time.Millisecond
)

// newTrainerAttributes stops the trainer of a node that is killed. After SIGKILL, torchrun would leave its workers.
func newTrainerAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
}

// adoptOrphans makes this process the parent of each descendant whose parent dies. The ranks of a launcher have their own sessions.
func adoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// reapOrphans collects the children other than trainerID that have exited, and returns those that still run.
func reapOrphans(trainerID int) (running []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The process may have exited.
		// The state and the parent's id follow the name, which may contain any character.
		fields := bytes.Fields(content[bytes.LastIndexByte(content, ')')+1:])
		id, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
		if len(fields) < 2 || string(fields[1]) != strconv.Itoa(os.Getpid()) || id == trainerID {
			continue
		}
		if exitedID, err := syscall.Wait4(id, nil, syscall.WNOHANG, nil); exitedID == 0 && err == nil {
			running = append(running, id)
		}
	}
	return running
}

// startReaping keeps the orphans of a running trainer from becoming zombies. No call of reapOrphans follows the return of stop.
func startReaping(trainerID int) (stop func()) {
	exits, done := make(chan os.Signal, 1), make(chan struct{})
	signal.Notify(exits, syscall.SIGCHLD)
	go func() {
		defer close(done)
		for range exits {
			reapOrphans(trainerID)
		}
	}()
	return func() {
		signal.Stop(exits)
		close(exits)
		<-done
	}
}

// stopOrphans sends SIGTERM to what a failed trainer has left, and SIGKILL after orphanTimeout or once aborted is cancelled.
func stopOrphans(aborted context.Context) {
	terminated, deadline := map[int]bool{}, time.Now().Add(orphanTimeout)
	for orphans := reapOrphans(0); len(orphans) > 0 && time.Since(deadline) < shutdownTimeout; orphans = reapOrphans(0) {
		for _, id := range orphans {
			if aborted.Err() != nil || time.Now().After(deadline) {
				_ = syscall.Kill(id, syscall.SIGKILL)
			} else if !terminated[id] {
				terminated[id], _ = true, syscall.Kill(id, syscall.SIGTERM)
			}
		}
		time.Sleep(orphanPollInterval)
	}
}
