package catchup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

var missing = certificate.Value{}

func TestRestartedNodeIsCurrentOnlyWithAQuorum(t *testing.T) {
	c := newCluster(t, 40)
	c.certifyRound(c.nodes, missing)
	n := c.nodes[0]
	c.splitAt(c.Config.Quorum() - 1)
	c.certifyRound(c.nodes[c.Config.Quorum()-1:], missing)
	c.runFor(10 * time.Second)
	c.requireState(n, StateConfirming)
	c.heal()
	for ; !n.IsCurrent(2) && c.Now() < time.Minute; c.runFor(50 * time.Millisecond) {
	}
	if n.IsCurrent(n.head.CertifiedRound-1) || !n.IsCurrent(n.head.CertifiedRound) {
		t.Errorf("the node is in state %d in round %d", n.GetState(), n.round.number)
	}
}

func TestNodeWithoutNeighborsCatchesUpBeforeItIsCurrent(t *testing.T) {
	c := newCluster(t, 4)
	n := c.nodes[0]
	for range maxBatchRounds + 10 {
		c.certifyRound(c.nodes[1:], missing)
	}
	for ; n.GetState() != StateCurrent && c.Now() < 2*time.Second; c.runFor(50 * time.Millisecond) {
	}
	if c.requireState(n, StateCurrent); n.head.CertifiedRound != maxBatchRounds+10 {
		t.Errorf("the node is current after round %d", n.head.CertifiedRound)
	}
}

func TestFoundersInAMinorityAreNotCurrent(t *testing.T) {
	c := newCluster(t, 40)
	n, liar := c.nodes[0], c.nodes[1]
	c.connectNodes(n, liar)
	c.splitAt(maxSampleSize + 1)
	liar.SetDeadline(0, time.Minute, roundclock.Observed)
	c.runFor(10 * time.Second)
	c.requireState(n, StateAwaitingQuorum)
	for _, other := range c.nodes {
		other.SetDeadline(c.Now(), time.Minute, roundclock.Observed)
	}
	c.runFor(5 * time.Second)
	c.requireState(n, StateCurrent)
}

func TestRunningNodeCeasesToBeCurrent(t *testing.T) {
	for name, interrupt := range map[string]func(c *cluster, n *testNode){
		"suspended": func(c *cluster, n *testNode) { n.Tick(n.GetExpiryTime() + 1) },
		"no neighbour": func(c *cluster, n *testNode) {
			n.RemovePeer(c.Now(), 1)
			c.runFor(timing.Defaults.FallbackTimeout + time.Second)
		},
		"overdue": func(c *cluster, n *testNode) { c.runFor(n.getSchedule().CertificateTimeout()) },
		"missed round": func(c *cluster, n *testNode) {
			c.certifyRound(c.nodes[1:], missing)
			c.certifyRound(c.nodes[1:], missing)
			n.SetHead(c.Now(), c.nodes[1].head)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			c.connectNodes(c.nodes[0], c.nodes[1])
			c.runFor(time.Second)
			c.splitAt(1)
			c.runFor(10 * time.Second)
			c.requireState(c.nodes[0], StateCurrent)
			interrupt(c, c.nodes[0])
			c.requireState(c.nodes[0], StateConfirming)
		})
	}
}

func TestSampleOfAStalledMinorityConfirmsNothing(t *testing.T) {
	c := newCluster(t, 40)
	n := c.nodes[0]
	c.certifyRound(c.nodes, missing)
	for index, other := range c.nodes[1:40] {
		c.connectNodes(c.nodes[index], other)
	}
	c.runFor(time.Second)
	c.splitAt(maxSampleSize + 1)
	n.Confirm(c.Now())
	c.runFor(n.getSchedule().CertificateTimeout() + 20*time.Second)
	if c.requireState(n, StateOverdue); n.GetConfirmationTime().IsSet() {
		t.Fatal("a minority has confirmed the history")
	}
	c.heal()
	n.Confirm(c.Now())
	if c.runFor(time.Second); !n.GetConfirmationTime().IsSet() {
		t.Fatal("the quorum has not confirmed the history")
	}
	c.requireState(n, StateCurrent)
}

func TestSilentAnnouncerIsReplaced(t *testing.T) {
	c := newCluster(t, 4)
	n := c.nodes[0]
	c.connectNodes(n, c.nodes[1])
	c.connectNodes(n, c.nodes[2])
	c.runFor(time.Second)
	n.Receive(c.Now(), &Input{Peer: 1, progress: &nodepb.Progress{CertifiedRound: 1 << 60}})
	c.runFor(100 * time.Millisecond)
	c.certifyRound(c.nodes[2:3], missing)
	if c.runFor(2 * time.Second); n.head.CertifiedRound != 1 {
		t.Fatal("the node still waits for the first announcer")
	}
	c.requireState(n, StateCurrent)
}

func TestConflictNeedsAValidCertificate(t *testing.T) {
	for _, forkLength := range []int{1, 3} {
		c := newCluster(t, 4)
		n := c.nodes[0]
		c.certifyRound(c.nodes[:1], certificate.Value{Kind: certificate.Rejected})
		c.certifyRound(c.nodes[:1], missing)
		for range forkLength {
			c.certifyRound(c.nodes[1:], missing)
		}
		forged := c.nodes[1].store.decisions[0]
		forged.Certificate.Signatures = forged.Certificate.Signatures[1:]
		message := &nodepb.Message{Certificates: []*nodepb.RoundCertificates{{Decision: forged.Append(nil)}}}
		if _, err := (Server{n.store}).ReadMessage(1, nodepb.Encode(message)); err == nil {
			t.Error("a decision without a quorum is accepted")
		}
		if c.runFor(3 * time.Second); n.GetConflict() == nil || n.freshness.hasBeenCurrent || n.head.GetDecidedRound() != 2 {
			t.Errorf("fork of %d rounds: the conflict is %v in state %d", forkLength, n.GetConflict(), n.GetState())
		}
	}
}

func TestHeadersOfTwoSidesMeet(t *testing.T) {
	accept := certificate.Value{Kind: certificate.Accept, PayloadHash: signing.Hash{2}}
	for name, test := range map[string]struct {
		value       certificate.Value
		isRestarted bool
	}{"accepted": {accept, false}, "late": {missing, false}, "majority restarts": {accept, true}} {
		c := newCluster(t, 7)
		c.splitAt(2)
		for _, n := range c.nodes[:7] {
			n.AddRoundHeaders(0, []certificate.Header{c.signHeader(1, byte(1+n.side))})
		}
		c.certifyRound(c.nodes[2:], test.value)
		c.runFor(time.Second)
		for _, n := range c.nodes[2:] {
			if test.isRestarted {
				c.restartNode(n)
			} else {
				clear(n.store.headers)
			}
		}
		c.heal()
		c.runFor(10 * time.Second)
		if c.countNodes(func(n *testNode) bool { return len(n.dagEvidence) == 1 && len(n.store.evidence) == 1 }) <= c.Config.FaultBound() {
			t.Errorf("%s: at most f nodes have the evidence", name)
		}
	}
}

func TestEvidenceIsSubmittedUntilPunishedAndThenFetched(t *testing.T) {
	c := newCluster(t, 4)
	n := c.nodes[0]
	for round := uint64(1); round <= 3; round++ {
		n.AddEvidence(c.Now(), []certificate.Evidence{certificate.NewHeaderEvidence(c.signHeader(round, 1), c.signHeader(round, 2))})
		c.certifyRound(c.nodes, missing)
	}
	c.certifyRound(c.nodes, certificate.Value{Kind: certificate.Equivocation})
	if c.runFor(time.Minute); len(n.dagEvidence) != 4 {
		t.Errorf("the evidence was submitted %d times, expected once in each of 4 rounds", len(n.dagEvidence))
	}
	if count := c.countNodes(func(n *testNode) bool { return len(n.store.evidence) == 1 }); count != len(c.nodes) {
		t.Errorf("%d nodes have archived exactly one proof", count)
	}
}

func TestHeaderPassesSilentUplinksAndWaitsForItsRound(t *testing.T) {
	c := newCluster(t, 10)
	light := c.nodes[10]
	for _, uplink := range c.nodes[:3] {
		c.connectNodes(light, uplink)
	}
	c.splitAt(3)
	c.certifyRound(c.nodes[10:], missing)
	light.DeliverHeader(c.Now(), c.signHeader(2, 1), 0)
	c.runFor(200 * time.Millisecond)
	light.side = 2
	c.certifyRound(c.nodes[:10], missing)
	c.runFor(time.Second)
	if count := c.countNodes(func(n *testNode) bool { return len(n.dagHeaders) == 1 }); count <= c.Config.FaultBound() {
		t.Errorf("%d DAGs have the header", count)
	}
}

func TestUplinksVisitEveryFullNodeWithoutProgress(t *testing.T) {
	c := newCluster(t, 10)
	light, visited := c.nodes[10], map[genesis.Participant]bool{}
	for _, n := range c.nodes[:10] {
		c.connectNodes(light, n)
	}
	for c.Now() < 10*light.getSchedule().UplinkRotation() {
		c.runFor(time.Second)
		if initial := ListInitialUplinks(light.role); !slices.Equal(light.uplinks[:2], initial[:2]) {
			t.Fatalf("the uplinks are %v, expected the first two of %v to stay", light.uplinks, initial)
		}
		for _, id := range light.uplinks {
			visited[id] = true
		}
	}
	if len(visited) != 10 {
		t.Errorf("%d of 10 full nodes were uplinks", len(visited))
	}
}

func TestUplinkThatWithholdsCertificatesIsReplaced(t *testing.T) {
	c := newCluster(t, 10)
	light := c.nodes[10]
	for _, n := range c.nodes[:10] {
		c.connectNodes(light, n)
	}
	c.runFor(time.Second)
	c.splitAt(1)
	c.certifyRound(c.nodes[1:10], missing)
	if c.runFor(timing.Defaults.IdleTimeout + time.Second); slices.Contains(light.uplinks, 0) || !slices.Contains(light.uplinks, 3) {
		t.Errorf("the uplinks are %v", light.uplinks)
	}
}

func TestHeaderOfAReplacedKeyIsNoEvidence(t *testing.T) {
	c := newCluster(t, 4)
	n, newKey := c.nodes[0], testnetwork.NewKey(99)
	submitHeader := func(payload byte) {
		n.ServeCall(c.Now(), c.requireInput(Server{n.store}.ReadRequest(4, encodeHeaderSubmission(c.signHeader(2, payload)))))
		c.runFor(time.Second)
	}
	submitHeader(1)
	amendment := fmt.Sprintf("[[replace_key]]\nparticipant = 4\npublic_key = %q\n", newKey.Public())
	n.side, c.Keys[4] = 1, newKey
	n.store.decisions = append(n.store.decisions, n.store.context.NewDecision(make(certificate.Table, 5), amendment, signing.Hash{}))
	_ = n.store.AddModel(certificate.Model{Statement: certificate.ModelStatement{Round: 1}})
	c.followStore(n)
	if submitHeader(2); len(n.store.evidence) > 0 {
		t.Fatal("the headers of the old and the new key are archived as evidence")
	}
	if submitHeader(3); len(n.store.evidence) != 1 || n.store.evidence[0].Verify(n.head.Config) != nil {
		t.Fatalf("two headers of the new key give evidence %+v", n.store.evidence)
	}
}

func TestConfirmationWaitsForAModelThatMayBeCertified(t *testing.T) {
	for _, signer := range []int{0, 1} {
		c := newCluster(t, 4)
		c.splitAt(3)
		n := c.nodes[0]
		c.nodes[signer].MarkModelSigned()
		n.Confirm(c.Now())
		if c.runFor(time.Second); n.GetConfirmationTime().IsSet() {
			t.Errorf("round 0 is confirmed as the last, although node %d has signed model 1", signer)
		}
		c.certifyRound(c.nodes, missing)
		if c.runFor(time.Second); !n.GetConfirmationTime().IsSet() {
			t.Error("round 1 is not confirmed")
		}
	}
}

func TestRepliesToAClientsConfirmationDoNotOutlastASuspension(t *testing.T) {
	c := newCluster(t, 4)
	c.runFor(time.Second)
	n := c.nodes[0]
	n.Confirm(c.Now())
	replies := map[machine.CallID]*Input{}
	calls := n.Ready().Calls
	for _, call := range calls {
		peer := c.nodes[call.Peer]
		reply := peer.ServeCall(c.Now(), c.requireInput(Server{peer.store}.ReadRequest(n.id, call.Request)))
		replies[call.ID] = c.requireInput(Server{n.store}.ReadReply(peer.id, nodepb.Encode(reply)))
	}
	for _, call := range calls {
		n.HandleReply(c.Now()+time.Minute, call.ID, call.Peer, replies[call.ID])
	}
	if len(calls) < c.Config.Quorum()-1 || n.IsCurrent(0) {
		t.Errorf("IsCurrent is %t after %d replies from before the suspension", n.IsCurrent(0), len(calls))
	}
}
