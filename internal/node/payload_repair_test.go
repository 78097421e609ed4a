package node_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// runPayloadDamage calls publishAndDamage for a full and for a light node in round 2, and requires that its update is accepted.
func runPayloadDamage(t *testing.T, publishAndDamage func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab)) {
	for name, index := range map[string]int{"full node": 3, "light node": 4} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 2 * time.Minute}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.RunRound(1)
				time.Sleep(5 * time.Second)
				lab := w.Labs[index]
				publishAndDamage(t, w, lab)
				time.Sleep(10 * time.Second)
				if problem := lab.GetStatus().UploadProblem; problem != "" {
					t.Errorf("the upload problem is %q, expected none", problem)
				}
				for _, other := range w.Labs {
					if other != lab {
						other.MustPublish(2)
					}
				}
				w.WaitForRound(2)
				requireAccept(t, w.Labs[0], lab, 2)
			})
		})
	}
}

var payloadFileName = fmt.Sprintf("%s/2", node.PayloadDirectory)

func flipPayloadBit(w *nodetest.Network, lab *nodetest.Lab) {
	const offset = 300
	file, value := nodetest.Must(lab.Disk.OpenFile(payloadFileName, os.O_RDWR)), []byte{0}
	nodetest.Must(file.ReadAt(value, offset))
	nodetest.Must(file.WriteAt([]byte{value[0] ^ 1}, offset))
	w.Require(file.Sync())
	w.Require(file.Close())
}

// publishWithoutUpload returns once the update is signed. No chunk leaves the lab before heal.
func publishWithoutUpload(w *nodetest.Network, lab *nodetest.Lab) (heal func()) {
	heal = w.Partition(lab)
	lab.MustPublish(2)
	return heal
}

func TestDamagedOwnPayloadIsRepairedFromMemory(t *testing.T) {
	runPayloadDamage(t, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
		heal := publishWithoutUpload(w, lab)
		flipPayloadBit(w, lab)
		heal()
	})
}

func TestUploadedUpdateIsRevealedWithoutThePayloadFile(t *testing.T) {
	runPayloadDamage(t, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
		lab.MustPublish(2)
		time.Sleep(5 * time.Second)
		_ = lab.Kill()
		w.Require(lab.Disk.RemoveAll(payloadFileName))
		lab.Start()
	})
}

func TestRetryRepairsThePayloadOnDisk(t *testing.T) {
	runPayloadDamage(t, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
		heal := publishWithoutUpload(w, lab)
		flipPayloadBit(w, lab)
		lab.MustPublish(2)
		_ = lab.Kill()
		heal()
		lab.Start()
	})
}

func TestRetryRestoresALostPayload(t *testing.T) {
	for _, retryDelay := range []time.Duration{0, 20 * time.Second} {
		t.Run(retryDelay.String(), func(t *testing.T) {
			runPayloadDamage(t, func(t *testing.T, w *nodetest.Network, lab *nodetest.Lab) {
				heal := publishWithoutUpload(w, lab)
				_ = lab.Kill()
				w.Require(lab.Disk.RemoveAll(payloadFileName))
				heal()
				lab.Start()
				time.Sleep(retryDelay)
				if problem := lab.GetStatus().UploadProblem; retryDelay > 0 && !strings.Contains(problem, "publish the same update again") {
					t.Errorf("the upload problem is %q, expected the damaged update", problem)
				}
				lab.MustPublish(2)
			})
		})
	}
}

func TestRetryAfterALostDiskIsNotQueued(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 2 * time.Minute}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		lab := w.Labs[4]
		lab.MustPublish(2)
		time.Sleep(time.Second)
		_ = lab.Kill()
		lab.Disk = memoryfs.New()
		lab.Start()
		w.WaitUntil("the node has its header from its peers", func() bool { return lab.GetStatus().Round == 2 && lab.GetStatus().Published })
		// The node abstains, so it stores and delivers no payload.
		_, err := lab.PublishVariant(2, 0)
		w.RequireErrorIs(err, node.ErrNotSigning)
	})
}
