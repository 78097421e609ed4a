package catchup

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

func TestNodeIsCurrentOnlyAfterItsDeadlineCheck(t *testing.T) {
	c, light := newClockCluster(t)
	c.setDeadlines(lateDeadline)
	light.SetDeadline(c.Now(), lateDeadline, false)
	if light.CheckDeadline(c.Now()); light.IsCurrent(1) {
		t.Error("IsCurrent is true during the check, expected false")
	}
	if c.runFor(time.Second); !light.IsCurrent(1) || light.GetDeadline() != machine.At(networkDeadline) {
		t.Errorf("IsCurrent is %t and the deadline %v, expected true and %v", light.IsCurrent(1), light.GetDeadline(), networkDeadline)
	}
}

// Only one full node reports a deadline.
func TestDeadlineCheckWithoutAQuorumTimesOut(t *testing.T) {
	c, light := newClockCluster(t)
	c.nodes[0].SetDeadline(c.Now(), networkDeadline, false)
	light.SetDeadline(c.Now(), networkDeadline, false)
	light.CheckDeadline(c.Now())
	if c.runFor(2 * time.Second); light.IsCurrent(1) {
		t.Error("IsCurrent is true after 2 s, expected false")
	}
	if c.runFor(2 * time.Second); !light.IsCurrent(1) {
		t.Errorf("IsCurrent is false after 4 s, expected true: %s", light.ExplainState())
	}
}
