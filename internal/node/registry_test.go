package node_test

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func TestRegistrationSurvivesAPowerLossOfAllFullNodes(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		fullNodes, lab := w.Labs[:4], w.Labs[4]
		for _, fullNode := range fullNodes {
			fullNode.Start(func(options *node.Options) { options.FS = disk.NewFS(options.FS, 5*time.Millisecond) })
		}
		lab.Start()
		w.WaitUntilAllSign()
		time.Sleep(time.Second)
		lab.Stop()
		backup := lab.Disk.CrashClone(nil)
		lab.Start()
		w.WaitUntilAllSign()
		for _, fullNode := range fullNodes {
			fullNode.Kill()
		}
		// The process may now sign a header that no full node receives.
		lab.Kill()
		for _, fullNode := range fullNodes {
			fullNode.Start()
		}
		lab.Disk = backup
		lab.Start()
		w.WaitForNotSigningReason(lab, "a process that the data directory does not record")
	})
}
