package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// applyAmendment has approvers propose and approve amendment, and waits until it is in force.
func applyAmendment(w *nodetest.Network, amendment genesis.Amendment, approvers ...*nodetest.Lab) *genesis.Config {
	w.T.Helper()
	previous := approvers[0].GetConfig()
	change, err := approvers[0].Propose(w.Context, string(nodetest.Must(amendment.Encode())))
	w.Require(err)
	digest := change.Digest(w.Config.NetworkID)
	for _, lab := range approvers[1:] {
		w.WaitUntil("the proposal has spread", func() bool {
			_, err := lab.Approve(w.Context, digest)
			return err == nil || lab.GetConfig().FirstRound > previous.FirstRound
		})
	}
	var config *genesis.Config
	w.WaitUntil("the change is in force on some node", func() bool {
		return slices.ContainsFunc(w.Labs, func(lab *nodetest.Lab) bool {
			if lab.Node != nil {
				config = lab.GetConfig()
			}
			return lab.Node != nil && config.FirstRound > previous.FirstRound
		})
	})
	// Peers may disconnect a removed node before it has the model certificate.
	w.WaitUntil("the change is in force on the approvers that remain members", func() bool {
		return !slices.ContainsFunc(approvers, func(lab *nodetest.Lab) bool {
			return config.IsActive(genesis.Participant(lab.Index)) && lab.GetConfig().FirstRound <= previous.FirstRound
		})
	})
	return config
}

func describeLab(lab *nodetest.Lab, isFull bool) genesis.Member {
	member := genesis.Member{Name: fmt.Sprintf("lab-%d", lab.Index), PublicKey: lab.Key.Public(), Full: isFull}
	if isFull {
		member.Address = lab.Address
	}
	return member
}

func TestLabsAreVotedInAndOutWhileAFullNodeIsDown(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(1)
		w.Labs[3].Kill()
		joiner := w.AddLab()
		joiner.IsTraining = true
		joiner.Start()
		w.WaitForNotSigningReason(joiner, "not in the roster")

		// The quorum of five is four, so the network needs the joiner in its first round.
		applyAmendment(w, genesis.Amendment{Add: []genesis.Member{describeLab(joiner, true)}}, w.Labs[:3]...)
		w.WaitForAccept(joiner)
		w.Labs[3].Start()
		w.WaitForAccept(w.Labs[3])

		config := applyAmendment(w, genesis.Amendment{Remove: []genesis.Participant{0}}, w.Labs[1:]...)
		w.Labs[0].Kill()
		record := nodetest.Must(joiner.GetRound(w.WaitForAccept(joiner)))
		if len(record.Transitions) != 2 || record.Config.IsActive(0) || record.Config.Digest != config.Digest {
			t.Errorf("the round has %d transitions and config %s, expected 2 and %s", len(record.Transitions), record.Config.Digest, config.Digest)
		}
		w.Require(certificate.NewRoundDocument(record.Config, record.Transitions, record.Decision, nil).Verify(w.Config))
	})
}

func TestPromotionDemotionAndKeyReplacement(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 6, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		promoted, demoted, rekeyed := w.Labs[4], w.Labs[3], w.Labs[5]
		w.WaitForAccept(rekeyed)
		newKey := testnetwork.NewKey(100)
		applyAmendment(w, genesis.Amendment{
			Promote:    []genesis.Promotion{{Participant: 4, Address: promoted.Address}},
			Demote:     []genesis.Participant{3},
			ReplaceKey: []genesis.KeyReplacement{{Participant: 5, PublicKey: newKey.Public()}},
		}, w.Labs[:3]...)
		rekeyed.Kill()
		rekeyed.Key = newKey
		rekeyed.Start()
		w.WaitUntil("the roles have changed", func() bool { return promoted.GetStatus().Full && !demoted.GetStatus().Full })
		w.Labs[0].Kill() // The remaining quorum includes the promoted node.
		for _, lab := range w.Labs[3:] {
			w.WaitForAccept(lab)
		}
	})
}

func TestPauseResumeAndEnd(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		setState := func(state genesis.RunState) uint64 {
			return applyAmendment(w, genesis.Amendment{Settings: map[string]any{"state": state}}, w.Labs[:3]...).FirstRound
		}
		light := w.Labs[4]
		firstPausedRound := setState(genesis.Paused)
		w.WaitForRound(firstPausedRound + 1)
		if accepted := nodetest.Must(light.GetRound(firstPausedRound + 1)).Decision.Table.Accepted(); len(accepted) > 0 {
			t.Errorf("a paused round accepts the updates of %v", accepted)
		}
		w.WaitUntil("a paused node refuses an update", func() bool {
			_, err := light.PublishVariant(light.GetStatus().Round, 0)
			return err != nil && strings.Contains(err.Error(), "training is paused")
		})
		setState(genesis.Running)
		w.WaitForAccept(light)

		lastRound := setState(genesis.Ended) - 1
		light.Kill()
		light.Disk = memoryfs.New()
		light.Start()
		for _, lab := range w.Labs {
			w.WaitUntil("the run has ended", func() bool { return lab.GetStatus().Phase == node.PhaseEnded })
			if status := lab.GetStatus(); status.FinalizedRound != lastRound {
				t.Errorf("lab %d ended after round %d, expected %d", lab.Index, status.FinalizedRound, lastRound)
			}
		}
	})
}

func TestOneOfTwoApprovedChangesTakesEffect(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		for _, rate := range []float64{0.5, 0.6} {
			for _, lab := range w.Labs[:3] {
				_, err := lab.Propose(w.Context, fmt.Sprintf("[settings]\nouter_rate = %v\n", rate))
				w.Require(err)
			}
		}
		_, err := w.Labs[0].Propose(w.Context, "[settings]\nouter_rate = 50.0\n")
		w.RequireErrorIs(err, node.ErrInvalidChange)
		w.Labs[0].Stop()
		w.Labs[0].Start()
		if proposalCount := len(w.Labs[0].GetProposals()); proposalCount != 2 {
			t.Errorf("%d proposals survive a restart, expected 2", proposalCount)
		}
		for round := uint64(2); w.Labs[3].GetConfig().Digest == w.Config.Digest; round++ {
			w.RunRound(round)
		}
		w.WaitUntil("the other proposal has expired", func() bool { return len(w.Labs[3].GetProposals()) == 0 })
	})
}

func TestLabMovesWithASignedRecord(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(1)
		moved, light := w.Labs[3], w.Labs[4]
		moved.Kill()
		moved.Address = nodetest.FormatAddress(50)
		moved.Start(func(options *node.Options) { options.AdvertisedAddress = moved.Address })
		w.WaitUntil("the record has spread", func() bool { return light.GetAddress(3) == moved.Address })
		// An empty disk needs replies from three of the four full nodes, so it must reach the new address.
		w.Labs[0].Kill()
		light.Kill()
		light.Disk = memoryfs.New()
		light.Start()
		w.WaitForAccept(light)
	})
}

func TestBootstrapReachesARosterWithoutAnyFounder(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 9, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs[:8] {
			lab.Start()
		}
		w.WaitUntilAllSign()
		amendment := genesis.Amendment{Remove: []genesis.Participant{0, 1, 2, 3}}
		for _, lab := range w.Labs[4:8] {
			w.WaitForAccept(lab)
			amendment.Promote = append(amendment.Promote, genesis.Promotion{Participant: genesis.Participant(lab.Index), Address: lab.Address})
		}
		config := applyAmendment(w, amendment, w.Labs[:3]...)
		for _, lab := range w.Labs[4:8] {
			w.WaitForAccept(lab)
		}
		for _, lab := range w.Labs[:4] {
			lab.Kill()
		}
		late := w.Labs[8]
		late.Start(func(options *node.Options) { options.Bootstrap = config })
		w.WaitForAccept(late)
	})
}

func TestProposalsSurviveVotesUnlessTheyConflict(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 5, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		propose := func(amendment string, approvers ...*nodetest.Lab) certificate.Change {
			return proposeAndSpread(w, amendment, approvers...)
		}
		w.StartAll()
		w.RunRound(1)
		const independentText = "[settings]\nban_rounds = 7\n"
		independent := propose(independentText, w.Labs[0], w.Labs[4])
		conflicting := propose("[settings]\nouter_rate = 0.5\n", w.Labs[0])
		propose("demote = [4]\n[settings]\nouter_rate = 0.6\n", w.Labs[:4]...)
		runRounds(w, 2, 2)
		w.Labs[0].Stop()
		w.Labs[0].Start()
		w.WaitUntilAllSign()
		for _, lab := range w.Labs[:4] {
			// The approval of the demoted node no longer counts.
			if pending := lab.GetProposals(); len(pending) != 1 || pending[0].Amendment != independentText || len(pending[0].Approvals.Signatures) != 1 {
				t.Fatalf("lab %d has the proposals %v, expected the independent one with one approval", lab.Index, pending)
			}
			if expired := lab.ListExpiredProposals(); len(expired) != 1 || !strings.Contains(expired[0].Reason, "setting outer_rate") {
				t.Errorf("lab %d has the expired proposals %v, expected the conflicting one", lab.Index, expired)
			}
		}
		if _, err := w.Labs[1].Approve(w.Context, conflicting.Digest(w.Config.NetworkID)); !strings.Contains(fmt.Sprint(err), "setting outer_rate") {
			t.Errorf("the approval of the conflicting proposal gives error %v, expected one that names the conflict", err)
		}
		nodetest.Must(w.Labs[1].Approve(w.Context, independent.Digest(w.Config.NetworkID)))
		propose(independentText, w.Labs[2])
		runRounds(w, 3, 3)
		if settings := w.Labs[4].GetConfig().Settings; settings.BanRounds != 7 || settings.OuterRate != 0.6 || len(w.Labs[0].GetProposals()) > 0 {
			t.Errorf("the settings are %+v and the proposals %v, expected both changes in force", settings, w.Labs[0].GetProposals())
		}
	})
}
