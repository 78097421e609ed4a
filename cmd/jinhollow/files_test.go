package main

import (
	"os"
	"path/filepath"
	"strings"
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
