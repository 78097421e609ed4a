package modelstore

import (
	"os"
	"strings"
	"sync"

	"github.com/jinhollow/jinhollow/internal/store"
)

// allocationFS counts the bytes of a file system with hard links and holes. It assumes that no byte is written twice.
type allocationFS struct {
	store.FS
	mutex sync.Mutex
	// writtenBytes has one counter for all names of a file.
	writtenBytes map[string]*int64
	peak         allocation
}

// allocation is the size of a model directory.
type allocation struct{ fragmentBytes, aggregateBytes int64 }

func newAllocationFS(inner store.FS) *allocationFS {
	return &allocationFS{FS: inner, writtenBytes: map[string]*int64{}}
}

// update calls edit with the mutex, unless err is set, and returns err.
func (a *allocationFS) update(err error, edit func()) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err == nil {
		edit()
	}
	var total allocation
	isCounted := map[*int64]bool{}
	for name, counter := range a.writtenBytes {
		if strings.Contains(name, string(Aggregate)) {
			total.aggregateBytes += *counter
		} else if !isCounted[counter] {
			total.fragmentBytes, isCounted[counter] = total.fragmentBytes+*counter, true
		}
	}
	a.peak = allocation{max(a.peak.fragmentBytes, total.fragmentBytes), max(a.peak.aggregateBytes, total.aggregateBytes)}
	return err
}

// takePeak returns the maxima since the last call.
func (a *allocationFS) takePeak() (peak allocation) {
	a.update(nil, func() { peak, a.peak = a.peak, allocation{} })
	return peak
}

func (a *allocationFS) OpenFile(name string, flag int) (store.File, error) {
	file, err := a.FS.OpenFile(name, flag)
	if err != nil || flag&os.O_CREATE == 0 {
		return file, err
	}
	counter := new(int64)
	return allocationFile{file, a, counter}, a.update(nil, func() { a.writtenBytes[name] = counter })
}

func (a *allocationFS) Link(oldName, newName string) error {
	return a.update(a.FS.Link(oldName, newName), func() { a.writtenBytes[newName] = a.writtenBytes[oldName] })
}

func (a *allocationFS) Rename(oldName, newName string) error {
	return a.update(a.FS.Rename(oldName, newName), func() {
		a.writtenBytes[newName] = a.writtenBytes[oldName]
		delete(a.writtenBytes, oldName)
	})
}

func (a *allocationFS) RemoveAll(name string) error {
	return a.update(a.FS.RemoveAll(name), func() { delete(a.writtenBytes, name) })
}

type allocationFile struct {
	store.File
	fileSystem *allocationFS
	counter    *int64
}

func (f allocationFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	return count, f.fileSystem.update(err, func() { *f.counter += int64(count) })
}

func (f allocationFile) Truncate(size int64) error {
	return f.fileSystem.update(f.File.Truncate(size), func() { *f.counter = min(*f.counter, size) })
}
