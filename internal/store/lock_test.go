package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	. "github.com/jinhollow/jinhollow/internal/store"
)

func TestCloseReleasesALockWhoseDescriptorIsInherited(t *testing.T) {
	directory := t.TempDir()
	fileSystem := must(NewOSFS(directory))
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

// Of another NFS client's locks, this host sees only the one on a regular file.
func TestLockOnTheFileAloneExcludes(t *testing.T) {
	directory := t.TempDir()
	fileSystem := must(NewOSFS(directory))
	remote := must(os.Create(filepath.Join(directory, "lock")))
	if err := syscall.Flock(int(remote.Fd()), syscall.LOCK_EX); err != nil {
		t.Fatal(err)
	}
	if _, err := fileSystem.Lock(); !errors.Is(err, ErrLocked) {
		t.Fatalf("error = %v, expected ErrLocked", err)
	}
	syscall.Flock(int(remote.Fd()), syscall.LOCK_UN)
	remote.Close()
	must(fileSystem.Lock()).Close()
}
