package main

import "syscall"

// newTrainerAttributes stops the trainer of a node that is killed. After SIGKILL, torchrun would leave its workers.
func newTrainerAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
}
