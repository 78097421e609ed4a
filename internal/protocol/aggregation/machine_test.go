package aggregation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// getCorrectHash returns the model of round 1 in a cluster without faults.
func getCorrectHash(t *testing.T, labCount, fullNodeCount, stripeCount int) signing.Hash {
	c := newCluster(t, labCount, fullNodeCount, stripeCount)
	c.runRound()
	c.requireFinalized(1)
	return c.certified[1].ModelHash
}

// encodeFalseAnnouncement announces every part of an aggregate that nobody has.
func encodeFalseAnnouncement(round uint64, partCount int, variant byte) []byte {
	a := announcement{round: round}
	for index := range partCount {
		a.set(index, signing.Hash{variant, byte(index)})
	}
	return a.encode(a.indexes)
}

func encodeFalseAttestation(stripeCount int, variant byte) []byte {
	return slices.Concat([]byte{attestationVersion}, make([]byte, 32), encodeFalseAnnouncement(1, stripeCount, variant)[8:])
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || (err != nil && !strings.Contains(err.Error(), expected)) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
}

func TestModelIsCertifiedTogetherWithTheDecision(t *testing.T) {
	for _, stripeCount := range []int{1, 8} {
		c := newCluster(t, 15, 13, stripeCount)
		c.runRound()
		c.requireFinalized(1)
		for _, n := range c.nodes {
			limit := 3*gossipDelay + jobDelay
			if !n.isFull {
				limit += messageDelay + jobDelay
			}
			hasExtraWork := len(n.fetches) > stripeCount*partChunks || n.countNotes(gossip.NoteAttestation) > min(stripeCount-1, 1)
			if n.finalizedAt > limit || hasExtraWork {
				t.Errorf("%d stripes: node %d finalized at %v (limit %v), with %d fetches and notes %v",
					stripeCount, n.id, n.finalizedAt, limit, len(n.fetches), n.notes)
			}
			if _, hasTimer := n.GetNextTick(); hasTimer || len(n.memory) > stripeCount {
				t.Errorf("node %d has a timer (%t) or too many blobs (%d) after the round", n.id, hasTimer, len(n.memory))
			}
		}
	}
}

func TestResultsAreDownloadedWhileTheirAttestationsSpread(t *testing.T) {
	c := newCluster(t, 13, 13, 8)
	c.cutRound(c.newTable(13), 0)
	c.decideRound(0, c.newTable(13), "")
	c.RunFor(time.Minute)
	if last, limit := c.requireFinalized(1), 2*gossipDelay+2*jobDelay; last > limit {
		t.Errorf("the last node finalized at %v, expected at most %v", last, limit)
	}
}

func TestNothingIsAppliedOrSignedBeforeTheDecision(t *testing.T) {
	c := newCluster(t, 9, 7, 4)
	c.cutRound(c.newTable(8), 0)
	c.RunFor(time.Minute)
	for _, n := range c.nodes {
		if n.stepCount > 0 || n.countNotes(gossip.NoteModel) > 0 || len(n.memory) != 4 {
			t.Fatalf("node %d has %d steps, notes %v and %d parts, expected only the 4 parts", n.id, n.stepCount, n.notes, len(n.memory))
		}
	}
	c.decideRound(0, c.newTable(9), "")
	c.RunFor(time.Minute)
	c.requireStall(1)
	for creator, n := range c.listFullNodes() {
		if !n.demand.IsDecided || n.demand.Stripes != c.layout.GetStripes() {
			t.Fatalf("node %d has demand %+v, expected every stripe of the decided table", n.id, n.demand)
		}
		n.input(0, func() { n.SetCompleteStripes(c.Now(), 1, c.layout.GetPrimaryStripes(genesis.Creator(creator))) })
	}
	c.RunFor(time.Minute)
	c.requireFinalized(1)
	if c.certified[1].ModelHash != getCorrectHash(t, 9, 7, 4) {
		t.Error("the certified model is not that of the decided table")
	}
}

func TestWrongAttestersLeaveTheirStripeInDemand(t *testing.T) {
	c := newCluster(t, 13, 13, 4)
	order, faultBound := c.layout.GetOrder(0), c.config.FaultBound()
	for _, creator := range order[:faultBound] {
		c.nodes[creator].resultSalt = 1
	}
	c.runRound()
	c.requireStall(1)
	if demand := c.nodes[order[faultBound+1]].demand; !demand.Stripes.Contains(0) || demand.Stripes.Contains(2) {
		t.Fatalf("the next holder has demand %+v, expected stripe 0 and not the attested stripe 2", demand)
	}
	if failedAttesters := c.nodes[order[faultBound]].demand.Attestations.FindFailedAttesters(); failedAttesters.Count() != faultBound || !failedAttesters.Has(order[0]) {
		t.Fatalf("the failed attesters of stripe 0 are %b, expected its first %d holders", failedAttesters, faultBound)
	}
	for creator, n := range c.nodes {
		n.input(0, func() {
			n.SetCompleteStripes(c.Now(), 1, c.layout.GetActiveStripes(genesis.Creator(creator), 2*faultBound+1))
		})
	}
	c.RunFor(time.Minute)
	c.requireFinalized(1)
	if c.certified[1].ModelHash != getCorrectHash(t, 13, 13, 4) {
		t.Error("a wrong model is certified")
	}
}

func TestAttestedResultOverridesAWrongOwnOne(t *testing.T) {
	c := newCluster(t, 7, 7, 7)
	wrong := c.nodes[3]
	wrong.resultSalt = 1
	c.cutRound(c.newTable(7), 0)
	for _, n := range c.nodes {
		n.input(0, func() { n.SetCompleteStripes(c.Now(), 1, c.layout.GetStripes()) })
	}
	c.decideRound(3*gossipDelay, c.newTable(7), "")
	c.RunFor(time.Minute)
	c.requireFinalized(1)
	if c.signers[c.certified[1]] != 7 {
		t.Errorf("%d of 7 nodes signed the certified model", c.signers[c.certified[1]])
	}
}

func TestPrimaryStripesAreComputedFirst(t *testing.T) {
	c := newCluster(t, 7, 7, 7)
	n := c.nodes[0]
	n.OpenRound(0, c.config, 1, c.layout)
	n.ExpectTable(0, 1, c.newTable(7))
	n.SetCompleteStripes(0, 1, c.layout.GetStripes())
	var ranks []int
	for _, stripe := range n.Ready().Computation.Indexes {
		ranks = append(ranks, c.layout.GetRank(stripe, 0))
	}
	if !slices.Equal(ranks, []int{0, 1, 2}) {
		t.Errorf("the node has ranks %v in the stripes of its first job, expected [0 1 2]", ranks)
	}
}

func TestTallyKeepsOneClaimPerCreatorAndStripe(t *testing.T) {
	claims := newTally(newCluster(t, 4, 4, 4).layout)
	for variant := range byte(gossip.MaxAttestationCount) {
		claims.add(2, encodeFalseAttestation(4, variant))
	}
	if count := len(claims.stripes[3].byKey); count != 1 {
		t.Errorf("one creator has %d claims", count)
	}
}

func TestModelCertificateWaitsForTheDecisionCertificate(t *testing.T) {
	c := newCluster(t, 4, 4, 1)
	decision := certificate.NewFirstRoundContext(c.config).NewDecision(c.newTable(4), "", signing.Hash{})
	c.cutRound(decision.Table, 0)
	for _, n := range c.nodes {
		n.input(0, func() { n.Decide(c.Now(), decision) })
	}
	c.RunFor(time.Minute)
	c.requireStall(1)
	c.nodes[0].input(0, func() { c.nodes[0].SetHead(c.Now(), 0, &decision) })
	c.RunFor(messageDelay)
	c.requireFinalized(1)
}

func TestFailedComputationIsRepeated(t *testing.T) {
	c := newCluster(t, 4, 4, 1)
	for _, n := range c.nodes[:2] {
		n.unreadable = 1
	}
	c.runRound()
	c.requireStall(1)
	c.nodes[0].unreadable = 0
	c.RunFor(timing.Defaults.ScanInterval + 3*gossipDelay)
	c.requireFinalized(1)
}

func TestNodeThatDoesNotSignPublishesNothing(t *testing.T) {
	c := newCluster(t, 7, 7, 7)
	c.cutRound(c.newTable(7), 0)
	for _, n := range c.nodes {
		n.input(0, func() {
			n.SetSigning(c.Now(), 1, n.id != 0)
			n.SetCompleteStripes(c.Now(), 1, c.layout.GetStripes())
		})
	}
	c.decideRound(0, c.newTable(7), "")
	c.RunFor(time.Minute)
	c.requireFinalized(1)
	if notes := c.nodes[0].notes; len(notes) > 0 {
		t.Errorf("the node published %v", notes)
	}
}

func TestSupersededNodeSignsNoModelAndRequestsNoSkip(t *testing.T) {
	c := newCluster(t, 4, 4, 1)
	c.nodes[0].options.MaySignModel = func(certificate.Session) bool { return false }
	c.nodes[3].isDown = true
	c.runRound()
	c.RunFor(time.Minute)
	c.requireStall(1)
	if err := c.nodes[0].Skip(c.Now(), 1); err == nil || len(c.nodes[0].notes) > 0 {
		t.Errorf("got the error %v and the notes %v, expected an error and no note", err, c.nodes[0].notes)
	}
}

func TestRepeatedSignatureCountsOnce(t *testing.T) {
	c := newCluster(t, 4, 4, 1)
	c.nodes[2].isDown, c.nodes[3].isDown = true, true
	c.runRound()
	c.nodes[0].input(0, func() {
		c.nodes[0].AddNotes(c.Now(), 1, []gossip.Note{{Kind: gossip.NoteModel, Creator: 1, Body: c.nodes[1].notes[0].Body}})
	})
	c.RunFor(time.Minute)
	c.requireStall(1)
}

func TestWrongModelIsReplacedByTheCertifiedOne(t *testing.T) {
	c := newCluster(t, 4, 4, 1)
	for range CheckpointCycles + 1 {
		c.runRound()
	}
	c.nodes[1].resultSalt = 1
	c.runRound()
	c.requireFinalized(CheckpointCycles + 2)
	if count := c.nodes[1].wrongModelCount; count != 1 {
		t.Errorf("the node discarded %d models, expected 1", count)
	}
}

func TestFalseAnnouncementsWasteAtMostOneAggregate(t *testing.T) {
	for _, victimID := range []int{6, 7} {
		c := newCluster(t, 8, 7, 4)
		victim := c.nodes[victimID]
		c.cutRound(c.newTable(8), c.layout.GetStripes())
		for variant := range byte(20) {
			for _, liar := range c.nodes[:2] {
				victim.input(time.Duration(variant)*time.Second, func() {
					requireError(t, victim.Receive(c.Now(), liar.id, encodeFalseAnnouncement(1, 4, variant)), "")
				})
			}
		}
		c.RunFor(time.Minute)
		requested := map[Blob]bool{}
		for _, job := range victim.fetches {
			requested[job.Blob] = true
		}
		if len(requested) != 4 {
			t.Errorf("node %d requested %d parts, expected 4", victim.id, len(requested))
		}
		c.runRound()
		c.requireFinalized(1)
	}
}

func TestLightNodeAppliesOnlyTheCertifiedAggregate(t *testing.T) {
	c := newCluster(t, 5, 4, 4)
	light, liar := c.nodes[4], c.nodes[0]
	light.isDown = true
	c.runRound()
	light.start(new(c.getModel(0)))
	light.connect(liar)
	for index := range 4 {
		liar.stored[newPart(1, index, signing.Hash{7, byte(index)})] = true
	}
	requireError(t, light.Receive(c.Now(), liar.id, encodeFalseAnnouncement(1, 4, 7)), "")
	c.RunFor(time.Minute)
	c.requireFinalized(1)
	if light.stepCount != 1 {
		t.Errorf("the node took %d steps", light.stepCount)
	}
}

func TestRepeatedAnnouncementsStopCausingWork(t *testing.T) {
	n := newCluster(t, 5, 4, 4).nodes[4]
	for variant := range maxPromptMessages + 1 {
		n.Ready()
		requireError(t, n.Receive(0, 1, encodeFalseAnnouncement(1, 4, byte(variant))), "")
	}
	if n.isDirty {
		t.Errorf("announcement %d of one neighbour requests an advance", maxPromptMessages+1)
	}
	requireError(t, n.Receive(0, 1, encodeFalseAnnouncement(1, 4, 0)[:50]), "announcement of results")
}

func TestSilentNeighborsAreBypassed(t *testing.T) {
	for _, victimID := range []int{12, 13} {
		c := newCluster(t, 14, 13, 8)
		victim := c.nodes[victimID]
		for _, n := range c.listFullNodes() {
			if n.isSilent = n.id < 4; !n.isSilent && n != victim {
				victim.disconnect(n)
			}
		}
		c.runRound()
		c.requireFinalized(1)
		if limit := 3*gossipDelay + 2*timing.Defaults.PollInterval; victim.finalizedAt > limit {
			t.Errorf("node %d finalized at %v, expected at most %v", victim.id, victim.finalizedAt, limit)
		}
	}
}

func TestOneSilentAnnouncerCostsNoTimeout(t *testing.T) {
	for silentID := range 13 {
		c := newCluster(t, 14, 13, 13)
		c.nodes[silentID].isSilent = true
		c.cutRound(c.newTable(14), 0)
		c.decideRound(0, c.newTable(14), "")
		c.RunFor(timing.Defaults.RequestTimeout)
		for _, n := range c.listFullNodes() {
			if n.countNotes(gossip.NoteModel) != 1 {
				t.Errorf("node %d has not signed the model before the first timeout", n.id)
			}
		}
		c.RunFor(gossipDelay)
		c.requireFinalized(1)
	}
}

func TestNoRequestIsRepeatedWhileChunksArrive(t *testing.T) {
	const stripeCount = 13
	c := newCluster(t, 14, 13, stripeCount)
	light := c.nodes[13]
	light.chunkTime = timing.Defaults.BatchDelay / 2
	c.runRound()
	if c.requireFinalized(1); len(light.fetches) != stripeCount*partChunks {
		t.Errorf("the node made %d calls, expected %d", len(light.fetches), stripeCount*partChunks)
	}
}

func TestRepeatedRequestsDoNotCongestASlowLink(t *testing.T) {
	const stripeCount = 40
	c := newCluster(t, 41, 40, stripeCount)
	light := c.nodes[40]
	light.chunkTime = 2 * time.Second
	for _, n := range c.nodes[6:40] {
		light.disconnect(n)
	}
	c.runRound()
	c.RunFor(time.Hour)
	c.requireFinalized(1)
	if limit := stripeCount * partChunks * 3 / 2; len(light.fetches) > limit {
		t.Errorf("the node made %d calls, expected at most %d", len(light.fetches), limit)
	}
}

func TestNodeCatchesUpFromAggregatesOrACheckpoint(t *testing.T) {
	for lastRound, expectedSteps := range map[uint64]int{ServedCycles + 3: ServedCycles + 3, ServedCycles + 5: 1} {
		c := newCluster(t, 5, 4, 4)
		late := c.nodes[4]
		late.isDown = true
		for range lastRound {
			c.runRound()
		}
		late.start(new(c.getModel(0)))
		c.RunFor(time.Minute)
		c.requireFinalized(lastRound)
		if late.stepCount != expectedSteps || len(late.memory) > 0 {
			t.Errorf("to reach round %d the node took %d steps, expected %d, and keeps %d blobs",
				lastRound, late.stepCount, expectedSteps, len(late.memory))
		}
	}
}

func TestCheckpointDownloadRestartsOnlyNearItsStart(t *testing.T) {
	expectedRounds := map[time.Duration]uint64{jobDelay: 2 * CheckpointCycles, 3 * messageDelay: CheckpointCycles}
	for progressTime, expectedRound := range expectedRounds {
		c := newCluster(t, 5, 4, 4)
		for range 2 * CheckpointCycles {
			c.runRound()
		}
		joiner := c.nodes[4]
		joiner.start(nil)
		joiner.SetHead(c.Now(), CheckpointCycles, nil)
		joiner.input(progressTime, func() { joiner.SetHead(c.Now(), 2*CheckpointCycles, nil) })
		c.RunFor(time.Minute)
		c.requireFinalized(2 * CheckpointCycles)
		if loaded := 2*CheckpointCycles - uint64(joiner.stepCount); loaded != expectedRound {
			t.Errorf("after %v of download the node loaded checkpoint %d, expected %d", progressTime, loaded, expectedRound)
		}
	}
}

func TestRetrievalOfALostBlobFailsWithoutDelayingTheRound(t *testing.T) {
	c := newCluster(t, 4, 4, 4)
	c.runRound()
	healthyTime, start := c.requireFinalized(1), c.Now()
	n := c.nodes[0]
	lost, aggregate := Blob{Kind: BlobCheckpoint, Round: 1}, Blob{Kind: BlobManifest, Round: 1, Root: c.certified[1].AggregateRoot}
	n.Retrieve(c.Now(), lost)
	c.runRound()
	if elapsed := c.requireFinalized(2) - start; elapsed > healthyTime {
		t.Errorf("the round took %v, and %v without the retrieval", elapsed, healthyTime)
	}
	n.input(0, func() { n.Retrieve(c.Now(), aggregate) })
	c.RunFor(time.Second)
	if len(n.retrievals) != 2 || n.retrievals[0].Blobs != nil || len(n.retrievals[1].Blobs) != 4 || len(n.memory) != 4 {
		t.Errorf("retrievals are %v, and %d blobs stay in memory", n.retrievals, len(n.memory))
	}
}

func TestRecomputeResumesAfterMoreThanFWrongSignatures(t *testing.T) {
	for _, salts := range [][]byte{{1, 2}, {1, 1}, {1, 2, 3, 4}} {
		c := newCluster(t, 5, 4, 1)
		for id, salt := range salts {
			c.nodes[id].resultSalt = salt
		}
		c.runRound()
		c.requireStall(1)
		for _, n := range c.nodes[:len(salts)] {
			n.resultSalt = 0
			n.input(0, func() { requireError(t, n.Recompute(c.Now(), 1), "") })
		}
		c.RunFor(time.Minute)
		c.requireFinalized(1)
		if c.certified[1].ModelHash != getCorrectHash(t, 5, 4, 1) {
			t.Errorf("salts %v: a wrong model is certified", salts)
		}
		requireError(t, c.nodes[0].Recompute(c.Now(), 1), "already certified")
	}
}

func TestRestartedNodeSignsNoSecondModelByItself(t *testing.T) {
	c := newCluster(t, 4, 4, 1)
	n := c.nodes[0]
	n.resultSalt, c.nodes[1].resultSalt = 1, 1
	c.runRound()
	signed := gossip.Note{Kind: gossip.NoteModel, Creator: n.id, Body: n.notes[0].Body}
	n.start(new(c.getModel(0)))
	n.OpenRound(c.Now(), c.config, 1, c.layout)
	n.AddNotes(c.Now(), 1, []gossip.Note{signed})
	n.SetSigning(c.Now(), 1, true)
	n.SetHead(c.Now(), 0, c.nodes[1].decision)
	n.SetCompleteStripes(c.Now(), 1, 1)
	c.RunFor(time.Minute)
	if n.stepCount != 1 || len(n.notes) > 0 {
		t.Errorf("the node took %d steps and published %v", n.stepCount, n.notes)
	}
}

func TestRecoveryIsRefusedWhileTheSignedModelMayBeCertified(t *testing.T) {
	c := newCluster(t, 4, 4, 1)
	c.nodes[2].resultSalt, c.nodes[3].isDown = 1, true
	requireError(t, c.nodes[0].Skip(c.Now(), 1), "not a decided round")
	c.runRound()
	requireError(t, c.nodes[0].Recompute(c.Now(), 1), "may still be certified")
	// Two other signatures allow node 2 to recompute. A skip needs three, because one of their signers may be faulty.
	requireError(t, c.nodes[2].Skip(c.Now(), 1), "may still be certified")
	if status := c.nodes[2].GetStatus(); !status.IsOutvoted || len(status.Signers) != 2 || status.OtherSignerCount != 1 {
		t.Errorf("status is %+v", status)
	}
	requireError(t, c.nodes[2].Recompute(c.Now(), 1), "")
}

func TestSkipResumesAfterAPieceIsLost(t *testing.T) {
	c := newCluster(t, 8, 7, 4)
	c.runRound()
	c.cutRound(c.newTable(8), availability.StripeSet(0).With(2))
	c.decideRound(0, c.newTable(8), "")
	c.RunFor(time.Minute)
	if lacking := c.nodes[0].GetStatus().LackingStripes; !slices.Equal(slices.Collect(lacking.All()), []int{2}) {
		t.Errorf("the status lists stripes %b, expected stripe 2", lacking)
	}
	for _, n := range c.nodes[:c.config.Quorum()] {
		c.requireStall(2)
		n.input(0, func() { requireError(t, n.Skip(c.Now(), 2), "") })
		c.RunFor(time.Minute)
	}
	c.requireFinalized(2)
	if skipped := c.certified[2]; skipped.ModelHash != c.certified[1].ModelHash || !skipped.AggregateRoot.IsZero() {
		t.Errorf("the skipped round has statement %+v", skipped)
	}
	c.runRound()
	c.requireFinalized(3)
}

func TestRollbackNeedsOneCopyOfItsCheckpointOrASkip(t *testing.T) {
	for _, hasCopy := range []bool{true, false} {
		c := newCluster(t, 6, 4, 4)
		c.runRound()
		c.runRound()
		expected := c.getModel(1)
		c.nodes[3].stored[expected.GetCheckpoint(0)] = hasCopy
		c.cutRound(c.newTable(6), 0)
		c.decideRound(0, c.newTable(6), fmt.Sprintf("[rollback]\nround = 1\nmodel_hash = %q\n", expected.Hash))
		c.RunFor(time.Minute)
		if !hasCopy {
			c.requireStall(3)
			for _, n := range c.nodes[:3] {
				n.input(0, func() { requireError(t, n.Skip(c.Now(), 3), "") })
			}
			c.RunFor(time.Minute)
			expected.Hash = c.certified[2].ModelHash
		}
		c.requireFinalized(3)
		if c.certified[3].ModelHash != expected.Hash {
			t.Errorf("hasCopy is %t: the model is %s, expected %s", hasCopy, c.certified[3].ModelHash, expected.Hash)
		}
	}
}

func FuzzPeerInput(f *testing.F) {
	f.Add(encodeFalseAnnouncement(1, 4, 0))
	f.Add(encodeFalseAnnouncement(1, 64, 0))
	f.Add(encodeFalseAttestation(5, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCluster(t, 5, 4, 4)
		c.cutRound(c.newTable(5), 0)
		for _, n := range c.nodes[1:] {
			n.input(0, func() {
				_ = n.Receive(c.Now(), 0, data) // An error only disconnects the sender.
				n.AddNotes(c.Now(), 1, []gossip.Note{{Kind: gossip.NoteAttestation, Body: data}})
			})
		}
		c.decideRound(0, c.newTable(5), "")
		c.RunFor(time.Minute)
		c.requireFinalized(1)
	})
}

func TestRepeatedSkipAfterARestartSignsNoAggregate(t *testing.T) {
	c := newCluster(t, 4, 4, 1)
	c.cutRound(c.newTable(4), 1)
	c.decideRound(0, c.newTable(4), "")
	n := c.nodes[0]
	n.input(time.Second, func() {
		requireError(t, n.Skip(c.Now(), 1), "")
		n.addSkipMessage(0, skipMessage{kind: kindOutcome, value: valueSkip}, 1, 2)
	})
	c.RunFor(time.Minute)
	signed := gossip.Note{Kind: gossip.NoteModel, Creator: n.id, Body: n.notes[2].Body}
	n.start(new(c.getModel(0)))
	n.OpenRound(c.Now(), c.config, 1, c.layout)
	n.AddNotes(c.Now(), 1, []gossip.Note{signed})
	n.SetSigning(c.Now(), 1, true)
	n.SetHead(c.Now(), 0, c.nodes[1].decision)
	n.SetCompleteStripes(c.Now(), 1, 1)
	n.input(jobDelay*3/2, func() { requireError(t, n.Skip(c.Now(), 1), "") })
	c.RunFor(time.Minute)
	if n.stepCount != 1 || len(n.notes) > 0 {
		t.Errorf("the node took %d steps and published %d notes", n.stepCount, len(n.notes))
	}
}

func TestRestartedAttesterDemandsThePiecesOfItsLostResults(t *testing.T) {
	c := newCluster(t, 4, 4, 4)
	c.cutRound(c.newTable(4), 0)
	c.RunFor(time.Second)
	var attestations []gossip.Note
	for _, n := range c.nodes {
		n.isDown = true
		for _, note := range n.notes {
			attestations = append(attestations, gossip.Note{Kind: note.Kind, Creator: n.id, Body: note.Body})
		}
	}
	n := c.nodes[0]
	n.start(new(c.getModel(0)))
	n.OpenRound(c.Now(), c.config, 1, c.layout)
	n.AddNotes(c.Now(), 1, attestations)
	n.ExpectTable(c.Now(), 1, c.newTable(4))
	c.RunFor(time.Second)
	if expected := c.layout.GetPrimaryStripes(0); n.demand.Stripes != expected {
		t.Errorf("the node demands stripes %b, expected %b", n.demand.Stripes, expected)
	}
}
