package node_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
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
