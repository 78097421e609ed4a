package gossip

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// revealKey gives node the key of what network.publish publishes for lab and payload.
func (n *network) revealKey(node, lab int, payload string) {
	n.apply(node, func(node *testNode) { node.AddKey(n.Now(), genesis.Participant(lab), fmt.Append(nil, lab, payload)) })
}

func TestKeyReachesEveryNodeOnceAndSurvivesARestart(t *testing.T) {
	n := newNetwork(t, 31)
	n.filter = func(from, _ int, message []byte) []byte {
		if from >= n.Config.FaultBound() {
			return message
		}
		return editBatch(t, message, func(batch *Batch) { batch.Events, batch.Keys = nil, [][]byte{{0, 20, 1, 2, 3}} })
	}
	n.connectAll()
	// The key precedes its header, and overtakes it behind the faulty nodes.
	n.revealKey(30, 20, "")
	n.revealKey(29, 21, "another payload")
	n.publish(20, "")
	n.publish(21, "")
	n.RunUntil(5 * time.Second)
	for _, node := range n.nodes[n.Config.FaultBound():] {
		restarted := n.newNode(node.index)
		n.check(restarted.Restore(node.records))
		for _, keys := range [][]Key{node.keys, restarted.Ready().Keys} {
			if len(keys) != 1 || keys[0].Participant != 20 || string(keys[0].Reveal) != "20" {
				t.Fatalf("node %d has the keys %v, expected that of lab 20", node.index, keys)
			}
		}
	}
}

func TestKeyOfTheAcceptedHeaderReachesANodeThatKnowsAnother(t *testing.T) {
	n := newNetwork(t, 5)
	n.adoptsDecisions = false
	for first := range 4 {
		for second := range first {
			n.connect(first, second)
		}
	}
	n.publish(0, "")
	n.revealKey(0, 0, "")
	n.submit(4, 0, "second")
	n.revealKey(4, 0, "second")
	n.RunUntil(2 * testDeadline)
	n.filter = func(_, _ int, message []byte) []byte {
		return editBatch(t, message, func(batch *Batch) { batch.Events = nil })
	}
	n.connect(3, 4)
	n.RunUntil(3 * testDeadline)
	decision := n.nodes[3].GetConsensus().GetDecision()
	n.apply(4, func(node *testNode) { n.check(node.GetConsensus().AdoptDecision(*decision)) })
	if !slices.ContainsFunc(n.nodes[4].keys, func(key Key) bool { return key.PayloadHash == decision.Table[0].PayloadHash }) {
		t.Errorf("node 4 has the keys %v, and the table has %v", n.nodes[4].keys, decision.Table[0])
	}
}

func TestKeysOfFullNodesCrossOneTree(t *testing.T) {
	n := newNetwork(t, 40)
	sentCount := 0
	n.filter = func(_, _ int, message []byte) []byte {
		return editBatch(t, message, func(batch *Batch) { sentCount += len(batch.Keys) })
	}
	n.connectAll()
	n.publishAll(time.Second)
	n.RunUntil(5 * time.Second)
	for index := range n.nodes {
		n.revealKey(index, index, "")
	}
	n.RunFor(timing.New(n.Config).Dissemination())
	for _, node := range n.nodes {
		if len(node.keys) != len(n.nodes) {
			t.Fatalf("node %d has %d keys after one dissemination", node.index, len(node.keys))
		}
	}
	if n.RunUntil(time.Minute); sentCount != len(n.nodes)*(len(n.nodes)-1) {
		t.Errorf("%d keys are sent, expected each once to each other node", sentCount)
	}
}

// The hops take longer than an announcement interval, as those of overloaded nodes do.
func TestSlowTreesCauseFewCopiesOfAKey(t *testing.T) {
	n := newNetwork(t, 40)
	n.delay = 2 * timing.New(n.Config).AnnounceInterval()
	sentCount := 0
	n.filter = func(_, _ int, message []byte) []byte {
		return editBatch(t, message, func(batch *Batch) { sentCount += len(batch.Keys) })
	}
	n.connectAll()
	n.publishAll(time.Second)
	n.RunUntil(5 * time.Second)
	for index := range n.nodes {
		n.revealKey(index, index, "")
	}
	if n.RunUntil(time.Minute); sentCount > 2*len(n.nodes)*(len(n.nodes)-1) {
		t.Errorf("%d keys are sent, expected each at most twice to each other node", sentCount)
	}
}

func TestAnnouncedKeyIsRequestedAfterTheHedgeDelayAndTheRepairTimeout(t *testing.T) {
	n := newNetwork(t, 4)
	node, schedule := n.newNodeAfterHandshake(), timing.New(n.Config)
	hedgeDelay, timeout := schedule.HedgeDelay(), schedule.RepairTimeout()
	n.check(node.Receive(0, 1, EncodeBatch(1, &Batch{KeyAnnouncements: []byte{0, 2, 9, 9}})))
	for _, now := range []time.Duration{0, hedgeDelay - 1, hedgeDelay, timeout - 1, timeout + schedule.GossipTick()} {
		node.Tick(now)
		var requests []byte
		for _, message := range node.Ready().Messages {
			editBatch(t, message.Data, func(batch *Batch) { requests = append(requests, batch.KeyRequests...) })
		}
		if slices.Equal(requests, []byte{0, 2}) != (now == hedgeDelay || now > timeout) {
			t.Errorf("the key requests at %v are %v, with a timeout of %v", now, requests, timeout)
		}
	}
}
