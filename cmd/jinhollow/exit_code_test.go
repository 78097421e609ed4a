package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

// See journal/bug-restart-loop-evicts-replacement.md.
func TestDocumentedUnitDoesNotRestartANodeWhoseKeyIsInUse(t *testing.T) {
	document, err := os.ReadFile("../../docs/operating.md")
	if err != nil {
		t.Fatal(err)
	}
	for cause, expected := range map[error]bool{signer.ErrKeyInUse: true, os.ErrClosed: false} {
		setting := fmt.Sprintf("\nRestartPreventExitStatus=%d\n", getExitCode(errors.Join(cause)))
		if isPrevented := strings.Contains(string(document), setting); isPrevented != expected {
			t.Errorf("isPrevented is %t for the error %q, expected %t", isPrevented, cause, expected)
		}
	}
}
