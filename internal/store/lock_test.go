package store

import (
	"syscall"
	"testing"
)

func TestCloseReleasesALockWhoseDescriptorIsInherited(t *testing.T) {
	fileSystem := &OSFS{root: t.TempDir()}
	for range 2 {
		lock, err := fileSystem.Lock()
		if err != nil {
			t.Fatal(err)
		}
		inherited, err := syscall.Dup(int(lock.(interface{ Fd() uintptr }).Fd()))
		if err != nil {
			t.Fatal(err)
		}
		defer syscall.Close(inherited)
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
