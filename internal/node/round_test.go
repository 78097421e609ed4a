package node_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func TestFullAndLightNodesHoldTheSameCertifiedModel(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 6, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		w.RunRound(2)
		initial, err := w.Labs[0].ReadModel(0)
		w.Require(err)
		expected, err := w.Labs[0].ReadModel(2)
		w.Require(err)
		if bytes.Equal(initial, expected) {
			t.Fatal("two rounds left the weights unchanged")
		}
		for _, lab := range w.Labs {
			record, err := lab.GetRound(2)
			w.Require(err)
			w.Require(certificate.NewRoundDocument(record.Config, record.Transitions, record.Decision, record.Model).Verify(w.Config))
			if acceptedCount := len(record.Decision.Table.Accepted()); acceptedCount != len(w.Labs) {
				t.Errorf("lab %d reports %d accepted updates, expected %d", lab.Index, acceptedCount, len(w.Labs))
			}
			if weights, err := lab.ReadModel(2); err != nil || !bytes.Equal(weights, expected) {
				t.Errorf("lab %d serves other weights than lab 0 (error: %v)", lab.Index, err)
			}
			w.WaitUntil("the recipe is fetched", func() bool { recipe, _ := lab.GetRecipe(); return string(recipe) == nodetest.Recipe })
		}
		_, err = w.Labs[5].GetRound(3)
		w.RequireErrorIs(err, node.ErrNotFound)
	})
}

func TestPublishNeverSignsASecondHeader(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		for _, lab := range w.Labs[3:] { // one full and one light node
			first := lab.MustPublish(1)
			lab.Kill()
			lab.Start()
			if retry := lab.MustPublish(1); retry != first {
				t.Errorf("an identical retry returns header %+v, expected %+v", retry, first)
			}
			_, err := lab.PublishVariant(1, 1)
			w.RequireErrorIs(err, node.ErrAlreadyPublished)
		}
		w.RunRound(1)
		record, err := w.Labs[0].GetRound(1)
		w.Require(err)
		if acceptedCount := len(record.Decision.Table.Accepted()); acceptedCount != 5 {
			t.Errorf("%d updates are accepted after the restarts, expected 5", acceptedCount)
		}
	})
}

func TestPublishRefusesBadRequests(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		w.RunRound(2)
		lab := w.Labs[1]
		// The accepted update of round 1 is older than the node's last header.
		_, err := lab.PublishVariant(1, 0)
		w.Require(err)
		_, err = lab.PublishVariant(1, 1)
		w.RequireErrorIs(err, node.ErrAlreadyPublished)
		_, err = lab.PublishVariant(0, 0)
		w.RequireErrorIs(err, node.ErrLate)
		_, err = lab.PublishVariant(4, 0)
		w.RequireErrorIs(err, node.ErrRoundNotOpen)
		_, err = lab.Publish(w.Context, 3, strings.NewReader("not safetensors"))
		w.RequireErrorIs(err, node.ErrInvalidUpdate)
		w.RunRound(3)
	})
}

func TestRoundOneWaitsForAQuorum(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.Labs[0].Start()
		w.Labs[1].Start()
		w.WaitUntil("the status explains the wait", func() bool {
			status := w.Labs[0].GetStatus()
			return status.Phase == node.PhaseWaitingForQuorum && strings.Contains(status.StallReason, "2 of 4 full nodes are online")
		})
		time.Sleep(3 * nodetest.ShortPeriod)
		if phase := w.Labs[0].GetStatus().Phase; phase != node.PhaseWaitingForQuorum {
			t.Fatalf("the phase is %s without a quorum", phase)
		}
		w.Labs[2].Start()
		w.WaitForRound(1)
	})
}

func TestStalledNetworkStopsGrowingAndResumes(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(1)
		w.Labs[2].Kill()
		w.Labs[3].Kill()
		lab := w.Labs[0]
		w.WaitUntil("the node reports the stall", func() bool {
			status := lab.GetStatus()
			return status.Phase == node.PhaseStalled && strings.Contains(status.StallReason, "the quorum is 3")
		})
		round, eventCount := lab.GetStatus().Round, lab.CountEvents()
		time.Sleep(10 * nodetest.ShortPeriod)
		if lab.GetStatus().Round != round || lab.CountEvents() != eventCount {
			t.Errorf("without a quorum the node went from round %d with %d events to round %d with %d", round, eventCount, lab.GetStatus().Round, lab.CountEvents())
		}
		w.Labs[2].Start()
		w.WaitForRound(round + 1)
	})
}

func TestLightNodeReplacesDeadUplinks(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 11, FullNodes: 10, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs[:7] {
			lab.Start()
		}
		light := w.Labs[10]
		light.Start(testFactory{initialUplinks: []genesis.Participant{7, 8, 9}}.editOptions)
		w.WaitForAccept(light)
	})
}

func TestSecondHeaderAfterAnAcceptBansTheLabLater(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 6, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.IsEvidenceExpected = true
		w.Labs[4].IsTraining = false
		w.StartAll()
		cheater := w.Labs[4]
		var header certificate.Header
		w.WaitUntil("the first header is accepted", func() bool {
			var err error
			if header, err = cheater.PublishVariant(cheater.GetStatus().Round, 0); err != nil {
				return false
			}
			w.Require(cheater.WaitForModel(w.Context, header.Round))
			record, err := cheater.GetRound(header.Round)
			return err == nil && record.Decision.Table[4].Kind == certificate.Accept
		})
		second := header
		second.PayloadHash[0] ^= 1
		w.WaitUntil("the lab is banned", func() bool {
			cheater.SendHeader(second.Sign(w.Config.NetworkID, cheater.Key))
			record, err := w.Labs[0].GetRound(w.Labs[0].GetStatus().DecidedRound)
			return err == nil && record.Decision.Table[4].Kind == certificate.Banned
		})
		if record, _ := w.Labs[0].GetRound(header.Round); record.Decision.Table[4].Kind != certificate.Accept {
			t.Error("the evidence reversed an accept")
		}
		// A light node, and a node that has lost its disk, fetch the evidence.
		w.Labs[3].Kill()
		w.Labs[3].Disk = memoryfs.New()
		w.Labs[3].Start()
		for _, lab := range []*nodetest.Lab{w.Labs[3], w.Labs[5]} {
			w.WaitUntil("the evidence is fetched", func() bool { evidence, _ := lab.ListEvidence(); return len(evidence) == 1 })
			evidence, _ := lab.ListEvidence()
			w.Require(evidence[0].Verify(w.Config))
		}
	})
}

func TestStartRefusesAForeignOrLockedDataDirectory(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		lab := w.Labs[0]
		_, err := node.Start(lab.BuildOptions())
		w.RequireErrorIs(err, store.ErrLocked)
		lab.Kill()

		otherNetwork := *w.Config
		otherNetwork.NetworkID[0] ^= 1
		for expected, edit := range map[string]func(*node.Options){
			"belongs to network":       func(options *node.Options) { options.Genesis = &otherNetwork },
			"belongs to participant 0": func(options *node.Options) { options.Key = w.Labs[1].Key },
		} {
			options := lab.BuildOptions()
			edit(&options)
			if _, err := node.Start(options); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected one with %q", err, expected)
			}
		}
		if err := node.InitDataDirectory(lab.Disk, w.Config, nil, nil); err == nil {
			t.Error("InitDataDirectory accepts a directory that is in use")
		}
		if err := node.InitDataDirectory(memoryfs.New(), w.Config, nodetest.EncodeVector(nodetest.BuildVector(1, 0, 1)), nil); err == nil || !strings.Contains(err.Error(), "initial_hash") {
			t.Errorf("the error for a wrong initial model is %v", err)
		}
	})
}
