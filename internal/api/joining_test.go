package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func TestRemovedNodesDoNotTellAJoiningNodeToWaitForItsVote(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		amendment := genesis.Amendment{Remove: []genesis.Participant{0, 1, 2, 3}}
		for range 4 {
			lab := w.AddLab()
			amendment.Add = append(amendment.Add, genesis.Member{Name: fmt.Sprint("successor", lab.Index), PublicKey: lab.Key.Public(), Address: lab.Address, Full: true})
			lab.Start()
		}
		stateRecorder{Network: w}.proposeChange(w.Labs[:3], amendment)
		w.WaitUntil("the successors finalize round 4", func() bool { return w.Labs[4].GetStatus().FinalizedRound >= 4 })
		joining := w.AddLab()
		joining.Start()
		time.Sleep(20 * time.Second)
		if status := getDocument(t, joining, "/v1/status"); strings.Contains(status, "roster propose --add") || !strings.Contains(status, "bootstrap_file") {
			t.Errorf("the status is %s, expected an alert that names bootstrap_file and no vote", status)
		}
	})
}
