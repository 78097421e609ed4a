package consensus

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// Labs 0 and 1 have the same values, and every node approves both. Lab 2 claims their digest for other values, which the holders refuse.
func TestOnlyAnEndorsedUpdateWithAnAcceptedDigestIsExplainedAsADuplicate(t *testing.T) {
	c := newCluster(t, 4, 4, nil)
	c.judge = func(node *testNode, header certificate.Header) {
		if header.Participant == 2 {
			node.Refuse(c.Now(), header, []byte("malformed"))
		} else {
			node.accept(c.Now(), header, node.layout.GetStripes())
		}
	}
	for participant, digest := range []certificate.ValueDigest{{1}, {1}, {1}, {2}} {
		header := c.newHeader(participant, "")
		header.ValueDigest = digest
		c.submit(participant, header.Sign(c.Config.NetworkID, c.Keys[participant]))
	}
	table := c.runToDecision(testPeriod + time.Second).Table
	if (table[0].Kind == certificate.Accept) == (table[1].Kind == certificate.Accept) || table[2].Kind != certificate.Rejected {
		t.Fatalf("the table is %v, expected one accept among labs 0 and 1, and lab 2 rejected", table)
	}
	for participant := range genesis.Participant(4) {
		expected := participant < 2 && table[participant].Kind == certificate.Rejected
		if actual := c.nodes[0].Explain(participant).IsDuplicate; actual != expected {
			t.Errorf("IsDuplicate of lab %d is %t, expected %t", participant, actual, expected)
		}
	}
}
