package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/delegation"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// proposeAndSpread returns once the other nodes have had time to receive and repeat the approvals.
func proposeAndSpread(w *nodetest.Network, amendment string, approvers ...*nodetest.Lab) (change certificate.Change) {
	for _, lab := range approvers {
		change = nodetest.Must(lab.Propose(w.Context, amendment))
	}
	time.Sleep(4 * time.Second)
	return change
}

func hasApproval(w *nodetest.Network, lab *nodetest.Lab, change certificate.Change) bool {
	return slices.ContainsFunc(lab.GetProposals(), func(pending certificate.Change) bool {
		return pending.Amendment == change.Amendment && slices.ContainsFunc(pending.Approvals.Signatures, func(approval certificate.Signature) bool {
			return int(approval.Signer) == lab.Index
		})
	})
}

func delegateTo(w *nodetest.Network, delegate genesis.Participant, scope delegation.Scope, delegators ...*nodetest.Lab) {
	for _, lab := range delegators {
		nodetest.Must(lab.Delegate(w.Context, delegate, []delegation.Scope{scope}))
	}
}

// See journal/bugs/bug-ended-delegation-returns.md.
func TestDelegationOfAnOldDirectoryEnds(t *testing.T) {
	for name, test := range map[string]struct {
		isColdBackup, isRestored bool
		recovery                 signer.Recovery
	}{
		"crash":                  {},
		"backup with the flag":   {true, true, signer.RecoveryRestored},
		"backup without a flag":  {true, true, signer.RecoveryAutomatic},
		"copy of a running node": {false, true, signer.RecoveryAutomatic},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				lab := w.Labs[1]
				w.WaitForAccept(lab)
				delegateTo(w, 0, delegation.Timing, lab)
				if test.isColdBackup {
					lab.Stop()
				}
				backup := lab.Disk.Clone()
				if test.isColdBackup {
					lab.Start()
				}
				w.WaitForRound(w.WaitForAccept(lab) + 2)
				if test.isRestored {
					w.Require(lab.RevokeDelegation(w.Context))
				}
				if lab.Kill(); test.isRestored {
					lab.Disk = backup
				}
				change := proposeAndSpread(w, "settings.link_mbit = 7.0", w.Labs[0])
				for _, recovery := range []signer.Recovery{test.recovery, signer.RecoveryAutomatic} {
					lab.Start(func(options *node.Options) { options.Recovery = recovery })
					w.WaitForAccept(lab)
					time.Sleep(4 * time.Second)
					if isApproved := hasApproval(w, lab, change); isApproved == test.isRestored || (lab.GetDelegation() == nil) != test.isRestored {
						t.Fatalf("the approval is %v and the delegation %v, expected both only without a restore", isApproved, lab.GetDelegation())
					}
					lab.Stop()
				}
			})
		})
	}
}

// See journal/bugs/bug-restart-ends-renewed-delegation.md.
func TestDelegationDuringAnAbstention(t *testing.T) {
	declareRestored := func(options *node.Options) { options.Recovery = signer.RecoveryRestored }
	for name, test := range map[string]struct{ isDiskLost, isRevoked, hasFlag bool }{
		"restart on a new disk":         {isDiskLost: true},
		"restart after a restore":       {},
		"backup of a new disk":          {isDiskLost: true, isRevoked: true},
		"second restore without a flag": {isRevoked: true},
		"second restore with the flag":  {hasFlag: true},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				lab := w.Labs[1]
				w.WaitForRound(w.WaitForAccept(lab) + 2)
				if lab.Stop(); test.isDiskLost {
					lab.Disk = memoryfs.New()
					lab.Start()
				} else {
					lab.Start(declareRestored)
				}
				delegateTo(w, 0, delegation.Timing, lab)
				if lab.Stop(); test.isRevoked {
					backup := lab.Disk.Clone()
					lab.Start()
					w.WaitForAccept(lab)
					w.Require(lab.RevokeDelegation(w.Context))
					lab.Stop()
					lab.Disk = backup
				}
				if test.hasFlag {
					lab.Start(declareRestored)
				} else {
					lab.Start()
				}
				w.WaitForAccept(lab)
				change := proposeAndSpread(w, "settings.link_mbit = 7.0", w.Labs[0])
				if !test.isRevoked && !test.hasFlag {
					w.WaitUntil("the node follows its delegate", func() bool { return hasApproval(w, lab, change) })
				} else if lab.GetDelegation() != nil || hasApproval(w, lab, change) {
					t.Errorf("the node follows %v, expected no delegate", lab.GetDelegation())
				}
			})
		})
	}
}

// See journal/bugs/bug-snapshot-revives-delegation.md.
func TestRecentSnapshotDoesNotReviveADelegation(t *testing.T) {
	for name, test := range map[string]struct {
		isReplaced     bool
		downRoundCount uint64
	}{"restored at once": {}, "restored later": {downRoundCount: 3}, "replaced by another": {isReplaced: true}} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.WaitForRound(2)
				lab := w.Labs[1]
				delegateTo(w, 0, delegation.Timing, lab)
				synctest.Wait() // The node signs nothing between the snapshot and the revocation.
				snapshot := lab.Disk.Clone()
				if test.isReplaced {
					delegateTo(w, 2, delegation.Timing, lab)
				} else {
					w.Require(lab.RevokeDelegation(w.Context))
				}
				lab.Kill()
				w.WaitForRound(2 + test.downRoundCount)
				lab.Disk = snapshot
				lab.Start()
				w.WaitForAccept(lab)
				if hasApproval(w, lab, proposeAndSpread(w, "settings.link_mbit = 7.0", w.Labs[0])) {
					t.Error("the node follows its revoked delegate")
				}
			})
		})
	}
}

// A revocation registers a new session, which must not look like another process or an old directory.
func TestRevocationsCostNoUpdateAndEndNoLaterDelegation(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(1)
		w.Labs[3].Stop() // Each round needs the events of all others.
		lab := w.Labs[1]
		firstRound := w.WaitForAccept(lab)
		for range 20 {
			w.Require(lab.RevokeDelegation(w.Context))
			delegateTo(w, 0, delegation.Timing, lab)
			time.Sleep(nodetest.ShortPeriod / 7)
		}
		for round, lastRound := firstRound, w.WaitForAccept(lab); round <= lastRound; round++ {
			if kind := nodetest.Must(lab.GetRound(round)).Decision.Table[lab.Index].Kind; kind != certificate.Accept {
				t.Errorf("the outcome of round %d is %v, expected an accept", round, kind)
			}
		}
		w.Require(lab.RevokeDelegation(w.Context))
		delegateTo(w, 0, delegation.Timing, lab)
		lab.Stop()
		lab.Start()
		change := proposeAndSpread(w, "settings.link_mbit = 7.0", w.Labs[0])
		w.WaitUntil("the node follows its delegate", func() bool { return hasApproval(w, lab, change) })
	})
}

func TestLapsedDelegationDoesNotReturn(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 7, FullNodes: 7, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(1)
		online, offline := w.Labs[0], w.Labs[5]
		delegateTo(w, 6, delegation.Labs, online, offline)
		offline.Stop()
		applyAmendment(w, genesis.Amendment{Demote: []genesis.Participant{6}}, w.Labs[:5]...)
		applyAmendment(w, genesis.Amendment{Promote: []genesis.Promotion{{Participant: 6, Address: w.Labs[6].Address}}}, w.Labs[:5]...)
		offline.Start()
		w.WaitForAccept(offline)
		change := proposeAndSpread(w, "set_member = [{participant = 6, weight = 9}]", w.Labs[6])
		for _, lab := range []*nodetest.Lab{online, offline} {
			if lab.GetDelegation() != nil || hasApproval(w, lab, change) {
				t.Errorf("lab %d follows %v, expected no delegate", lab.Index, lab.GetDelegation())
			}
		}
		delegateTo(w, 6, delegation.Labs, online)
		w.WaitUntil("a new delegation approves", func() bool { return hasApproval(w, online, change) })
	})
}

// See journal/bugs/bug-delegate-ends-proposals.md.
func TestDelegateNeitherEndsNorPostponesAVoteOutsideItsScope(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		delegate := w.Labs[0]
		delegateTo(w, 0, delegation.Timing, w.Labs[1:3]...)
		replacement := proposeAndSpread(w, fmt.Sprintf("replace_key = [{participant = 0, public_key = %q}]", testnetwork.NewKey(9).Public()), w.Labs[3], w.Labs[1])
		proposeAndSpread(w, "set_member = [{participant = 0, capacity_mbit = 999}]", delegate)
		runRounds(w, 2, 3) // A delegator signs nothing in the first round after a change.
		if capacity := w.Labs[2].GetConfig().CapacityMbit(0); capacity != 999 || !hasApproval(w, w.Labs[1], replacement) {
			t.Fatalf("the capacity is %v and the proposals are %v, expected 999 and the replacement", capacity, w.Labs[1].GetProposals())
		}
		proposeAndSpread(w, "settings.straggler_timeout = '10m'", w.Labs[3])
		if change := proposeAndSpread(w, "settings.straggler_timeout = '6s'", delegate); hasApproval(w, w.Labs[2], change) {
			t.Error("a delegator approves a change that would end a proposal outside the scope")
		}
		nodetest.Must(w.Labs[2].Approve(w.Context, replacement.Digest(w.Config.NetworkID)))
		if change := proposeAndSpread(w, "settings.link_mbit = 7.0", delegate); hasApproval(w, w.Labs[2], change) {
			t.Error("a delegator approves a change that competes with one that has its quorum")
		}
	})
}

// See journal/bugs/bug-end-overtakes-approved-change.md.
func TestEndOfTheRunFollowsTheApprovedChanges(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		voters := w.Labs[:3]
		proposeAndSpread(w, "settings.link_mbit = 7.0", voters...)
		earlierDigest := proposeAndSpread(w, "settings.ban_rounds = 7", voters...).Digest(w.Config.NetworkID)
		end := certificate.Change{ConfigDigest: w.Config.Digest}
		for index := 0; index == 0 || end.Digest(w.Config.NetworkID).String() > earlierDigest.String(); index++ {
			end.Amendment = fmt.Sprintf("description = '%d'\nsettings.state = 'ended'", index)
		}
		requireRefusal := func(amendment string) {
			if _, err := w.Labs[3].Propose(w.Context, amendment); !strings.Contains(fmt.Sprint(err), "has its quorum") {
				t.Errorf("the proposal %q gives error %v, expected one that names the approved change", amendment, err)
			}
		}
		requireRefusal("settings.ban_rounds = 8")
		proposeAndSpread(w, end.Amendment, voters...)
		requireRefusal("settings.outer_rate = 0.5")
		for round := uint64(2); w.Labs[3].GetConfig().Settings.State != genesis.Ended; round++ {
			w.RunRound(round)
		}
		if settings := w.Labs[3].GetConfig().Settings; settings.BanRounds != 7 || settings.LinkMbit != 7 {
			t.Errorf("the final settings are %+v, expected both earlier changes", settings)
		}
	})
}

// See journal/bugs/bug-same-proposal-splits-quorum.md.
func TestProposalsWithOneTextUnderTwoConfigsShareAQuorum(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(1)
		const amendment = "settings.ban_rounds = 7"
		late := w.Labs[3]
		late.Stop()
		earlier := proposeAndSpread(w, amendment, w.Labs[:2]...)
		config := applyAmendment(w, genesis.Amendment{Settings: map[string]any{"outer_rate": 0.5}}, w.Labs[:3]...)
		late.Start()
		if later := nodetest.Must(late.Propose(w.Context, amendment)); later.ConfigDigest != config.Digest {
			t.Fatalf("the node has received the proposal of config %s before its own, expected a duplicate", earlier.ConfigDigest)
		}
		w.WaitUntil("the change is in force", func() bool { return late.GetConfig().Settings.BanRounds == 7 && len(late.GetProposals()) == 0 })
	})
}

// See journal/bugs/bug-delegate-combines-proposals.md.
func TestDelegatorsApproveOneProposalAtATime(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		for index := range w.Labs {
			nodetest.Must(w.Labs[0].Propose(w.Context, fmt.Sprintf("set_member = [{participant = %d, capacity_mbit = 999}]", index)))
		}
		time.Sleep(4 * time.Second)
		delegateTo(w, 0, delegation.Timing, w.Labs[1:3]...)
		time.Sleep(6 * time.Second)
		agreed := slices.DeleteFunc(w.Labs[3].GetProposals(), func(change certificate.Change) bool { return change.Verify(w.Config) != nil })
		if len(agreed) != 1 {
			t.Fatalf("%d proposals have a quorum, expected 1", len(agreed))
		}
		for round := uint64(2); len(w.Labs[3].GetProposals()) > 0; round++ {
			if round > 12 {
				t.Fatalf("%d proposals are pending in round %d, expected none", len(w.Labs[3].GetProposals()), round)
			}
			w.RunRound(round)
			time.Sleep(4 * time.Second)
		}
	})
}

// See journal/bugs/bug-delegate-combines-proposals.md.
func TestDelegatorDoesNotOverwriteAProposalThatItHasApproved(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		delegate, approver, other := w.Labs[0], w.Labs[1], w.Labs[2]
		delegateTo(w, 0, delegation.Timing, approver, other)
		proposeAndSpread(w, "settings = {straggler_timeout = '10m', link_mbit = 7.0}", approver)
		change := proposeAndSpread(w, "settings.straggler_timeout = '6s'", delegate)
		if hasApproval(w, approver, change) || !hasApproval(w, other, change) {
			t.Errorf("the proposals are %v, expected an approval of the last one by lab 2 and none by lab 1", other.GetProposals())
		}
	})
}

// See journal/bugs/bug-delegate-blocks-approvals.md.
func TestRoutineProposalsDelayAVoteByAtMostOneChange(t *testing.T) {
	for name, test := range map[string]struct{ routine, vote string }{
		"repeated setting": {"settings = {link_mbit = %d.0, straggler_timeout = '6s'}", "settings.straggler_timeout = '10m'"},
		"changed setting":  {"settings.straggler_timeout = '6%dms'", "settings.straggler_timeout = '10m'"},
		"removal":          {"set_member = [{participant = 0, capacity_mbit = %d}]", "remove = [0]"},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 5, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.RunRound(1)
				delegate, voters := w.Labs[0], w.Labs[1:]
				delegateTo(w, 0, delegation.Timing, voters...)
				proposeAndSpread(w, fmt.Sprintf(test.routine, 901), delegate)
				if _, err := voters[0].Propose(w.Context, test.vote); !strings.Contains(fmt.Sprint(err), "has its quorum") {
					t.Fatalf("the error is %v, expected one that names the routine change", err)
				}
				w.RunRound(2)
				// Two voters approve in round 3, and one in each later round. The delegate precedes each of them.
				for index, voter := range voters {
					proposeAndSpread(w, fmt.Sprintf(test.routine, 902+index), delegate)
					proposeAndSpread(w, test.vote, voter)
					if index > 0 {
						w.RunRound(uint64(index + 2))
					}
				}
				config := voters[0].GetConfig()
				if _, err := config.Preview(test.vote); err == nil {
					t.Errorf("the settings are %+v and the full nodes %v, expected the result of %q", config.Settings, config.FullNodes, test.vote)
				}
			})
		})
	}
}
