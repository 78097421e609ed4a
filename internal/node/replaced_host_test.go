package node_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

var replacedHostOptions = nodetest.Options{Labs: 5, FullNodes: 4, Period: 20 * time.Second, Timeout: 10 * time.Minute}

// See journal/bugs/bug-old-process-with-failed-disk-never-exits.md.
func TestReplacedProcessExitsDespiteAFailedDisk(t *testing.T) {
	nodetest.Run(t, replacedHostOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		time.Sleep(5 * time.Second)
		replaced, replacement := w.Labs[4], w.Labs[4].Clone()
		replaced.Freeze()
		replacement.Disk = memoryfs.New()
		replacement.Start()
		w.WaitForNotSigningReason(replacement, "abstaining")
		replaced.Disk.SetWriteError(syscall.EROFS)
		replaced.Thaw()
		time.Sleep(30 * time.Second)
		w.RequireErrorIs(replaced.Kill(), signer.ErrKeyInUse)
	})
}

func TestNodeDoesNotDialWhileItsEventLoopIsBlocked(t *testing.T) {
	nodetest.Run(t, replacedHostOptions, func(t *testing.T, w *nodetest.Network) {
		var isDiskBlocked atomic.Bool
		var dialCount atomic.Int32
		outage, endOutage := context.WithCancel(w.Context)
		defer endOutage()
		for _, lab := range w.Labs[:4] {
			lab.Start()
		}
		lab := w.Labs[4]
		lab.Start(func(options *node.Options) {
			options.FS = disk.Inject(options.FS, func(_, name string) error {
				if isDiskBlocked.Load() && name == "wal/2" {
					<-outage.Done()
				}
				return nil
			})
			dial := options.Dial
			options.Dial = func(ctx context.Context, peer genesis.Participant, address string) (net.Conn, error) {
				dialCount.Add(1)
				return dial(ctx, peer, address)
			}
		})
		w.WaitUntilAllSign()
		isDiskBlocked.Store(true)
		time.Sleep(40 * time.Second)
		dialCount.Store(0)
		for _, peer := range w.Labs[:2] {
			peer.Stop()
			peer.Start()
		}
		time.Sleep(20 * time.Second)
		if count := dialCount.Load(); count != 0 {
			t.Errorf("dialCount is %d while the event loop is blocked, expected 0", count)
		}
		endOutage()
		w.WaitForRound(w.Labs[0].GetStatus().Round)
	})
}
