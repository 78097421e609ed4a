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

// processIdentity is unique, although the kernel reuses an id.
type processIdentity struct {
	id        int
	startTime string
}

// processTable maps each process to the id of its parent.
type processTable map[processIdentity]int

func listProcesses() processTable {
	// These are indexes among the fields after the name, which may contain any character.
	const parentIndex, startTimeIndex = 1, 19
	processes := processTable{}
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The process may have exited.
		if fields := bytes.Fields(content[bytes.LastIndexByte(content, ')')+1:]); len(fields) > startTimeIndex {
			id, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			processes[processIdentity{id, string(fields[startTimeIndex])}], _ = strconv.Atoi(string(fields[parentIndex]))
		}
	}
	return processes
}

// adoptOrphans makes this process the parent of each descendant whose parent dies. The ranks of a launcher have their own sessions.
// It returns the processes that precede the trainer, among which are the children that this one has inherited across exec.
func adoptOrphans() (preexisting processTable, _ error) {
	return listProcesses(), unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
}

// reapOrphans collects the children other than trainerID that have exited, and returns those that still run and are not in preexisting.
func reapOrphans(trainerID int, preexisting processTable) (running []int) {
	for process, parentID := range listProcesses() {
		if parentID != os.Getpid() || process.id == trainerID {
			continue
		}
		_, isPreexisting := preexisting[process]
		if exitedID, err := syscall.Wait4(process.id, nil, syscall.WNOHANG, nil); exitedID == 0 && err == nil && !isPreexisting {
			running = append(running, process.id)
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
		reapOrphans(trainerID, nil) // A child may have exited before the subscription.
		for range exits {
			reapOrphans(trainerID, nil)
		}
	}()
	return func() {
		signal.Stop(exits)
		close(exits)
		<-done
	}
}

// stopOrphans sends SIGTERM to what a failed trainer has left, and SIGKILL after orphanTimeout or once aborted is cancelled.
func stopOrphans(aborted context.Context, preexisting processTable) {
	terminated, deadline := map[int]bool{}, time.Now().Add(orphanTimeout)
	for orphans := reapOrphans(0, preexisting); len(orphans) > 0 && time.Since(deadline) < shutdownTimeout; orphans = reapOrphans(0, preexisting) {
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
