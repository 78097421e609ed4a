package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// runWithStripeCounts runs test on four full nodes and a light one, once as a flood and once with stripes.
func runWithStripeCounts(t *testing.T, test func(t *testing.T, w *nodetest.Network)) {
	for _, stripeCount := range []int{1, 4} {
		t.Run(fmt.Sprintf("%d stripes", stripeCount), func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{
				Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod, Timeout: 20 * time.Minute,
				EditGenesis: func(file *genesis.File) { file.Settings.Stripes = stripeCount },
			}, test)
		})
	}
}

// flipBits changes a file in place, in one bit of every stride bytes.
func flipBits(t *testing.T, disk store.FS, name string, stride int) {
	data, readError := store.ReadFile(disk, name)
	file, err := disk.OpenFile(name, os.O_RDWR)
	if readError != nil || err != nil {
		t.Errorf("open %s: %v, %v", name, readError, err)
		return
	}
	for offset := min(stride, len(data)) / 2; offset < len(data); offset += stride {
		_, writeError := file.WriteAt([]byte{data[offset] ^ 4}, int64(offset))
		err = errors.Join(err, writeError)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		t.Error(err)
	}
}

// startWithPayloadDamage starts every lab. At the first cut, which follows the endorsements, every stored chunk of victims is damaged.
// No node aggregates before that.
func startWithPayloadDamage(t *testing.T, w *nodetest.Network, victims []*nodetest.Lab) {
	damaged := make(chan struct{})
	damagePayloads := sync.OnceFunc(func() {
		defer close(damaged)
		for _, victim := range victims {
			flipBits(t, victim.Disk, node.PayloadDirectory+"/1", 199)
		}
	})
	for _, lab := range w.Labs {
		lab.Start(func(options *node.Options) {
			options.Factory = testFactory{aggregationStart: damaged}
			observe := options.Observer
			options.Observer = func(event node.Event) {
				if event.Kind == node.EventCut {
					damagePayloads()
				}
				observe(event)
			}
		})
	}
	w.WaitUntilAllSign()
}

func TestPayloadsDamagedAfterTheirEndorsementAreFetchedAgain(t *testing.T) {
	t.Parallel()
	var models [][]byte
	options := nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}
	for _, victimCount := range []int{0, 2} {
		nodetest.RunSerially(t, options, func(t *testing.T, w *nodetest.Network) {
			startWithPayloadDamage(t, w, w.Labs[:victimCount])
			w.RunRound(1)
			models = append(models, nodetest.Must(w.Labs[0].ReadModel(1)))
		})
	}
	if len(models) == 2 && !bytes.Equal(models[0], models[1]) {
		t.Error("the damage has changed the certified model")
	}
}

// The last lab does not publish, so each holder has all its pieces at the closing, and attests them together.
func TestPayloadsDamagedAfterTheirAttestationLeaveTheModelUnchanged(t *testing.T) {
	t.Parallel()
	var models [][]byte
	options := nodetest.Options{
		Labs: 5, FullNodes: 4, Period: 20 * time.Second, Timeout: 5 * time.Minute, Link: link.Profile{RoundTrip: 40 * time.Millisecond},
		EditGenesis: func(file *genesis.File) { file.Settings.Stripes = 4 },
	}
	for _, victimCount := range []int{0, 4} {
		nodetest.RunSerially(t, options, func(t *testing.T, w *nodetest.Network) {
			var damagedCount atomic.Int32
			for _, lab := range w.Labs {
				damagePayloads := sync.OnceFunc(func() {
					flipBits(t, lab.Disk, node.PayloadDirectory+"/1", 199)
					damagedCount.Add(1)
				})
				lab.Start(func(options *node.Options) {
					observe := options.Observer
					options.Observer = func(event node.Event) {
						if observe(event); event.Kind == replica.EventAttestation && int(lab.Index) < victimCount {
							damagePayloads()
						}
					}
				})
			}
			w.WaitUntilAllSign()
			for _, lab := range w.Labs[:4] {
				lab.MustPublish(1)
			}
			w.WaitForRound(1)
			if count := int(damagedCount.Load()); count != victimCount {
				t.Errorf("%d nodes have damaged payloads, expected %d", count, victimCount)
			}
			models = append(models, nodetest.Must(w.Labs[0].ReadModel(1)))
		})
	}
	if len(models) == 2 && !bytes.Equal(models[0], models[1]) {
		t.Error("the damage has changed the certified model")
	}
}

func TestDamagedPinsAndAggregatesAreFetchedAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runWithStripeCounts(t, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab, weights := w.Labs[1], map[uint64][]byte{}
		for round := uint64(1); round <= 15; round++ {
			w.RunRound(round)
			weights[round] = nodetest.Must(lab.ReadModel(round))
			if round <= 3 {
				w.Require(lab.PinModel(w.Context, round))
			}
			if round <= 2 {
				w.Require(w.Labs[3].PinModel(w.Context, round))
			}
		}
		damageFile := func(kind modelstore.Kind, round uint64) (isRepaired func() bool) {
			name := modelstore.FormatName(kind, round)
			original := nodetest.Must(store.ReadFile(lab.Disk, name))
			flipBits(t, lab.Disk, name, len(original))
			return func() bool { return bytes.Equal(nodetest.Must(store.ReadFile(lab.Disk, name)), original) }
		}
		for kind, round := range map[modelstore.Kind]uint64{modelstore.Pinned: 1, modelstore.Aggregate: 14, modelstore.Checkpoint: 8} {
			isRepaired := damageFile(kind, round)
			if actual, err := lab.ReadModel(round); err != nil || !bytes.Equal(actual, weights[round]) {
				t.Fatalf("with a damaged %s the node does not serve the model of round %d (error: %v)", kind, round, err)
			}
			w.WaitUntil(fmt.Sprintf("the %s is repaired", kind), isRepaired)
		}

		damageFile(modelstore.Pinned, 3)
		if _, err := lab.ReadModel(3); errors.Is(err, node.ErrPruned) || !strings.Contains(fmt.Sprint(err), "damaged") {
			t.Errorf("the only copy of a pin is damaged, but the error is %v", err)
		}
		isUnusedPinRepaired := damageFile(modelstore.Pinned, 2)
		for round := uint64(16); !isUnusedPinRepaired(); round++ {
			if round > 80 {
				t.Fatal("a damaged pin that nobody reads is not repaired")
			}
			w.RunRound(round)
			time.Sleep(5 * time.Second)
		}
	})
}

func TestCheckpointDamagedWhileItIsServedIsRepaired(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs[:4] {
			lab.Start()
		}
		w.WaitUntilAllSign()
		founder, joiner, name := w.Labs[0], w.Labs[4], modelstore.FormatName(modelstore.Checkpoint, 0)
		original := nodetest.Must(store.ReadFile(founder.Disk, name))
		flipBits(t, founder.Disk, name, len(original))
		heal := w.Partition(founder, joiner)
		joiner.Start()
		time.Sleep(5 * time.Second)
		heal()
		w.WaitUntilAllSign()
		w.WaitUntil("the checkpoint is repaired", func() bool {
			return bytes.Equal(nodetest.Must(store.ReadFile(founder.Disk, name)), original)
		})
	})
}

func TestModelRequestOfACutOffNodeDoesNotBlock(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		lab := w.Labs[1]
		lab.Disk = memoryfs.New()
		lab.Start()
		ctx, cancel := context.WithTimeout(w.Context, time.Second)
		defer cancel()
		w.RequireErrorIs(lab.WriteModel(ctx, 0, io.Discard), node.ErrNotFound)
		w.RequireErrorIs(lab.WriteCheckpoint(ctx, 0, io.Discard), node.ErrNotFound)
		w.RequireErrorIs(lab.PinModel(ctx, 0), node.ErrNotFound)
	})
}
