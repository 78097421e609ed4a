package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// These tests script the flaws F1 to F10 of journal/voting-rule.md.

// signAs admits draft, with all that the node follows as other-parents, into the Graph of a node that the test controls.
func (c *cluster) signAs(node int, draft dag.Draft) *dag.Event {
	c.t.Helper()
	graph := c.nodes[node].graph
	if draft.Parents == nil {
		draft.Parents = graph.SelectParents(draft.Creator, draft.SelfParent, c.nodes[node].followed)
	}
	event, err := graph.AddTrusted(graph.Sign(draft, c.Keys[draft.Creator]))
	if err != nil {
		c.t.Fatal(err)
	}
	return event
}

func (c *cluster) deliver(from, to int, events ...*dag.Event) {
	for _, event := range events {
		c.nodes[to].AddEvents(c.Now(), genesis.Creator(from), [][]byte{c.nodes[from].graph.GetEnvelope(event)})
	}
}

func (n *testNode) getCutValue(slot lattice.Slot) lattice.Level {
	return n.evaluator.Vote(n.getOwnTip().GetWitness(0)).Get(slot).Level
}

func TestLaterCutInheritsAnEarlyAccept(t *testing.T) {
	c := newCluster(t, 5, 4, nil)
	c.nodes[3].DisableSigning()
	c.isLinked = func(from, _ int) bool { return from != 3 }
	c.judge = func(node *testNode, header certificate.Header) {
		if node.self != 2 || header.Participant != 4 {
			node.accept(c.Now(), header, 1)
		}
	}
	for participant := range 5 {
		c.submit(participant%3, c.newHeader(participant, ""))
	}
	c.runUntil(10 * time.Second)
	// Node 3 shows the third endorsement of lab 4 to node 0 only, and a cut to the others.
	all := c.nodes[3].graph.GetEligible()
	verdicts := dag.Body{Endorsements: []dag.Endorsement{{Stripes: 1, Participants: all}}, Approvals: all}
	endorsing := c.signAs(3, dag.Draft{Creator: 3, Body: verdicts})
	cut := c.signAs(3, dag.Draft{Creator: 3, Witness: true})
	c.deliver(3, 0, endorsing)
	c.nodes[0].Ready()
	c.deliver(3, 1, cut)
	c.deliver(3, 2, cut)
	checkKinds(t, c.runToDecision(testPeriod+timing.MaxGrace, c.nodes[:3]...).Table, "aaaea")
	for _, node := range c.nodes[1:3] {
		if level := node.getCutValue(4); node.CountApprovals(4) > 2 || level != lattice.Accept {
			t.Errorf("the cut of node %d has level %d for lab 4, expected an inherited accept", node.self, level)
		}
	}
}

func TestNothingIsEndorsedAfterTheCut(t *testing.T) {
	c := newCluster(t, 4, 4, nil)
	c.judge = func(*testNode, certificate.Header) {}
	c.publish(4)
	c.runUntil(testPeriod + timing.MaxGrace*3/4)
	// The nodes are paused through the last step of the grace period, and get their verdicts as they resume.
	c.RunFor(timing.MaxGrace)
	for _, node := range c.nodes {
		node.accept(c.Now(), c.newHeader(0, ""), 1)
	}
	checkKinds(t, c.runToDecision(time.Second).Table, "rrrr")
	graph := c.nodes[0].graph
	late := dag.Draft{Creator: 1, SelfParent: graph.GetTip(1), Body: dag.Body{Endorsements: []dag.Endorsement{{Stripes: 1, Participants: graph.GetEligible()}}}}
	if _, err := graph.AddTrusted(graph.Sign(late, c.Keys[1])); err == nil {
		t.Error("an endorsement after the cut is valid")
	}
}

func TestTwoAcceptsJoinToEquivocation(t *testing.T) {
	c := newCluster(t, 8, 7, nil, func(file *genesis.File) { file.Settings.Stripes = 2 })
	c.publish(7)
	c.runUntil(testPeriod / 2)
	// Nodes 5 and 6 fork, so that each side has a majority. Node 4 hears nobody, and closes the round on both sides.
	for _, forker := range []int{5, 6} {
		c.nodes = append(c.nodes, &testNode{Round: c.nodes[forker].Round})
		for _, node := range c.nodes {
			node.cursors = make([]int, len(c.nodes))
		}
		c.restart(len(c.nodes)-1, c.nodes[forker].records)
	}
	const sides = "aabb-aabb"
	c.isLinked = func(from, to int) bool { return sides[from] == sides[to] || from == 4 }
	for _, node := range []int{0, 2} {
		c.submit(node, c.newHeader(7, sides[node:node+1]))
	}
	c.runUntil(testPeriod + 2*time.Second)
	for _, node := range c.nodes[:4] {
		if level := node.getCutValue(7); level != lattice.Accept {
			t.Fatalf("the cut of node %d has level %d for lab 7, expected an accept", node.self, level)
		}
	}
	c.isLinked = func(from, to int) bool { return from < 5 && to < 5 }
	table := c.runToDecision(5*time.Second, c.nodes[:5]...).Table
	checkKinds(t, append(table[:5:5], table[7]), "aaaaae")
}

func TestCutCarriesAllKnownEvidence(t *testing.T) {
	c := newCluster(t, 5, 4, nil)
	c.publish(5)
	for !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.getOwnTip().GetEndorsingEventCount() > 0 }) {
		c.step()
	}
	// f+1 nodes learn of a second header just before their cuts, and neither has the first turn to carry it.
	for _, node := range c.nodes[1:3] {
		c.submit(int(node.self), c.newHeader(4, "second"))
		if node.outbox.copyAt[4] <= c.Now()+testStep {
			t.Fatalf("node %d would carry the evidence before its cut", node.self)
		}
	}
	checkKinds(t, c.runToDecision(5*time.Second).Table, "aaaae")
}

func TestCertificateIsAdoptedWithoutTheDAG(t *testing.T) {
	c := newCluster(t, 4, 4, nil)
	c.publish(4)
	for c.nodes[0].certification.decided == nil {
		c.step()
	}
	// Only node 0 gets node 3's signature, and it stops before it forwards any.
	c.isLinked = func(from, to int) bool { return to == 0 || from == 1 || from == 2 }
	decision := c.runToDecision(time.Second, c.nodes[0])
	c.runUntil(c.Now() + time.Minute)
	for _, node := range c.nodes[1:3] {
		if node.GetDecision() != nil {
			t.Fatalf("node %d has a certificate without a quorum of signatures", node.self)
		}
		if err := node.AdoptDecision(decision); err != nil || node.Ready().Decision == nil {
			t.Fatalf("node %d does not adopt the certificate: %v", node.self, err)
		}
	}
}

func TestPowerLossKeepsTheAncestorsOfOwnEvents(t *testing.T) {
	for stepCount := 1; stepCount <= 6; stepCount++ {
		c := newCluster(t, 4, 4, nil)
		c.publish(4)
		c.runUntil(time.Duration(stepCount) * testStep)
		// All lose power, and node 3, whose events the others have referenced, never returns.
		c.isLinked = func(from, to int) bool { return from != 3 && to != 3 }
		for index, node := range c.nodes[:3] {
			c.restart(index, node.records[:node.syncedCount])
		}
		decision := c.runToDecision(testPeriod+time.Second, c.nodes[:3]...)
		// Step 3 has the first own events that reference node 3's header.
		if len(decision.Table.Accepted()) < 3+min(stepCount/3, 1) || slices.ContainsFunc(c.nodes[:3], func(node *testNode) bool { return node.hasUnknownOwnEvent }) {
			t.Errorf("after a power loss at step %d the table is %v, or a node lost an own event", stepCount, decision.Table)
		}
	}
}

func TestStaleDiskStopsSigning(t *testing.T) {
	for name, keepsFirstEvent := range map[string]bool{"empty disk": false, "disk from earlier in the round": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5, 4, nil)
			c.publish(3)
			c.step()
			var image [][]byte
			if keepsFirstEvent {
				image = slices.Clone(c.nodes[0].records)
			}
			c.submit(0, c.newHeader(3, ""))
			c.runUntil(testPeriod - time.Second)
			height := c.nodes[0].graph.GetHeights()[0]
			stale := c.restart(0, image)
			checkKinds(t, c.runToDecision(2*time.Second).Table, "aaaam")
			if !stale.Ready().UnknownOwnEvent || c.nodes[1].graph.GetHeights()[0] != height || len(c.nodes[1].evidence) > 0 {
				t.Errorf("the stale node has height %d, expected %d, no evidence, and a report", c.nodes[1].graph.GetHeights()[0], height)
			}
			if !c.restart(0, stale.records).Ready().UnknownOwnEvent {
				t.Error("a restart forgets the stale disk")
			}
		})
	}
}

func TestLongSecondBranchStaysFetchable(t *testing.T) {
	c := newCluster(t, 4, 4, nil)
	c.nodes[3].DisableSigning()
	c.isLinked = func(from, _ int) bool { return from != 3 }
	// Node 0 follows a branch that is much longer than the burst of the fetch budget.
	c.deliver(3, 1, c.signAs(3, dag.Draft{Creator: 3, Deadline: true}))
	c.deliver(3, 2, c.nodes[3].getOwnTip())
	c.isLinked = func(int, int) bool { return false }
	c.runUntil(testPeriod - 4*time.Second)
	var tip *dag.Event
	for range 480 {
		tip = c.signAs(3, dag.Draft{Creator: 3, SelfParent: tip})
		c.deliver(3, 0, tip)
	}
	c.runUntil(testPeriod - time.Second)
	c.runUntil(c.Now() + timing.New(c.Config).MaxFollowDelay())
	c.deliver(3, 0, c.signAs(3, dag.Draft{Creator: 3, SelfParent: tip, Body: dag.Body{Headers: []certificate.Header{c.newHeader(3, "")}}}))
	c.publish(3)
	// An event with another lab's header has other-parents.
	c.submit(0, c.newHeader(1, ""))
	c.step()
	c.isLinked = func(from, _ int) bool { return from != 3 }
	checkKinds(t, c.runToDecision(time.Minute, c.nodes[:3]...).Table, "aaae")
	if count := len(c.nodes[1].graph.GetEvents()); count < 480 {
		t.Errorf("node 1 has %d events, expected the whole branch", count)
	}
}

func TestLaterHolderOverridesACensor(t *testing.T) {
	c := newCluster(t, 7, 7, nil, func(file *genesis.File) { file.Settings.Stripes = 2 })
	layout, victim := c.nodes[0].layout, c.newHeader(6, "")
	c.judge = func(node *testNode, header certificate.Header) {
		if header != victim || node.self != layout.GetOrder(0)[0] {
			node.accept(c.Now(), header, layout.GetActiveStripes(node.self, layout.GetMinDepth()))
		}
	}
	c.publish(7)
	c.runUntil(20 * time.Second)
	successor := c.nodes[layout.GetOrder(0)[layout.GetMinDepth()]]
	shortfall := successor.GetShortfall(victim)
	if !shortfall.Contains(0) || successor.GetResolved().Has(6) {
		t.Fatalf("shortfall is %b, expected stripe 0", shortfall)
	}
	successor.Endorse(c.Now(), victim, shortfall)
	checkKinds(t, c.runToDecision(time.Second).Table, "aaaaaaa")
}

func TestEvidenceIsNotReplayed(t *testing.T) {
	c := newCluster(t, 4, 4, func(options *Options) {
		options.Round, options.Bans = 9, certificate.Bans{3: {PunishedRound: 2, LastRound: 5}}
	})
	newEvidence := func(networkID signing.Hash, round uint64) certificate.Evidence {
		first, second := certificate.Header{Participant: 3, Round: round}, certificate.Header{Participant: 3, Round: round, PayloadHash: signing.Hash{1}}
		return certificate.NewHeaderEvidence(first.Sign(networkID, c.Keys[3]), second.Sign(networkID, c.Keys[3]))
	}
	otherNetwork := testnetwork.New(4, 4, func(file *genesis.File) { file.Name = "other" })
	if err := c.nodes[0].AddEvidence(0, newEvidence(otherNetwork.Config.NetworkID, 9)); err == nil {
		t.Error("evidence from another network was taken")
	}
	punished, graph := newEvidence(c.Config.NetworkID, 2), c.nodes[0].graph
	if _, err := graph.AddTrusted(graph.Sign(dag.Draft{Creator: 1, Body: dag.Body{Evidence: []certificate.Evidence{punished}}}, c.Keys[1])); err == nil {
		t.Error("an event with evidence that was already punished is valid")
	}
	for _, node := range c.nodes {
		if err := node.AddEvidence(0, punished); err != nil {
			t.Fatal(err)
		}
	}
	c.publish(4)
	checkKinds(t, c.runToDecision(time.Second).Table, "aaaa")
}

func TestOwnEventsOmitAForkBombAndItsCarrier(t *testing.T) {
	c := newCluster(t, 7, 7, nil)
	c.nodes[6].DisableSigning()
	c.isLinked = func(from, _ int) bool { return from < 5 }
	// Node 0 admits 30 events of creator 5 as a first branch, and creator 6's header on top of them, before it learns of the fork.
	var tip *dag.Event
	for range 30 {
		tip = c.signAs(6, dag.Draft{Creator: 5, SelfParent: tip})
		c.deliver(6, 0, tip)
	}
	carrier := c.signAs(6, dag.Draft{
		Creator: 6, Parents: []*dag.Event{tip}, Body: dag.Body{Headers: []certificate.Header{c.newHeader(6, "")}},
	})
	c.deliver(6, 0, carrier, c.signAs(6, dag.Draft{Creator: 5, Deadline: true, Parents: []*dag.Event{}}))
	for _, node := range c.nodes[1:5] {
		if err := node.AddEvidence(c.Now(), *c.nodes[0].graph.GetForkProof(5)); err != nil {
			t.Fatal(err)
		}
	}
	c.publish(5)
	c.runToDecision(testPeriod, c.nodes[:5]...)
	node := c.nodes[0]
	if frontier := node.graph.GetFrontier(node.getOwnTip()); node.graph.Find(carrier.ID) == nil || frontier[5] != nil || frontier[6] != nil {
		t.Errorf("node 0 sees heights %d and %d of the forker and the carrier, expected none", frontier[5].GetHeight(), frontier[6].GetHeight())
	}
}

func TestCutOmitsABurstWhoseForkIsStillUnknown(t *testing.T) {
	c := newCluster(t, 7, 7, nil)
	c.nodes[6].DisableSigning()
	c.runUntil(time.Minute)
	var tip *dag.Event
	for range 100 {
		tip = c.signAs(6, dag.Draft{Creator: 5, SelfParent: tip})
		c.deliver(6, 0, tip)
	}
	c.deliver(6, 0, c.signAs(6, dag.Draft{Creator: 6, Parents: []*dag.Event{tip}, Witness: true}))
	node := c.nodes[0]
	node.schedule.markCut()
	node.Ready()
	if frontier := node.graph.GetFrontier(node.getOwnTip()); frontier[5].GetHeight() > undelayedEventCount || frontier[6] != nil {
		t.Errorf("the cut sees heights %d and %d of the forker and the carrier", frontier[5].GetHeight(), frontier[6].GetHeight())
	}
}
