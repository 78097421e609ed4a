package node_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// See journal/bugs/bug-slow-host-reveals-its-key-late.md.
func TestBlockedWriteOfTheTimerCostsNoUpdate(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 30 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		var isBlocked atomic.Bool
		w.Labs[0].Start(func(options *node.Options) {
			options.FS = disk.Inject(options.FS, func(operation, name string) error {
				if operation == "write" && strings.HasPrefix(name, "timer") && isBlocked.CompareAndSwap(false, true) {
					time.Sleep(time.Minute)
				}
				return nil
			})
		})
		for _, other := range w.Labs[1:] {
			other.Start()
		}
		w.WaitUntilAllSign()
		w.Labs[0].MustPublish(1)
		if requireAccepted(t, w, 1, w.Labs[0]); !isBlocked.Load() {
			t.Error("the node has not written its timer")
		}
	})
}
