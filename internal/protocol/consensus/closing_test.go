package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

func ignoreHeader(*testNode, certificate.Header) {}

func (c *cluster) checkPhase(expected Phase) {
	c.t.Helper()
	if actual := c.nodes[0].GetPhase(); actual != expected {
		c.t.Fatalf("phase is %s at %v, expected %s", actual, c.Now(), expected)
	}
}

func (c *cluster) getGraceEnd() time.Duration {
	return testPeriod - timing.New(c.Config).HeaderSpread() + timing.MaxGrace
}

func TestEarlyClosingKeepsTheWholeGracePeriod(t *testing.T) {
	c := newCluster(t, 5, 4, nil)
	c.judge = ignoreHeader
	c.publish(5)
	c.runUntil(time.Second)
	if end, isClosed := c.nodes[0].GetGraceEnd(); !isClosed || end != c.getGraceEnd() {
		t.Fatalf("GraceEnd() = %v, %v, expected %v", end, isClosed, c.getGraceEnd())
	}
	c.runUntil(c.getGraceEnd() - time.Second)
	for _, node := range c.nodes {
		node.accept(c.Now(), c.newHeader(4, ""), 1)
	}
	checkKinds(t, c.runToDecision(2*time.Second).Table, "rrrra")
}

func TestHeaderOneHeaderSpreadBeforeTheDeadlineIsTimely(t *testing.T) {
	c := newCluster(t, 9, 7, nil)
	c.publish(7)
	c.runUntil(testPeriod - timing.New(c.Config).HeaderSpread())
	c.submit(3, c.newHeader(7, ""))
	checkKinds(t, c.runToDecision(2*time.Second).Table, "aaaaaaaam")
}

// A faulty lab gives its header to every full node at once, within one HeaderSpread after their deadline.
func TestHeaderJustAfterTheDeadlineIsNeverTimely(t *testing.T) {
	for _, lateness := range []time.Duration{1, 300 * time.Millisecond, 600 * time.Millisecond} {
		c := newCluster(t, 9, 7, nil)
		c.publish(7)
		c.runUntil(testPeriod - testStep)
		c.RunUntil(testPeriod + lateness)
		for index := range c.nodes {
			c.submit(index, c.newHeader(7, ""))
		}
		if value := c.runToDecision(timing.FinalityBound).Table[7]; value.Kind == certificate.Accept {
			t.Errorf("a header that is made %v after the deadline is accepted", lateness)
		}
	}
}

// Nodes 5 and 6 lag, and take a header that was made after the closing. Everybody would approve it.
func TestHeaderAfterTheClosingIsNeverTimely(t *testing.T) {
	c := newCluster(t, 9, 7, nil)
	accept := c.judge
	c.judge = func(node *testNode, header certificate.Header) {
		if header.Participant != 0 {
			accept(node, header)
		}
	}
	c.publish(7)
	c.runUntil(time.Second)
	c.isLinked = func(_, to int) bool { return to < 5 }
	for _, node := range c.nodes[5:] {
		node.SetDeadline(2 * testPeriod)
	}
	c.runUntil(testPeriod + time.Second)
	c.checkPhase(PhaseGrace)
	c.submit(5, c.newHeader(7, ""))
	c.submit(6, c.newHeader(7, ""))
	c.isLinked = func(int, int) bool { return true }
	checkKinds(t, c.runToDecision(timing.FinalityBound).Table, "raaaaaamm")
	if count := c.nodes[0].CountApprovals(7); count > 0 {
		t.Errorf("the header has %d approvals, expected none", count)
	}
}

// Nodes 0 to 2 approve lab 6's update, and the others refuse it.
func TestCutWaitsUntilHalfOfTheAuditsRefuseAnUpdateOrItIsAbandoned(t *testing.T) {
	for _, reason := range []byte{ReasonUnavailable, ReasonMalformed + 1} {
		c := newCluster(t, 7, 7, nil)
		c.judge = func(node *testNode, header certificate.Header) {
			if header.Participant != 6 || node.self < 3 {
				node.accept(c.Now(), header, 1)
			} else if node.self < 6 {
				node.Refuse(c.Now(), header, []byte{reason})
			}
		}
		c.publish(7)
		c.runUntil(10 * time.Second)
		c.checkPhase(PhaseGrace)
		if c.nodes[6].Refuse(c.Now(), c.newHeader(6, ""), []byte{reason}); reason == ReasonUnavailable {
			c.runUntil(20 * time.Second)
			c.checkPhase(PhaseGrace)
			for _, node := range c.nodes {
				node.Abandon(c.Now(), 6)
			}
		}
		checkKinds(t, c.runToDecision(12*testStep).Table, "aaaaaar")
	}
}

func TestUpdateThatAllRefuseAsUnavailableCanStillBeAccepted(t *testing.T) {
	c := newCluster(t, 7, 7, nil)
	c.judge = func(node *testNode, header certificate.Header) {
		node.Refuse(c.Now(), header, []byte{ReasonUnavailable})
	}
	c.publish(7)
	c.runUntil(5 * time.Second)
	for _, node := range c.nodes {
		for lab := range 7 {
			node.accept(c.Now(), c.newHeader(lab, ""), node.layout.GetStripes())
		}
	}
	checkKinds(t, c.runToDecision(2*time.Second).Table, "aaaaaaa")
}

func TestFaultyNodesAndOneHonestOneCannotDisputeMostUpdates(t *testing.T) {
	c := newCluster(t, 7, 7, nil)
	c.judge = func(node *testNode, header certificate.Header) {
		if int(node.self) <= c.Config.FaultBound() {
			node.Refuse(c.Now(), header, nil)
		}
	}
	c.publish(7)
	c.runUntil(testPeriod)
	c.checkPhase(PhaseGrace)
}

func TestPowerLossBeforeTheDeadlineEventsDoesNotRestartThePeriod(t *testing.T) {
	c := newCluster(t, 5, 4, nil)
	c.publish(4)
	c.runUntil(testPeriod)
	for index, node := range c.nodes {
		c.restart(index, node.records[:node.syncedCount]).SetDeadline(2 * testPeriod)
	}
	checkKinds(t, c.runToDecision(time.Second).Table, "aaaam")
}

func TestNodesThatSignAfterTheirDeadlineMakeNoLateHeaderTimely(t *testing.T) {
	c := newCluster(t, 6, 4, nil)
	c.publish(4)
	c.runUntil(time.Second)
	c.nodes[3].SetDeadline(2 * testPeriod)
	for _, node := range c.nodes[:3] {
		node.DisableSigning()
	}
	c.runUntil(testPeriod + time.Second)
	c.submit(3, c.newHeader(4, ""))
	c.runUntil(c.Now() + time.Second)
	for _, node := range c.nodes[:3] {
		node.EnableSigning()
	}
	checkKinds(t, c.runToDecision(time.Second).Table, "aaaamm")
}

func TestAcceptNeedsApprovalsOfAMajority(t *testing.T) {
	c := newCluster(t, 6, 6, nil)
	c.judge = func(node *testNode, header certificate.Header) {
		if node.Endorse(c.Now(), header, 1); int(node.self) <= int(header.Participant) {
			node.Approve(c.Now(), header)
		}
	}
	c.publish(6)
	checkKinds(t, c.runToDecision(testPeriod+timing.FinalityBound).Table, "rrraaa")
}

// One node gets an endorsement in every step, and has fewer events than batches.
func TestEndorsementsSpreadWithinASecondUntilTheGracePeriodEnds(t *testing.T) {
	const labCount, stripeCount = 240, 4
	c := newCluster(t, labCount+1, 4, nil, func(file *genesis.File) { file.Settings.Stripes = stripeCount })
	c.judge = ignoreHeader
	c.publish(labCount)
	c.runUntil(testPeriod + time.Second)
	for count := 0; c.nodes[0].GetPhase() == PhaseGrace; count++ {
		c.nodes[0].Endorse(c.Now(), c.newHeader(count%labCount, ""), 1<<(count/labCount))
		if c.step(); c.nodes[1].CountEndorsedPieces(0, c.nodes[1].layout.GetStripes()) < count-int(time.Second/testStep) {
			t.Fatalf("at %v node 1 has %d of %d endorsements", c.Now(), c.nodes[1].CountEndorsedPieces(0, c.nodes[1].layout.GetStripes()), count)
		}
	}
	if c.Now() < c.getGraceEnd() {
		t.Errorf("the grace period ended at %v", c.Now())
	}
}

func TestFlushedVerdictsWaitOnlyForAnEarlierFlush(t *testing.T) {
	const labCount = 8
	c := newCluster(t, labCount+1, 4, nil)
	c.judge = ignoreHeader
	c.publish(labCount)
	c.runUntil(testPeriod + time.Second)
	node, now := c.nodes[0], c.Now()
	node.Endorse(now, c.newHeader(0, ""), 1)
	node.Ready()
	now += node.timing.VerdictBatch()
	node.Tick(now)
	node.Ready()
	for lab, expectedCount := range []int{2, 2} {
		node.Endorse(now, c.newHeader(lab+1, ""), 1)
		node.FlushVerdicts(now)
		if node.Ready(); node.CountEndorsedPieces(0, 1) != expectedCount {
			t.Errorf("flush %d after a timed batch leaves %d endorsements in own events, expected %d", lab+1, node.CountEndorsedPieces(0, 1), expectedCount)
		}
	}
}

func TestCutOfTheLargestRosterCarriesEverythingInSeveralEvents(t *testing.T) {
	c := newCluster(t, genesis.MaxMembers, 4, nil)
	c.isLinked = func(int, int) bool { return false }
	node := c.nodes[0]
	for participant := 4; participant < genesis.MaxMembers; participant++ {
		if err := node.AddEvidence(0, certificate.NewHeaderEvidence(c.newHeader(participant, "a"), c.newHeader(participant, "b"))); err != nil {
			t.Fatal(err)
		}
	}
	node.schedule.markCut()
	ready := node.Ready()
	for _, event := range ready.Events {
		if event.GetSize() > 1<<20 {
			t.Errorf("event %d has %d bytes, which no gossip message holds", event.Sequence, event.GetSize())
		}
	}
	isUnpunished := func(value certificate.Value) bool { return value.Kind != certificate.Equivocation }
	if ready.ExpectedTable == nil || slices.ContainsFunc((*ready.ExpectedTable)[4:], isUnpunished) {
		t.Error("the cut is absent or omits evidence")
	}
}

// Half of the nodes are cut off for a minute, at each step of the grace period. The verdicts follow 13 s after that.
func TestGracePeriodOutlastsTheLossOfTheQuorum(t *testing.T) {
	for _, outageStart := range []time.Duration{time.Second, 10 * time.Second, 19 * time.Second} {
		c := newCluster(t, 5, 4, nil)
		c.judge = ignoreHeader
		c.publish(4)
		c.runUntil(testPeriod + outageStart)
		c.isLinked = func(from, to int) bool { return from/2 == to/2 }
		c.runUntil(c.Now() + time.Minute)
		c.isLinked = func(int, int) bool { return true }
		healedAt := c.Now()
		c.runUntil(healedAt + 13*time.Second)
		for _, node := range c.nodes {
			for lab := range 3 {
				node.accept(c.Now(), c.newHeader(lab, ""), node.layout.GetStripes())
			}
		}
		checkKinds(t, c.runToDecision(healedAt+30*time.Second-c.Now()).Table, "aaarm")
	}
}

// Node 3 is faulty. It sends nothing after its deadline event, or else all of its markers at once.
func TestFaultyNodeNeitherShortensNorBlocksTheGracePeriod(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		c := newCluster(t, 5, 4, nil)
		c.judge = ignoreHeader
		c.publish(4)
		c.runUntil(testPeriod + time.Second)
		for faulty, count := c.nodes[3], 0; !isSilent && count < markerCount; count++ {
			faulty.emit(dag.Draft{Creator: 3, SelfParent: faulty.getOwnTip()})
		}
		c.isLinked = func(from, _ int) bool { return from < 3 || !isSilent }
		c.runUntil(c.getGraceEnd() - time.Second)
		c.checkPhase(PhaseGrace)
		checkKinds(t, c.runToDecision(2*time.Second, c.nodes[:3]...).Table, "rrrrm")
	}
}

// Nodes 0 to 2 approve both updates and nodes 3 and 4 refuse them. The audit of nodes 5 and 6 takes 20 s.
func TestCutWaitsForMostUpdatesAlthoughMostMembersOnlyVote(t *testing.T) {
	c := newCluster(t, 9, 7, nil, func(file *genesis.File) {
		for index := range 7 {
			file.Members[index].Weight = new(0)
		}
	})
	c.judge = func(node *testNode, header certificate.Header) {
		if node.self < 3 {
			node.accept(c.Now(), header, node.layout.GetStripes())
		} else if node.self < 5 {
			node.Refuse(c.Now(), header, nil)
		}
	}
	headers := []certificate.Header{c.newHeader(7, ""), c.newHeader(8, "")}
	for _, header := range headers {
		c.submit(0, header)
	}
	c.runUntil(20 * time.Second)
	for _, header := range headers {
		c.nodes[5].accept(c.Now(), header, c.nodes[5].layout.GetStripes())
	}
	checkKinds(t, c.runToDecision(2*time.Second).Table, "mmmmmmmaa")
}

func TestStatusNamesTheNodesThatHaveNotEndedAGraceStep(t *testing.T) {
	c := newCluster(t, 5, 4, nil)
	c.judge = ignoreHeader
	c.publish(4)
	c.runUntil(testPeriod + time.Second)
	c.isLinked = func(from, to int) bool { return from/2 == to/2 }
	c.runUntil(c.getGraceEnd())
	node := c.nodes[0]
	if count, awaited := node.GetStatus().MarkerCount, node.ListAwaitedNodes(); count != 2 || !slices.Equal(awaited, []genesis.Participant{2, 3}) {
		t.Errorf("%d markers and the awaited nodes %v, expected 2 markers and nodes 2 and 3", count, awaited)
	}
}

// The timer of a restarted node begins with a whole period, and samples then lower it.
func TestRestartAfterAnEarlyClosingKeepsTheGracePeriod(t *testing.T) {
	c := newCluster(t, 5, 4, nil)
	c.judge = ignoreHeader
	c.publish(5)
	c.runUntil(time.Second)
	node := c.restart(0, c.nodes[0].records)
	for _, correction := range []time.Duration{0, 10 * time.Second} {
		node.SetDeadline(testPeriod - correction)
		c.runUntil(c.Now() + time.Second)
		if end, isClosed := node.GetGraceEnd(); !isClosed || end != c.getGraceEnd()-correction {
			t.Errorf("GetGraceEnd() = %v, %v, expected %v", end, isClosed, c.getGraceEnd()-correction)
		}
	}
}

func TestObserverReportsTheGraceStepThatLacksAQuorum(t *testing.T) {
	for _, signerCount := range []int{2, 0} {
		c := newCluster(t, 5, 4, nil)
		c.judge = ignoreHeader
		c.publish(4)
		c.runUntil(testPeriod + time.Second)
		for _, node := range c.nodes[signerCount:4] {
			node.DisableSigning()
		}
		c.runUntil(c.getGraceEnd())
		status, awaited := c.nodes[3].GetStatus(), c.nodes[3].ListAwaitedNodes()
		expected := []genesis.Participant{0, 1, 2, 3}[signerCount:]
		if !status.IsAwaitingMarkers || status.MarkerCount != signerCount || !slices.Equal(awaited, expected) {
			t.Errorf("status %+v and the awaited nodes %v, expected %d markers and nodes %v", status, awaited, signerCount, expected)
		}
	}
}
