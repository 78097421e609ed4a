package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// replaceFounders starts four new full nodes, and votes them in for participants 0 to 3.
func replaceFounders(w *nodetest.Network) {
	amendment := genesis.Amendment{Remove: []genesis.Participant{0, 1, 2, 3}}
	for range 4 {
		lab := w.AddLab()
		amendment.Add = append(amendment.Add, genesis.Member{Name: fmt.Sprint("successor", lab.Index), PublicKey: lab.Key.Public(), Address: lab.Address, Full: true})
		lab.Start()
	}
	stateRecorder{Network: w}.proposeChange(w.Labs[:3], amendment)
}

func TestRemovedNodesDoNotTellAJoiningNodeToWaitForItsVote(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		replaceFounders(w)
		w.WaitUntil("the successors finalize round 4", func() bool { return w.Labs[4].GetStatus().FinalizedRound >= 4 })
		joining := w.AddLab()
		joining.Start()
		time.Sleep(20 * time.Second)
		if status := getDocument(t, joining, "/v1/status"); strings.Contains(status, "roster propose --add") || !strings.Contains(status, "bootstrap_file") {
			t.Errorf("the status is %s, expected an alert that names bootstrap_file and no vote", status)
		}
	})
}

// removeLabAndReplaceFounders stops and removes participant 4, replaces the full nodes, and returns the removed lab.
func removeLabAndReplaceFounders(w *nodetest.Network) *nodetest.Lab {
	w.StartAll()
	w.RunRound(1)
	offline := w.Labs[4]
	offline.Stop()
	stateRecorder{Network: w}.proposeChange(w.Labs[:3], genesis.Amendment{Remove: []genesis.Participant{4}})
	for _, lab := range w.Labs[:3] {
		w.WaitUntil("participant 4 is removed", func() bool { return !lab.GetConfig().IsActive(4) })
	}
	replaceFounders(w)
	w.WaitUntil("the successors finalize round 8", func() bool { return w.Labs[5].GetStatus().FinalizedRound >= 8 })
	return offline
}

func TestRemovedNodesTellARemovedLabThatItsKeyIsRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		offline := removeLabAndReplaceFounders(w)
		offline.Start()
		time.Sleep(20 * time.Second)
		if status := NewServer(offline.Node, Tokens{}).buildStatus(w.Context); !status.KeyRefused {
			t.Errorf("key_refused is false, with the dial errors %v", status.DialErrors)
		}
	})
}

// See journal/bugs/bug-readded-lab-refused-after-handover.md.
func TestLabThatWasAddedAgainAfterAHandoverIsNotRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, name := range []string{"founders run", "founders are down during the vote", "founders restart after the vote", "bootstrap_file"} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
				lab := removeLabAndReplaceFounders(w)
				forEachFounder := func(action func(*nodetest.Lab)) {
					for _, founder := range w.Labs[:4] {
						action(founder)
					}
				}
				start := func(founder *nodetest.Lab) { founder.Start() }
				if name == "founders are down during the vote" || name == "bootstrap_file" {
					forEachFounder((*nodetest.Lab).Stop)
				}
				stateRecorder{Network: w}.proposeChange(w.Labs[5:8], genesis.Amendment{Add: []genesis.Member{{Name: "returning", PublicKey: lab.Key.Public()}}})
				w.WaitUntil("participant 9 is added", func() bool { return w.Labs[5].GetConfig().IsActive(9) })
				var bootstrap *genesis.Config
				switch name {
				case "founders run":
					time.Sleep(10 * time.Millisecond) // The announcement of the vote takes a few round trips of 2 ms.
				case "founders are down during the vote":
					forEachFounder(start)
					time.Sleep(20 * time.Second)
				case "founders restart after the vote":
					time.Sleep(20 * time.Second)
					forEachFounder((*nodetest.Lab).Stop)
					forEachFounder(start)
				case "bootstrap_file":
					bootstrap = w.Labs[5].GetConfig()
				}
				lab.Start(func(options *node.Options) { options.Bootstrap = bootstrap })
				w.WaitUntil("the lab is current as participant 9", func() bool {
					status := NewServer(lab.Node, Tokens{}).buildStatus(w.Context)
					if status.KeyRefused || status.Membership == node.Removed {
						t.Fatalf("KeyRefused is %t and Membership is %s", status.KeyRefused, status.Membership)
					}
					return status.Current && *status.Participant == 9
				})
			})
		})
	}
}
