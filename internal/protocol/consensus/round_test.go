package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

func TestUncontestedRoundTakesSixEventsPerCreator(t *testing.T) {
	c := newCluster(t, 10, 7, nil)
	c.publish(10)
	decision := c.runToDecision(time.Second)
	checkKinds(t, decision.Table, "aaaaaaaaaa")
	if expected := c.newHeader(8, "").PayloadHash; decision.Table[8].PayloadHash != expected {
		t.Errorf("payload hash is %s, expected %s", decision.Table[8].PayloadHash, expected)
	}
	if count := len(c.nodes[0].graph.GetEvents()); count != 6*7 {
		t.Errorf("the DAG has %d events, expected %d", count, 6*7)
	}
}

func TestEveryOutcome(t *testing.T) {
	c := newCluster(t, 9, 4, func(options *Options) {
		options.Round, options.Bans = 3, certificate.Bans{8: {PunishedRound: 1, LastRound: 5}}
	})
	c.judge = func(node *testNode, header certificate.Header) {
		if header.Participant == 4 {
			node.Refuse(c.Now(), header, []byte("norm"))
		} else {
			node.accept(c.Now(), header, 1)
		}
	}
	c.publish(6)
	c.submit(3, c.newHeader(5, "second"))
	if err := c.nodes[0].AddHeader(0, c.newHeader(8, "")); err == nil {
		t.Error("a banned lab's header was taken")
	}
	old := certificate.Header{Participant: 7, Round: 2}
	other := certificate.Header{Participant: 7, Round: 2, PayloadHash: signing.Hash{1}}
	if err := c.nodes[2].AddEvidence(0, certificate.NewHeaderEvidence(old.Sign(c.Config.NetworkID, c.Keys[7]), other.Sign(c.Config.NetworkID, c.Keys[7]))); err != nil {
		t.Fatal(err)
	}
	checkKinds(t, c.runToDecision(testPeriod+time.Second).Table, "aaaaremeb")
	if c.Now() < testPeriod {
		t.Errorf("the round ended at %v, before the deadline of the missing lab", c.Now())
	}
	var explanations []Explanation
	for _, explanation := range c.nodes[1].ExplainAll() {
		explanation.Endorsers = append([]Endorser(nil), explanation.Endorsers...)
		explanations = append(explanations, explanation)
	}
	if refusers := explanations[4].Refusers; len(refusers) != 4 || string(refusers[2].Reason) != "norm" || len(c.nodes[1].Explain(4).Refusers) != 4 {
		t.Errorf("refusers of lab 4 are %v, expected 4 with reason norm", refusers)
	}
	if len(explanations[0].Endorsers) != 4 || explanations[5].Evidence == nil || !explanations[8].IsBanned {
		t.Errorf("unexpected explanations %+v", explanations)
	}
}

func TestEveryStripeNeedsItsOwnEndorsements(t *testing.T) {
	c := newCluster(t, 7, 7, nil, func(file *genesis.File) { file.Settings.Stripes = 4 })
	layout := c.nodes[0].layout
	c.judge = func(node *testNode, header certificate.Header) {
		stripes := layout.GetActiveStripes(node.self, layout.GetMinDepth())
		if header.Participant == 6 {
			// Every node endorses lab 6, but only f of them its stripe 2.
			if stripes = layout.GetStripes(); layout.GetRank(2, node.self) >= c.Config.FaultBound() {
				stripes &^= 1 << 2
			}
		}
		node.accept(c.Now(), header, stripes)
	}
	c.publish(7)
	c.runUntil(time.Second)
	if shortfall := c.nodes[0].GetShortfall(c.newHeader(6, "")); shortfall != availability.StripeSet(1<<2) || !c.nodes[0].GetResolved().Has(5) {
		t.Errorf("shortfall is %b, expected stripe 2 only, and lab 5 resolved", shortfall)
	}
	checkKinds(t, c.runToDecision(testPeriod+timing.MaxGrace+time.Second).Table, "aaaaaar")
}

func TestFlushOrTheEndOfTheGracePeriodSendsAnIncompleteBatchOfVerdicts(t *testing.T) {
	c := newCluster(t, 4, 4, nil)
	c.judge = func(*testNode, certificate.Header) {}
	c.publish(4)
	c.runUntil(time.Second)
	for _, node := range c.nodes[:2] {
		if graceEnd, _ := node.GetGraceEnd(); node.self == 1 {
			c.runUntil(graceEnd - node.timing.Feedback() - 2*testStep)
		}
		node.Endorse(c.Now(), c.newHeader(1, ""), node.layout.GetStripes())
		if c.step(); node.getOwnTip().GetEndorsed(0).Has(1) {
			t.Fatal("the batch is sent before its time")
		}
		if node.self == 0 {
			node.FlushVerdicts(c.Now())
		}
		if c.runUntil(c.Now() + 2*testStep); !node.getOwnTip().GetEndorsed(0).Has(1) {
			t.Errorf("node %d has not sent its batch", node.self)
		}
	}
}

func TestOverloadDelaysABatchOfVerdictsButNoFlush(t *testing.T) {
	c := newCluster(t, 4, 4, nil)
	c.judge = func(*testNode, certificate.Header) {}
	c.publish(4)
	c.runUntil(time.Second)
	node := c.nodes[0]
	node.Load.FallbackLag = 25 * time.Millisecond
	for lab, isFlushed := range []bool{true, true, false} {
		node.Endorse(c.Now(), c.newHeader(lab, ""), node.layout.GetStripes())
		if isFlushed {
			node.FlushVerdicts(c.Now())
		}
		if c.runUntil(c.Now() + node.timing.VerdictBatch() + 2*testStep); node.getOwnTip().GetEndorsed(0).Has(lattice.Slot(lab)) != isFlushed {
			t.Errorf("the endorsement of lab %d is sent: %t, expected %t", lab, !isFlushed, isFlushed)
		}
	}
}

func TestEndOfTheRunLosesToAnyOtherChange(t *testing.T) {
	c := newCluster(t, 4, 4, nil)
	other := certificate.Change{ConfigDigest: c.Config.Digest, Amendment: "settings.ban_rounds = 7"}
	end := other
	for index := 0; end.Digest(c.Config.NetworkID).String() >= other.Digest(c.Config.NetworkID).String(); index++ {
		end.Amendment = "settings.state = 'ended'" + strings.Repeat("\n", index)
	}
	for index, change := range []certificate.Change{end, other} {
		change.Approvals = c.Certify(change.Message(c.Config.NetworkID))
		if err := c.nodes[index].AddChange(0, change); err != nil {
			t.Fatal(err)
		}
	}
	c.runUntil(2 * time.Second)
	c.publish(4)
	if decision := c.runToDecision(time.Second); decision.Amendment != other.Amendment {
		t.Errorf("amendment is %q, expected %q", decision.Amendment, other.Amendment)
	}
}

func TestSmallestChangeIsDecided(t *testing.T) {
	c := newCluster(t, 4, 4, nil)
	var expected certificate.Change
	for index, amendment := range []string{"[settings]\nban_rounds = 7\n", "[settings]\nban_rounds = 8\n", "[settings]\nban_rounds = 9\n"} {
		change := certificate.Change{ConfigDigest: c.Config.Digest, Amendment: amendment}
		if err := c.nodes[index].AddChange(0, change); err == nil {
			t.Fatal("a change without approvals was taken")
		}
		change.Approvals = c.Certify(change.Message(c.Config.NetworkID))
		if err := c.nodes[index].AddChange(0, change); err != nil {
			t.Fatal(err)
		}
		if index == 0 || change.Digest(c.Config.NetworkID).String() < expected.Digest(c.Config.NetworkID).String() {
			expected = change
		}
	}
	c.runUntil(2 * time.Second)
	c.publish(4)
	if decision := c.runToDecision(time.Second); decision.Amendment != expected.Amendment || decision.Statement.NextConfigDigest == c.Config.Digest {
		t.Errorf("amendment is %q, expected %q", decision.Amendment, expected.Amendment)
	}
}

func TestPausedNetworkWaitsForTheDeadline(t *testing.T) {
	c := newCluster(t, 4, 4, nil, func(file *genesis.File) { file.Settings.State = genesis.Paused })
	if err := c.nodes[0].AddHeader(0, c.newHeader(0, "")); err == nil {
		t.Error("a paused network took a header")
	}
	if checkKinds(t, c.runToDecision(testPeriod+time.Second).Table, "mmmm"); c.Now() < testPeriod {
		t.Errorf("the round ended at %v, before its deadline", c.Now())
	}
}

func TestDAGStopsGrowingWithoutQuorum(t *testing.T) {
	c := newCluster(t, 6, 6, nil)
	c.isLinked = func(from, to int) bool { return from/3 == to/3 }
	c.publish(6)
	c.runUntil(2 * testPeriod)
	count := len(c.nodes[0].graph.GetEvents())
	c.runUntil(10 * testPeriod)
	if status := c.nodes[0].GetStatus(); status.EventCount != count || !status.LacksQuorum {
		t.Fatalf("status is %+v, expected %d events and no quorum", status, count)
	}
	if at, isSet := c.nodes[0].GetNextTick(); isSet {
		t.Errorf("a stalled round has a tick at %v", at)
	}
	c.isLinked = func(int, int) bool { return true }
	checkKinds(t, c.runToDecision(2*time.Second).Table, "aaaaaa")
}

// The first deadline event of the small side completes the large side's quorum, but makes no header timely yet.
func TestHealedMinorityKeepsItsUpdates(t *testing.T) {
	c := newCluster(t, 6, 6, nil)
	c.isLinked = func(from, to int) bool { return from/4 == to/4 }
	c.publish(6)
	c.runUntil(testPeriod + time.Second)
	for _, node := range c.nodes[:4] {
		for _, event := range c.nodes[4].graph.GetEvents() {
			if event.Creator == 4 || event.GetDeadlineEvent() == nil {
				node.AddEvents(c.Now(), 4, [][]byte{c.nodes[4].graph.GetEnvelope(event)})
			}
		}
	}
	c.runUntil(c.Now() + time.Second)
	if phase := c.nodes[0].GetStatus().Phase; phase != PhaseGrace {
		t.Fatalf("phase is %s, expected %s", phase, PhaseGrace)
	}
	c.isLinked = func(int, int) bool { return true }
	checkKinds(t, c.runToDecision(2*time.Second).Table, "aaaaaa")
}

func TestLateHeaderIsNotEndorsed(t *testing.T) {
	c := newCluster(t, 5, 4, nil)
	c.publish(4)
	c.runUntil(testPeriod - testStep)
	c.RunUntil(testPeriod + timing.New(c.Config).HeaderSpread())
	for node := range c.nodes {
		c.submit(node, c.newHeader(4, ""))
	}
	checkKinds(t, c.runToDecision(time.Second).Table, "aaaam")
}

func TestRestoreFromEveryPrefix(t *testing.T) {
	c := newCluster(t, 6, 4, nil)
	c.publish(6)
	c.submit(0, c.newHeader(5, "second"))
	decision := c.runToDecision(5 * time.Second)
	original := c.nodes[1]
	for length := range len(original.records) + 1 {
		restored := New(original.options)
		if err := restored.Restore(original.records[:length]); err != nil {
			t.Fatal(err)
		}
		ready := restored.Ready()
		for index, event := range ready.Events {
			if event.ID != original.graph.GetEvents()[index].ID {
				t.Fatalf("prefix %d: event %d differs", length, index)
			}
		}
		if length == len(original.records) && (ready.Decision == nil || ready.Decision.Statement != decision.Statement || len(ready.Headers) != 6 || len(ready.Evidence) != 1 || len(ready.Records) > 0) {
			t.Fatalf("the complete WAL restores %+v", ready)
		}
	}
}

// The archive makes a decision durable. Only the deadline that it implies needs the WAL.
func TestDecisionAfterTheDeadlineNeedsNoFsyncOfTheWAL(t *testing.T) {
	c := newCluster(t, 4, 4, nil)
	c.publish(4)
	decision := c.runToDecision(time.Second)
	round := New(c.nodes[0].options)
	if err := round.Restore([][]byte{{recordDeadline}}); err != nil {
		t.Fatal(err)
	}
	round.Ready()
	if err := round.AdoptDecision(decision); err != nil {
		t.Fatal(err)
	}
	if ready := round.Ready(); ready.Decision == nil || ready.MustSync {
		t.Errorf("Ready is %+v, expected a Decision without MustSync", ready)
	}
}

func TestAdoptDecision(t *testing.T) {
	c := newCluster(t, 4, 4, nil)
	c.publish(4)
	decision := c.runToDecision(time.Second)
	round := New(c.nodes[0].options)
	short := decision
	short.Certificate.Signatures = short.Certificate.Signatures[1:]
	if err := round.AdoptDecision(short); err == nil || !strings.Contains(err.Error(), "quorum") {
		t.Fatalf("error is %v, expected a missing quorum", err)
	}
	if err := round.AdoptDecision(decision); err != nil {
		t.Fatal(err)
	}
	if ready := round.Ready(); ready.Decision == nil || !ready.MustSync {
		t.Errorf("Ready is %+v, expected a Decision to sync", ready)
	}
}

// A frozen node's witnesses arrive after the decision, and must not reopen it.
func TestOldWitnessesDoNotReopenTheRound(t *testing.T) {
	c := newCluster(t, 4, 4, nil)
	c.isLinked = func(from, to int) bool { return from != 3 }
	c.publish(4)
	before := c.runToDecision(testPeriod+time.Second, c.nodes[:3]...)
	c.isLinked = func(int, int) bool { return true }
	c.runUntil(c.Now() + time.Second)
	if checkKinds(t, before.Table, "aaam"); c.nodes[0].GetDecision().Statement != before.Statement || c.nodes[0].Ready().Decision != nil {
		t.Error("the decision changed or was reported again")
	}
}

func FuzzRestore(f *testing.F) {
	c := newCluster(f, 5, 4, nil)
	c.publish(5)
	c.submit(0, c.newHeader(4, "second"))
	c.runToDecision(5 * time.Second)
	records := c.nodes[0].records
	for index, record := range records {
		f.Add(uint8(index), record)
	}
	f.Fuzz(func(t *testing.T, index uint8, record []byte) {
		round := New(c.nodes[0].options)
		if round.Restore(append(slices.Clone(records[:int(index)%len(records)]), record)) == nil && len(round.Ready().Events) != len(round.graph.GetEvents()) {
			t.Fatal("Ready omits restored events")
		}
	})
}
