package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/modelstore"
)

// ConfigureRuntime tunes the garbage collector of a process that runs one node of config, unless GOGC is set. It also turns
// off the heap profiler, which otherwise samples every process that links package pprof, and coalesces the timers.
func ConfigureRuntime(config *genesis.Config) {
	runtime.MemProfileRate = 0
	setTimerSlack()
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(modelstore.GetGCPercent(config))
	}
}
