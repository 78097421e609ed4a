package node_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/transport"
)

var catchUpSeedCount = flag.Uint64("catch-up-seeds", 4, "the number of seeds of TestRandomFaultsDuringACatchUp")

// unreliableBlobFactory serves the joiner only the blobs whose bit is in servedMask, and corrupts them if isCorrupting is set.
type unreliableBlobFactory struct {
	node.DefaultFactory
	joiner       genesis.Participant
	servedMask   *atomic.Uint64
	isCorrupting bool
}

func (f unreliableBlobFactory) NewBlobServer(models *modelstore.Store) transport.CallHandler {
	return func(ctx context.Context, peer genesis.Participant, request []byte) ([]byte, error) {
		if id, _, _ := blob.DecodeRequest(request); peer == f.joiner && f.servedMask.Load()>>((id.Round*5+uint64(id.Index))%64)&1 == 0 {
			return nil, machine.ErrRefused
		}
		response, err := models.ServeChunk(ctx, peer, request)
		if err == nil && peer == f.joiner && f.isCorrupting {
			response = append([]byte(nil), response...)
			response[len(response)-1]++
		}
		return response, err
	}
}

// damageModelFile changes one byte of a random file in the model directory of a stopped lab.
func damageModelFile(w *nodetest.Network, lab *nodetest.Lab, random *rand.Rand) {
	names, _ := lab.Disk.ReadDir("models")
	if len(names) == 0 {
		return
	}
	name := "models/" + names[random.IntN(len(names))]
	if data, _ := store.ReadWholeFile(lab.Disk, name); len(data) > 0 {
		data[random.IntN(len(data))]++
		w.Require(store.WriteFileAtomic(lab.Disk, name, data))
	}
}

// A joiner gets only some blobs, and wrong ones from full node 0. Meanwhile the network rolls back, and the joiner pins models,
// loses its power, and has a full, damaged or empty disk.
func TestRandomFaultsDuringACatchUp(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for seed := range *catchUpSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := nodetest.Options{Labs: 7, FullNodes: 4 + 3*int(seed%2), Period: 10 * time.Second, Timeout: 30 * time.Minute, FragmentCount: fragmentCount}
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) { runCatchUpFaults(w, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runCatchUpFaults(w *nodetest.Network, random *rand.Rand) {
	joiner, others := w.Labs[6], w.Labs[:6]
	var servedMask atomic.Uint64
	var isFull atomic.Bool
	for _, lab := range others {
		lab.IsTraining = lab.Index != 5 // Rounds then last until their deadline, which bounds their number.
		lab.Start(func(options *node.Options) {
			options.Factory = unreliableBlobFactory{joiner: 6, servedMask: &servedMask, isCorrupting: lab.Index == 0}
		})
	}
	w.WaitForRound(1 + random.Uint64N(24))
	joiner.IsTraining = true
	startJoiner := func() {
		joiner.Start(func(options *node.Options) {
			options.FS = disk.Inject(options.FS, func(operation, name string) error {
				if isFull.Load() && (operation == "write" || operation == "link") && strings.HasPrefix(name, "models/") {
					return syscall.ENOSPC
				}
				return nil
			})
		})
	}
	startJoiner()
	for range 16 {
		round, action := others[1].GetStatus().FinalizedRound, random.IntN(9)
		target := round - random.Uint64N(min(round, 12))
		w.T.Logf("round %d: action %d, target %d, the joiner has round %d", round, action, target, joiner.GetStatus().FinalizedRound)
		ctx, cancel := context.WithTimeout(w.Context, 5*time.Second)
		switch action {
		case 0:
			change := encodeRollback(target, nodetest.Must(others[1].GetRound(target)).Model.Statement.ModelHash)
			for _, lab := range others {
				_, _ = lab.Propose(ctx, change) // A light node refuses, and so does a full node during another rollback.
			}
		case 1:
			_ = joiner.PinModel(ctx, target) // The joiner may lack the model.
		case 2:
			isFull.Store(!isFull.Load())
		case 3, 4, 5:
			if joiner.Kill(); action == 4 {
				damageModelFile(w, joiner, random)
			} else if action == 5 && random.IntN(2) == 0 {
				joiner.Disk = memoryfs.New()
			}
			time.Sleep(time.Duration(random.IntN(60)) * time.Second)
			isFull.Store(false)
			startJoiner()
		}
		cancel()
		servedMask.Store(random.Uint64() | random.Uint64())
		time.Sleep(time.Duration(random.Int64N(int64(25 * time.Second))))
	}
	isFull.Store(false)
	servedMask.Store(^uint64(0))
	healTime := time.Now()
	round := w.WaitForAccept(joiner)
	if elapsed := time.Since(healTime); elapsed > 90*time.Second {
		w.T.Errorf("the joiner is accepted %v after the last fault, expected at most 90 s", elapsed)
	}
	w.WaitForRound(round)
	requireCertifiedModel(w, joiner, round)
	rollbackCount := 0
	for number := range round {
		if strings.Contains(nodetest.Must(others[1].GetRound(number+1)).Decision.Amendment, "rollback") {
			rollbackCount++
		}
	}
	w.T.Logf("%d rounds with %d rollbacks", round, rollbackCount)
}
