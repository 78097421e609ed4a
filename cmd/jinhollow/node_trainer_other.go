//go:build !linux

package main

import "syscall"

func newTrainerAttributes() *syscall.SysProcAttr { return nil }
