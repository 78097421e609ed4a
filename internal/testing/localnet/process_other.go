//go:build !linux

package localnet

import (
	"syscall"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/history"
)

// newProcessAttributes keeps the terminal's SIGINT away from a worker.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// The state of a process is read only on Linux.

func readCPUTime(int) time.Duration       { return 0 }
func readMemoryUsage(int, *history.Usage) {}
func countOpenFiles(int) int              { return 0 }
func isProcessStopped(int) bool           { return false }

func useBatchScheduling() (restore func()) { return func() {} }
