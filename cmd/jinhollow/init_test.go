package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/jinhollow/jinhollow/internal/node"
)

// See journal/bugs/bug-failed-init-deletes-concurrent-init.md.
func TestInitKeepsADataDirectoryThatAppearsAfterItsCheck(t *testing.T) {
	command := &initCommand{Directory: t.TempDir(), Recipe: filepath.Join(t.TempDir(), "missing.json")}
	existingPath := filepath.Join(command.Directory, "data", "wal")
	if err := os.MkdirAll(existingPath, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := command.writeFiles(&node.ConfigFile{DataDirectory: "data"}, nil, nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("writeFiles gives error %v, expected %v", err, fs.ErrExist)
	}
	if _, err := os.Stat(existingPath); err != nil {
		t.Errorf("writeFiles has removed a directory that it did not create: %v", err)
	}
}
