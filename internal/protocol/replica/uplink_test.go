package replica

import (
	"testing"
	"time"
)

type slowUplinkTransfer struct{ transfer }

func (slowUplinkTransfer) HasSlowUplink() bool { return true }

func TestSlowUplinkRefusesLightNodesForSecondsOnly(t *testing.T) {
	f := newConnectedFixture(t)
	f.round.transfer = slowUplinkTransfer{f.round.transfer}
	f.updateBlobAdmission()
	const fullNode, lightNode = 1, 4
	if admission := f.GetBlobAdmission(); admission.CheckPeer(f.now, lightNode) == nil || admission.CheckPeer(f.now, fullNode) != nil {
		t.Error("at the decision the node must refuse light nodes, and only those")
	}
	if err := f.GetBlobAdmission().CheckPeer(f.now+5*time.Second, lightNode); err != nil {
		t.Errorf("5 s after the decision the node refuses a light node: %v", err)
	}
}
