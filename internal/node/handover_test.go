package node_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

var rosterSeedCount = flag.Uint64("roster-seeds", 8, "number of seeds of TestRandomRosterChanges")

var handoverOptions = nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod, Timeout: 10 * time.Minute}

// approveAmendment returns once the approvals have spread, so that the open round agrees on amendment.
func approveAmendment(w *nodetest.Network, amendment genesis.Amendment, approvers []*nodetest.Lab) {
	w.T.Helper()
	for _, lab := range approvers {
		_, err := lab.Propose(w.Context, string(nodetest.Must(amendment.Encode())))
		w.Require(err)
	}
	time.Sleep(2 * time.Second)
}

// runMemberRound requires that round accepts the updates of all members, and that they hold its model, within 60 s.
func runMemberRound(w *nodetest.Network, round uint64, members []*nodetest.Lab) {
	w.T.Helper()
	start := time.Now()
	for _, lab := range members {
		lab.MustPublish(round)
	}
	for _, lab := range members {
		w.WaitUntil(fmt.Sprintf("lab %d finalizes round %d", lab.Index, round), func() bool { return lab.GetStatus().FinalizedRound >= round })
	}
	accepted := nodetest.Must(members[0].GetRound(round)).Decision.Table.Accepted()
	if duration := time.Since(start); len(accepted) != len(members) || duration > time.Minute {
		w.T.Fatalf("round %d accepts %v after %v, expected %d updates within 60s", round, accepted, duration, len(members))
	}
}

func requireFoundingFiles(w *nodetest.Network, fullNodes []*nodetest.Lab) {
	w.T.Helper()
	expected := nodetest.EncodeVector(nodetest.BuildVector(0, 0, 1)).Bytes()
	for _, lab := range fullNodes {
		w.WaitUntil(fmt.Sprintf("lab %d has the recipe and model 0", lab.Index), func() bool {
			recipe, _ := lab.GetRecipe()
			model, _ := lab.ReadModel(0)
			return string(recipe) == nodetest.Recipe && bytes.Equal(model, expected)
		})
	}
}

func buildKeyRotation() (amendment genesis.Amendment) {
	for index := range 4 {
		replacement := genesis.KeyReplacement{Participant: genesis.Participant(index), PublicKey: testnetwork.NewKey(100 + index).Public()}
		amendment.ReplaceKey = append(amendment.ReplaceKey, replacement)
	}
	return amendment
}

func restartWithRotatedKey(lab *nodetest.Lab) {
	lab.Stop()
	lab.Key = testnetwork.NewKey(100 + lab.Index)
	lab.Start()
}

func waitUntilReplaced(w *nodetest.Network, lab *nodetest.Lab) {
	w.T.Helper()
	w.WaitUntil(fmt.Sprintf("the key of lab %d is replaced", lab.Index), func() bool {
		membership, _ := lab.GetMembership()
		return membership == node.Replaced
	})
}

// The last node has the decision, and is cut off until the others run with their new keys.
func TestNodeWithoutTheModelCertificateFollowsAKeyRotation(t *testing.T) {
	for name, restartsFirst := range map[string]bool{"old key": false, "new key": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, handoverOptions, func(t *testing.T, w *nodetest.Network) {
				late, isDecided, resume := w.Labs[3], make(chan struct{}), make(chan struct{})
				for _, lab := range w.Labs[:3] {
					lab.Start()
				}
				late.Start(func(options *node.Options) {
					options.Observer = func(event node.Event) {
						if event.Kind == node.EventDecision && event.Round == 2 {
							close(isDecided)
							<-resume
						}
					}
				})
				w.RunRound(1)
				approveAmendment(w, buildKeyRotation(), w.Labs[:3])
				for _, lab := range w.Labs {
					lab.MustPublish(2)
				}
				<-isDecided
				heal := w.Partition(late)
				close(resume)
				for _, lab := range w.Labs[:3] {
					waitUntilReplaced(w, lab)
					restartWithRotatedKey(lab)
				}
				if restartsFirst {
					restartWithRotatedKey(late)
				}
				time.Sleep(time.Minute) // The old connections time out.
				if heal(); !restartsFirst {
					w.WaitUntil("the old key has the model certificate", func() bool { return late.GetConfig().FirstRound == 3 })
					restartWithRotatedKey(late)
				}
				runMemberRound(w, 3, w.Labs)
			})
		})
	}
}

func TestOfflineNodeFollowsAKeyRotation(t *testing.T) {
	options := handoverOptions
	options.Labs, options.Period = 5, 5*time.Second
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		w.Labs[4].Stop()
		config := applyAmendment(w, buildKeyRotation(), w.Labs[:4]...)
		for _, lab := range w.Labs[:4] {
			restartWithRotatedKey(lab)
		}
		w.WaitForRound(config.FirstRound + 1)
		w.Labs[4].IsTraining = true
		w.Labs[4].Start()
		w.WaitForAccept(w.Labs[4])
	})
}

func TestLabThatIsAddedAgainRestarts(t *testing.T) {
	options := handoverOptions
	options.Labs = 5
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab, fullNodes := w.Labs[4], w.Labs[:4]
		runMemberRound(w, 1, w.Labs)
		approveAmendment(w, genesis.Amendment{Remove: []genesis.Participant{4}}, fullNodes)
		runMemberRound(w, 2, w.Labs)
		member := describeLab(lab, false)
		member.Name = "added again"
		approveAmendment(w, genesis.Amendment{Add: []genesis.Member{member}}, fullNodes)
		runMemberRound(w, 3, fullNodes)
		newKey := testnetwork.NewKey(100)
		approveAmendment(w, genesis.Amendment{ReplaceKey: []genesis.KeyReplacement{{Participant: 5, PublicKey: newKey.Public()}}}, fullNodes)
		runMemberRound(w, 4, w.Labs)

		lab.Stop()
		lab.Key = newKey
		lab.Start()
		runMemberRound(w, 5, w.Labs)
		if kind := nodetest.Must(lab.GetRound(5)).Decision.Table[5].Kind; kind != certificate.Accept {
			t.Errorf("participant 5 is %v, expected an accept", kind)
		}
	})
}

// rosterChanger makes random changes in a network of four full nodes, in which a lab's index is its participant number.
type rosterChanger struct {
	*nodetest.Network
	random             *rand.Rand
	round              uint64
	members, fullNodes []*nodetest.Lab
	// bootstraps holds the config in force when each added lab was first started.
	bootstraps map[*nodetest.Lab]*genesis.Config
}

func (c *rosterChanger) startLab(lab *nodetest.Lab) {
	lab.Start(func(options *node.Options) { options.Bootstrap = c.bootstraps[lab] })
}

func (c *rosterChanger) runRound() {
	c.round++
	runMemberRound(c.Network, c.round, c.members)
}

// restartRandomLab is a clean restart, which costs no update.
func (c *rosterChanger) restartRandomLab() {
	lab := c.Labs[c.random.IntN(len(c.Labs))]
	lab.Stop()
	c.startLab(lab)
}

// replaceFullNodes removes or demotes count full nodes, and adds as many.
func (c *rosterChanger) replaceFullNodes(count int) (amendment genesis.Amendment, members, fullNodes []*nodetest.Lab) {
	members, fullNodes = slices.Clone(c.members), slices.Clone(c.fullNodes[count:])
	for _, leaving := range c.fullNodes[:count] {
		if id := genesis.Participant(leaving.Index); c.random.IntN(4) == 0 {
			amendment.Demote = append(amendment.Demote, id)
		} else {
			amendment.Remove = append(amendment.Remove, id)
			members = slices.DeleteFunc(members, func(lab *nodetest.Lab) bool { return lab == leaving })
		}
		added := c.AddLab()
		c.bootstraps[added] = leaving.GetConfig()
		c.startLab(added)
		amendment.Add, members, fullNodes = append(amendment.Add, describeLab(added, true)), append(members, added), append(fullNodes, added)
	}
	return amendment, members, fullNodes
}

// changeRoster lets the next round agree on a change of count full nodes, or of their keys, with restarts around it.
func (c *rosterChanger) changeRoster(count int, replacesKeys bool) {
	amendment, members, fullNodes := genesis.Amendment{}, c.members, c.fullNodes
	var rekeyed []*nodetest.Lab
	getNewKeyIndex := func(lab *nodetest.Lab) int { return 1000*int(c.round) + lab.Index }
	if replacesKeys {
		rekeyed = c.fullNodes[:count]
	} else {
		amendment, members, fullNodes = c.replaceFullNodes(count)
	}
	c.round++
	for _, lab := range rekeyed {
		key := testnetwork.NewKey(getNewKeyIndex(lab)).Public()
		amendment.ReplaceKey = append(amendment.ReplaceKey, genesis.KeyReplacement{Participant: genesis.Participant(lab.Index), PublicKey: key})
	}
	c.T.Logf("round %d: %s", c.round, nodetest.Must(amendment.Encode()))
	c.restartRandomLab()
	approveAmendment(c.Network, amendment, c.fullNodes)
	for _, lab := range c.members {
		lab.MustPublish(c.round)
	}
	time.Sleep(time.Duration(c.random.Int64N(int64(200 * time.Millisecond))))
	c.restartRandomLab()
	for _, lab := range rekeyed {
		waitUntilReplaced(c.Network, lab)
		lab.Stop()
		lab.Key = testnetwork.NewKey(getNewKeyIndex(lab))
		c.startLab(lab)
	}
	c.members, c.fullNodes = members, fullNodes
	c.WaitUntil("the change is in force", func() bool { return fullNodes[3].GetConfig().FirstRound > c.round })
	c.restartRandomLab()
	c.runRound()
	requireFoundingFiles(c.Network, fullNodes)
}

// Eight consecutive seeds replace all full nodes in every round number modulo 8.
func TestRandomRosterChanges(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for seed := range *rosterSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithFragmentCounts(t, handoverOptions, func(t *testing.T, w *nodetest.Network) {
				c := &rosterChanger{Network: w, random: rand.New(rand.NewPCG(seed, 0)), members: w.Labs, fullNodes: w.Labs}
				c.bootstraps = map[*nodetest.Lab]*genesis.Config{}
				w.StartAll()
				for range 1 + seed%8 {
					c.runRound()
				}
				c.changeRoster(4, false)
				c.changeRoster(4, true)
				c.changeRoster(1+c.random.IntN(4), c.random.IntN(2) == 0)
			})
		})
	}
}

func TestNewFullNodesFetchEvidenceFromTheRemovedOnes(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.IsEvidenceExpected = true
		w.StartAll()
		sendSecondHeader(w, w.Labs[4], w.Labs[4].MustPublish(1))
		w.WaitForRound(2)
		amendment := genesis.Amendment{Remove: []genesis.Participant{0, 1, 2, 3}}
		for range 4 {
			lab := w.AddLab()
			amendment.Add = append(amendment.Add, describeLab(lab, true))
			lab.Start()
		}
		approveAmendment(w, amendment, w.Labs[:3])
		for _, lab := range w.Labs[5:] {
			w.WaitUntil(fmt.Sprintf("lab %d has the proof", lab.Index), func() bool { return len(nodetest.Must(lab.ListEvidence())) == 1 })
		}
	})
}

func TestFormerFullNodesRemainSourcesAfterALaterRemoval(t *testing.T) {
	nodetest.Run(t, handoverOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		founders := w.Labs[:4]
		runMemberRound(w, 1, founders)
		w.Require(founders[0].PinModel(w.Context, 1))
		rollback := encodeRollback(1, founders[0].GetStatus().ModelHash)
		// From round 12 on, no node fetches the aggregate of round 1.
		for round := uint64(2); round <= 12; round++ {
			runMemberRound(w, round, founders)
		}
		amendment := genesis.Amendment{Remove: []genesis.Participant{0, 1, 2, 3}}
		for range 5 {
			lab := w.AddLab()
			amendment.Add = append(amendment.Add, describeLab(lab, true))
			lab.Start()
		}
		successors := w.Labs[4:]
		approveAmendment(w, amendment, founders)
		runMemberRound(w, 13, founders)
		runMemberRound(w, 14, successors)
		approveAmendment(w, genesis.Amendment{Remove: []genesis.Participant{8}}, successors)
		runMemberRound(w, 15, successors)
		runMemberRound(w, 16, successors[:4])
		_, err := successors[0].Propose(w.Context, rollback)
		w.Require(err)
	})
}

func TestRemovedFullNodesFinishTheirBackfill(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runTwoHandovers(t, genesis.Amendment{Remove: []genesis.Participant{4, 5, 6, 7}}, false)
}

func TestDemotedFullNodesFinishTheirBackfill(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runTwoHandovers(t, genesis.Amendment{Demote: []genesis.Participant{4, 5, 6, 7}}, false)
}

func TestRemovedFullNodesResumeTheirBackfillAfterARestart(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runTwoHandovers(t, genesis.Amendment{Remove: []genesis.Participant{4, 5, 6, 7}}, true)
}

// startSuccessor starts a lab that a change of config will add. It cannot dial the nodes that config has removed.
func startSuccessor(lab *nodetest.Lab, config *genesis.Config) {
	lab.Start(func(options *node.Options) {
		dial := options.Dial
		options.Bootstrap, options.Dial = config, func(ctx context.Context, peer genesis.Participant, address string) (net.Conn, error) {
			if int(peer) < len(config.Members) && config.Members[peer].Removed {
				return nil, syscall.EHOSTUNREACH
			}
			return dial(ctx, peer, address)
		}
	})
}

// runTwoHandovers replaces all full nodes twice, and requires that the last ones get a checkpoint of the founders. They
// cannot reach the founders, so only their successors can supply it.
func runTwoHandovers(t *testing.T, secondAmendment genesis.Amendment, restartsSuccessors bool) {
	options := handoverOptions
	options.Timeout = 6 * time.Hour
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		addFullNodes := func(amendment genesis.Amendment, approvers []*nodetest.Lab) []*nodetest.Lab {
			for range 4 {
				lab := w.AddLab()
				amendment.Add = append(amendment.Add, describeLab(lab, true))
				startSuccessor(lab, approvers[0].GetConfig())
			}
			approveAmendment(w, amendment, approvers)
			return w.Labs[len(w.Labs)-4:]
		}
		founders := w.Labs[:4]
		for round := uint64(1); round <= 20; round++ {
			runMemberRound(w, round, founders)
		}
		expected := nodetest.Must(founders[0].ReadModel(16))
		successors := addFullNodes(genesis.Amendment{Remove: []genesis.Participant{0, 1, 2, 3}}, founders)
		runMemberRound(w, 21, founders)
		runMemberRound(w, 22, successors)
		fullNodes := addFullNodes(secondAmendment, successors)
		runMemberRound(w, 23, successors)
		if restartsSuccessors {
			for _, lab := range successors {
				lab.Stop()
				lab.Start()
			}
		}
		for range 12 {
			time.Sleep(5 * time.Minute)
			if actual, _ := fullNodes[0].ReadModel(16); bytes.Equal(actual, expected) {
				return
			}
		}
		t.Fatalf("lab %d lacks checkpoint 16 an hour after the second vote", fullNodes[0].Index)
	})
}

// See journal/bugs/bug-key-rotation-ends-backfill.md.
func TestBackfillContinuesAfterAKeyRotation(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := handoverOptions
	options.Timeout = 6 * time.Hour
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		founders := w.Labs[:4]
		for round := uint64(1); round <= 20; round++ {
			runMemberRound(w, round, founders)
		}
		expected := nodetest.Must(founders[0].ReadModel(16))
		handover, rotation := genesis.Amendment{Remove: []genesis.Participant{0, 1, 2, 3}}, genesis.Amendment{}
		for range 4 {
			lab := w.AddLab()
			handover.Add = append(handover.Add, describeLab(lab, true))
			replacement := genesis.KeyReplacement{Participant: genesis.Participant(lab.Index), PublicKey: testnetwork.NewKey(100 + lab.Index).Public()}
			rotation.ReplaceKey = append(rotation.ReplaceKey, replacement)
			lab.Start(func(options *node.Options) { options.Bootstrap = founders[0].GetConfig() })
		}
		successors := w.Labs[4:]
		approveAmendment(w, handover, founders)
		runMemberRound(w, 21, founders)
		runMemberRound(w, 22, successors)
		approveAmendment(w, rotation, successors)
		runMemberRound(w, 23, successors)
		for _, lab := range successors {
			restartWithRotatedKey(lab)
		}
		for range 3 { // Without the rotation, the first 5 minutes suffice.
			time.Sleep(5 * time.Minute)
			if actual, _ := successors[0].ReadModel(16); bytes.Equal(actual, expected) {
				return
			}
		}
		t.Fatalf("lab %d lacks checkpoint 16 15 minutes after the key rotation", successors[0].Index)
	})
}

// See journal/bugs/bug-two-handovers-lose-recipe.md.
func TestRemovedFullNodesFetchAMissingRecipe(t *testing.T) {
	nodetest.Run(t, handoverOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		replaceFullNodes := func(removed []genesis.Participant, approvers []*nodetest.Lab) []*nodetest.Lab {
			amendment := genesis.Amendment{Remove: removed}
			for range 4 {
				lab := w.AddLab()
				amendment.Add = append(amendment.Add, describeLab(lab, true))
				startSuccessor(lab, approvers[0].GetConfig())
			}
			approveAmendment(w, amendment, approvers)
			return w.Labs[len(w.Labs)-4:]
		}
		founders := w.Labs[:4]
		successors := replaceFullNodes([]genesis.Participant{0, 1, 2, 3}, founders)
		runMemberRound(w, 1, founders)
		runMemberRound(w, 2, successors)
		for _, lab := range w.Labs {
			lab.Stop()
		}
		for _, lab := range successors {
			w.Require(lab.Disk.RemoveAll("recipe"))
			lab.Start()
		}
		runMemberRound(w, 3, successors)
		fullNodes := replaceFullNodes([]genesis.Participant{4, 5, 6, 7}, successors)
		runMemberRound(w, 4, successors)
		runMemberRound(w, 5, fullNodes)
		for _, lab := range successors {
			lab.Stop()
		}
		for _, lab := range w.Labs[:8] {
			lab.Start()
		}
		w.WaitUntil("lab 8 has the recipe", func() bool { recipe, _ := fullNodes[0].GetRecipe(); return string(recipe) == nodetest.Recipe })
	})
}
