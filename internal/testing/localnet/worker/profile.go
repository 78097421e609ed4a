package worker

import (
	"errors"
	"os"
	"path/filepath"
	"runtime/pprof"
)

// startProfile starts a CPU profile in directory. The returned function ends
// it and adds a heap profile.
func startProfile(directory string) (stopProfile func(), err error) {
	cpuFile, cpuError := os.Create(filepath.Join(directory, "cpu.pprof"))
	heapFile, heapError := os.Create(filepath.Join(directory, "heap.pprof"))
	if err := errors.Join(cpuError, heapError); err != nil {
		return nil, err
	}
	return func() {
		pprof.StopCPUProfile()
		_ = errors.Join(pprof.WriteHeapProfile(heapFile), cpuFile.Close(), heapFile.Close())
	}, pprof.StartCPUProfile(cpuFile)
}
