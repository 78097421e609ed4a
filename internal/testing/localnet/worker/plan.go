package worker

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// Files in the directory of a run.
const (
	PlanFileName    = "plan.json"
	GenesisFileName = "genesis.toml"
)

// Files in the directory of a node.
const (
	ConfigFileName        = "node.toml"
	DataDirectoryName     = "data"
	TwinDataDirectoryName = "twin-data"
)

// GetNodeDirectory returns the directory of a node's key, token, configuration, log and data directory.
func GetNodeDirectory(runDirectory string, node int) string {
	return filepath.Join(runDirectory, fmt.Sprintf("node-%d", node))
}

// Plan is what the launcher tells all workers of its host, through PlanFileName.
type Plan struct {
	Scenario *scenario.Scenario
	// Addresses holds each node's peer address, or "" for a node that is never full.
	Addresses []string
	// LocalNodes are the nodes of this host.
	LocalNodes []int
	// LauncherAddress is a loopback address. LauncherToken authenticates a Hello.
	LauncherAddress string
	LauncherToken   string
	// ThreadCount is each worker's GOMAXPROCS.
	ThreadCount int
	// RecordedRounds is the last round whose payloads are recorded for the recomputation.
	RecordedRounds uint64
	// ProfiledNodes write CPU and heap profiles.
	ProfiledNodes []int
	// IsTraced enables the trace of the wire.
	IsTraced bool
	// IsSampled enables the entries of history.KindSample.
	IsSampled bool
}

// Hello is a worker's first message. It is sent once the worker's ports are
// bound, and is followed by history.Entry messages whose Time is ReadHostClock.
type Hello struct {
	Token  string
	Node   int
	PID    int
	IsTwin bool
}

// ReadHostClock returns the host's monotonic clock, which all its processes share.
func ReadHostClock() history.Time {
	var value unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &value); err != nil {
		panic(fmt.Sprintf("read CLOCK_MONOTONIC: %v", err))
	}
	return history.Time(value.Nano())
}

// Control is the state that the launcher demands of a worker. The first one starts the node.
type Control struct {
	// Faults are the partitions and full disks in force. The worker confirms each with an entry.
	Faults []Fault
	// IsIsolated cuts the node off while the launcher checks what its disk has kept.
	IsIsolated bool
	// IsRestart says that the node has had an earlier process.
	IsRestart bool
}

// Fault identifies an occurrence of a scenario's fault.
type Fault struct {
	Index int
	Round uint64
}
