package catchup

import (
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// reconnectToMinority returns a light node that has had no link for 5 s, and now reaches 3 of 10 full nodes.
func reconnectToMinority(t *testing.T) (*cluster, *testNode) {
	c, light := newClockCluster(t)
	for _, n := range c.nodes[3:10] {
		n.side = 1
	}
	for _, uplink := range c.nodes[:3] {
		light.RemovePeer(c.Now(), uplink.id)
		uplink.RemovePeer(c.Now(), light.id)
	}
	light.side = 2
	c.runFor(5 * time.Second)
	light.side = 0
	for _, uplink := range c.nodes[:3] {
		c.connectNodes(light, uplink)
	}
	c.runFor(5 * time.Second)
	return c, light
}

func TestReconnectedNodeDoesNotReportThatItHasNoLink(t *testing.T) {
	_, light := reconnectToMinority(t)
	if explanation := light.ExplainState(); !strings.HasPrefix(explanation, "the node has had no link to a full node for over 3s, and") {
		t.Errorf("the explanation is %q", explanation)
	}
}

func TestNodeWithoutAQuorumIsCurrentAfterItHasReconnected(t *testing.T) {
	c, light := reconnectToMinority(t)
	for range 2 {
		c.certifyRound(c.nodes[:10], missing)
		c.runFor(10 * time.Second)
	}
	if light.head.CertifiedRound != 3 {
		t.Fatalf("CertifiedRound is %d, expected 3", light.head.CertifiedRound)
	}
	if !light.IsCurrent(3) {
		t.Errorf("the node follows the certificates, and is not current: %s", light.ExplainState())
	}
}

// Each delay is followed by a certificate, which the minority may have held since it was cut off.
func TestOldCertificatesOfAMinorityDoNotMakeAReconnectedNodeCurrent(t *testing.T) {
	for name, delays := range map[string][]time.Duration{
		"one certificate":               {0},
		"after the certificate timeout": {4 * time.Minute, 10 * time.Second, 10 * time.Second, 10 * time.Second},
		"after a missed round":          {0, 0, 10 * time.Second, 10 * time.Second, 10 * time.Second},
	} {
		c, light := reconnectToMinority(t)
		for _, delay := range delays {
			if delay > 0 {
				c.runFor(delay)
			}
			c.certifyRound(c.nodes, missing)
		}
		if c.runFor(10 * time.Second); light.GetState() == StateCurrent {
			t.Errorf("%s: the state is StateCurrent, expected another", name)
		}
	}
}

// See journal/bugs/bug-one-neighbor-after-reconnect.md.
func TestNodeThatHasMissedARoundIsCurrentOnlyOnceItReachesAQuorum(t *testing.T) {
	c, light := reconnectToMinority(t)
	c.certifyRound(c.nodes[:10], missing)
	for range 10 {
		c.certifyRound(c.nodes[:10], missing)
		c.runFor(10 * time.Second)
	}
	if light.head.CertifiedRound != 12 || light.IsCurrent(12) {
		t.Errorf("CertifiedRound is %d and IsCurrent %t, expected 12 and false", light.head.CertifiedRound, light.IsCurrent(12))
	}
	c.heal()
	if c.runFor(timing.Defaults.CallTimeout + 2*time.Second); !light.IsCurrent(12) {
		t.Errorf("the node reaches a quorum, and is not current: %s", light.ExplainState())
	}
}
