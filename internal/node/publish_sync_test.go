package node_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// startWithWALSyncHook starts all labs, and waits until the round is idle. Lab 0 calls hook before each fsync of its WAL.
func startWithWALSyncHook(w *nodetest.Network, hook func() error) {
	w.Labs[0].Start(func(options *node.Options) {
		options.FS = disk.Inject(options.FS, func(operation, name string) error {
			if operation == "sync" && strings.HasPrefix(name, "wal/") {
				return hook()
			}
			return nil
		})
	})
	for _, other := range w.Labs[1:] {
		other.Start()
	}
	w.WaitUntilAllSign()
	time.Sleep(15 * time.Second)
}

var publishSyncOptions = nodetest.Options{Labs: 4, FullNodes: 4, Period: time.Minute, Timeout: 5 * time.Minute}

// See journal/bugs/bug-headers-late-on-saturated-hosts.md.
func TestHeaderAndItsEventShareOneFsync(t *testing.T) {
	nodetest.Run(t, publishSyncOptions, func(t *testing.T, w *nodetest.Network) {
		var syncCount atomic.Int64
		startWithWALSyncHook(w, func() error { syncCount.Add(1); return nil })
		syncCount.Store(0)
		w.Labs[0].MustPublish(1)
		if time.Sleep(time.Second); syncCount.Load() != 1 {
			t.Errorf("a publish syncs the WAL %d times, expected once", syncCount.Load())
		}
		requireAccepted(t, w, 1, w.Labs[0])
	})
}

func TestHeaderWhoseFsyncFailsReachesNoPeer(t *testing.T) {
	nodetest.Run(t, publishSyncOptions, func(t *testing.T, w *nodetest.Network) {
		var isFailing atomic.Bool
		startWithWALSyncHook(w, func() error {
			if isFailing.Load() {
				return syscall.EIO
			}
			return nil
		})
		isFailing.Store(true)
		if _, err := w.Labs[0].PublishVariant(1, 0); !errors.Is(err, syscall.EIO) {
			t.Errorf("the publish returns %v, expected %v", err, syscall.EIO)
		}
		time.Sleep(5 * time.Second)
		_ = w.Labs[0].Kill()
		w.WaitForRound(1)
		if kind := nodetest.Must(w.Labs[1].GetRound(1)).Decision.Table[0].Kind; kind != certificate.Missing {
			t.Errorf("the table has %v for lab 0, expected missing", kind)
		}
	})
}
