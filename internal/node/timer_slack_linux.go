package node

import (
	"syscall"
	"time"
)

// timerSlack is the time by which the kernel may delay a thread's wakeup. After each file operation the runtime's monitor thread
// polls every 20 µs, which takes a tenth of a node's CPU time with the default of 50 µs (journal/node-cpu-time.md).
const timerSlack = time.Millisecond

// setTimerSlack does nothing in a binary that links cgo, which a release does not.
func setTimerSlack() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
