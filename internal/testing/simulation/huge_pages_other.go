//go:build !linux

package simulation

func requestHugePages(int) {}
