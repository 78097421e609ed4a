package catchup

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
)

// runSaturated is runFor with maintenance timers that run 100 ms late.
func (c *cluster) runSaturated(duration time.Duration) {
	c.RunSteps(duration, 300*time.Millisecond, func() {
		for _, n := range c.nodes {
			c.executeReady(n, machine.Advance(n, c.Now()))
		}
	})
}

func TestSaturatedNodeDefersTheClockQuery(t *testing.T) {
	c, light := newClockCluster(t)
	c.runSaturated(6 * time.Second)
	c.setDeadlines(networkDeadline)
	light.SetDeadline(c.Now(), lateDeadline, roundclock.Observed)
	if c.runSaturated(6 * time.Second); light.sampler.query != nil {
		t.Error("the saturated node asks a quorum for the deadline")
	}
	if c.runFor(10 * time.Second); light.GetDeadline() != machine.At(networkDeadline) {
		t.Errorf("after the saturation the deadline is %v, expected %v", light.GetDeadline(), networkDeadline)
	}
}
