package catchup

import (
	"testing"
	"time"
)

// Node 0 is honest, and has learned of the previous model certificate first. Its deadline event and those of f faulty
// nodes make every node emit its own.
func TestNoUpdateIsConfirmedAfterTheEarliestHonestDeadline(t *testing.T) {
	const lead = 10 * time.Second
	c, light := newClockCluster(t)
	c.setDeadlines(networkDeadline)
	c.nodes[0].SetDeadline(c.Now(), networkDeadline-lead, false)
	light.SetDeadline(c.Now(), networkDeadline, false)
	if c.runFor(networkDeadline - lead + time.Second - c.Now()); light.IsBeforeEveryDeadline(c.Now(), light.getSchedule().ConfirmationMargin()) {
		t.Error("an update is confirmed 1 s after faulty nodes could close the round")
	}
}

// The uplinks report the late deadline of the light node. The early nodes, which are no neighbours, have passed theirs.
func TestLightNodeNeedsTheReceiptsOfAQuorum(t *testing.T) {
	for earlyCount, expected := range map[int]bool{0: true, 3: true, 4: false} {
		c, light := newClockCluster(t)
		c.setDeadlines(networkDeadline)
		light.SetDeadline(c.Now(), networkDeadline, false)
		c.runFor(2 * time.Second)
		for _, n := range c.nodes[10-earlyCount : 10] {
			n.MarkDeadlinePassed()
		}
		if light.DeliverHeader(c.Now(), c.signHeader(2, 1), networkDeadline-c.Now()); light.CheckHeaderSpread(c.Now(), 0) {
			t.Fatal("the header has spread at once")
		}
		if c.runFor(2 * time.Second); light.CheckHeaderSpread(c.Now(), 0) != expected {
			t.Errorf("with %d nodes past their deadline CheckHeaderSpread is %t", earlyCount, !expected)
		}
	}
}

// The three uplinks can all be faulty. See journal/bugs/bug-read-back-exceeds-202-margin.md.
func TestConfirmationLeavesTimeForTheReadBack(t *testing.T) {
	for _, excess := range []time.Duration{-100 * time.Millisecond, 100 * time.Millisecond} {
		c, light := newClockCluster(t)
		c.setDeadlines(networkDeadline)
		light.SetDeadline(c.Now(), networkDeadline, false)
		schedule := light.getSchedule()
		// The read-back starts after a quarter of the time left.
		readBackTime := (schedule.MaxRoundTrip*7/2 + schedule.HeaderSpread()) * 4 / 3
		c.runFor(networkDeadline - readBackTime - excess - c.Now())
		light.DeliverHeader(c.Now(), c.signHeader(2, 1), networkDeadline-c.Now())
		if hasTime := light.HasTimeForReadBack(c.Now()); hasTime != (excess > 0) {
			t.Errorf("%v before the deadline HasTimeForReadBack is %t, and a read-back takes %v", readBackTime+excess, hasTime, readBackTime)
		}
	}
}
