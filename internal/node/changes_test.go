package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// applyAmendment has approvers propose and approve amendment, and waits until it is in force.
func applyAmendment(w *testNetwork, amendment genesis.Amendment, approvers ...*testLab) *genesis.Config {
	w.t.Helper()
	previous := approvers[0].Config()
	change, err := approvers[0].Propose(w.ctx, string(must(amendment.Encode())))
	w.require(err)
	digest := change.Digest(w.config.NetworkID)
	for _, lab := range approvers[1:] {
		w.waitUntil("the proposal has spread", func() bool {
			_, err := lab.Approve(w.ctx, digest)
			return err == nil || lab.Config().FirstRound > previous.FirstRound
		})
	}
	var config *genesis.Config
	w.waitUntil("the change is in force on some node", func() bool {
		return slices.ContainsFunc(w.labs, func(lab *testLab) bool {
			if lab.Node != nil {
				config = lab.Config()
			}
			return lab.Node != nil && config.FirstRound > previous.FirstRound
		})
	})
	// Peers may disconnect a removed node before it has the model certificate.
	w.waitUntil("the change is in force on the approvers that remain members", func() bool {
		return !slices.ContainsFunc(approvers, func(lab *testLab) bool {
			return config.IsActive(genesis.Participant(lab.index)) && lab.Config().FirstRound <= previous.FirstRound
		})
	})
	return config
}

func describeLab(lab *testLab, isFull bool) genesis.Member {
	member := genesis.Member{Name: fmt.Sprintf("lab-%d", lab.index), PublicKey: lab.key.Public(), Full: isFull}
	if isFull {
		member.Address = lab.address
	}
	return member
}

func TestLabsAreVotedInAndOutWhileAFullNodeIsDown(t *testing.T) {
	w := newTestNetwork(t, 4, 4, shortPeriod)
	w.startAll()
	w.waitForRound(1)
	w.labs[3].stop()
	joiner := w.addLab()
	joiner.isTraining = true
	joiner.start()
	waitForNotSigningReason(w, joiner, "not in the roster")

	// The quorum of five is four, so the network needs the joiner in its first round.
	applyAmendment(w, genesis.Amendment{Add: []genesis.Member{describeLab(joiner, true)}}, w.labs[:3]...)
	w.waitForAccept(joiner)
	w.labs[3].start()
	w.waitForAccept(w.labs[3])

	config := applyAmendment(w, genesis.Amendment{Remove: []genesis.Participant{0}}, w.labs[1:]...)
	w.labs[0].stop()
	record := must(joiner.GetRound(w.waitForAccept(joiner)))
	if len(record.Transitions) != 2 || record.Config.IsActive(0) || record.Config.Digest != config.Digest {
		t.Errorf("the round has %d transitions and config %s, expected 2 and %s", len(record.Transitions), record.Config.Digest, config.Digest)
	}
	w.require(certificate.NewRoundDocument(record.Config, record.Transitions, record.Decision, nil).Verify(w.config))
}

func TestPromotionDemotionAndKeyReplacement(t *testing.T) {
	w := newTestNetwork(t, 6, 4, shortPeriod)
	w.startAll()
	promoted, demoted, rekeyed := w.labs[4], w.labs[3], w.labs[5]
	w.waitForAccept(rekeyed)
	newKey := testnetwork.NewKey(100)
	applyAmendment(w, genesis.Amendment{
		Promote:    []genesis.Promotion{{Participant: 4, Address: promoted.address}},
		Demote:     []genesis.Participant{3},
		ReplaceKey: []genesis.KeyReplacement{{Participant: 5, PublicKey: newKey.Public()}},
	}, w.labs[:3]...)
	rekeyed.stop()
	rekeyed.key = newKey
	rekeyed.start()
	w.waitUntil("the roles have changed", func() bool { return promoted.Status().Full && !demoted.Status().Full })
	w.labs[0].stop() // The remaining quorum includes the promoted node.
	for _, lab := range w.labs[3:] {
		w.waitForAccept(lab)
	}
}

func TestPauseResumeAndEnd(t *testing.T) {
	w := newTestNetwork(t, 5, 4, shortPeriod)
	w.startAll()
	setState := func(state genesis.RunState) uint64 {
		return applyAmendment(w, genesis.Amendment{Settings: map[string]any{"state": state}}, w.labs[:3]...).FirstRound
	}
	light := w.labs[4]
	firstPausedRound := setState(genesis.Paused)
	w.waitForRound(firstPausedRound + 1)
	if accepted := must(light.GetRound(firstPausedRound + 1)).Decision.Table.Accepted(); len(accepted) > 0 {
		t.Errorf("a paused round accepts the updates of %v", accepted)
	}
	w.waitUntil("a paused node refuses an update", func() bool {
		_, err := light.publish(light.Status().Round, 0)
		return err != nil && strings.Contains(err.Error(), "training is paused")
	})
	setState(genesis.Running)
	w.waitForAccept(light)

	lastRound := setState(genesis.Ended) - 1
	light.stop()
	light.disk = store.NewMemoryFS()
	light.start()
	for _, lab := range w.labs {
		w.waitUntil("the run has ended", func() bool { return lab.Status().Phase == PhaseEnded })
		if status := lab.Status(); status.FinalizedRound != lastRound {
			t.Errorf("lab %d ended after round %d, expected %d", lab.index, status.FinalizedRound, lastRound)
		}
	}
}

func TestOneOfTwoApprovedChangesTakesEffect(t *testing.T) {
	w := newTestNetwork(t, 4, 4, longPeriod)
	w.startAll()
	w.runRound(1)
	for _, rate := range []float64{0.5, 0.6} {
		for _, lab := range w.labs[:3] {
			_, err := lab.Propose(w.ctx, fmt.Sprintf("[settings]\nouter_rate = %v\n", rate))
			w.require(err)
		}
	}
	_, err := w.labs[0].Propose(w.ctx, "[settings]\nouter_rate = 50.0\n")
	requireErrorIs(t, err, ErrInvalidChange)
	w.labs[0].stop()
	w.labs[0].start()
	if proposalCount := len(w.labs[0].GetProposals()); proposalCount != 2 {
		t.Errorf("%d proposals survive a restart, expected 2", proposalCount)
	}
	for round := uint64(2); w.labs[3].Config().Digest == w.config.Digest; round++ {
		w.runRound(round)
	}
	w.waitUntil("the other proposal has expired", func() bool { return len(w.labs[3].GetProposals()) == 0 })
}

func TestLabMovesWithASignedRecord(t *testing.T) {
	w := newTestNetwork(t, 5, 4, shortPeriod)
	w.startAll()
	w.waitForRound(1)
	moved, light := w.labs[3], w.labs[4]
	moved.stop()
	moved.address = formatTestAddress(50)
	moved.start(func(options *Options) { options.AdvertisedAddress = moved.address })
	w.waitUntil("the record has spread", func() bool { return light.GetAddress(3) == moved.address })
	// An empty disk needs replies from three of the four full nodes, so it must reach the new address.
	w.labs[0].stop()
	light.stop()
	light.disk = store.NewMemoryFS()
	light.start()
	w.waitForAccept(light)
}

func TestBootstrapReachesARosterWithoutAnyFounder(t *testing.T) {
	w := newTestNetwork(t, 9, 4, shortPeriod)
	for _, lab := range w.labs[:8] {
		lab.start()
	}
	w.waitUntilAllSign()
	amendment := genesis.Amendment{Remove: []genesis.Participant{0, 1, 2, 3}}
	for _, lab := range w.labs[4:8] {
		w.waitForAccept(lab)
		amendment.Promote = append(amendment.Promote, genesis.Promotion{Participant: genesis.Participant(lab.index), Address: lab.address})
	}
	config := applyAmendment(w, amendment, w.labs[:3]...)
	for _, lab := range w.labs[4:8] {
		w.waitForAccept(lab)
	}
	for _, lab := range w.labs[:4] {
		lab.stop()
	}
	late := w.labs[8]
	late.start(func(options *Options) { options.Bootstrap = config })
	w.waitForAccept(late)
}
