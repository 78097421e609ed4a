package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func TestReadOutageOnAllNodesLosesNoRound(t *testing.T) {
	for _, prefix := range []string{"", "archive", "wal"} {
		for _, failsWrites := range []bool{false, true} {
			t.Run(fmt.Sprintf("prefix=%s,failsWrites=%t", prefix, failsWrites), func(t *testing.T) {
				nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
					var isFailing atomic.Bool
					for _, lab := range w.Labs {
						lab.Start(func(options *node.Options) {
							options.FS = disk.FailReads(options.FS, func(name string, _, _ int64) bool {
								return isFailing.Load() && strings.HasPrefix(name, prefix)
							})
						})
					}
					w.WaitUntilAllSign()
					for round := uint64(1); round <= 3; round++ {
						w.RunRound(round)
					}
					isFailing.Store(true)
					for _, lab := range w.Labs {
						lab.GetRound(1)
						if failsWrites {
							lab.DiskFault.FailOperation(0, syscall.EIO)
						}
					}
					time.Sleep(time.Minute)
					isFailing.Store(false)
					for _, lab := range w.Labs {
						w.WaitUntil("round 1 is readable", func() bool {
							_, err := lab.GetRound(1)
							return err == nil
						})
					}
					w.WaitForRound(w.Labs[0].GetStatus().Round + 1)
				})
			})
		}
	}
}

// See journal/bug-read-error-at-start-halts.md.
func TestNodesResumeAfterAReadOutageDuringTheirStart(t *testing.T) {
	knownbug.ExpectFailure(t, "lacks round 1 after the outage", func(t *testing.T) {
		nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
			w.StartAll()
			for round := uint64(1); round <= 4; round++ {
				w.RunRound(round)
			}
			for _, lab := range w.Labs {
				lab.Stop()
			}
			outageEnd := time.Now().Add(2 * time.Second)
			for _, lab := range w.Labs {
				lab.Start(func(options *node.Options) {
					options.FS = disk.FailReads(options.FS, func(name string, _, _ int64) bool {
						return time.Now().Before(outageEnd) && strings.HasPrefix(name, "archive/decisions")
					})
				})
			}
			time.Sleep(time.Minute)
			if _, err := w.Labs[0].GetRound(1); err != nil {
				t.Errorf("the node lacks round 1 after the outage: %v", err)
			}
		})
	})
}
