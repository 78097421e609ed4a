package gossip

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func measureAllocation(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestEveryKindOfRedundantInputIsBounded(t *testing.T) {
	n := newNetwork(t, 4)
	n.publish(1, "")
	n.publishNote(1, NoteAttestation, []byte{1})
	n.publishNote(1, NoteAttestation, []byte{2})
	sender, twin := n.nodes[1], n.newNode(1)
	twin.addEmptyEvent()
	envelope := sender.GetConsensus().GetGraph().GetEnvelope(sender.GetConsensus().GetGraph().GetEvent(1, 1))
	twin.GetConsensus().AddBatches(0, []dag.Batch{{Source: 0, Envelopes: [][]byte{envelope}}})
	repeat := func(item []byte) [][]byte { return slices.Repeat([][]byte{item}, 1000) }
	for name, batch := range map[string]*Batch{
		"empty messages":    {},
		"handshakes":        {Handshake: Batch_HANDSHAKE_HELLO},
		"announcements":     {Announcements: []uint32{2, 9}},
		"subscriptions":     {Subscriptions: []byte{15}},
		"requests":          {Requests: []uint32{0, 0}},
		"events":            {Events: repeat(envelope)},
		"notes with a gap":  {Notes: slices.Repeat(sender.streams[int(NoteAttestation)*4+1].notes[1:], 1000)},
		"keys":              {Keys: repeat([]byte{0, 2, 9})},
		"key announcements": {KeyAnnouncements: bytes.Repeat([]byte{0, 2, 9, 9}, 1000)},
		"key requests":      {KeyRequests: bytes.Repeat([]byte{0, 2}, 1000)},
		"fork proofs":       {ForkProofs: repeat(twin.graph.GetForkProof(1).Append(nil))},
		"fetch requests":    {FetchRequests: repeat(nil)},
		"fetch replies":     {FetchReplies: repeat(signing.Message{2}.Hash(signing.Hash{}).Bytes(nil))},
	} {
		node, message := n.newNode(0), EncodeBatch(1, batch)
		node.AddPeer(0, 1)
		// sendMessages returns the cost that the driver is told to charge for byteCount bytes of messages.
		sendMessages := func(byteCount int) (cost int) {
			for ; byteCount > 0; byteCount -= len(message) + messageCost {
				n.check(node.Receive(0, 1, message))
			}
			for _, charge := range node.Ready().Charges {
				cost += charge.Cost
			}
			return cost
		}
		if cost := sendMessages(2 << 20); cost < 7*resource.MaxCostPerSecond || len(node.noteInbox) > 0 || len(node.peers[0].missingKeys) > 8 || len(node.unmatchedKeys[2]) > maxKeysPerLab {
			t.Fatalf("%s: 2 MiB cost %d, and %d notes await verification", name, cost, len(node.noteInbox))
		}
		if node.AddPeer(0, 1); sendMessages(1) == 0 {
			t.Errorf("%s: a new link renews the budget", name)
		}
	}
}

func TestSenderOfAnInvalidItemIsRefusedForTheRound(t *testing.T) {
	n := newNetwork(t, 4)
	forged := &SignedNote{Stream: uint32(NoteOnline)*4 + 2, Sequence: 1, Signature: make([]byte, len(signing.Signature{}))}
	var forgedEvents [][]byte
	for index := range 2000 {
		forgedEvents = append(forgedEvents, append([]byte{0, 2, 0, 0, 0, 1, 0, 0, byte(index), byte(index >> 8)}, make([]byte, 63)...))
	}
	for name, batch := range map[string]*Batch{
		"note": {Notes: []*SignedNote{forged}}, "events": {Events: forgedEvents}, "empty fetch reply": {FetchReplies: [][]byte{nil}},
	} {
		node := n.newNode(0)
		node.AddPeer(0, 1)
		err := node.Receive(0, 1, EncodeBatch(1, batch))
		if node.Tick(time.Second); err == nil && !slices.Equal(listDisconnected(node.Ready()), []genesis.Participant{1}) {
			t.Errorf("%s: the sender is not reported", name)
		}
		node.Ready()
		node.AddPeer(time.Hour, 1)
		n.check(node.Receive(time.Hour, 1, EncodeBatch(1, &Batch{Handshake: Batch_HANDSHAKE_HELLO, Notes: n.signAttestations(1, []int{1})})))
		node.Tick(2 * time.Hour)
		if ready := node.Ready(); len(ready.Notes)+len(ready.Messages)+len(ready.Disconnects) > 0 || len(ready.Charges) != 1 {
			t.Errorf("%s: the sender's next message gives %+v, expected only a charge", name, ready)
		} else if charge := ready.Charges[0]; charge.Peer != 1 || charge.Cost < excessCostFactor*messageCost {
			t.Errorf("%s: the charge is %+v, expected at least %d for peer 1", name, charge, excessCostFactor*messageCost)
		}
	}
	if receipt := n.newNode(0).GetConsensus().AddBatches(0, []dag.Batch{{Source: 1, Envelopes: forgedEvents}})[0]; receipt.Invalid != dag.VerificationBatchSize {
		t.Errorf("%d forged events were verified, expected %d", receipt.Invalid, dag.VerificationBatchSize)
	}
}

func TestPaddedMessagesTakeLittleMemory(t *testing.T) {
	for field := range byte(11) {
		message := append(EncodeBatch(1, &Batch{}), bytes.Repeat([]byte{field<<3 | 2, 0}, MaxMessageBytes/2-roundBytes)...)
		var err error
		if size := measureAllocation(func() { _, _, err = DecodeBatch(message) }); err == nil || size > MaxMessageBytes {
			t.Errorf("a message of empty fields %d took %d bytes, with error %v", field, size, err)
		}
	}
}

func TestLargestEventAndReplyFitIntoAMessage(t *testing.T) {
	config := &genesis.Config{FullNodes: make([]genesis.Participant, genesis.MaxMembers)}
	config.Members = make([]genesis.Member, genesis.MaxMembers)
	if size := dag.GetMaxEnvelopeBytes(config) + 2*itemOverheadBytes + genesis.MaxMembers/8; size > MaxMessageBytes {
		t.Errorf("a message with one event has up to %d bytes, the limit is %d", size, MaxMessageBytes)
	}
}

func TestModelNotesOfTheLargestRosterSpread(t *testing.T) {
	n := newNetwork(t, 4)
	n.connectAll()
	for index := range byte(MaxModelNoteCount) {
		n.publishNote(0, NoteModel, bytes.Repeat([]byte{index}, modelNoteBytes+certificate.MaxStandingsBytes))
	}
	if n.RunUntil(time.Second); len(n.nodes[1].notes) != MaxModelNoteCount {
		t.Errorf("node 1 has %d notes, expected %d", len(n.nodes[1].notes), MaxModelNoteCount)
	}
}

func TestNotesWaitUntilTheKeyMaySign(t *testing.T) {
	n := newNetwork(t, 4)
	node := n.nodes[0]
	node.GetConsensus().DisableSigning()
	if n.publishNote(0, NoteOnline, nil); len(node.notes) > 0 {
		t.Fatal("a node that may not sign signed a note")
	}
	node.GetConsensus().EnableSigning()
	if ready := node.Ready(); len(ready.Notes) != 1 || !ready.MustSync {
		t.Fatalf("Ready is %+v, expected the note and a sync", ready)
	}
	n.check(node.PublishNote(NoteProgress, []byte{1}))
	if ready := node.Ready(); len(ready.Notes) != 1 || ready.MustSync {
		t.Fatalf("Ready is %+v, expected a progress note without a sync", ready)
	}
	node.GetConsensus().ReportUnknownOwnMessage()
	if n.publishNote(0, NoteAttestation, nil); len(node.notes) > 0 {
		t.Error("a node with a stale disk signed a note")
	}
}

// An overloaded node requests items that are already in its own queue, so its honest neighbours send it duplicates.
func TestDuplicatesOfABusyRoundStayWithinTheBudget(t *testing.T) {
	const fullNodeCount = 48
	n := newNetwork(t, fullNodeCount)
	node := n.newNode(0)
	node.AddPeer(0, 1)
	node.AddPeer(0, 2)
	for creator := 1; creator < fullNodeCount; creator++ {
		sender := n.newNode(creator)
		for index := range byte(16) {
			if err := sender.PublishNote(NoteAttestation, bytes.Repeat([]byte{index}, 2000)); err != nil {
				t.Fatal(err)
			}
		}
		sender.signNotes()
		message := EncodeBatch(1, &Batch{Notes: sender.streams[int(NoteAttestation)*fullNodeCount+creator].notes})
		for _, neighbor := range []genesis.Participant{1, 2, 2} {
			if err := node.Receive(0, neighbor, message); err != nil {
				t.Fatalf("notes of creator %d: %v", creator, err)
			}
			node.processInbox()
		}
	}
	if charges := node.Ready().Charges; len(charges) > 0 {
		t.Errorf("the neighbours are charged %v", charges)
	}
	if node.itemBytes <= RedundantBurstBytes {
		t.Errorf("the node admitted %d bytes, too few for their duplicates to exceed the burst", node.itemBytes)
	}
}

// Faulty creators give the node short notes, and its correct neighbour 1 long ones, which that relays before it learns the node's heights.
// A neighbour that repeats them is a flooder nevertheless.
func TestRelayOfConflictingNotesIsNoFlooder(t *testing.T) {
	const fullNodeCount = 150
	n := newNetwork(t, fullNodeCount)
	encodeNotes := func(node *testNode, creator, byteCount int) []byte {
		var notes []*SignedNote
		for index := range MaxStreamBytes / MaxAttestationBytes {
			signed := &SignedNote{Stream: uint32(int(NoteAttestation)*fullNodeCount + creator), Sequence: uint32(index + 1), Body: make([]byte, byteCount)}
			signature := n.Keys[creator].Sign(node.buildSignedBytes(signed))
			signed.Signature, notes = signature[:], append(notes, signed)
		}
		return EncodeBatch(1, &Batch{Notes: notes})
	}
	for _, test := range []struct {
		copyCount               int
		isVerifiedFirst, floods bool
	}{{1, true, false}, {1, false, false}, {4, true, true}} {
		node, cost := n.newNode(0), 0
		node.AddPeer(0, 1)
		node.AddPeer(0, 2)
		for creator := 2; creator < 2+(fullNodeCount-1)/3; creator++ {
			if n.check(node.Receive(0, 2, encodeNotes(node, creator, 1))); test.isVerifiedFirst {
				node.processInbox()
			}
			for _, message := range slices.Repeat([][]byte{encodeNotes(node, creator, MaxAttestationBytes)}, test.copyCount) {
				n.check(node.Receive(0, 1, message))
			}
			node.processInbox()
		}
		for _, charge := range node.Ready().Charges {
			cost += charge.Cost
		}
		if test.floods && cost < resource.MinFloodCost || !test.floods && cost > 0 {
			t.Errorf("%+v: the cost is %d, and that of a flood %d", test, cost, resource.MinFloodCost)
		}
	}
}

func TestNeighborWithALongChainIsReportedUnlessTheNodeIsBehind(t *testing.T) {
	n := newNetwork(t, 7)
	var emptyEvents [][]byte
	for flooder := n.nodes[3]; len(emptyEvents) <= dag.MaxEmptyEvents; {
		flooder.addEmptyEvent()
		emptyEvents = append(emptyEvents, flooder.graph.GetEnvelope(flooder.graph.GetTip(3)))
	}
	for _, test := range []struct {
		otherHeight, height uint32
		emptyCount          int
		isExpected          bool
	}{
		{0, maxIdleLead, dag.MaxEmptyEvents + 1, false}, {0, maxIdleLead + 1, dag.MaxEmptyEvents + 1, true}, {0, 700, dag.MaxEmptyEvents, false},
		{400, 500, dag.MaxEmptyEvents + 1, false}, {400, 700, dag.MaxEmptyEvents + 1, true},
	} {
		node := n.newNode(0)
		for index, height := range []uint32{test.otherHeight, test.otherHeight, test.height} {
			peer := genesis.Participant(index + 1)
			node.AddPeer(0, peer)
			n.check(node.Receive(0, peer, EncodeBatch(1, &Batch{Handshake: Batch_HANDSHAKE_HELLO, Announcements: []uint32{uint32(peer), height}})))
		}
		for range 2 {
			n.check(node.Receive(0, 3, EncodeBatch(1, &Batch{Events: emptyEvents[:test.emptyCount]})))
		}
		node.Tick(0)
		if reported := listDisconnected(node.Ready()); slices.Equal(reported, []genesis.Participant{3}) != test.isExpected || len(reported) > 1 {
			t.Errorf("%+v: the peers %v are reported", test, reported)
		}
	}
}

func TestNeighborThatReconnectsEverySecondIsNoFlooder(t *testing.T) {
	n := newNetwork(t, 4)
	node := n.newNode(0)
	for now := time.Duration(0); now < 10*time.Minute; now += time.Second {
		node.AddPeer(now, 1)
		for _, handshake := range []Batch_Handshake{Batch_HANDSHAKE_HELLO, Batch_HANDSHAKE_REPLY} {
			n.check(node.Receive(now, 1, EncodeBatch(1, &Batch{Handshake: handshake})))
		}
		if charges := node.Ready().Charges; len(charges) > 0 {
			t.Fatalf("the neighbour is charged %v after %v", charges, now)
		}
	}
}

// A node that resumes after a pause gets the round's certificate first, and then all its events.
func TestEventsThatFollowTheCertificateAreNoFlood(t *testing.T) {
	n := newNetwork(t, 61)
	n.connectAll()
	n.publishAll(time.Second)
	n.RunUntil(time.Minute)
	source, node := n.nodes[1], n.newNode(0)
	n.check(node.core.AdoptDecision(*source.core.GetDecision()))
	node.AddPeer(0, 1)
	batch, byteCount := new(Batch), 0
	for _, event := range source.graph.GetEvents() {
		batch.Events = append(batch.Events, source.graph.GetEnvelope(event))
	}
	// The repetitions stand for the events of a larger network.
	for message := EncodeBatch(1, batch); byteCount < 4*RedundantBurstBytes; byteCount += len(message) {
		n.check(node.Receive(0, 1, message))
		for node.backlog.Len() > 0 {
			node.processInbox()
		}
	}
	if charges := node.Ready().Charges; len(charges) > 0 {
		t.Errorf("the sender is charged %v, expected nothing", charges)
	}
}

func TestOwnHeaderLeavesBeforeTheBacklogIsVerified(t *testing.T) {
	n := newNetwork(t, 4)
	n.connectAll()
	n.RunUntil(time.Second)
	node := n.nodes[0]
	n.check(node.core.AddHeader(n.Now(), certificate.Header{Round: 1, PayloadHash: signing.Hash{1}}.Sign(n.Config.NetworkID, n.Keys[0])))
	if messages := node.Ready().Messages; len(messages) != 3 {
		t.Errorf("the Ready that signs the event has %d messages, expected 3", len(messages))
	}
}

// Labs can make a correct node carry each of their headers and registrations in an event of its own.
func TestCarrierOfManyItemsIsNotReported(t *testing.T) {
	const labCount = 2 * maxIdleLead
	for name, submit := range map[string]func(n *network, lab genesis.Participant){
		"headers": func(n *network, lab genesis.Participant) { n.submit(0, int(lab), "") },
		"registrations": func(n *network, lab genesis.Participant) {
			n.apply(0, func(node *testNode) {
				n.check(node.GetConsensus().AddRegistration(n.Now(), certificate.NewAbsence(lab, 1).Sign(n.Config.NetworkID, n.Keys[lab])))
			})
		},
	} {
		n := newNetworkOf(t, testnetwork.New(labCount, 4))
		for _, node := range n.nodes {
			node.GetConsensus().SetDeadline(time.Hour)
		}
		for _, link := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
			n.connect(link[0], link[1])
		}
		for lab := genesis.Participant(5); lab < labCount; lab++ {
			submit(n, lab)
			n.RunFor(time.Second)
		}
		// Node 3 learns the height of the chain before its items.
		for other := range 3 {
			n.connect(3, other)
		}
		n.RunFor(time.Minute)
		for _, node := range n.nodes {
			if height := node.graph.GetHeights()[0]; len(node.faulty) > 0 || height < labCount-5 {
				t.Errorf("%s: node %d has reported %v, and has %d events of node 0", name, node.index, node.faulty, height)
			}
		}
	}
}
