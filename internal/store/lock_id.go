package store

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"syscall"
)

// IdentifyLock returns an identifier that two results of FS.Lock share only if they exclude each other: they are of
// one directory in one boot of one Linux host. It returns "" for any other lock.
func IdentifyLock(lock io.Closer) string {
	directory, isFile := lock.(directoryLock)
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var status syscall.Stat_t
	if !isFile || err != nil || syscall.Fstat(int(directory.Fd()), &status) != nil {
		return ""
	}
	return fmt.Sprintf("%s/%d/%d", bytes.TrimSpace(bootID), status.Dev, status.Ino)
}
