package node_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func sendSecondHeader(w *nodetest.Network, lab *nodetest.Lab, first certificate.Header) {
	first.PayloadHash[0] ^= 1
	lab.SendHeader(first.Sign(w.Config.NetworkID, lab.Key))
}

func TestHeadersOnTwoSidesOfAPartitionBecomeEvidence(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for name, test := range map[string]struct {
		roundCount              uint64
		isRejected, isRestarted bool
	}{
		"accepted":          {roundCount: 1},
		"rejected":          {roundCount: 1, isRejected: true},
		"long partition":    {roundCount: 12},
		"all nodes restart": {roundCount: 2, isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			options := nodetest.Options{Labs: 5, FullNodes: 4, Period: 20 * time.Second, Timeout: 10 * time.Minute}
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				w.IsEvidenceExpected = true
				w.StartAll()
				w.RunRound(1)
				// Each host stays cut off from the other side, so that no link delivers its header later.
				firstHost, witness := w.Labs[4], w.Labs[1]
				w.Partition(firstHost, witness)
				header := certificate.Header{Participant: 4, Round: 2, BaseModelHash: firstHost.GetStatus().ModelHash}
				sendSecondHeader(w, firstHost, header)
				waitForHeaderAtFullNodes(w, firstHost, []*nodetest.Lab{witness})
				time.Sleep(time.Second)
				firstHost.Stop()
				witness.Stop()
				cheater := firstHost.Clone()
				cheater.Start()
				if time.Sleep(8 * time.Second); test.isRejected {
					cheater.SendHeader(header.Sign(w.Config.NetworkID, cheater.Key))
				} else {
					cheater.MustPublish(2)
				}
				w.WaitForRound(1 + test.roundCount)
				outcome := getOutcome(w, 2, cheater)
				if (outcome == certificate.Rejected) != test.isRejected || outcome == certificate.Missing {
					t.Fatalf("the majority's outcome is %v", outcome)
				}
				time.Sleep(5 * time.Second)
				for _, lab := range w.Labs {
					if test.isRestarted && lab.Node != nil {
						w.Require(lab.Kill())
						lab.Start()
					}
				}
				witness.Clone().Start()
				if outcome := getOutcome(w, 4+test.roundCount, cheater); outcome != certificate.Banned {
					t.Errorf("two rounds after the healing the outcome is %v", outcome)
				}
			})
		})
	}
}

func TestBannedLabGetsThatErrorUntilItsBanEnds(t *testing.T) {
	options := nodetest.Options{Labs: 5, FullNodes: 4, Period: 10 * time.Second}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.IsEvidenceExpected = true
		var log bytes.Buffer
		lab := w.Labs[4]
		lab.Start(func(options *node.Options) { options.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
		for _, full := range w.Labs[:4] {
			full.Start()
		}
		first := lab.MustPublish(1)
		time.Sleep(time.Second)
		sendSecondHeader(w, lab, first)
		w.WaitForRound(1)
		_, err := lab.PublishVariant(2, 0)
		w.RequireErrorIs(err, node.ErrBanned)
		const expected = "banned through round 5"
		if status := lab.GetStatus(); status.BannedThroughRound != 5 || !strings.Contains(status.NotSigningReason, expected) {
			t.Errorf("the status is %+v", status)
		}
		lab.MustPublish(6)
		if outcome := getOutcome(w, 6, lab); outcome != certificate.Accept || lab.GetStatus().BannedThroughRound != 0 {
			t.Errorf("after the ban the outcome is %v and the status %+v", outcome, lab.GetStatus())
		}
		if lab.Stop(); !strings.Contains(log.String(), expected) {
			t.Errorf("the log lacks %q", expected)
		}
	})
}
