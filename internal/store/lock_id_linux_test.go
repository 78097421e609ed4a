package store

import "testing"

func TestLockIdentifiesItsDirectory(t *testing.T) {
	identify := func(directory string) string {
		lock, err := (&OSFS{root: directory}).Lock()
		if err != nil {
			t.Fatal(err)
		}
		defer lock.Close()
		return IdentifyLock(lock)
	}
	directory := t.TempDir()
	if first, again, other := identify(directory), identify(directory), identify(t.TempDir()); first != again || first == other {
		t.Errorf("one directory has the identifiers %q and %q, and another has %q", first, again, other)
	}
}
