package catchup

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// Node 0 is honest, and has learned of the previous model certificate first. Its deadline event and those of f faulty
// nodes make every node emit its own.
func TestNoUpdateIsConfirmedAfterTheEarliestHonestDeadline(t *testing.T) {
	knownbug.ExpectFailure(t, "an update is confirmed", func(t *testing.T) {
		const lead = 10 * time.Second
		c, light := newClockCluster(t)
		c.setDeadlines(networkDeadline)
		c.nodes[0].SetDeadline(c.Now(), networkDeadline-lead, false)
		light.SetDeadline(c.Now(), networkDeadline, false)
		if c.runFor(networkDeadline - lead + time.Second - c.Now()); light.IsBeforeDeadline(c.Now(), light.getSchedule().ConfirmationMargin()) {
			t.Error("an update is confirmed 1 s after faulty nodes could close the round")
		}
	})
}
