package api

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func passVote(w *nodetest.Network, amendment string, approvers []*nodetest.Lab) {
	previous := approvers[0].GetConfig()
	for _, lab := range approvers {
		nodetest.Must(lab.Propose(w.Context, amendment))
	}
	w.WaitUntil("the change is in force", func() bool { return approvers[0].GetConfig() != previous })
}

func TestVoteOfTheQuorumAlertSurvivesTheNextFailure(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 7, FullNodes: 7, Period: nodetest.ShortPeriod, Timeout: 10 * time.Minute}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(1)
		w.Labs[6].Stop()
		waitForDocument(t, w.Labs[0], "/v1/status", `"silent_nodes":[6]`, `"alerts":[]`)
		w.Labs[5].Stop()
		waitForDocument(t, w.Labs[0], "/v1/status", "--demote 5,6` gives a roster that tolerates 1 more")
		passVote(w, "demote = [5, 6]", w.Labs[:5])
		waitForDocument(t, w.Labs[0], "/v1/status", `"alerts":[]`)
		w.Labs[4].Stop()
		w.WaitForAccept(w.Labs[0])
		waitForDocument(t, w.Labs[0], "/v1/status", "--demote 4` gives")
		passVote(w, "demote = [4]", w.Labs[:4])
		w.Labs[3].Stop()
		waitForDocument(t, w.Labs[0], "/v1/status", "--demote 3` together with `--promote")
	})
}

func TestVoteOfTheAbsenceAlertResumesTraining(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 9, FullNodes: 4, Period: 2 * time.Second, Timeout: 10 * time.Minute}, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs[:4] {
			lab.IsTraining = true
			lab.Start()
		}
		waitForDocument(t, w.Labs[0], "/v1/status", "Labs with a weight of 5 of 9 are absent", "--set min_active_weight=0.666`")
		passVote(w, "settings.min_active_weight = 0.666", w.Labs[:3])
		waitForDocument(t, w.Labs[0], "/v1/status", "Full steps resume once they are inactive")
		waitForDocument(t, w.Labs[0], "/v1/status", `"model_moved":true`, `"alerts":[]`, `"active_weight":4,"required_weight":3`)
	})
}
