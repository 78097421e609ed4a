package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhollow/jinhollow/internal/input"
	"github.com/jinhollow/jinhollow/internal/testing/history"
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

func TestExportReplacesNoFileOfTheNode(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(
		os.MkdirAll("data/archive", 0o700), os.MkdirAll("data/exports/archive", 0o700), os.Mkdir("archive", 0o700), os.Mkdir("other-disk", 0o700),
		os.Symlink("../other-disk", "data/models"), os.Symlink("data/archive", "archive-link"), os.Symlink("data/addresses", "addresses-link"),
	); err != nil {
		t.Fatal(err)
	}
	protected := map[string]string{
		"data/signer.json": "{}", "data/archive/bans": "old", "data/models/checkpoint-0": "old", "archive-link/rounds": "old", "archive-link/../timer": "old",
		"addresses-link": "old", "node.conf": "key_file = 'lab.key'", "genesis": "name = 'run'" + strings.Repeat("\n", input.MaxTextBytes),
	}
	replaceable := map[string]string{
		"data/ledger.csv": "round,participant\n", "data/exports/archive/ledger.json": "[]\n", "data/archive/../model": "old", "archive/ledger.csv": "old", "empty": "",
	}
	for _, files := range []map[string]string{protected, replaceable} {
		for name, content := range files {
			if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	for name, expected := range protected {
		_, err := replaceFile(name, strings.NewReader("export"))
		if content, _ := os.ReadFile(name); err == nil || string(content) != expected {
			t.Errorf("%s holds %.20q (error %v), expected its previous content and an error", name, content, err)
		}
	}
	for name := range replaceable {
		if _, err := replaceFile(name, strings.NewReader("export")); err != nil {
			t.Errorf("replacing %s gives the error %v", name, err)
		}
	}
	if _, err := replaceFile("data/conflict.json", strings.NewReader("export")); err == nil {
		t.Error("the export has created data/conflict.json, expected an error")
	}
}

func TestCommandsReplaceNoConfiguredFile(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, content := range map[string]string{
		"node.toml": "genesis_file = 'genesis'\nkey_file = 'key'\ndata_directory = 'data'\napi_token_file = 'secret'", "secret": "short",
	} {
		if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for name, err := range map[string]error{
		"model export":  runCommand([]string{"model", "export", "-c", "node.toml", "-o", "secret"}),
		"ledger export": runCommand([]string{"ledger", "export", "-c", "node.toml", "-o", "secret"}),
		"--report":      reportFlags{Report: "node.toml"}.printReport(&history.Report{}, io.Discard),
	} {
		if err == nil || !strings.Contains(err.Error(), "refusing to replace") {
			t.Errorf("%s gives the error %v, expected a refusal", name, err)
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
