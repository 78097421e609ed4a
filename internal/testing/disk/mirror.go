package disk

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/jinhollow/jinhollow/internal/store"
)

// MirrorFS is a data directory that keeps a second copy of exactly what has
// been synced. The copy is on disk, so it outlives SIGKILL, and
// DropUnsyncedWrites then turns it into the data directory.
//
//	DIRECTORY.synced/inodes/N   the contents of inode N as of its last Sync
//	DIRECTORY.synced/tree/...   hard links to those, as of each directory's last SyncDirectory
type MirrorFS struct {
	store.FS
	directory string

	// mutex serializes changes of names.
	mutex  sync.Mutex
	inodes map[uint64]*mirroredInode
	// linkedPaths holds the files whose name in the tree is a link to the copy of their current inode.
	linkedPaths map[string]bool
}

type mirroredInode struct {
	path  string
	mutex sync.Mutex
	// dirtyOffset is the lowest offset at which the copy may differ.
	dirtyOffset int64
}

func getMirrorPath(directory string, elements ...string) string {
	return filepath.Join(append([]string{directory + ".synced"}, elements...)...)
}

// NewMirrorFS opens directory. If it has no mirror yet, its contents count as synced.
func NewMirrorFS(directory string) (*MirrorFS, error) {
	inner, err := store.NewOSFS(directory)
	if err != nil {
		return nil, err
	}
	m := &MirrorFS{FS: inner, directory: directory, inodes: map[uint64]*mirroredInode{}, linkedPaths: map[string]bool{}}
	completeMarker := getMirrorPath(directory, "complete")
	if _, err := os.Stat(completeMarker); err == nil {
		return m, nil
	}
	if err := errors.Join(RemoveMirror(directory), os.MkdirAll(getMirrorPath(directory, "inodes"), 0o700)); err != nil {
		return nil, err
	}
	err = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return errors.Join(m.MkdirAll(name), m.SyncDirectory(name))
		}
		file, err := m.OpenFile(name, os.O_RDWR)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
	if err != nil {
		return nil, err
	}
	return m, os.WriteFile(completeMarker, nil, 0o600)
}

// RemoveMirror deletes the mirror of directory, if it has one.
func RemoveMirror(directory string) error { return os.RemoveAll(getMirrorPath(directory)) }

// DropUnsyncedWrites reverts directory, which no process may have open, to
// what its MirrorFS had synced.
func DropUnsyncedWrites(directory string) error {
	if _, err := os.Stat(getMirrorPath(directory, "complete")); errors.Is(err, fs.ErrNotExist) {
		return nil // The process had not written yet.
	}
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	if err := os.Rename(getMirrorPath(directory, "tree"), directory); err != nil {
		return err
	}
	return RemoveMirror(directory)
}

func (m *MirrorFS) getInode(info fs.FileInfo) *mirroredInode {
	number := info.Sys().(*syscall.Stat_t).Ino
	if m.inodes[number] == nil {
		m.inodes[number] = &mirroredInode{path: getMirrorPath(m.directory, "inodes", strconv.FormatUint(number, 10))}
	}
	return m.inodes[number]
}

// evictInodes drops the copies of the files at or below name, whose inode
// numbers may be reused. Links in the tree keep the synced contents.
func (m *MirrorFS) evictInodes(name string) error {
	return filepath.Walk(filepath.Join(m.directory, name), func(filePath string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil || info.IsDir() {
			return err
		}
		if delete(m.linkedPaths, filePath); info.Sys().(*syscall.Stat_t).Nlink > 1 {
			return nil
		}
		defer delete(m.inodes, info.Sys().(*syscall.Stat_t).Ino)
		return os.RemoveAll(m.getInode(info).path)
	})
}

// OpenFile implements store.FS.
func (m *MirrorFS) OpenFile(name string, flag int) (store.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file, err := m.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(filepath.Join(m.directory, name))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	inode := m.getInode(info)
	if flag&os.O_TRUNC != 0 {
		inode.markDirty(0)
	}
	return &mirroredFile{File: file, inode: inode}, nil
}

// Rename implements store.FS.
func (m *MirrorFS) Rename(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.evictInodes(newName); err != nil {
		return err
	}
	delete(m.linkedPaths, filepath.Join(m.directory, oldName))
	return m.FS.Rename(oldName, newName)
}

// Link implements store.FS.
func (m *MirrorFS) Link(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.FS.Link(oldName, newName)
}

// RemoveAll implements store.FS.
func (m *MirrorFS) RemoveAll(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return errors.Join(m.evictInodes(name), m.FS.RemoveAll(name))
}

// MkdirAll implements store.FS.
func (m *MirrorFS) MkdirAll(name string) error {
	return errors.Join(m.FS.MkdirAll(name), os.MkdirAll(getMirrorPath(m.directory, "tree", name), 0o700))
}

// SyncDirectory implements store.FS.
func (m *MirrorFS) SyncDirectory(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	names, err := m.ReadDir(name)
	if err != nil {
		return err
	}
	tree := getMirrorPath(m.directory, "tree", name)
	for _, base := range names {
		filePath := filepath.Join(m.directory, name, base)
		if m.linkedPaths[filePath] {
			continue
		}
		info, err := os.Stat(filePath)
		if err == nil && !info.IsDir() {
			err = m.linkCopy(m.getInode(info), filepath.Join(tree, base))
			m.linkedPaths[filePath] = err == nil
		}
		if err != nil {
			return err
		}
	}
	syncedEntries, err := os.ReadDir(tree)
	for _, entry := range syncedEntries {
		if _, exists := slices.BinarySearch(names, entry.Name()); !exists {
			delete(m.linkedPaths, filepath.Join(m.directory, name, entry.Name()))
			err = errors.Join(err, os.RemoveAll(filepath.Join(tree, entry.Name())))
		}
	}
	return err
}

// linkCopy atomically makes target a name of inode's copy.
func (m *MirrorFS) linkCopy(inode *mirroredInode, target string) error {
	file, err := os.OpenFile(inode.path, os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	temporaryPath := getMirrorPath(m.directory, "link")
	if err := errors.Join(file.Close(), os.RemoveAll(temporaryPath), os.Link(inode.path, temporaryPath)); err != nil {
		return err
	}
	return os.Rename(temporaryPath, target)
}

func (i *mirroredInode) markDirty(offset int64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.dirtyOffset = min(i.dirtyOffset, offset)
}

type mirroredFile struct {
	store.File
	inode *mirroredInode
}

func (f *mirroredFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.inode.markDirty(offset)
	return f.File.WriteAt(data, offset)
}

func (f *mirroredFile) Truncate(size int64) error {
	defer f.inode.markDirty(size)
	return f.File.Truncate(size)
}

// Sync updates the copy. A process that is killed meanwhile leaves a torn write.
func (f *mirroredFile) Sync() error {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	size, err := f.Size()
	if err != nil {
		return err
	}
	mirror, err := os.OpenFile(f.inode.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	offset := min(f.inode.dirtyOffset, size)
	f.inode.dirtyOffset = math.MaxInt64
	_, err = io.Copy(io.NewOffsetWriter(mirror, offset), io.NewSectionReader(f.File, offset, size-offset))
	return errors.Join(err, mirror.Truncate(size), mirror.Close())
}
