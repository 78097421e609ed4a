package worker

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// isolationPartitionID is an id that no fault occurrence has.
const isolationPartitionID = -1

// orphanTimeout bounds the shutdown of a worker whose launcher is gone and cannot kill it.
const orphanTimeout = 3 * time.Second

type launcherConnection struct {
	mutex   sync.Mutex
	encoder *json.Encoder
}

// connectToLauncher blocks until the launcher lets the node start, then applies
// its controls in the background and calls stop when it exits. It returns at
// once if the run has no launcher any more.
func (w *worker) connectToLauncher(ctx context.Context, stop func()) {
	connection, err := net.Dial("tcp", w.plan.LauncherAddress)
	if err != nil {
		w.logger.Warn("running without a launcher", "error", err)
		return
	}
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	encoder, decoder := json.NewEncoder(connection), json.NewDecoder(connection)
	// The launcher answers at once, so that a worker can tell it from another process on its former port.
	var isAccepted bool
	if encoder.Encode(Hello{w.plan.LauncherToken, w.Node, os.Getpid(), w.IsTwin}) != nil || decoder.Decode(&isAccepted) != nil {
		w.logger.Warn("running without a launcher", "address", w.plan.LauncherAddress)
		connection.Close()
		return
	}
	w.launcher = &launcherConnection{encoder: encoder}
	var current Control
	applyNextControl := func() bool {
		var next Control
		if decoder.Decode(&next) != nil {
			stop()
			time.AfterFunc(orphanTimeout, func() { os.Exit(1) })
			return false
		}
		w.applyControl(current, next)
		current = next
		return true
	}
	if applyNextControl() {
		w.isRestart = current.IsRestart
		go func() {
			for applyNextControl() {
			}
		}()
	}
}

func (w *worker) applyControl(current, next Control) {
	getPartitionID := func(fault Fault) int { return int(fault.Round)*len(w.scenario.Faults) + fault.Index }
	for _, fault := range next.Faults {
		if slices.Contains(current.Faults, fault) {
			continue
		}
		confirmStart := sync.OnceFunc(func() {
			w.reportEntry(history.Entry{Kind: history.KindFaultStart, Index: fault.Index, Round: fault.Round})
		})
		if definition := &w.scenario.Faults[fault.Index]; definition.Kind == scenario.FaultDiskFull {
			w.fileSystem.Fill(confirmStart)
		} else {
			side := definition.ListTargets(fault.Round, w.scenario.Labs)
			w.network.StartPartition(getPartitionID(fault), link.Partition{Side: side, OneWay: definition.OneWay})
			confirmStart()
		}
	}
	for _, fault := range current.Faults {
		if !slices.Contains(next.Faults, fault) {
			w.network.EndPartition(getPartitionID(fault))
		}
	}
	if next.IsIsolated {
		w.network.StartPartition(isolationPartitionID, link.Partition{})
	} else {
		w.network.EndPartition(isolationPartitionID)
	}
}

// reportEntry sends entry synchronously, so that it survives a SIGKILL that follows.
func (w *worker) reportEntry(entry history.Entry) {
	if w.launcher == nil || (w.IsTwin && entry.Kind != history.KindAttack) {
		return
	}
	entry.Time = ReadHostClock()
	w.launcher.mutex.Lock()
	defer w.launcher.mutex.Unlock()
	// The reader of the connection handles the launcher's exit.
	_ = w.launcher.encoder.Encode(entry)
}

type attackKey struct {
	index int
	round uint64
}

// reportAttack records, once per round, that the scenario's adversary index acted.
func (w *worker) reportAttack(index int, round uint64) {
	if _, isReported := w.reportedAttacks.LoadOrStore(attackKey{index, round}, true); !isReported {
		w.reportEntry(history.Entry{Kind: history.KindAttack, Index: index, Round: round})
	}
}
