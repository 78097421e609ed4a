package simulation

import (
	"runtime"
	"syscall"
)

// requestHugePages asks the kernel to back the next byteCount bytes of the heap with huge pages, because a large simulation misses the
// TLB on most accesses. The Go allocator reuses the range, whose pages are not touched before that.
func requestHugePages(byteCount int) {
	_ = syscall.Madvise(make([]byte, byteCount), syscall.MADV_HUGEPAGE) // A kernel without huge pages is only slower.
	runtime.GC()
}
