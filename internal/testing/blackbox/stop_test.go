package blackbox

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Labs 3 and 4 get SIGTERM after their 202, exit before the round closes, and are not started again.
func TestFirstSignalDeliversTheUpdateAndSecondStopsAtOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	w, directory := newWorkload(t)
	n := startNetwork(w, directory, 4, 2, "stripes=1", "round_period=1m")
	publishUpdates := func(labs ...int) {
		for _, lab := range labs {
			w.waitUntil("status 202", func() bool {
				return w.sendRequest(updatePath, updateID{lab, 1, 0}).statusCode == http.StatusAccepted
			})
		}
	}
	sendSignal := func(signal syscall.Signal, processes ...*process) {
		for _, p := range processes {
			p.isStopping.Store(signal == syscall.SIGTERM)
			mustSucceed(t, p.Signal(signal))
		}
	}
	publishUpdates(3, 4)
	w.waitUntil("lab 5 to sign", func() bool { return w.getStatus(5).Phase == "open" })
	sendSignal(syscall.SIGTERM, n.processes[3:5]...)
	<-n.processes[3].exited
	<-n.processes[4].exited
	// No full node can store the update of lab 5.
	sendSignal(syscall.SIGSTOP, n.processes[:3]...)
	publishUpdates(5)
	sendSignal(syscall.SIGTERM, n.processes[5])
	select {
	case <-n.processes[5].exited:
		t.Error("the node exited after the first signal, before its update was stored")
	case <-time.After(time.Second):
	}
	start := time.Now()
	if n.processes[5].stopProcess(syscall.SIGINT); time.Since(start) > 20*time.Second {
		t.Errorf("the node exited %v after the second signal", time.Since(start))
	}
	sendSignal(syscall.SIGCONT, n.processes[:3]...)
	publishUpdates(0, 1, 2)
	w.waitUntil("the model of round 1", func() bool { return w.getStatus(0).FinalizedRound >= 1 })
	w.waitForDocument("round 1 with the updates of labs 3 and 4", 0, 1, func(document roundDocument) bool {
		return document.Decisions[3].Reason == "" && document.Decisions[4].Reason == "" && document.Decisions[5].Reason != ""
	})
}

func TestNodeSurvivesTheExitOfItsLogReader(t *testing.T) {
	w, directory := newWorkload(t)
	n := startNetwork(w, directory, 4, 0, "stripes=1", "round_period=1m")
	n.processes[4].stopProcess(syscall.SIGKILL)
	command := exec.Command(binaryPath, "node", "-c", n.getPath(4, "node.toml"))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	log, err := command.StderrPipe()
	mustSucceed(t, errors.Join(err, command.Start()))
	for lines := bufio.NewScanner(log); lines.Scan() && !strings.Contains(lines.Text(), "API listening"); {
	}
	// The node logs that it has stopped.
	mustSucceed(t, errors.Join(log.Close(), command.Process.Signal(syscall.SIGINT), command.Wait()))
}

// See journal/bugs/bug-blocked-log-freezes-node.md.
func TestNodeWithAFullLogPipeServesAndExits(t *testing.T) {
	w, directory := newWorkload(t)
	n := startNetwork(w, directory, 4, 0, "stripes=1", "round_period=1m")
	n.processes[4].stopProcess(syscall.SIGKILL)
	logReader, logWriter, err := os.Pipe()
	mustSucceed(t, errors.Join(err, logWriter.SetWriteDeadline(time.Now().Add(time.Second))))
	defer logReader.Close()
	defer logWriter.Close()
	if _, err := logWriter.Write(make([]byte, 1<<24)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("filling the pipe gives error %v, expected a timeout", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// The trainer starts after the node's first log records, and its failure is the last output.
	command := exec.CommandContext(ctx, binaryPath, "node", "-c", n.getPath(4, "node.toml"), "--", "false")
	command.SysProcAttr, command.Stderr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, logWriter
	if err := command.Run(); command.ProcessState.ExitCode() != 1 {
		t.Errorf("the node ends with %v, expected exit code 1", err)
	}
}
