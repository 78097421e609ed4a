package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	testPeriod = 120 * time.Second
	testStep   = 50 * time.Millisecond
)

// cluster is a full mesh of Rounds that exchange events in lockstep.
type cluster struct {
	simnet.Clock
	testnetwork.Network
	t     testing.TB
	nodes []*testNode
	// isLinked selects who hears whom. Withheld events are delivered once it allows.
	isLinked func(from, to int) bool
	// judge gives a node's verdict on a header. The default endorses every stripe.
	judge func(node *testNode, header certificate.Header)
}

type testNode struct {
	*Round
	// The first syncedCount of records are durable.
	records     [][]byte
	syncedCount int
	evidence    []certificate.Evidence
	// cursors holds, per sender, how many of its events this node has received.
	cursors []int
}

func newOptions(network testnetwork.Network, index int) Options {
	context := certificate.NewFirstRoundContext(network.Config)
	return Options{RoundContext: context, Layout: availability.NewRoundLayout(context), Self: genesis.Participant(index), Key: network.Keys[index]}
}

// accept approves header's update and endorses stripes.
func (n *testNode) accept(now time.Duration, header certificate.Header, stripes availability.StripeSet) {
	n.Approve(now, header)
	n.Endorse(now, header, stripes)
}

func newCluster(t testing.TB, labCount, fullNodeCount int, edit func(*Options), fileEdits ...func(*genesis.File)) *cluster {
	c := &cluster{Network: testnetwork.New(labCount, fullNodeCount, fileEdits...), t: t, isLinked: func(int, int) bool { return true }}
	c.judge = func(node *testNode, header certificate.Header) {
		node.accept(c.Now(), header, node.layout.GetStripes())
	}
	cache := dag.NewSignatureCache()
	for index := range fullNodeCount {
		options := newOptions(c.Network, index)
		options.SignatureCache = cache
		if edit != nil {
			edit(&options)
		}
		c.nodes = append(c.nodes, &testNode{Round: New(options), cursors: make([]int, fullNodeCount)})
		c.nodes[index].SetDeadline(testPeriod)
		c.nodes[index].EnableSigning()
	}
	return c
}

func (c *cluster) newHeader(participant int, payload string) certificate.Header {
	header := certificate.Header{Participant: genesis.Participant(participant), Round: c.nodes[0].options.Round, PayloadHash: signing.Sum(fmt.Append(nil, participant, payload))}
	return header.Sign(c.Config.NetworkID, c.Keys[participant])
}

func (c *cluster) submit(node int, header certificate.Header) {
	c.t.Helper()
	if err := c.nodes[node].AddHeader(c.Now(), header); err != nil {
		c.t.Fatal(err)
	}
}

// publish submits the headers of participants 0 to count-1.
func (c *cluster) publish(count int) {
	for participant := range count {
		c.submit(participant%len(c.nodes), c.newHeader(participant, ""))
	}
}

func (c *cluster) step() {
	c.RunFor(testStep)
	batches := make([][]dag.Batch, len(c.nodes))
	for to, node := range c.nodes {
		for from, sender := range c.nodes {
			if from != to && c.isLinked(from, to) {
				batch := dag.Batch{Source: genesis.Creator(from)}
				for _, event := range sender.graph.GetEvents()[node.cursors[from]:] {
					batch.Envelopes = append(batch.Envelopes, sender.graph.GetEnvelope(event))
				}
				node.cursors[from], batches[to] = len(sender.graph.GetEvents()), append(batches[to], batch)
			}
		}
	}
	for index, node := range c.nodes {
		for _, receipt := range node.AddBatches(c.Now(), batches[index]) {
			if receipt.Invalid > 0 {
				c.t.Fatalf("node %d received %d invalid events", index, receipt.Invalid)
			}
		}
		ready := node.Ready()
		node.records, node.evidence = append(node.records, ready.Records...), append(node.evidence, ready.Evidence...)
		if ready.MustSync {
			node.syncedCount = len(node.records)
		}
		for _, header := range ready.Headers {
			c.judge(node, header)
		}
		for _, request := range ready.Requests {
			reply, _, err := c.nodes[request.Source].graph.Serve(request.Body)
			if err != nil {
				c.t.Fatal(err)
			}
			node.AddReply(c.Now(), request.Source, reply)
		}
	}
}

// restart replaces a node by one that restores the given records, and resets its links.
func (c *cluster) restart(index int, records [][]byte) *testNode {
	c.t.Helper()
	node := &testNode{Round: New(c.nodes[index].options), records: slices.Clone(records), cursors: make([]int, len(c.nodes))}
	if err := node.Restore(records); err != nil {
		c.t.Fatal(err)
	}
	node.SetDeadline(testPeriod)
	node.EnableSigning()
	c.nodes[index] = node
	for _, other := range c.nodes {
		other.cursors[index] = 0
	}
	return node
}

func (c *cluster) runUntil(end time.Duration) {
	for c.Now() < end {
		c.step()
	}
}

// runToDecision returns the Decision that the given nodes, by default all, certify within timeout.
func (c *cluster) runToDecision(timeout time.Duration, nodes ...*testNode) certificate.Decision {
	c.t.Helper()
	if nodes == nil {
		nodes = c.nodes
	}
	end := c.Now() + timeout
	for _, node := range nodes {
		for node.GetDecision() == nil {
			if c.step(); c.Now() > end {
				c.t.Fatalf("node %d has no decision after %v: %+v", node.self, timeout, node.GetStatus())
			}
		}
		if err := node.GetDecision().Verify(c.Config); err != nil || node.GetDecision().Statement != nodes[0].GetDecision().Statement {
			c.t.Fatalf("node %d has an invalid or different decision: %v", node.self, err)
		}
	}
	return *nodes[0].GetDecision()
}

// checkKinds compares a table with one initial per entry, such as "aame".
func checkKinds(t testing.TB, table certificate.Table, expected string) {
	t.Helper()
	actual := ""
	for _, value := range table {
		actual += value.Kind.String()[:1]
	}
	if actual != expected {
		t.Fatalf("table is %s, expected %s", actual, expected)
	}
}

// AddEvents is AddBatches for one peer.
func (r *Round) AddEvents(now time.Duration, source genesis.Creator, envelopes [][]byte) dag.Receipt {
	return r.AddBatches(now, []dag.Batch{{Source: source, Envelopes: envelopes}})[0]
}
