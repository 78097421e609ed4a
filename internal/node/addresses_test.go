package node_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/signerfiles"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestAdvertisedAddressIsWithdrawn(t *testing.T) {
	for name, losesDisk := range map[string]bool{"same disk": false, "lost disk": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.WaitForRound(1)
				moved, light := w.Labs[3], w.Labs[4]
				rosterAddress := moved.Address
				moved.Stop()
				moved.Address = nodetest.FormatAddress(50)
				moved.Start(func(options *node.Options) { options.AdvertisedAddress = moved.Address })
				w.WaitUntil("the record has spread", func() bool { return light.GetAddress(3) == moved.Address })
				moved.Stop()
				if moved.Address = rosterAddress; losesDisk {
					moved.Disk = memoryfs.New()
				}
				moved.Start()
				w.WaitUntil("the record is withdrawn", func() bool { return light.GetAddress(3) == rosterAddress })
			})
		})
	}
}

func TestListenerFollowsTheRosterInForce(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 5, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		var mutex sync.Mutex
		var addresses []string
		recordAddresses := func(options *node.Options) {
			options.SetRosterAddress = func(address string) error {
				mutex.Lock()
				defer mutex.Unlock()
				addresses = append(addresses, address)
				return nil
			}
		}
		lab, newAddress := w.Labs[4], nodetest.FormatAddress(50)
		for _, other := range w.Labs[:4] {
			other.Start()
		}
		lab.Start(recordAddresses)
		applyAmendment(w, genesis.Amendment{Demote: []genesis.Participant{4}}, w.Labs[:4]...)
		w.WaitForAccept(lab)
		applyAmendment(w, genesis.Amendment{Promote: []genesis.Promotion{{Participant: 4, Address: newAddress}}}, w.Labs[:3]...)
		w.WaitForAccept(lab)
		lab.Stop()
		lab.Start(recordAddresses)
		lab.Stop()
		if expected := []string{lab.Address, lab.Address, newAddress, newAddress}; !slices.Equal(addresses, expected) {
			t.Errorf("the node was told the addresses %v, expected %v", addresses, expected)
		}
	})
}

func TestMovedNodeWithALostDiskNeedsOnlyItsCurrentAddress(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 5, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab, newAddress := w.Labs[4], nodetest.FormatAddress(50)
		applyAmendment(w, genesis.Amendment{Demote: []genesis.Participant{4}}, w.Labs[:4]...)
		w.WaitForAccept(lab)
		applyAmendment(w, genesis.Amendment{Promote: []genesis.Promotion{{Participant: 4, Address: newAddress}}}, w.Labs[:3]...)
		lab.Stop()
		genesisAddress := lab.Address
		lab.Address = newAddress
		var isBound atomic.Bool
		restartWithLostDisk := func(freeAddress string) {
			lab.Disk = memoryfs.New()
			lab.Start(func(options *node.Options) {
				options.SetRosterAddress = func(address string) error {
					if isBound.Store(address == freeAddress); address != freeAddress {
						return syscall.EADDRINUSE
					}
					return nil
				}
			})
		}
		restartWithLostDisk(newAddress)
		w.WaitForAccept(lab)
		time.Sleep(15 * time.Second)
		if lab.Stop(); !isBound.Load() {
			t.Errorf("the node has not bound %s", newAddress)
		}

		restartWithLostDisk(genesisAddress)
		time.Sleep(5 * time.Second)
		if err := lab.Kill(); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("with its current address in use the node stops with error %v, expected %v", err, syscall.EADDRINUSE)
		}
	})
}

func TestMovedNodesAreReachedAfterAKeyRotation(t *testing.T) {
	nodetest.Run(t, handoverOptions, func(t *testing.T, w *nodetest.Network) {
		startMoved := func(lab *nodetest.Lab) {
			lab.Start(func(options *node.Options) { options.AdvertisedAddress = lab.Address })
		}
		w.StartAll()
		founders := w.Labs[:4]
		runMemberRound(w, 1, founders)
		for _, lab := range founders {
			lab.Stop()
			lab.Address = nodetest.FormatAddress(50 + lab.Index)
			startMoved(lab)
			time.Sleep(10 * time.Second)
		}
		approveAmendment(w, buildKeyRotation(), founders)
		runMemberRound(w, 2, founders)
		for _, lab := range founders {
			lab.Stop()
		}
		for _, lab := range founders {
			lab.Key = testnetwork.NewKey(100 + lab.Index)
			startMoved(lab)
		}
		runMemberRound(w, 3, founders)
	})
}

func TestRemovedNodeIsReachedAtItsAdvertisedAddress(t *testing.T) {
	options := handoverOptions
	options.Labs, options.FullNodes = 5, 5
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		moved, members := w.Labs[4], w.Labs[:4]
		runMemberRound(w, 1, w.Labs)
		moved.Stop()
		moved.Address = nodetest.FormatAddress(50)
		moved.Start(func(options *node.Options) { options.AdvertisedAddress = moved.Address })
		w.Require(moved.PinModel(w.Context, 1))
		rollback := encodeRollback(1, moved.GetStatus().ModelHash)
		approveAmendment(w, genesis.Amendment{Remove: []genesis.Participant{4}}, members)
		runMemberRound(w, 2, w.Labs)
		for round := uint64(3); round <= 17; round++ {
			runMemberRound(w, round, members)
		}
		// Only the removed node still has the checkpoint.
		w.WaitUntil("the checkpoint is fetched", func() bool {
			_, err := members[0].Propose(w.Context, rollback)
			return err == nil
		})
	})
}

func TestNewKeyOnAnEmptyDiskEndsTheDialsOfTheFormerAddress(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(1)
		moved, light := w.Labs[3], w.Labs[4]
		rosterAddress, formerAddress := moved.Address, nodetest.FormatAddress(50)
		moved.Stop()
		moved.Address = formerAddress
		moved.Start(func(options *node.Options) { options.AdvertisedAddress = formerAddress })
		w.WaitUntil("the record has spread", func() bool { return light.GetAddress(3) == formerAddress })
		moved.Kill()
		applyAmendment(w, genesis.Amendment{ReplaceKey: buildKeyRotation().ReplaceKey[3:]}, w.Labs[:3]...)
		moved.Key, moved.Address, moved.Disk = testnetwork.NewKey(103), rosterAddress, memoryfs.New()
		moved.Start()
		w.WaitForAccept(moved)
		time.Sleep(3 * time.Second)
		for range 10 {
			light.Stop()
			light.Start(func(options *node.Options) {
				dial := options.Dial
				options.Dial = func(ctx context.Context, peer genesis.Participant, address string) (net.Conn, error) {
					if address == formerAddress {
						t.Error("the node dials the former address")
					}
					return dial(ctx, peer, address)
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
	})
}

// A new session would end the process that holds the port.
func TestCopyThatCannotListenBeginsNoSession(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 5, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab := w.Labs[4]
		w.WaitForAccept(lab)
		clone := lab.Clone()
		lab.Freeze()
		clone.Disk = memoryfs.New()
		clone.Start(func(options *node.Options) {
			options.SetRosterAddress = func(string) error { return syscall.EADDRINUSE }
			// Without a model the copy is not current, as during the download of a large one.
			options.FS = disk.Inject(options.FS, func(_, name string) error {
				if strings.HasPrefix(name, "models/") {
					return syscall.ENOSPC
				}
				return nil
			})
		})
		time.Sleep(5 * time.Second)
		if err := clone.Kill(); !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatalf("the copy stops with error %v, expected %v", err, syscall.EADDRINUSE)
		}
		state, err := signerfiles.ReadState(clone.Disk.CrashClone(nil), w.Config.NetworkID, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		if state.Record != nil && state.Record.Generation > 0 {
			t.Errorf("the copy has begun the sessions %v", state.Record.Sessions)
		}
		lab.Thaw()
		w.WaitForAccept(lab)
	})
}

// The node knows only the addresses of the genesis file, so it depends on the dials of its peers.
func TestFullNodeWithALostDiskFindsPeersThatHaveAllMoved(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(1)
		for _, moved := range w.Labs[1:] {
			moved.Stop()
			moved.Address = nodetest.FormatAddress(50 + moved.Index)
			moved.Start(func(options *node.Options) { options.AdvertisedAddress = moved.Address })
			w.WaitUntilAllSign()
		}
		lab := w.Labs[0]
		lab.Kill()
		lab.Disk = memoryfs.New()
		lab.Start()
		w.WaitForAccept(lab)
	})
}
