package signerfiles

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/signing"
)

func TestUnreadableFileDoesNotCountAsMissing(t *testing.T) {
	fileSystem := memoryfs.New()
	if err := store.WriteFileAtomic(fileSystem, RecordName, []byte("contents")); err != nil {
		t.Fatal(err)
	}
	failing := disk.FailReads(fileSystem, func(name string, _, _ int64) bool { return name == RecordName })
	if _, err := ReadState(failing, signing.Hash{}, slog.New(slog.DiscardHandler)); !errors.Is(err, store.ErrUnreadable) {
		t.Errorf("the error is %v, expected ErrUnreadable", err)
	}
}
