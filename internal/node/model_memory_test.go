package node_test

import (
	"bytes"
	"crypto/sha256"
	"io"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// pausingWriter calls pause before its second write.
type pausingWriter struct {
	io.Writer
	writeCount int
	pause      func()
}

func (w *pausingWriter) Write(data []byte) (int, error) {
	if w.writeCount++; w.writeCount == 2 {
		w.pause()
	}
	return w.Writer.Write(data)
}

func measureLiveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first one only moves the contents of each sync.Pool.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The test is not parallel, because it measures the heap and replaces nodetest.Tensors.
func TestExportsHoldNoCopyOfTheModel(t *testing.T) {
	const parameterCount = 1 << 20
	defer func(original []genesis.Tensor) { nodetest.Tensors = original }(nodetest.Tensors)
	nodetest.Tensors = []genesis.Tensor{{Name: "weight", Shape: []int{parameterCount}}}
	nodetest.RunSerially(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		lab, expected, actual := w.Labs[0], sha256.New(), sha256.New()
		w.Require(lab.WriteCheckpoint(w.Context, 1, expected))
		requireNoCopy := func(heldBytes int, description string) {
			if heldBytes > 4*parameterCount || !bytes.Equal(actual.Sum(nil), expected.Sum(nil)) {
				t.Errorf("%s holds %d bytes for %d parameters, and has digest %x, expected %x", description, heldBytes, parameterCount, actual.Sum(nil), expected.Sum(nil))
			}
			actual.Reset()
		}
		var pausedBytes int
		w.Require(lab.WriteCheckpoint(w.Context, 1, &pausingWriter{Writer: actual, pause: func() {
			w.RunRound(2)
			synctest.Wait()
			pausedBytes = measureLiveBytes()
		}}))
		requireNoCopy(pausedBytes-measureLiveBytes(), "an export that a round overtakes")
		w.Require(lab.WriteCheckpoint(w.Context, 1, &pausingWriter{Writer: actual, pause: func() { pausedBytes = measureLiveBytes() }}))
		requireNoCopy(pausedBytes-measureLiveBytes(), "an export of an earlier round")
	})
}
