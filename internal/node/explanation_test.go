package node_test

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func TestNodeThatCrashedBeforeTheApprovalsExplainsTheRefusal(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 6, FullNodes: 5, Period: 20 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitUntilAllSign()
		// The approvals wait for the payload of this header.
		light, crashed := w.Labs[5], w.Labs[4]
		header := w.Labs[0].MustPublish(1)
		light.SendHeader(certificate.Header{Participant: 5, Round: 1, BaseModelHash: header.BaseModelHash}.Sign(w.Config.NetworkID, light.Key))
		for _, lab := range w.Labs[1:4] {
			lab.MustPublish(1)
		}
		nodetest.Must(crashed.Publish(w.Context, 1, nodetest.EncodeVector(nodetest.BuildVector(1, 4, 0))))
		time.Sleep(time.Second)
		w.Require(crashed.Kill())
		w.WaitForRound(2)
		crashed.Start()
		for _, round := range []uint64{2, 4} {
			w.WaitForRound(round)
			for _, lab := range []*nodetest.Lab{w.Labs[0], crashed} {
				report := nodetest.Must(lab.Explain(w.Context, 1, 4))
				if len(report.Refusals) == 0 || report.Refusals[0].Reason != "norm_too_small" {
					t.Errorf("after round %d lab %d reports %q, expected norm_too_small", round, lab.Index, report.Summary)
				}
			}
		}
	})
}

func TestEmptyRecordsOfReplacedDisksHideNoRefusal(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitUntilAllSign()
		for _, lab := range w.Labs[:4] {
			lab.MustPublish(1)
		}
		light := w.Labs[4]
		nodetest.Must(light.Publish(w.Context, 1, nodetest.EncodeVector(nodetest.BuildVector(1, 4, 0))))
		w.WaitForRound(2)
		for _, lab := range w.Labs[2:4] {
			lab.Stop()
			lab.Disk = memoryfs.New()
			lab.Start()
			w.WaitForRound(light.GetStatus().Round + 3)
		}
		for range 20 { // Each call asks the full nodes in a random order.
			if report := nodetest.Must(light.Explain(w.Context, 1, 4)); len(report.Refusals) == 0 || report.Refusals[0].Reason != "norm_too_small" {
				t.Fatalf("the report is %q, expected norm_too_small", report.Summary)
			}
		}
	})
}

// slowExplanationsFS delays each write of a round's explanation records by 2 s.
type slowExplanationsFS struct{ store.FS }

func (f slowExplanationsFS) MkdirAll(name string) error {
	if name == "explanations" {
		time.Sleep(2 * time.Second)
	}
	return f.FS.MkdirAll(name)
}

// See journal/bugs/bug-explanation-absent-during-its-write.md.
func TestExplanationIsAvailableWhileItIsWritten(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 20 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs {
			lab.Start(func(options *node.Options) { options.FS = slowExplanationsFS{options.FS} })
		}
		w.WaitUntilAllSign()
		for round := uint64(1); round <= 2; round++ {
			for _, lab := range w.Labs {
				lab.MustPublish(round)
			}
			w.WaitForRound(round)
		}
		if report := nodetest.Must(w.Labs[0].Explain(w.Context, 1, 1)); len(report.Endorsers) < 3 {
			t.Errorf("the report is %q, expected at least 3 endorsers", report.Summary)
		}
	})
}
