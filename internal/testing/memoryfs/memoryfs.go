// Package memoryfs is a file system for tests and the simulator.
package memoryfs

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/jinhollow/jinhollow/internal/store"
)

// sectorSize is the unit in which CrashClone keeps or drops unsynced data.
const sectorSize = 512

// FS is an in-memory store.FS that tracks what has been synced, so that tests
// can simulate power loss and write errors.
type FS struct {
	mutex        sync.Mutex
	directories  map[string]bool
	files        map[string]*inode
	durableFiles map[string]*inode // directory entries as of the last SyncDirectory
	writeError   error
	locked       bool
}

type inode struct {
	data, durableData []byte
	// isShared says that durableData may be a prefix of data in the same array, so that an append and its sync copy nothing.
	isShared bool
	// droppedSectors were dirty during a failed sync. They stay readable, and no later sync persists them.
	droppedSectors map[int]bool
}

// New returns an empty file system.
func New() *FS {
	return &FS{
		directories:  map[string]bool{".": true},
		files:        map[string]*inode{},
		durableFiles: map[string]*inode{},
	}
}

// SetWriteError makes every later write, truncation and sync fail with err.
// A nil err restores normal operation. As on Linux, what a failed sync should
// have persisted stays readable, but becomes durable only if it is written again.
func (m *FS) SetWriteError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeError = err
}

// Clone returns a copy in which every write so far is durable.
func (m *FS) Clone() *FS {
	return m.cloneWith(func() bool { return true })
}

// CrashClone returns the file system as it could be after a power loss. With
// a nil random source only synced data survives. Otherwise each unsynced
// directory entry and each unsynced sector survives with probability 1/2.
func (m *FS) CrashClone(random *rand.Rand) *FS {
	return m.cloneWith(func() bool { return random != nil && random.IntN(2) == 0 })
}

// cloneWith asks survives about each directory entry and each sector.
func (m *FS) cloneWith(survives func() bool) *FS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := New()
	clone.directories = maps.Clone(m.directories)
	names := maps.Clone(m.durableFiles)
	maps.Copy(names, m.files)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		node := m.durableFiles[name]
		if survives() {
			node = m.files[name]
		}
		if node == nil || !m.directories[path.Dir(name)] {
			continue
		}
		data := slices.Clone(node.durableData)
		for offset := 0; offset < len(node.data); offset += sectorSize {
			if survives() && !node.droppedSectors[offset/sectorSize] {
				end := min(offset+sectorSize, len(node.data))
				data = resizeBytes(data, max(len(data), end))
				copy(data[offset:], node.data[offset:end])
			}
		}
		clone.files[name] = &inode{data: data, durableData: data, isShared: true}
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}

// OpenFile implements store.FS.
func (m *FS) OpenFile(name string, flag int) (store.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	name = path.Clean(name)
	node := m.files[name]
	switch {
	case node != nil && flag&os.O_EXCL != 0:
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrExist}
	case node == nil && (flag&os.O_CREATE == 0 || !m.directories[path.Dir(name)]):
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	case node == nil:
		node = &inode{}
		m.files[name] = node
	case flag&os.O_TRUNC != 0:
		node.data = nil
	}
	return &memoryFile{fileSystem: m, node: node, writable: flag&(os.O_RDWR|os.O_WRONLY) != 0}, nil
}

// Rename implements store.FS.
func (m *FS) Rename(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldName, newName = path.Clean(oldName), path.Clean(newName)
	node := m.files[oldName]
	if node == nil || !m.directories[path.Dir(newName)] {
		return &os.LinkError{Op: "rename", Old: oldName, New: newName, Err: fs.ErrNotExist}
	}
	delete(m.files, oldName)
	m.files[newName] = node
	return nil
}

// Link implements store.FS. The names of a file have separate files in a clone.
func (m *FS) Link(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldName, newName = path.Clean(oldName), path.Clean(newName)
	if m.files[newName] != nil {
		return &os.LinkError{Op: "link", Old: oldName, New: newName, Err: fs.ErrExist}
	}
	if m.files[oldName] == nil || !m.directories[path.Dir(newName)] {
		return &os.LinkError{Op: "link", Old: oldName, New: newName, Err: fs.ErrNotExist}
	}
	m.files[newName] = m.files[oldName]
	return nil
}

// RemoveAll implements store.FS. The removal of a directory is durable at once.
func (m *FS) RemoveAll(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	name = path.Clean(name)
	delete(m.files, name)
	delete(m.directories, name)
	isBelow := func(entry string, _ *inode) bool { return strings.HasPrefix(entry, name+"/") }
	maps.DeleteFunc(m.files, isBelow)
	maps.DeleteFunc(m.durableFiles, isBelow)
	maps.DeleteFunc(m.directories, func(entry string, _ bool) bool { return isBelow(entry, nil) })
	return nil
}

// MkdirAll implements store.FS.
func (m *FS) MkdirAll(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name = path.Clean(name); !m.directories[name]; name = path.Dir(name) {
		m.directories[name] = true
	}
	return nil
}

// ReadDir implements store.FS.
func (m *FS) ReadDir(name string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	name = path.Clean(name)
	if !m.directories[name] {
		return nil, &fs.PathError{Op: "readdir", Path: name, Err: fs.ErrNotExist}
	}
	var names []string
	for _, entry := range slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.directories)) {
		if entry != name && path.Dir(entry) == name {
			names = append(names, path.Base(entry))
		}
	}
	slices.Sort(names)
	return names, nil
}

// SyncDirectory implements store.FS.
func (m *FS) SyncDirectory(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	name = path.Clean(name)
	if !m.directories[name] {
		return &fs.PathError{Op: "sync", Path: name, Err: fs.ErrNotExist}
	}
	if m.writeError != nil {
		return m.writeError
	}
	maps.DeleteFunc(m.durableFiles, func(entry string, _ *inode) bool { return path.Dir(entry) == name })
	for entry, node := range m.files {
		if path.Dir(entry) == name {
			m.durableFiles[entry] = node
		}
	}
	return nil
}

// Lock implements store.FS.
func (m *FS) Lock() (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.locked {
		return nil, store.ErrLocked
	}
	m.locked = true
	return memoryLock{m}, nil
}

type memoryLock struct{ fileSystem *FS }

func (l memoryLock) Close() error {
	l.fileSystem.mutex.Lock()
	defer l.fileSystem.mutex.Unlock()
	l.fileSystem.locked = false
	return nil
}

type memoryFile struct {
	fileSystem       *FS
	node             *inode
	writable, closed bool
}

// runLocked runs operation under the file system's mutex if the file allows it.
func (f *memoryFile) runLocked(isWrite bool, operation func()) error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	switch {
	case f.closed:
		return fs.ErrClosed
	case isWrite && !f.writable:
		return fs.ErrPermission
	case isWrite && f.fileSystem.writeError != nil:
		return f.fileSystem.writeError
	}
	operation()
	return nil
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runLocked(false, func() { count = copy(buffer, f.node.data[min(offset, int64(len(f.node.data))):]) })
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runLocked(true, func() {
		f.node.prepareChange(int(offset))
		f.node.data = resizeBytes(f.node.data, max(len(f.node.data), int(offset)+len(data)))
		count = copy(f.node.data[offset:], data)
		maps.DeleteFunc(f.node.droppedSectors, func(sector int, _ bool) bool {
			return sector >= int(offset)/sectorSize && sector*sectorSize < int(offset)+count
		})
	})
	return count, err
}

func (f *memoryFile) Size() (size int64, err error) {
	err = f.runLocked(false, func() { size = int64(len(f.node.data)) })
	return size, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.runLocked(true, func() {
		f.node.prepareChange(int(size))
		f.node.data = resizeBytes(f.node.data, int(size))
	})
}

func (f *memoryFile) Sync() error {
	err := f.runLocked(true, func() {
		node := f.node
		if len(node.droppedSectors) == 0 {
			node.durableData, node.isShared = node.data, true
			return
		}
		node.prepareChange(-1)
		node.durableData = resizeBytes(node.durableData, len(node.data))
		for offset := 0; offset < len(node.data); offset += sectorSize {
			if !node.droppedSectors[offset/sectorSize] {
				copy(node.durableData[offset:], getSector(node.data, offset))
			}
		}
	})
	if err != nil && f.writable {
		f.runLocked(false, f.node.dropDirtySectors)
	}
	return err
}

// prepareChange separates durableData from data, unless it ends at or before offset.
func (n *inode) prepareChange(offset int) {
	if n.isShared && offset < len(n.durableData) {
		n.durableData, n.isShared = slices.Clone(n.durableData), false
	}
}

func (n *inode) dropDirtySectors() {
	n.droppedSectors = map[int]bool{}
	for offset := 0; offset < len(n.data); offset += sectorSize {
		if !slices.Equal(getSector(n.data, offset), getSector(n.durableData, offset)) {
			n.droppedSectors[offset/sectorSize] = true
		}
	}
}

// getSector returns the part of the sector at offset that data holds.
func getSector(data []byte, offset int) []byte {
	return data[min(offset, len(data)):min(offset+sectorSize, len(data))]
}

func (f *memoryFile) Close() error { return f.runLocked(false, func() { f.closed = true }) }

// resizeBytes truncates data or extends it with zeros.
func resizeBytes(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}
