package dispersal

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/transport"
)

var invalidMessages = map[string]Message{
	"unknown participant": {Announcements: listChunks(1, labCount)},
	"unknown chunk":       {Requests: listSegments(1<<stripeCount, lightLab)},
	"unknown interest":    {Interest: 1 << stripeCount},
	"partial entry":       {Rejections: ChunkList{0}},
	"short progress":      {Progress: []byte{1}},
	"short reveal":        {Reveal: []byte{1}},
	"too many requests":   {Requests: slices.Repeat(listSegments(1, lightLab), maxPendingSegments+1)},
}

func TestInvalidAndExcessiveMessagesAreErrors(t *testing.T) {
	f, peer := newHolder(t)
	for name, message := range invalidMessages {
		if f.tryReceive(peer, message) == nil {
			t.Errorf("%s: no error", name)
		}
	}
	f.connect(lightLab)
	for _, message := range []Message{{Requests: listSegments(1, lightLab)}, {Announcements: listChunks(1, peer)}} {
		if f.tryReceive(lightLab, message) == nil {
			t.Errorf("a light node may send %+v", message)
		}
	}
}

func TestEachHandshakeIsChargedToItsSender(t *testing.T) {
	f, peer := newHolder(t)
	f.collectOutput()
	for range 200 {
		f.receive(peer, Message{IsHello: true})
		f.receive(peer, Message{IsReply: true})
	}
	charges := f.machine.Ready().Charges
	if len(charges) != 400 || charges[0].Peer != peer || charges[0].Cost < labCount*stripeCount*chunkEntryBytes {
		t.Errorf("400 handshakes give %d charges, or one is less than the announcements that it causes", len(charges))
	}
}

func TestRepeatedRequestsAreServedOnlyWithinAQuota(t *testing.T) {
	f, peer := newHolder(t)
	f.addHeaders(lightLab)
	f.storeChunks(allChunks, lightLab)
	for range 200 {
		f.receive(peer, Message{Requests: listSegments(allChunks, lightLab)})
		f.advance(100 * millisecond)
		f.machine.RemovePeer(f.now, peer)
		f.connect(peer)
	}
	if quota := 2 * labCount * stripeCount; f.sentCounts[peer] != quota {
		t.Errorf("the neighbour was sent %d chunks, expected %d", f.sentCounts[peer], quota)
	}
}

func FuzzPeerMessages(fuzzer *testing.F) {
	valid := Message{
		Round: 1, IsHello: true, Interest: 3, FirstCopies: 5, Announcements: listChunks(allChunks, lightLab),
		Requests: listSegments(3, lightLab), Rejections: listChunks(1<<15, lightLab), ClosingProof: []byte(validProof), Reveal: make([]byte, 64),
		ReceivedCount: 1, Progress: []byte{0, 0, 0, 0, 0, 1},
	}
	for _, message := range invalidMessages {
		message.Round = 1
		fuzzer.Add(valid.Encode(), message.Encode())
	}
	fuzzer.Fuzz(func(t *testing.T, first, second []byte) {
		holder, peer := newHolder(t)
		holder.connect(lightLab)
		holder.closeRound(lightLab, peer)
		lab, peers := newLab(t)
		for _, data := range [][]byte{first, second} {
			// An error is the expected outcome of most inputs, and a panic is the failure.
			_ = holder.machine.Receive(holder.now, peer, data)
			_ = holder.machine.Receive(holder.now, lightLab, data)
			_ = lab.machine.Receive(lab.now, peers[0], data)
			holder.advance(time.Second)
			lab.advance(time.Second)
		}
	})
}

func TestBaseNeighborsAreBoundedAndHoldEveryStripe(t *testing.T) {
	for _, nodeCount := range []int{4, 7, 45, 150, 600, 1000} {
		config := testnetwork.New(nodeCount+10, nodeCount, func(file *genesis.File) {
			file.Model.Tensors[0].Shape = []int{40_000_000}
		}).Config
		drawn := availability.NewRoundLayout(certificate.RoundContext{Config: config, Round: 100})
		for _, layout := range []*availability.Layout{availability.NewLayout(config), drawn} {
			links := make([][]genesis.Participant, len(config.Members))
			for id := range genesis.Participant(len(config.Members)) {
				var covered availability.StripeSet
				for _, neighbor := range ListBaseNeighbors(config, layout, id) {
					if covered |= layout.GetPrimaryStripes(genesis.Creator(neighbor)); config.IsFull(id) {
						links[id], links[neighbor] = append(links[id], neighbor), append(links[neighbor], id)
					}
				}
				if covered != layout.GetStripes() {
					t.Fatalf("%d full nodes: the neighbours of node %d hold only stripes %#x", nodeCount, id, covered)
				}
			}
			for id, peers := range links {
				slices.Sort(peers)
				if count := len(slices.Compact(peers)); count+maxTemporaryNeighbors > transport.MaxPayloadNeighbors {
					t.Fatalf("%d full nodes: node %d has %d links, limit is %d", nodeCount, id, count, transport.MaxPayloadNeighbors)
				}
			}
		}
	}
}

func TestEveryLabIsAmongTheFirstFifthWithinEightRounds(t *testing.T) {
	config := testnetwork.New(600, 4).Config
	for firstRound := uint64(1); firstRound < 100_000; firstRound *= 7 {
		served := map[genesis.Participant]bool{}
		for round := range uint64(8) {
			for _, lab := range listUpdateOrder(config, firstRound+round)[:120] {
				served[lab] = true
			}
		}
		if len(served) != 600 {
			t.Errorf("%d of 600 labs have their turn in eight rounds from %d", len(served), firstRound)
		}
	}
}
