//go:build !linux

package main

import (
	"context"
	"syscall"
)

func newTrainerAttributes() *syscall.SysProcAttr { return nil }

// Only Linux lets a process adopt its descendants.
func adoptOrphans() error { return nil }

func startReaping(int) (stop func()) { return func() {} }

func stopOrphans(context.Context) {}
