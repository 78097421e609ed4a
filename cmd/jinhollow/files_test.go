package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhollow/jinhollow/internal/input"
)

func TestExportReplacesNoLargeSettingsFile(t *testing.T) {
	for name, isProtected := range map[string]bool{"genesis.toml": true, "model.safetensors": false} {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, make([]byte, input.MaxTextBytes+1), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := replaceFile(path, strings.NewReader("export")); (err != nil) != isProtected {
			t.Errorf("replacing %s gives the error %v", name, err)
		}
	}
}

func TestExportKeepsLinksAndSpecialFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(
		os.WriteFile("ledger.csv", []byte("old"), 0o600), os.WriteFile("node.toml", []byte("old"), 0o600), syscall.Mkfifo("pipe", 0o600),
		os.Symlink("ledger.csv", "ledger-link"), os.Symlink("node.toml", "settings-link"), os.Symlink("pipe", "pipe-link"), os.Symlink("absent", "dangling-link"),
	); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"ledger-link", "settings-link", "pipe", "pipe-link", "dangling-link"} {
		if _, err := replaceFile(name, strings.NewReader("export")); (err == nil) != (name == "ledger-link") {
			t.Errorf("replacing %s gives the error %v", name, err)
		}
		if info, err := os.Lstat(name); err != nil || info.Mode().IsRegular() {
			t.Errorf("%s has been replaced (error %v)", name, err)
		}
	}
	for name, expected := range map[string]string{"ledger.csv": "export", "node.toml": "old"} {
		if content, err := os.ReadFile(name); string(content) != expected {
			t.Errorf("%s holds %q (error %v), expected %q", name, content, err, expected)
		}
	}
}
