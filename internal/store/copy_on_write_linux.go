package store

import "golang.org/x/sys/unix"

const zfsSuperMagic = 0x2fc12fc1

// IsCopyOnWrite reports whether the file system gives every write new blocks. Writing a region in advance then
// reserves no space for it.
func (f osFile) IsCopyOnWrite() bool {
	var status unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &status) != nil {
		return false
	}
	magic := uint32(status.Type)
	return magic == unix.BTRFS_SUPER_MAGIC || magic == unix.BCACHEFS_SUPER_MAGIC || magic == zfsSuperMagic
}
