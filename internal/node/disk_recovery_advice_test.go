package node_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// See journal/bugs/bug-late-advice-after-disk-failure.md.
func TestFirstAdviceAfterADiskFailurePrecedesTheDeadline(t *testing.T) {
	const period = 2 * time.Minute
	nodetest.Run(t, nodetest.Options{Labs: 6, FullNodes: 4, Period: period, Timeout: 10 * time.Minute}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab := w.Labs[4]
		for _, publisher := range w.Labs[:5] {
			publisher.MustPublish(1)
		}
		time.Sleep(2 * time.Second)
		lab.Disk.SetWriteError(syscall.EIO)
		w.Labs[5].MustPublish(1)
		time.Sleep(10 * time.Second)
		deadline := time.Now().Add(w.Labs[0].GetStatus().TimeToDeadline)
		time.Sleep(time.Until(deadline) - period/8)
		lab.Disk.SetWriteError(nil)
		for ; time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			if status := lab.GetStatus(); status.IsCurrent && status.Round == 2 && status.NotSigningReason == "" {
				if advice := status.TimeToDeadline - status.PublishLead; advice >= time.Until(deadline) {
					t.Errorf("the advice is %v, but %v remain", advice, time.Until(deadline))
				}
				return
			}
		}
		t.Errorf("the node is not current before the deadline: %+v", lab.GetStatus())
	})
}
