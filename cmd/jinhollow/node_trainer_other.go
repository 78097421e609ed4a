//go:build !linux

package main

import (
	"context"
	"syscall"
)

func newTrainerAttributes() *syscall.SysProcAttr { return nil }

type processTable struct{}

// Only Linux lets a process adopt its descendants.
func adoptOrphans() (processTable, error) { return processTable{}, nil }

func startReaping(int) (stop func()) { return func() {} }

func stopOrphans(context.Context, processTable) {}
