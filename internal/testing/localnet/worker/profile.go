package worker

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
)

// heapSampleBytes is the mean number of allocated bytes between two samples of the heap profile.
const heapSampleBytes = 512 << 10

// startProfile starts a CPU profile in directory. The returned function ends
// it and adds a heap profile.
func startProfile(directory string) (stopProfile func(), err error) {
	cpuFile, cpuError := os.Create(filepath.Join(directory, "cpu.pprof"))
	heapFile, heapError := os.Create(filepath.Join(directory, "heap.pprof"))
	if err := errors.Join(cpuError, heapError); err != nil {
		return nil, err
	}
	runtime.MemProfileRate = heapSampleBytes
	return func() {
		pprof.StopCPUProfile()
		_ = errors.Join(pprof.WriteHeapProfile(heapFile), cpuFile.Close(), heapFile.Close())
	}, pprof.StartCPUProfile(cpuFile)
}
