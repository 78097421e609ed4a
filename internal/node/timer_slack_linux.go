package node

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is the time by which the kernel may delay a thread's wakeup. After each file operation the runtime's monitor thread
// polls every 20 µs, which takes a tenth of a node's CPU time with the default of 50 µs (journal/node-cpu-time.md).
const timerSlack = time.Millisecond

// setTimerSlack keeps a larger inherited value. It does nothing in a binary that links cgo, which a release does not.
func setTimerSlack() {
	inherited, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(max(int(timerSlack), inherited)), 0)
}
