package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

// See journal/bugs/bug-restart-loop-evicts-replacement.md.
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

// See journal/bugs/bug-full-disk-exits-as-invalid-input.md.
func TestSystemFailureIsNotAnInputError(t *testing.T) {
	for errno, expected := range map[syscall.Errno]int{
		syscall.ENOSPC: exitFailure, syscall.EDQUOT: exitFailure, syscall.EIO: exitFailure, syscall.EMFILE: exitFailure,
		syscall.ENOENT: exitInputError, syscall.EEXIST: exitInputError, syscall.EACCES: exitInputError,
	} {
		err := errors.Join(inputErrorf("initial model: %w", &fs.PathError{Op: "write", Path: "data", Err: errno}))
		if actual := getExitCode(err); actual != expected {
			t.Errorf("the exit code for %q is %d, expected %d", err, actual, expected)
		}
	}
}
