package api

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/jinhollow/jinhollow/internal/datadir"
	"github.com/jinhollow/jinhollow/internal/node/delegation"
	"github.com/jinhollow/jinhollow/internal/node/signerfiles"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// The test is in this package because the reader of history.json is unexported. See journal/bugs/bug-own-files-trusted.md.
func TestOversizedFileIsNotReadWhole(t *testing.T) {
	const fileBytes, maxAllocatedBytes = 64 << 20, 16 << 20
	// A reader may return an error or treat the file as damaged, so the results are ignored.
	for name, readFile := range map[string]func(store.FS){
		"FORMAT": func(fileSystem store.FS) { _ = datadir.Migrate(fileSystem, signing.Hash{}) },
		signerfiles.RecordName: func(fileSystem store.FS) {
			_, _ = signerfiles.ReadState(fileSystem, signing.Hash{}, slog.New(slog.DiscardHandler))
		},
		delegation.FileName: func(fileSystem store.FS) { _, _ = delegation.Load(fileSystem) },
		historyFileName:     func(fileSystem store.FS) { readWithRetainedFiles(fileSystem, historyFileName) },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := createSparseFile(t, name, fileBytes)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			readFile(fileSystem)
			runtime.ReadMemStats(&after)
			if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes {
				t.Errorf("reading %s of %d bytes allocates %d bytes, expected at most %d", name, fileBytes, allocatedBytes, maxAllocatedBytes)
			}
		})
	}
}

// createSparseFile returns a temporary directory that holds only the sparse file name, whose length is size.
func createSparseFile(t *testing.T, name string, size int64) store.FS {
	t.Helper()
	directory := t.TempDir()
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(path, size); err != nil {
		t.Fatal(err)
	}
	fileSystem, err := store.NewOSFS(directory)
	if err != nil {
		t.Fatal(err)
	}
	return fileSystem
}
