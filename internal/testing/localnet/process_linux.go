package localnet

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhollow/jinhollow/internal/testing/history"
)

// newProcessAttributes keeps the terminal's SIGINT away from a worker, and
// kills it, even while it is stopped, if the launcher dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// useBatchScheduling makes the processes that this goroutine starts until restore inherit SCHED_BATCH and 2 ms of
// timer slack. On a saturated machine, preemption at every wakeup and the 20 µs sleeps of the Go runtime's monitor
// thread otherwise take about a sixth of the CPU (journal/agreement-cost.md). A refused call only loses that gain.
func useBatchScheduling() (restore func()) {
	apply := func(policy uint32, slack time.Duration) {
		if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
			attributes.Policy = policy
			_ = unix.SchedSetAttr(0, attributes, 0)
		}
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	}
	runtime.LockOSThread()
	apply(unix.SCHED_BATCH, 2*time.Millisecond)
	return func() {
		apply(unix.SCHED_NORMAL, 0) // A slack of 0 selects the default.
		runtime.UnlockOSThread()
	}
}

// readCPUTime returns the user and system time of a process, or 0 if it has exited.
func readCPUTime(pid int) time.Duration {
	// This is the clock id that clock_getcpuclockid(3) returns.
	clockID := int32(^pid<<3 | 2)
	var value unix.Timespec
	if unix.ClockGettime(clockID, &value) != nil {
		return 0
	}
	return time.Duration(value.Nano())
}

// readMemoryUsage sets the RSS fields of usage, unless the process has exited.
func readMemoryUsage(pid int, usage *history.Usage) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	for key, target := range map[string]*uint64{"VmHWM:": &usage.PeakRSSBytes, "VmRSS:": &usage.RSSBytes} {
		_, value, _ := strings.Cut(string(status), key)
		if _, err := fmt.Sscan(value, target); err == nil {
			*target *= 1024
		}
	}
}

func isProcessStopped(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return strings.Contains(string(status), "State:\tT")
}

func countOpenFiles(pid int) int {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	return len(entries)
}
