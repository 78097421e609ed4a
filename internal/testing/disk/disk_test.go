package disk

import (
	"errors"
	"maps"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

var fileNames = []string{"a", "b", "sub/a", "sub/b"}

func readFiles(fileSystem store.FS) map[string]string {
	contents := map[string]string{}
	for _, name := range fileNames {
		if data, err := store.ReadFile(fileSystem, name); err == nil {
			contents[name] = string(data)
		}
	}
	return contents
}

func TestPowerLossMatchesInMemoryModel(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		directory := filepath.Join(t.TempDir(), "data")
		var mirror store.FS
		reopenMirror := func() {
			var err error
			if mirror, err = NewMirrorFS(directory); err != nil {
				r.Fatal(err)
			}
		}
		reopenMirror()
		model := memoryfs.New()
		applyToBoth := func(operation func(store.FS) error) {
			if actual, expected := operation(mirror), operation(model); (actual == nil) != (expected == nil) {
				r.Fatalf("operation returned %v, expected %v", actual, expected)
			}
		}
		applyToFile := func(flag int, operation func(store.File) error) {
			name := rapid.SampledFrom(fileNames).Draw(r, "name")
			applyToBoth(func(fileSystem store.FS) error {
				file, err := fileSystem.OpenFile(name, os.O_RDWR|flag)
				if err != nil {
					return err
				}
				return errors.Join(operation(file), file.Close())
			})
		}
		applyToBoth(func(fileSystem store.FS) error { return fileSystem.MkdirAll("sub") })
		r.Repeat(map[string]func(*rapid.T){
			"write": func(r *rapid.T) {
				data, offset := rapid.SliceOfN(rapid.Byte(), 1, 8).Draw(r, "data"), rapid.Int64Range(0, 16).Draw(r, "offset")
				applyToFile(rapid.SampledFrom([]int{os.O_CREATE, os.O_CREATE | os.O_TRUNC}).Draw(r, "flag"), func(file store.File) error {
					_, err := file.WriteAt(data, offset)
					return err
				})
			},
			"truncate": func(r *rapid.T) {
				size := rapid.Int64Range(0, 16).Draw(r, "size")
				applyToFile(0, func(file store.File) error { return file.Truncate(size) })
			},
			"sync": func(*rapid.T) { applyToFile(0, store.File.Sync) },
			"sync directory": func(r *rapid.T) {
				name := rapid.SampledFrom([]string{".", "sub"}).Draw(r, "name")
				applyToBoth(func(fileSystem store.FS) error { return fileSystem.SyncDirectory(name) })
			},
			"rename": func(r *rapid.T) {
				name := rapid.SampledFrom([]string{"a", "sub/a"}).Draw(r, "name")
				if _, exists := readFiles(model)[name]; exists {
					applyToBoth(func(fileSystem store.FS) error { return fileSystem.Rename(name, path.Join(path.Dir(name), "b")) })
				}
			},
			"remove": func(r *rapid.T) {
				name := rapid.SampledFrom(fileNames).Draw(r, "name")
				applyToBoth(func(fileSystem store.FS) error { return fileSystem.RemoveAll(name) })
			},
			"kill": func(*rapid.T) { reopenMirror() },
			"power loss": func(r *rapid.T) {
				if err := DropUnsyncedWrites(directory); err != nil {
					r.Fatal(err)
				}
				reopenMirror()
				model = model.CrashClone(nil)
			},
			"": func(r *rapid.T) {
				if actual, expected := readFiles(mirror), readFiles(model); !maps.Equal(actual, expected) {
					r.Fatalf("files are %q, expected %q", actual, expected)
				}
			},
		})
	})
}

func TestFullDiskRefusesWritesAndKeepsData(t *testing.T) {
	fileSystem := NewFS(memoryfs.New(), 0)
	if err := store.WriteFileAtomic(fileSystem, "a", []byte("old")); err != nil {
		t.Fatal(err)
	}
	refusalCount := 0
	fileSystem.Fill(func() { refusalCount++ })
	if err := store.WriteFileAtomic(fileSystem, "a", []byte("new")); !errors.Is(err, syscall.ENOSPC) || refusalCount != 1 {
		t.Errorf("write returned %v after %d refusals, expected ENOSPC after 1", err, refusalCount)
	}
	if contents := readFiles(fileSystem)["a"]; contents != "old" {
		t.Errorf("file has %q, expected \"old\"", contents)
	}
}

// Linking a file takes six system calls and over 20 allocations, and listing it twice takes about 4 allocations.
func TestSyncDirectoryLinksOnlyChangedNames(t *testing.T) {
	const fileCount = 100
	mirror, err := NewMirrorFS(filepath.Join(t.TempDir(), "data"))
	if err != nil {
		t.Fatal(err)
	}
	writeFile := func(name string) {
		if err := store.WriteFileAtomic(mirror, name, nil); err != nil {
			t.Fatal(err)
		}
	}
	for index := range fileCount {
		writeFile(strconv.Itoa(index))
	}
	if count := testing.AllocsPerRun(3, func() { writeFile("0") }); count > 12*fileCount {
		t.Errorf("writing one of %d files takes %.0f allocations, expected at most %d", fileCount, count, 12*fileCount)
	}
}
