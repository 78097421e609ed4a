//go:build !linux

package node

// setTimerSlack does nothing, because only Linux has that setting.
func setTimerSlack() {}
